package main

import (
	"fmt"
	"io"

	"quorate/api"
)

func printHealth(output io.Writer, members []api.MemberHealth) {
	if len(members) == 0 {
		return
	}
	fmt.Fprintln(output, "\nSpeed over the last 2 s, in ms:")
	printTable(output, "NODE\tQUORUM RTT\tJITTER\tQUEUE\tSYNC\tDISK WAIT\tAPPLY LAG\tDELAY\tAS LEADER\tCPU\tCLIENTS", members, func(member api.MemberHealth) []any {
		row := []any{member.NodeID}
		for _, milliseconds := range []float64{
			member.QuorumRoundTrip, member.Jitter, member.QueueDelay, member.SyncTime, member.DiskWait, member.ApplyLag, member.Delay, member.LeaderDelay,
		} {
			row = append(row, fmt.Sprintf("%.1f", milliseconds))
		}
		return append(row, fmt.Sprintf("%.0f%%", 100*member.Utilization), describeClientShare(member))
	})
}

func describeClientShare(member api.MemberHealth) string {
	description := "accepted"
	if member.ClientShare == 0 {
		description = "ASKED TO LEAVE"
	} else if member.ClientShare < 1 {
		description = fmt.Sprintf("returning, %.0f%%", 100*member.ClientShare)
	}
	return description + selectText(member.SlowCause == "", "", "; SLOW: "+member.SlowCause)
}
