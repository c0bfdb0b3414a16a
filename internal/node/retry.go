package node

import (
	"cmp"
	"context"
	"errors"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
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

// forwardWrite sends request to leader. A leader of release 0.1.0 cannot decode RetrySinceIndex, so this
// node then checks it against a recent commit index, with half of the retained keys as a margin.
func (n *Node) forwardWrite(ctx context.Context, leader *forward.Client, request *query.Request, results query.ResultWriter) (uint64, error) {
	index, err := leader.Execute(ctx, request, results)
	sinceIndex := request.RetrySinceIndex
	if sinceIndex == 0 || !forward.IsDecodingError(err) {
		return index, err
	}
	maxIndex := (sinceIndex + n.machine.Engine.GetMaxRetryIndex(sinceIndex)) / 2
	if !n.leaderReport.Load().isRecent() || !n.replicator.State().IsCaughtUp || n.GetStatus().CommitIndex > maxIndex {
		return 0, query.NewError(query.ClassUnavailable,
			"not executed: the leader's release cannot check that the idempotency keys since log index %d are retained", sinceIndex)
	}
	unmarked := *request
	unmarked.RetrySinceIndex = 0
	return leader.Execute(ctx, &unmarked, results)
}
