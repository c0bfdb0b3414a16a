package router

import (
	"cmp"
	"context"

	"quorate/internal/query"
)

// ObserveCommit takes an index that the leader has reported as committed.
func (r *Router) ObserveCommit(index uint64) {
	r.sampledCommit.Store(index)
	r.contacts.recordContact()
}

// getMinNextIndex returns a lower bound of the log index of any write that is sent after the call. The
// bound has committed, so a restore that follows the write makes it late.
func (r *Router) getMinNextIndex() uint64 {
	return max(r.sampledCommit.Load(), 1)
}

// markAsRetry returns the request to send after an attempt that may be in the log from sinceIndex on.
// An existing mark stays, because it also bounds the index of that attempt.
func markAsRetry(request *query.Request, sinceIndex uint64) *query.Request {
	retry := *request
	retry.RetrySinceIndex = cmp.Or(request.RetrySinceIndex, sinceIndex)
	return &retry
}

// checkRetryIndex refuses a mark beyond the end of the log, which cannot bound an earlier attempt.
// It first confirms the leadership, because the mark may come from a newer leader.
func (r *Router) checkRetryIndex(ctx context.Context, sinceIndex uint64) error {
	if sinceIndex <= r.Machine.Writer.GetCommittedIndex()+1 {
		return nil
	}
	leadership := r.Replicator.State()
	if state := r.Replicator.GetLogState(); state.IsLeader && sinceIndex > uint64(state.LastIndex)+1 {
		return cmp.Or(r.ConfirmLeadership(ctx, leadership), query.NewLateRetryError(sinceIndex))
	}
	return nil
}
