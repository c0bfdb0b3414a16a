package node

import (
	"cmp"

	"quorate/internal/consensus/replica"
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
func (n *Node) checkRetryIndex(sinceIndex uint64) (err error) {
	if sinceIndex <= n.machine.Writer.GetCommittedIndex()+1 {
		return nil
	}
	n.replicator.Update(func(core *replica.Replica) {
		if state := core.State(); state.IsLeader && sinceIndex > uint64(state.LastIndex)+1 {
			err = writer.NewLateRetryError(sinceIndex)
		}
	})
	return err
}
