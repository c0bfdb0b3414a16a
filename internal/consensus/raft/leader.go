package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// leadership is the state of a leader during its term. It is zero in every other role.
type leadership struct {
	// peers has one element per incarnation. The first is self.
	peers []*progress
	self  *progress
	// termStart is the index of the first entry of this term.
	termStart Index

	heartbeatAt, advertiseAt time.Duration
	isReadRoundDue           bool
	// confirmedRound is the newest round of this term that an exact quorum has answered.
	confirmedRound Round
	// readRounds are the unconfirmed rounds that were started for reads alone, oldest first.
	readRounds []Round

	transfer transfer
	change   viewChange
	stalls   leaderStalls
}

func (l *leadership) findPeer(incarnation membership.Incarnation) *progress {
	for _, peer := range l.peers {
		if peer.incarnation == incarnation {
			return peer
		}
	}
	return nil
}

func (c *Core) becomeLeader() {
	answers, hasPredecessorAnswered := c.campaign.answers, c.campaign.findAnswer(c.disconnectedLeader) != nil
	c.role, c.campaign, c.memberStatus, c.settledAnswers = roleLeader, campaign{}, MemberStatusListed, nil
	c.leadership = leadership{termStart: c.log.last.Index + 1}
	c.stalls.resignedFor = StallNone
	c.recordLeader()
	c.observeLeaderCommit(c.log.commit)
	for _, answer := range answers {
		c.trackPeer(answer.Process)
	}
	self := c.leadership.peers[0]
	self.hasAnswered, self.match, self.applied = true, c.log.writes.durableIndex, c.log.applied
	c.leadership.self = self
	if c.log.last.Index == 0 {
		c.appendFirstView(answers)
	} else {
		c.appendEntry(EntryNoOp, nil)
		c.trackRows()
	}
	// Most peers already have the log, so the first entry goes out without a search. No cold start waits for a member without
	// a slot, so its log can belong to an abandoned timeline with the same terms. It gets no entry until it has acknowledged.
	for _, peer := range c.leadership.peers {
		mode, row := modeStream, c.log.latestView().Members.FindIncarnation(peer.incarnation)
		if row != nil && !row.HasSlot && !peer.isVoter && !mutation.IsEnabled(mutation.StreamToAnyLearner) {
			mode = modeSearch
		}
		peer.enterMode(mode, c.leadership.termStart)
	}
	if predecessor := c.leadership.findPeer(c.disconnectedLeader); predecessor != nil && !hasPredecessorAnswered {
		predecessor.disconnectedAt = c.now
	}
	c.disconnectedLeader = membership.Incarnation{}
}

func (c *Core) trackPeer(process *membership.Process) *progress {
	peer := &progress{
		process: process, incarnation: process.Incarnation(), next: c.log.last.Index + 1,
		answeredAt: c.now, advancedAt: c.now, behindAt: c.now,
	}
	c.leadership.peers = append(c.leadership.peers, peer)
	return peer
}

// trackRows makes the peers agree with the latest view and the roster.
func (c *Core) trackRows() {
	view := c.log.latestView()
	for member := range view.AllRows {
		if member.Incarnation != (membership.Incarnation{}) && c.leadership.findPeer(member.Incarnation) == nil {
			c.trackPeer(newRowProcess(member))
		}
	}
	for _, peer := range c.leadership.peers {
		standIn := c.roster.FindProcess(peer.process.NodeID)
		peer.isReplicated = view.HasIncarnation(peer.incarnation) || standIn != nil && standIn.Incarnation() == peer.incarnation
		peer.isVoter = view.Members.HasVoter(peer.incarnation) || view.OldMembers.HasVoter(peer.incarnation)
	}
}

// registerProber sends a heartbeat to a process that is looking for the leader.
func (c *Core) registerProber(process *membership.Process) {
	peer := c.leadership.findPeer(process.Incarnation())
	if peer == nil {
		if len(c.leadership.peers) >= maxProcessCount {
			return
		}
		peer = c.trackPeer(process)
		peer.isUnconfirmed = true
		// The process may be a stand-in whose vote the election did not need.
		c.trackRows()
	}
	// An incarnation can restart at another address, but a late probe must not redirect a live one.
	if !c.isResponsive(peer) {
		peer.process = process
	}
	c.sendHeartbeat(peer)
}

