package node

import "quorate/internal/query"

// getMinNextIndex returns a lower bound of the log index of any write that is sent after the call.
func (n *Node) getMinNextIndex() uint64 { return n.sampledCommit.Load() + 1 }

// markAsRetry returns the request to send after an attempt that may be in the log from sinceIndex on.
func markAsRetry(request *query.Request, sinceIndex uint64) *query.Request {
	retry := *request
	if retry.RetrySinceIndex == 0 || retry.RetrySinceIndex > sinceIndex {
		retry.RetrySinceIndex = sinceIndex
	}
	return &retry
}

// checkRetry refuses a retry whose idempotency key may have been evicted.
func (n *Node) checkRetry(request *query.Request) error {
	// queuedEntryMargin covers the writes that are appended between this check and the retry.
	const queuedEntryMargin = 1 << 17
	if request.RetrySinceIndex == 0 {
		return nil
	}
	switch nextIndex := n.GetStatus().LastLogIndex + 1; {
	case request.RetrySinceIndex > nextIndex:
		return query.NewError(query.ClassInvalid,
			"the retry names log index %d for its first attempt, but the next index is %d", request.RetrySinceIndex, nextIndex)
	case nextIndex+queuedEntryMargin > n.machine.Engine.GetMaxRetryIndex(request.RetrySinceIndex):
		return query.NewError(query.ClassOutcomeUnknown,
			"outcome unknown: the retry was not run, because the idempotency keys since log index %d may have been evicted",
			request.RetrySinceIndex)
	}
	return nil
}
