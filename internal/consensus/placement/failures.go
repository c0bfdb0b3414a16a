package placement

import (
	"maps"
	"time"

	"quorate/internal/consensus/membership"
)

// failureMemory is added to twice its suspension for the time in which a node's next failure doubles that.
// A node that churn replaces as the leader every 450 s thus starts again each time.
const failureMemory = 5 * time.Minute

type failureRecord struct{ failedAt, suspension time.Duration }

// leaderFailures keeps a voter that fails as the leader from getting the leadership back after each failure.
// It goes by node ID, and is kept by the others, because the failure may end the process and its disk.
type leaderFailures map[membership.NodeID]failureRecord

func (f leaderFailures) recordFailure(now time.Duration, nodeID membership.NodeID) {
	maps.DeleteFunc(f, func(_ membership.NodeID, record failureRecord) bool {
		return now-record.failedAt >= 2*record.suspension+failureMemory
	})
	record := failureRecord{failedAt: now} // A single failure is no pattern.
	if previous, found := f[nodeID]; found {
		record.suspension = min(max(2*previous.suspension, minSuspension), handoverMemory)
	}
	f[nodeID] = record
}

func (f leaderFailures) isSuspended(now time.Duration, nodeID membership.NodeID) bool {
	record, found := f[nodeID]
	return found && now-record.failedAt < record.suspension
}
