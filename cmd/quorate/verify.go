package main

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
)

func init() { registerCommand(newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	return newReportCommand("verify", "Compare all replicas at one log index while the cluster serves",
		(*client.Client).VerifyReplicas, printVerification, checkVerification)
}

func printVerification(output io.Writer, verification api.Verification) {
	printTable(output, "NODE\tDIGEST", verification.Replicas, func(replica api.ReplicaDigest) []any {
		return []any{replica.NodeID, cmp.Or(replica.Digest, "none: "+replica.Error)}
	})
	if verification.Consistent {
		fmt.Fprintf(output, "All replicas are identical at log index %d.\n", verification.Index)
	}
}

func checkVerification(verification api.Verification) error {
	if verification.Consistent {
		return nil
	}
	digests := make(map[string]bool)
	for _, replica := range verification.Replicas {
		digests[replica.Digest] = true
	}
	if delete(digests, ""); len(digests) > 1 {
		return fmt.Errorf("replicas differ at log index %d", verification.Index)
	}
	return fmt.Errorf("verification at log index %d is incomplete: not every member returned a digest", verification.Index)
}
