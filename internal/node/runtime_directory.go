package node

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/timeutil"
)

const tokenCheckInterval = 100 * time.Millisecond

// maintainToken recreates a deleted continuity token, for the last time when ctx ends.
func (n *Node) maintainToken(ctx context.Context) {
	failures := rate.Sometimes{Interval: time.Minute}
	for isRunning := true; isRunning; {
		isRunning = timeutil.Sleep(ctx, tokenCheckInterval)
		if wasDeleted, err := n.identity.RecreateDeletedToken(); err != nil {
			failures.Do(func() { n.config.Logger.Error("the continuity token is missing and cannot be recreated", "error", err) })
		} else if wasDeleted {
			n.config.Logger.Warn("recreated the continuity token, which was deleted; check RemoveIPC in logind.conf, and cleanup jobs",
				"runtime_dir", n.config.RuntimeDirectory)
		}
	}
}

// findBootstrapVeto returns why this process must not help to create a cluster, or "". A
// bootstrap needs every process of the join list, so one veto prevents it.
func (n *Node) findBootstrapVeto() string {
	previousID := n.identity.PreviousClusterID
	if previousID == (membership.ClusterID{}) || slices.Contains(n.config.DiscardedClusterIDs, previousID.String()) || n.identity.Restored.LastIndex > 0 {
		return ""
	}
	return fmt.Sprintf("Its runtime directory shows that cluster %[1]s had this name, so it objects to the bootstrap of an empty one. "+
		"If every disk is lost, or to start anew, restart the nodes with --discard-cluster %[1]s; then run `quorate init` and `quorate restore`.", previousID)
}
