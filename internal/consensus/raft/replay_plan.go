package raft

import "time"

// A learner gets its backlog spread evenly over replaySpreadDuration, or at minReplayRate entries per second if that is
// faster, and the first replayBurstCount entries at once. At full speed, the reads of the leader and the work of the learner
// delay clients more than a snapshot does (journal/decisions/replacement.md).
const (
	replaySpreadDuration = 2500 * time.Millisecond
	minReplayRate        = 10_000
	replayBurstCount     = 2000
)

// replayPlan is the start of a learner's backlog. The zero value has not started.
type replayPlan struct {
	startIndex Index
	startedAt  time.Duration
}

// isAheadOfReplayPlan reports whether the next entry of peer, which is not in memory, must wait. No peer that a quorum may need waits.
func (c *Core) isAheadOfReplayPlan(peer *progress) bool {
	if peer.isVoter || c.roster != nil {
		return false
	}
	if peer.replay.startIndex == 0 {
		peer.replay = replayPlan{startIndex: peer.next, startedAt: c.now}
	}
	rate := max(float64(c.log.last.Index-peer.replay.startIndex)/replaySpreadDuration.Seconds(), minReplayRate)
	return float64(peer.next-peer.replay.startIndex) > replayBurstCount+rate*(c.now-peer.replay.startedAt).Seconds()
}
