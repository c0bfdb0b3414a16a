package node

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/sql/query"
)

// getMinNextIndex returns a lower bound of the log index of any write that is sent after the call.
func (n *Node) getMinNextIndex() uint64 { return n.sampledCommit.Load() + 1 }

// markAsRetry returns the request to send after an attempt that may be in the log from sinceIndex on.
// An existing mark stays, because it also bounds the index of that attempt.
func markAsRetry(request *query.Request, sinceIndex uint64) *query.Request {
	retry := *request
	retry.RetrySinceIndex = cmp.Or(request.RetrySinceIndex, sinceIndex)
	return &retry
}

// proposeAttempt proposes command. If retrySinceIndex is positive, it does so only at a log index at
// which the idempotency key of an earlier attempt is certain to be retained.
func (n *Node) proposeAttempt(ctx context.Context, command []byte, retrySinceIndex uint64) (raft.Index, []byte, error) {
	if retrySinceIndex == 0 {
		return n.replicator.Propose(ctx, command)
	}
	maxIndex := n.machine.Engine.GetMaxRetryIndex(retrySinceIndex)
	index, records, err := n.replicator.ProposeWithin(ctx, command, raft.Index(retrySinceIndex), raft.Index(maxIndex))
	if errors.Is(err, replicator.ErrIndexOutOfRange) {
		err = query.NewError(query.ClassOutcomeUnknown, "outcome unknown: the retry was not run, because log index %d "+
			"is not among the latest %d, so its idempotency key may have been evicted", retrySinceIndex, maxIndex-retrySinceIndex)
	}
	return index, records, err
}
