package node

import (
	"cmp"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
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

// checkRetryIndex refuses a mark beyond the end of the log, which cannot bound an earlier attempt.
func (n *Node) checkRetryIndex(sinceIndex uint64) error {
	if sinceIndex <= n.machine.Writer.GetCommittedIndex()+1 {
		return nil
	}
	if state := n.replicator.GetLogState(); state.IsLeader && sinceIndex > uint64(state.LastIndex)+1 {
		return writer.NewLateRetryError(sinceIndex)
	}
	return nil
}
