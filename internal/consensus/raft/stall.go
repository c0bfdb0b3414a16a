package raft

import (
	"slices"
	"time"

	"quorate/internal/platform/mutation"
)

// Heartbeats prove only that the leader runs and that its control connections work. This file detects
// a leader that answers them but makes no progress. An election cannot cure a delay that affects every
// voter, so a leader resigns only if the cause is its own and another voter can take over.

// Stall is the reason for which a process makes no progress.
type Stall uint8

// The stalls.
const (
	StallNone     Stall = iota
	StallLog            // A write to the local log does not finish.
	StallDatabase       // The database waits for a write to the local disk.
	StallApply          // The leader does not apply committed entries.
	StallAppend         // The leader's appends do not reach a voter that a commit needs.
	StallQuorum         // No quorum stores the leader's entries.
)

const (
	// stallMemory is the time without a stall after which a process forgets one stalled leader.
	stallMemory = 10 * time.Second
	// maxStalledLeaderCount limits the resignation timeout to 16 stall timeouts.
	maxStalledLeaderCount = 5
	// bytesPerStallTimeout is the amount of appends in flight that extends a peer's timeout by its length.
	bytesPerStallTimeout = 8 << 20
)

// stallTimer measures for how long work has been waiting while a progress counter stood still.
type stallTimer struct {
	progress           uint64
	startedAt, elapsed time.Duration
}

func (t *stallTimer) observeProgress(now time.Duration, progress uint64, isWaiting bool) {
	if !isWaiting || progress != t.progress || t.startedAt == 0 {
		t.progress, t.startedAt = progress, now
	}
	t.elapsed = now - t.startedAt
}

// stallState outlives a leader change.
type stallState struct {
	log, database     stallTimer
	isDatabaseBlocked bool
	// resignedFor is the cause of this process's last resignation, until resignedUntil.
	resignedFor   Stall
	resignedUntil time.Duration
	// stalledLeaders are the peer addresses of the recent leaders that resigned, oldest first. Each
	// passes the list to its successor. The slice is immutable.
	stalledLeaders []string
	// unresolvedCount is the number of resignations since a leader last proved that replication works.
	unresolvedCount int
	// healthy runs while there is no stall and stalledLeaders keeps its length.
	healthy stallTimer
}

// leaderStalls are the timers of one term.
type leaderStalls struct {
	commit, apply stallTimer
	// logBehind and applyBehind run only while a quorum has finished the work that the leader has not.
	logBehind, applyBehind stallTimer
	// sampledIndex was the last index of the log at sampledAt.
	sampledIndex Index
	sampledAt    time.Duration
	// hasResolvedStalls is sent in heartbeats, which resets the unresolvedCount of followers.
	hasResolvedStalls bool
}

// SetDatabaseBlocked records whether the database waits for its disk and has made no progress since
// the previous call.
func (c *Core) SetDatabaseBlocked(isBlocked bool) { c.stalls.isDatabaseBlocked = isBlocked }

func (c *Core) observeLocalStalls() {
	state := &c.stalls
	state.log.observeProgress(c.now, c.outbox.durableSequence, len(c.log.writes.inflight) > 0)
	state.database.observeProgress(c.now, 0, state.isDatabaseBlocked)
	if c.now >= state.resignedUntil {
		state.resignedFor = StallNone
	}
	stalledCount := len(state.stalledLeaders)
	state.healthy.observeProgress(c.now, uint64(stalledCount), stalledCount > 0 && c.findStall() == StallNone)
	if state.healthy.elapsed > stallMemory {
		state.stalledLeaders = state.stalledLeaders[1:]
	}
}

func (c *Core) observeLeaderStalls() {
	timers, log := &c.leadership.stalls, &c.log
	// A quorum that stores entries of earlier terms makes progress, although they cannot commit yet.
	quorumMatch := max(log.commit, c.computeQuorumMatch(log.latestView(), c.roster))
	timers.commit.observeProgress(c.now, uint64(quorumMatch), log.commit < log.last.Index)
	c.observeCommitLatency()
	timers.apply.observeProgress(c.now, uint64(log.applied), log.applied < log.commit)
	// The others have stored the whole batch, so its size does not explain the delay.
	isBatchCommitted := len(log.writes.inflight) > 0 && log.commit >= max(log.writes.inflight[0].lastIndex, log.writes.durableIndex+1)
	timers.logBehind.observeProgress(c.now, c.outbox.durableSequence, isBatchCommitted)
	quorumApplied := c.computeQuorumIndex(log.latestView(), nil, func(peer *progress) Index { return peer.applied })
	timers.applyBehind.observeProgress(c.now, uint64(log.applied), log.applied < quorumApplied)
	for _, peer := range c.leadership.peers[1:] {
		// A peer that has stored all that it received is not held back by flow control.
		isWaiting := peer.match == peer.received && peer.received < log.last.Index && peer.mode != modeSnapshot
		peer.delivery.observeProgress(c.now, uint64(peer.received), isWaiting && peer.isVoter && c.isResponsive(peer))
		lacksEntries := peer.isReplicated && peer.match < log.last.Index && peer.mode != modeSnapshot
		peer.storage.observeProgress(c.now, uint64(peer.match), lacksEntries && c.isResponsive(peer))
	}
}

