package raft

import (
	"time"

	"quorate/internal/consensus/membership"
)

// A follower suspects its leader after a silence that is long compared with those it has measured.
// It then probes and grants pre-votes, but it keeps the leader and its readiness, so a wrong suspicion
// has no effect unless a majority shares it. Only the election timeout ends the contact.
// Heartbeats and the timeout are shorter while clients write, so that an idle cluster pays nothing.

const (
	// A delay raises the suspicion timeout for one to two delayWindows. One that deposed a live leader
	// does so for one to two mistakeWindows.
	delayWindow   = 10 * time.Second
	mistakeWindow = 5 * time.Minute
	// delayMargin is the ratio of the suspicion timeout to the longest remembered delay.
	delayMargin = 2
)

// windowedMaximum is the largest sample of the current and the previous window.
type windowedMaximum struct {
	current, previous, startedAt time.Duration
}

func (m *windowedMaximum) addSample(sample time.Duration) { m.current = max(m.current, sample) }
func (m *windowedMaximum) getMaximum() time.Duration      { return max(m.current, m.previous) }

func (m *windowedMaximum) advanceWindow(now, window time.Duration) {
	if now-m.startedAt >= window {
		*m = windowedMaximum{previous: m.current, startedAt: now}
	}
}

// failureDetector outlives a leader change.
type failureDetector struct {
	// delays are the gaps between a leader's messages, and the pauses of this process.
	delays windowedMaximum
	// mistakes are the silences of leaders that were replaced and then proved to be running.
	mistakes windowedMaximum
	// measuredTime is the sum of the gaps between messages.
	measuredTime time.Duration
	// commandAt is when this process last proposed or received a command.
	commandAt time.Duration
	// suspect is the last leader that was suspected for its silence, which began at suspectContactAt.
	suspect          membership.Incarnation
	suspectContactAt time.Duration
}

// computeSuspicionTimeout returns the election timeout until the delays have been measured for twice as long.
func (c *Core) computeSuspicionTimeout() time.Duration {
	detector, limit := &c.detector, c.config.ElectionTimeout
	if detector.measuredTime < 2*limit {
		return limit
	}
	longestDelay := max(detector.delays.getMaximum()+c.computeIdleAllowance(), detector.mistakes.getMaximum())
	return min(max(delayMargin*longestDelay, c.config.minSuspicionTimeout(c.hasWritesWithin(c.config.writeMemory()))), limit)
}

func (c *Core) hasWritesWithin(period time.Duration) bool { return c.now-c.detector.commandAt < period }

// computeIdleAllowance returns the part of a gap that the longer heartbeat interval of an idle leader explains.
func (c *Core) computeIdleAllowance() time.Duration {
	return c.config.roundInterval(c.hasWritesWithin(c.config.writeMemory())) - c.config.roundInterval(true)
}

// observeTick takes the real time since the previous tick, because a host that pauses this process
// may pause its peers too. After a pause beyond the election timeout, the measurement starts again.
func (c *Core) observeTick(interval time.Duration) {
	detector := &c.detector
	detector.delays.advanceWindow(c.now, delayWindow)
	detector.mistakes.advanceWindow(c.now, mistakeWindow)
	if interval >= c.config.ElectionTimeout {
		detector.measuredTime = 0
	} else if detector.measuredTime > 0 {
		detector.delays.addSample(interval)
	}
}

// observeSender learns from a message of the suspect. A silence beyond the election timeout teaches
// nothing, because no suspicion timeout would have outlasted it.
func (c *Core) observeSender(sender *membership.Process) {
	detector := &c.detector
	if detector.suspect != sender.Incarnation() {
		return
	}
	detector.suspect = membership.Incarnation{}
	if silence := c.now - detector.suspectContactAt; silence < c.config.ElectionTimeout && !c.isFollowing(sender) {
		detector.mistakes.addSample(silence)
	}
}

func (c *Core) recordLeaderContact() {
	state := &c.follower
	if state.contactAt != 0 {
		c.detector.delays.addSample(c.now - state.contactAt - c.computeIdleAllowance())
		c.detector.measuredTime += c.now - state.contactAt
	}
	state.contactAt = c.now
	if state.isSuspected && c.now >= state.invitedUntil {
		state.isSuspected, c.settledAnswers = false, nil
		c.stopCampaign()
	}
}

func (c *Core) monitorLeader() {
	switch state := &c.follower; {
	case state.leader == nil:
	case c.now-state.contactAt >= c.config.ElectionTimeout:
		c.abandonLeader()
	case c.now-state.contactAt >= c.computeSuspicionTimeout():
		c.detector.suspect, c.detector.suspectContactAt = state.leader.Incarnation(), state.contactAt
		c.suspectLeader()
	}
}

func (c *Core) isFollowing(process *membership.Process) bool {
	return c.follower.leader != nil && c.follower.leader.Incarnation() == process.Incarnation()
}

// findTrustedLeader returns the leader unless there is none or it is suspected.
func (c *Core) findTrustedLeader() *membership.Process {
	if c.follower.isSuspected {
		return nil
	}
	return c.findLeader()
}

// suspectLeader schedules a probe. The voters probe one after another in the order of their rows, so
// that they do not split the vote. One that is stalled, or would have to apply a long backlog before
// it could serve, probes after all the others.
func (c *Core) suspectLeader() {
	if c.follower.isSuspected {
		return
	}
	leader, rank := c.follower.leader, 0
	for _, member := range c.log.latestView().Members {
		if member.Role != membership.RoleVoter || member.NodeID == leader.NodeID {
			continue
		}
		if member.Incarnation == c.incarnation {
			break
		}
		rank++
	}
	if c.lag.computeLag(c.now) > c.config.applyLagLimit() || c.isImpaired() {
		rank += 3 * c.log.latestView().Members.CountSlots()
	}
	c.follower.isSuspected = true
	c.addContact(leader.Addresses.Peer, false)
	c.electionDeadline = c.now + time.Duration(rank)*c.config.rankDelay()
}

// abandonLeader stops waiting for a leader that is silent, is disconnected or has stepped down.
func (c *Core) abandonLeader() {
	c.suspectLeader()
	c.follower, c.detector.suspect = followerState{}, membership.Incarnation{}
}
