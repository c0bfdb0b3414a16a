package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newStatusCommand) }

func newStatusCommand() *cobra.Command {
	command := newReportCommand("status", "Show one node's view of the cluster; works without a quorum", (*client.Client).GetStatus, printStatus)
	flags, reportOne := command.Flags(), command.RunE
	showsAll := flags.Bool("all", false, "show one line for each cluster in --contexts, and fail if any has a problem")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !*showsAll {
			return reportOne(command, arguments)
		}
		getText := func(name string) string { return flags.Lookup(name).Value.String() }
		defaults := &connectionFlags{user: getText("user"), passwordFile: getText("password-file"), caFile: getText("ca-file"), contextsFile: getText("contexts")}
		return reportAllContexts(command, defaults, getText("json") == "true")
	}
	return command
}

func printStatus(output io.Writer, status api.Status) {
	fmt.Fprintf(output, "Cluster:    %s (ID %s)\n", cmp.Or(status.ClusterName, "standalone"), abbreviateID(status.ClusterID))
	fmt.Fprintf(output, "Leader:     %s (term %d)\n", cmp.Or(status.Leader, "none"), status.Term)
	fmt.Fprintf(output, "Tolerance:  %s\n", describeTolerance(status))
	if zones := describeZones(status); zones != "" {
		fmt.Fprintf(output, "Zones:      %s\n", zones)
	}
	fmt.Fprintf(output, "Node:       %s, version %s, up %s\n", status.NodeID, status.Version, roundSeconds(status.UptimeSeconds))
	fmt.Fprintf(output, "Identity:   incarnation %s: %s\n", abbreviateID(status.Incarnation), status.StartVerdict)
	fmt.Fprintf(output, "State:      %s, %s: %s\n", status.State, selectText(status.Ready, "ready", "not ready"), status.Reason)
	fmt.Fprintf(output, "Database:   %s; committed index %d, applied %d, checkpointed %d\n",
		formatBytes(status.DatabaseBytes), status.CommitIndex, status.AppliedIndex, status.CheckpointIndex)
	if disk := status.Disk; disk != nil {
		fmt.Fprintf(output, "Disk:       %s free of %s, reserve %s%s\n", formatBytes(disk.FreeBytes), formatBytes(disk.TotalBytes),
			formatBytes(disk.ReserveBytes), selectText(disk.HeadroomBytes > 0, "", "; FULL: grow the volume"))
	}
	if archive := status.Archive; archive != nil {
		fmt.Fprintf(output, "Archive:    index %d, %.1f s behind%s%s\n", archive.ArchivedIndex, archive.LagSeconds,
			selectText(archive.CompleteUntil.IsZero(), "; no complete checkpoint yet", ""), selectText(archive.Error == "", "", "; FAILING: "+archive.Error))
	}
	if status.CatchUp != nil {
		fmt.Fprintf(output, "Catch-up:   %s\n", describeCatchUp(status.CatchUp))
		for _, source := range status.CatchUp.Sources {
			fmt.Fprintf(output, "            %s received from %s\n", formatBytes(source.ReceivedBytes), source.PeerAddress)
		}
	}
	fmt.Fprintln(output)
	printTable(output, "NODE\tINCARNATION\tROLE\tPEER ADDRESS\tCONTACT\tSTORED\tAPPLIED\tVERSION\tFREE DISK\tCATCH-UP", status.Members, func(member api.MemberStatus) []any {
		return []any{
			member.NodeID, abbreviateID(member.Incarnation), describeRole(member.Member, status.Leader), member.PeerAddress,
			selectText(member.Reachable, selectText(member.Stalled, "STALLED", "ok"), "MISSING"),
			formatIndex(member.MatchIndex), formatIndex(member.AppliedIndex),
			cmp.Or(member.Version, "-"), describeFreeSpace(member.Disk), describeCatchUp(member.CatchUp),
		}
	})
	printHealth(output, status.Health)
}

