package raft

import "time"

// lagTracker measures in time how far a process is behind. Each round fixes the leader's current
// index as its target and lasts until the process reaches it.
type lagTracker struct {
	target                 Index
	startedAt, lastElapsed time.Duration
	hasCompletedRound      bool
}

// observeProgress records that the process is at reached while the leader is at leaderIndex.
func (t *lagTracker) observeProgress(now time.Duration, reached, leaderIndex Index) {
	if t.startedAt == 0 {
		t.target, t.startedAt = leaderIndex, now
	}
	if reached >= t.target && reached > 0 {
		*t = lagTracker{target: leaderIndex, startedAt: now, lastElapsed: now - t.startedAt, hasCompletedRound: true}
	}
}

// computeLag returns the longer of the last and the running round.
func (t *lagTracker) computeLag(now time.Duration) time.Duration {
	if t.startedAt == 0 {
		return 0
	}
	return max(t.lastElapsed, now-t.startedAt)
}

func (t *lagTracker) isWithin(now, limit time.Duration) bool {
	return t.hasCompletedRound && t.computeLag(now) <= limit
}

// trendWindow is the period over which a learner must gain on the leader.
const trendWindow = 5 * time.Second

// trendTracker detects a learner that makes progress, but no faster than the log grows.
type trendTracker struct {
	sampledAt       time.Duration
	reached, gap    Index
	isFallingBehind bool
}

// observeProgress samples once per trendWindow. isFallingBehind stays set while the learner advances.
func (t *trendTracker) observeProgress(now time.Duration, reached, leaderIndex Index) {
	if now-t.sampledAt < trendWindow {
		return
	}
	gap := leaderIndex - min(reached, leaderIndex)
	isAdvancing := t.sampledAt != 0 && reached > t.reached
	*t = trendTracker{sampledAt: now, reached: reached, gap: gap, isFallingBehind: isAdvancing && (t.isFallingBehind || gap >= t.gap)}
}