func (c *Core) tickLeader() {
	state := &c.leadership
	state.self.answeredAt = c.now
	c.lag.observeProgress(c.now, c.log.applied, c.log.commit)
	isRecent := func(incarnation membership.Incarnation) bool {
		peer := state.findPeer(incarnation)
		return peer != nil && c.now-peer.answeredAt <= c.config.quorumTimeout()
	}
	if !c.log.latestView().HasQuorum(c.roster, isRecent) || c.isJointViewOverdue() {
		c.revertJointView()
	}
	if !c.log.latestView().HasQuorum(c.roster, isRecent) && !mutation.IsEnabled(mutation.LeadWithoutQuorum) {
		c.becomeFollower()
		c.electionDeadline = c.now
		return
	}
	if c.now >= state.transfer.deadline {
		state.transfer = transfer{}
	}
	state.peers = slices.DeleteFunc(state.peers, func(peer *progress) bool {
		return !peer.isReplicated && c.now-peer.answeredAt > c.config.contactTimeout()
	})
	for _, peer := range state.peers {
		c.observeCatchUp(peer)
	}
	c.advertiseLeader()
	c.observeViewChange()
	c.observeLeaderStalls()
	c.resignIfStalled()
	c.advanceView()
}

func (c *Core) observeCatchUp(peer *progress) {
	isCaughtUp := c.isCaughtUp(peer)
	if isCaughtUp {
		peer.hasSkippedLog = false
	} else {
		peer.behindAt = c.now
	}
	if peer.isVoter || peer.mode != modeStream || c.now-peer.answeredAt > c.config.contactTimeout() || c.now-peer.behindAt > trendWindow {
		peer.trend = trendTracker{}
	} else if !isCaughtUp {
		peer.trend.observeProgress(c.now, min(peer.match, peer.applied), c.log.commit)
	}
}

// isEstablished reports whether an exact quorum holds a commit of this leader's term.
func (c *Core) isEstablished() bool { return c.hasCommittedInTerm() && c.roster == nil }

func (c *Core) hasCommittedInTerm() bool {
	return c.role == roleLeader && c.log.commit >= c.leadership.termStart
}

// isServing reports whether c accepts clients' writes and reads.
func (c *Core) isServing() bool {
	isEstablished := c.isEstablished() || mutation.IsEnabled(mutation.ServeBeforeTermCommit) && c.role == roleLeader && c.roster == nil
	return isEstablished && c.leadership.transfer.target == nil &&
		(c.log.latestView().HasSettledVoter(c.incarnation) || mutation.IsEnabled(mutation.ServeWithoutRow))
}

// Propose appends one entry per command and returns the position of the first. It keeps the
// commands but not the outer slice. A command has taken effect once TakeCommitted returns an entry
// with its index and term.
func (c *Core) Propose(commands [][]byte) (Position, error) {
	if !c.isServing() {
		return Position{}, ErrNotServing
	}
	first := Position{Index: c.log.last.Index + 1, Term: c.hardState.Term}
	for _, command := range commands {
		c.log.pushEntry(first.Term, EntryCommand, command)
	}
	if len(commands) > 0 {
		c.log.persistFrom(first.Index)
		c.detector.commandAt = c.now
		c.leadership.heartbeatAt = min(c.leadership.heartbeatAt, c.now+c.config.roundInterval(true))
	}
	return first, nil
}

func (c *Core) appendEntry(kind EntryKind, data []byte) {
	c.log.pushEntry(c.hardState.Term, kind, data)
	c.log.persistFrom(c.log.last.Index)
}

// computeQuorumMatch returns the last index that a quorum of view has stored.
func (c *Core) computeQuorumMatch(view *membership.View, roster membership.Roster) Index {
	return c.computeQuorumIndex(view, roster, func(peer *progress) Index { return peer.match })
}

func (c *Core) computeQuorumIndex(view *membership.View, roster membership.Roster, getIndex func(*progress) Index) Index {
	return Index(view.ComputeQuorumValue(roster, func(incarnation membership.Incarnation) (uint64, bool) {
		if peer := c.leadership.findPeer(incarnation); peer != nil {
			return uint64(getIndex(peer)), peer.hasAnswered
		}
		return 0, false
	}))
}

func (c *Core) advanceCommit() {
	viewIndex := Index(c.log.latestView().Index)
	isViewPending := c.log.commit < max(viewIndex, c.leadership.termStart)
	if index := c.computeQuorumMatch(c.log.latestView(), c.roster); index >= c.leadership.termStart || mutation.IsEnabled(mutation.CommitOlderTerm) {
		c.commitThrough(index)
	}
	if c.roster != nil && c.hasCommittedInTerm() && c.computeQuorumMatch(c.log.latestView(), nil) >= c.log.commit {
		c.roster = nil
		c.trackRows()
	}
	if isViewPending && c.canAppendView() {
		// Readiness depends on this commit, so the followers learn of it at once.
		c.leadership.heartbeatAt = c.now
		c.advanceView()
	}
	c.appendConfirmedView()
}

func (c *Core) flushLeader() {
	c.flushRound()
	c.flushReadReplies()
	for _, peer := range c.leadership.peers[1:] {
		if peer.isReplicated && c.err == nil {
			c.streamEntries(peer)
		}
	}
	c.flushTransfer()
}
