package node

import (
	"context"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/timeutil"
)

const writerPollInterval = 50 * time.Millisecond

// monitorDatabaseWrites tells the replica while the page store's writer waits for a disk that makes no
// progress. The log does not show this, because a blocked writer proposes nothing.
func (n *Node) monitorDatabaseWrites(ctx context.Context) {
	previousProgress, wasBlocked := int64(0), false
	for timeutil.Sleep(ctx, writerPollInterval) {
		progress, isWaiting := n.machine.Store.GetWriterWait()
		isBlocked := isWaiting && progress == previousProgress
		if isBlocked != wasBlocked {
			n.replicator.SetDatabaseBlocked(isBlocked)
		}
		previousProgress, wasBlocked = progress, isBlocked
	}
}

func (n *Node) logStallChange(previous, current *raft.State) {
	switch explanation := replica.ExplainStall(current); explanation {
	case replica.ExplainStall(previous):
	case "":
		n.config.Logger.Info("the node is no longer stalled")
	default:
		n.config.Logger.Warn("the node is stalled", "reason", explanation)
	}
}