// observeCommitLatency resets unresolvedCount if an entry commits within about lagLimit of its append,
// after a stall timeout without a stall. The earlier stalls then had no cause that all voters share.
func (c *Core) observeCommitLatency() {
	timers := &c.leadership.stalls
	if timers.sampledAt != 0 && c.log.commit > timers.sampledIndex && c.stalls.healthy.elapsed > c.config.stallTimeout() {
		c.stalls.unresolvedCount, timers.hasResolvedStalls = 0, true
	}
	if c.now-timers.sampledAt >= c.config.lagLimit() {
		timers.sampledIndex, timers.sampledAt = c.log.last.Index, c.now
	}
}

// computeResignationTimeout doubles from the third resignation on, which ends the elections if the
// cause was shared after all.
func (c *Core) computeResignationTimeout(resignationCount int) time.Duration {
	return c.config.stallTimeout() << max(0, resignationCount-1)
}

// computeReplicationTimeout is the resignation timeout of the stalls that stop every commit. It ignores
// resolved stalls until stalledLeaders is full, so that a recurring delay still ends in a backoff.
func (c *Core) computeReplicationTimeout() time.Duration {
	resignationCount := len(c.stalls.stalledLeaders)
	if resignationCount < maxStalledLeaderCount {
		resignationCount = min(resignationCount, c.stalls.unresolvedCount)
	}
	return c.computeResignationTimeout(resignationCount)
}

// findStall returns what has kept this process from progress for the stall timeout.
func (c *Core) findStall() Stall {
	switch timers, timeout := &c.leadership.stalls, c.config.stallTimeout(); {
	case c.stalls.log.elapsed > timeout:
		return StallLog
	case c.stalls.database.elapsed > timeout:
		return StallDatabase
	case timers.apply.elapsed > timeout:
		return StallApply
	case c.hasLostAppends(timeout):
		return StallAppend
	case timers.commit.elapsed > timeout:
		return StallQuorum
	}
	return StallNone
}

// findOwnStall returns a stall that another leader would probably not have.
func (c *Core) findOwnStall() Stall {
	replicationTimeout := c.computeReplicationTimeout()
	switch timers, timeout := &c.leadership.stalls, c.computeResignationTimeout(len(c.stalls.stalledLeaders)); {
	case timers.logBehind.elapsed > timeout+c.computeSlowDiskAllowance():
		return StallLog
	case c.stalls.database.elapsed > timeout:
		return StallDatabase
	case timers.applyBehind.elapsed > timeout:
		return StallApply
	case c.hasLostAppends(replicationTimeout):
		return StallAppend
	case timers.commit.elapsed > replicationTimeout && slices.ContainsFunc(c.leadership.peers, c.isUnresponsiveVoter):
		// The others may be able to reach that voter.
		return StallQuorum
	}
	return StallNone
}

// computeSlowDiskAllowance grows with the time that the quorum took to store the leader's pending
// write, because an election takes several writes in series on those disks.
func (c *Core) computeSlowDiskAllowance() time.Duration {
	return 4 * min(c.stalls.log.elapsed-c.leadership.stalls.logBehind.elapsed, c.config.stallTimeout())
}

func (c *Core) isUnresponsiveVoter(peer *progress) bool { return peer.isVoter && !c.isResponsive(peer) }

func (c *Core) hasLostAppends(timeout time.Duration) bool {
	return c.leadership.stalls.commit.elapsed > timeout && slices.ContainsFunc(c.leadership.peers, func(peer *progress) bool {
		return peer.delivery.elapsed > timeout*time.Duration(1+peer.inflightBytes/bytesPerStallTimeout)
	})
}

// resignIfStalled first tries a transfer, which leaves no outcome unknown but needs the log to commit.
func (c *Core) resignIfStalled() {
	state, stall := &c.leadership, c.findOwnStall()
	if state.transfer.target != nil || mutation.IsEnabled(mutation.LeadWhileStalled) {
		return
	}
	isFirstAttempt := c.stalls.resignedFor == StallNone
	c.stalls.resignedFor, c.stalls.resignedUntil = stall, c.now+c.config.resignationPeriod()
	if stall == StallNone {
		return
	}
	isCommitting := state.stalls.commit.elapsed < c.config.lagLimit()
	if successor := c.selectSuccessor(""); successor != nil && isFirstAttempt && isCommitting {
		c.startTransfer(successor, true)
	} else if isFirstAttempt || c.now >= state.heartbeatAt {
		c.inviteProbes()
	}
}

// buildTransfer returns a MessageTransfer with the successor's stalledLeaders and unresolvedCount.
func (c *Core) buildTransfer(isInvitation bool) Message {
	message := Message{
		Kind: MessageTransfer, IsInvitation: isInvitation, Commit: c.log.commit, IsLeaderImpaired: c.leadership.transfer.isLeaderImpaired,
		StalledLeaders: c.stalls.stalledLeaders, ResignationCount: uint64(min(c.stalls.unresolvedCount, len(c.stalls.stalledLeaders))),
	}
	if c.stalls.resignedFor != StallNone {
		message.StalledLeaders = append(slices.Clip(message.StalledLeaders), c.self.Addresses.Peer)
		message.ResignationCount++
	}
	return message
}

// isImpaired reports whether this process is stalled or has just resigned for a stall.
func (c *Core) isImpaired() bool {
	return c.stalls.resignedFor != StallNone || c.findStall() != StallNone
}
