package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// A follower suspects its leader after a silence that is long compared with those it has measured.
// It then probes and grants pre-votes, but it keeps the leader and its readiness, so a wrong suspicion
// has no effect unless a majority shares it. Only the election timeout ends the contact.
// Heartbeats and the timeout are shorter while clients write, so that an idle cluster pays nothing. Only
// delays and mistakes that recur count then, because one election costs less than one long pause.

const (
	// A delay raises the suspicion timeout for one to two delayWindows. One that deposed a live leader
	// does so for one to two mistakeWindows.
	delayWindow   = 10 * time.Second
	mistakeWindow = 5 * time.Minute
	// delayMargin is the ratio of the suspicion timeout to the longest remembered delay.
	delayMargin = 2
	// A delay recurs if it was reached in recurrenceCount of the last recentPeriodCount periods.
	recentPeriod                       = 250 * time.Millisecond
	recurrenceCount, recentPeriodCount = 4, 12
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

// recurringMaximum is the largest value that samples have reached repeatedly.
type recurringMaximum struct {
	// maxima has an element for each period, and starts with the current one.
	maxima           [recentPeriodCount]time.Duration
	value, startedAt time.Duration
}

func (m *recurringMaximum) addSample(now, sample time.Duration) {
	if now-m.startedAt >= recentPeriod {
		sorted := m.maxima
		slices.Sort(sorted[:])
		copy(m.maxima[1:], m.maxima[:])
		m.maxima[0], m.value, m.startedAt = 0, sorted[recentPeriodCount-recurrenceCount], now
	}
	m.maxima[0] = max(m.maxima[0], sample)
}

// failureDetector outlives a leader change.
type failureDetector struct {
	// delays are the gaps between a leader's messages, and the pauses of this process.
	delays          windowedMaximum
	recurringDelays recurringMaximum
	// mistakes are the silences of leaders that were replaced and then proved to be running.
	// repeatedMistakes omits those that followed no other.
	mistakes, repeatedMistakes windowedMaximum
	// measuredTime is the sum of the gaps between messages.
	measuredTime time.Duration
	// contactAt is the time of the last message from any leader.
	contactAt time.Duration
	// commandAt is when this process last proposed or received a command.
	commandAt time.Duration
	// suspect is the last leader that was suspected for its silence, which began at suspectContactAt.
	suspect          membership.Incarnation
	suspectContactAt time.Duration
	// lastSuspectID is the result of TakeSuspectedLeader.
	lastSuspectID membership.NodeID
	isLeaderBusy  bool
}

func (d *failureDetector) addDelay(now, delay time.Duration) {
	d.delays.addSample(delay)
	d.recurringDelays.addSample(now, delay)
}

// computeSuspicionTimeout returns the election timeout until the delays have been measured for twice as long.
func (c *Core) computeSuspicionTimeout() time.Duration {
	detector, limit := &c.detector, c.config.ElectionTimeout
	if detector.measuredTime < 2*limit || detector.isLeaderBusy {
		return limit
	}
	longestDelay := max(detector.delays.getMaximum()+c.computeIdleAllowance(), detector.mistakes.getMaximum())
	hasWrites := c.hasWritesWithin(c.config.writeMemory())
	if hasWrites {
		longestDelay = max(detector.recurringDelays.value, detector.repeatedMistakes.getMaximum())
	}
	return min(max(delayMargin*longestDelay, c.config.minSuspicionTimeout(hasWrites)), limit)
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
	detector.repeatedMistakes.advanceWindow(c.now, mistakeWindow)
	if interval >= c.config.ElectionTimeout {
		detector.measuredTime = 0
	} else if detector.measuredTime > 0 {
		detector.addDelay(c.now, interval)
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
		if detector.mistakes.getMaximum() > 0 {
			detector.repeatedMistakes.addSample(silence)
		}
		detector.mistakes.addSample(silence)
	}
}

func (c *Core) recordLeaderContact() {
	state := &c.follower
	if state.contactAt != 0 {
		c.detector.addDelay(c.now, c.now-state.contactAt-c.computeIdleAllowance())
		c.detector.measuredTime += c.now - state.contactAt
	}
	state.contactAt, c.detector.contactAt = c.now, c.now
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

// suspectLeader schedules a probe. The voters probe one after another in the succession order, so
// that they do not split the vote. One that is stalled, or would have to apply a long backlog before
// it could serve, probes after all the others.
func (c *Core) suspectLeader() {
	if c.follower.isSuspected {
		return
	}
	leader := c.follower.leader
	rank := c.countEarlierSuccessors(leader)
	if c.lag.computeLag(c.now) > c.config.applyLagLimit() || c.isImpaired() {
		rank += 3 * c.log.latestView().Members.CountSlots()
	}
	c.follower.isSuspected, c.detector.lastSuspectID = true, leader.NodeID
	c.addContact(leader.Addresses.Peer, false)
	c.electionDeadline = c.now + time.Duration(rank)*c.config.rankDelay() + c.computeSlowVoterDelay()
}

// abandonLeader stops waiting for a leader that is silent, is disconnected or has stepped down.
func (c *Core) abandonLeader() {
	c.suspectLeader()
	c.follower, c.detector.suspect = followerState{}, membership.Incarnation{}
}
