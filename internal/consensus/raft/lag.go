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

// isOverdue reports whether the process still lacks an index that the leader had more than limit ago.
func (t *lagTracker) isOverdue(now, limit time.Duration) bool {
	return t.startedAt != 0 && now-t.startedAt > limit
}

// trendWindow is the period over which a process must gain on the leader.
const trendWindow = 5 * time.Second

// trendTracker detects a process that makes progress, but no faster than the log grows.
type trendTracker struct {
	sampledAt    time.Duration
	reached, gap Index
	// isGapGrowing describes the last window. isFallingBehind stays set while the process advances.
	isGapGrowing, isFallingBehind bool
}

// observeProgress samples once per trendWindow.
func (t *trendTracker) observeProgress(now time.Duration, reached, leaderIndex Index) {
	if now-t.sampledAt < trendWindow {
		return
	}
	gap := leaderIndex - min(reached, leaderIndex)
	isAdvancing := t.sampledAt != 0 && reached > t.reached
	isGapGrowing := isAdvancing && gap >= t.gap
	*t = trendTracker{
		sampledAt: now, reached: reached, gap: gap,
		isGapGrowing: isGapGrowing, isFallingBehind: isGapGrowing || isAdvancing && t.isFallingBehind,
	}
}