func describeTolerance(status api.Status) string {
	if status.TargetVoterCount == 0 {
		return "unknown, because this node has no membership view"
	}
	voterCount := 0
	for _, member := range status.Members {
		if member.IsWorkingVoter() {
			voterCount++
		}
	}
	voters := fmt.Sprintf("%d of %d voters in contact", voterCount, status.TargetVoterCount)
	if status.FailureTolerance < 0 {
		return "NO QUORUM (" + voters + ")"
	}
	return fmt.Sprintf("can survive %d more %s (%s)", status.FailureTolerance, selectText(status.FailureTolerance == 1, "failure", "failures"), voters)
}

// describeZones returns "" if no member has a zone.
func describeZones(status api.Status) string {
	nodeIDsByZone := map[string][]string{}
	for _, member := range status.Members {
		if member.Zone != "" {
			nodeIDsByZone[member.Zone] = append(nodeIDsByZone[member.Zone], member.NodeID)
		}
	}
	var zones []string
	for _, zone := range slices.Sorted(maps.Keys(nodeIDsByZone)) {
		zones = append(zones, zone+": "+strings.Join(nodeIDsByZone[zone], ", "))
	}
	switch placement := " (" + strings.Join(zones, "; ") + ")"; {
	case len(zones) == 0:
		return ""
	case status.Zones == nil:
		return "unknown, because a voter has no --zone" + placement
	case status.Zones.SurvivesZoneLoss:
		return "can survive the loss of any one zone" + placement
	default:
		return "CANNOT survive the loss of zone " + strings.Join(status.Zones.Critical, " or ") + placement
	}
}

func describeFreeSpace(disk *api.Disk) string {
	if disk == nil {
		return "-"
	}
	return formatBytes(disk.FreeBytes) + selectText(disk.HeadroomBytes > 0, "", " FULL")
}

func describeCatchUp(progress *api.CatchUp) string {
	if progress == nil {
		return "-"
	}
	var amount string
	switch progress.Phase {
	case api.PhaseSnapshot:
		if progress.Pass > 1 {
			return fmt.Sprintf("%s pass %d: recent changes", progress.Phase, progress.Pass)
		}
		amount = fmt.Sprintf("%s of %s at %s/s", formatBytes(progress.Completed), formatBytes(progress.Total), formatBytes(progress.RatePerSecond))
		if sourceCount := len(progress.Sources); sourceCount > 0 {
			amount += fmt.Sprintf(" from %d %s", sourceCount, selectText(sourceCount == 1, "source", "sources"))
		}
		amount += selectText(progress.Paced, " (slowed for clients)", "")
	case api.PhaseReplay:
		amount = fmt.Sprintf("%d of %d entries at %.0f/s", progress.Completed, progress.Total, progress.RatePerSecond)
	default:
		return progress.Phase
	}
	timeLeft := selectText(progress.SecondsLeft < 0, "NOT GAINING on the leader", roundSeconds(progress.SecondsLeft).String()+" left")
	return fmt.Sprintf("%s %d%%: %s, %s", progress.Phase, 100*progress.Completed/max(progress.Total, 1), amount, timeLeft)
}

func describeRole(member api.Member, leader string) string {
	switch {
	case member.NodeID == leader:
		return member.Role + " (leader)"
	case member.IsReplica:
		return member.Role + " (replica)"
	case !member.HasSlot:
		return member.Role + " (standby)"
	default:
		return member.Role
	}
}

// formatIndex prints "-" for index 0, which means that the index is unknown.
func formatIndex(index uint64) string {
	return selectText(index == 0, "-", strconv.FormatUint(index, 10))
}

func abbreviateID(identifier string) string { return fmt.Sprintf("%.8s", cmp.Or(identifier, "-")) }

func roundSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second)).Round(time.Second)
}

func selectText(condition bool, ifTrue, ifFalse string) string {
	if condition {
		return ifTrue
	}
	return ifFalse
}
