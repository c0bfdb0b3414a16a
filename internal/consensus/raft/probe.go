package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// startProbe asks every known address for a pre-vote. A process that cannot campaign probes too,
// because that is how the leader and cold candidates find it.
func (c *Core) startProbe() {
	if c.config.isStandalone() {
		c.claimStandaloneRows()
	}
	previous, wasFollower := c.campaign, c.role == roleFollower
	c.startCampaign(roleProber)
	if wasFollower {
		c.campaign.hasYielded, c.campaign.rivals = previous.hasYielded, previous.rivals
	}
	c.startCandidateCheck()
	c.evaluateProbe()
}

// isLogAcceptable reports whether a candidate whose log ends at last may have this process's vote.
func (c *Core) isLogAcceptable(last Position) bool {
	return !c.log.last.IsNewerThan(last) && (last.Index > 0 || !c.isClusterCommitted()) && c.hasRequiredCommit(last) ||
		mutation.IsEnabled(mutation.VoteForOlderLog)
}

func (c *Core) handleProbe(message *Message) {
	if message.From.Incarnation() == c.incarnation {
		c.recordJoinProcess(message.Route, c.self)
		return
	}
	c.addContact(message.From.Addresses.Peer, true)
	if c.isFollowing(message.From) && message.Term >= c.hardState.Term {
		c.abandonLeader()
	}
	hasLeader := c.findTrustedLeader() != nil
	// A second election would depose the winner of the first, whose first entry then outdates its log.
	hasJustVoted := c.now-c.votedAt < c.config.probeWindow()
	isGranted := !hasLeader && !hasJustVoted && !c.isRestartedLeader(message) && c.isLogAcceptable(message.Last)
	var memberStatus MemberStatus
	if !hasLeader && c.log.contradictsCommit(message.Previous, message.ViewDigest) {
		c.divergedNodeID, memberStatus = message.From.NodeID, MemberStatusDiverged
	}
	c.sendTo(message.From, Message{
		Kind: MessageProbeReply, Round: message.Round, Route: message.Route, Last: c.log.last, IsGranted: isGranted, HasLeader: hasLeader,
		CannotLead: !hasLeader && !c.canCampaign(), Referrals: c.listReferrals(), MemberStatus: memberStatus,
		BootstrapDigest: c.computeBootstrapDigest(c.config.BootstrapExpect == 0), LeaderIncarnation: c.encodeTrustedLeader(),
		History: c.describeHistory(),
	})
	if c.role == roleLeader {
		c.registerProber(message.From)
	} else if hasLeader {
		c.recordRefusedProbe(message)
	} else if isGranted && c.shouldYield(message) {
		c.stopCampaign()
		c.campaign.hasYielded = true
		c.electionDeadline = c.now + c.applyBackoff(2*c.config.probeWindow())
	} else if !message.CannotLead {
		c.campaign.recordRival(message.From.Incarnation())
	}
}

// refusedProbe arrived while this process still trusted its leader. The voters notice a failure at
// different times, so it answers again when it does, and the prober need not wait to repeat the probe.
type refusedProbe struct {
	message    Message
	receivedAt time.Duration
}

// recordRefusedProbe keeps only the best prober, because two simultaneous answers would split the vote.
func (c *Core) recordRefusedProbe(probe *Message) {
	if !probe.CannotLead && c.log.latestView().Members.HasVoter(probe.From.Incarnation()) &&
		(!c.hasRefusedProbe() || !c.refusedProbe.message.outranksCandidate(probe.Last, probe.From.NodeID)) {
		c.refusedProbe = &refusedProbe{*probe, c.now}
	}
}

func (c *Core) hasRefusedProbe() bool {
	refused := c.refusedProbe
	return refused != nil && c.now-refused.receivedAt < c.config.HeartbeatInterval && refused.message.Term == c.hardState.Term
}

func (c *Core) answerRefusedProbe() {
	if refused := c.refusedProbe; c.hasRefusedProbe() {
		c.refusedProbe = nil
		c.handleProbe(&refused.message)
	}
}

func (c *Core) isProbeWindowOpen() bool {
	return c.now-c.campaign.startedAt < c.config.probeWindow() && !c.config.isStandalone()
}

// shouldYield reports whether to postpone this process's campaign in favour of the sender of probe.
func (c *Core) shouldYield(probe *Message) bool {
	if probe.CannotLead || c.campaign.hasYielded || c.role == roleCandidate || !c.canCampaign() {
		return false
	}
	members := c.log.latestView().Members
	if isProberExact := members.HasVoter(probe.From.Incarnation()); !isProberExact && members.HasVoter(c.incarnation) {
		return false
	}
	if c.campaign.check.isRunning() {
		return true
	}
	if c.role == roleFollower {
		return c.electionDeadline < c.now+2*c.config.probeWindow()
	}
	return c.isOutrankedBy(probe)
}

func (c *Core) isOutrankedBy(request *Message) bool {
	return request.outranksCandidate(c.log.last, c.self.NodeID)
}

// outranksCandidate orders the sender of m and another candidate: by log first, then by node ID.
func (m *Message) outranksCandidate(last Position, nodeID membership.NodeID) bool {
	return m.Last.IsNewerThan(last) || m.Last == last && m.From.NodeID < nodeID
}

func (c *Core) handleProbeReply(message *Message) {
	if c.role != roleProber || message.Round != c.round {
		return
	}
	c.addContacts(message)
	c.reviewHistory(message)
	if message.MemberStatus == MemberStatusDiverged {
		c.divergedNodeID = message.From.NodeID
	}
	if message.HasLeader {
		c.recordReportedLeader(message)
	}
	if message.HasLeader && c.follower.leader == nil {
		c.recordContactFailure()
	}
	// An empty process adopts only an unfinished bootstrap. Otherwise it waits for a leader.
	mayAdopt := c.log.last.Index > 0 || !message.IsClusterCommitted
	c.campaign.recordAnswer(Answer{
		Process: message.From, IsGranted: message.IsGranted,
		IsAdoptable: mayAdopt && message.CannotLead && message.Last.IsNewerThan(c.log.last),
	})
	if c.acceptsBootstrapDigest(message.BootstrapDigest) {
		c.recordJoinProcess(message.Route, message.From)
	}
	c.evaluateProbe()
}

// evaluateProbe starts an election if the answers so far predict that it succeeds. Only an exact
// voter with an exact quorum and no active rival skips the probe window. An impaired one may have been
// probing before the others lost their leader, so it leaves them time from when it could first win.
func (c *Core) evaluateProbe() {
	view, isWindowOpen := c.log.latestView(), c.isProbeWindowOpen()
	if !isWindowOpen {
		c.settledAnswers = c.campaign.answers
	}
	if c.campaign.check.isRunning() {
		c.advanceCandidateCheck()
		return
	}
	hasExactQuorum := view.HasQuorum(nil, c.campaign.hasGranted)
	c.campaign.electable.observeProgress(c.now, 0, hasExactQuorum)
	switch {
	case c.canSucceedLeader():
		c.startElection(nil)
	case hasExactQuorum && c.isImpaired() && c.campaign.electable.elapsed < c.computeImpairedDelay() &&
		!mutation.IsEnabled(mutation.ElectImpairedAtOnce):
	case isWindowOpen && (!view.Members.HasVoter(c.incarnation) || c.campaign.hasActiveRival()) || !c.canCampaign():
	case hasExactQuorum:
		c.startElection(nil)
	case !isWindowOpen:
		if roster := c.findColdRoster(); roster != nil || c.hasReversalQuorum(nil, c.campaign.hasGranted) {
			c.startElection(roster)
		}
	}
}

// findColdRoster returns the roster with which the pre-votes permit a bootstrap or a cold start, or nil.
func (c *Core) findColdRoster() membership.Roster {
	switch view := c.log.latestView(); {
	case c.campaign.hasVeto() && !mutation.IsEnabled(mutation.IgnoreVetoes), !c.hasRequiredCommit(c.log.last), c.AwaitsAgeConfirmation():
	case view.Index == 0:
		return c.buildBootstrapRoster()
	case view.AllowsColdStart() && len(c.campaign.answers) >= view.Members.QuorumSize():
		if roster := c.selectRoster(); c.permitsColdElection(roster, c.campaign.hasGranted) {
			return roster
		}
	}
	return nil
}

// computeImpairedDelay allows for rivals, which may first yield to each other and then wait out their own window.
func (c *Core) computeImpairedDelay() time.Duration {
	if len(c.campaign.rivals) > 1 {
		return 4 * c.config.probeWindow()
	}
	return 2 * c.config.probeWindow()
}

// selectRoster picks, for each node ID with a slot, the answering process that is intact for the
// most rows. This process stands for its own node ID.
func (c *Core) selectRoster() membership.Roster {
	view, roster := c.log.latestView(), membership.Roster{c.self}
	for _, answer := range c.campaign.answers {
		process := answer.Process
		switch selected := roster.FindProcess(process.NodeID); {
		case selected == c.self || !view.HasSlot(process.NodeID):
		case selected == nil:
			roster = append(roster, process)
		case view.CountIntactSlots(process) > view.CountIntactSlots(selected),
			// The incarnation in a row counts without being on the roster.
			view.CountIntactSlots(process) == view.CountIntactSlots(selected) && view.HasIncarnation(selected.Incarnation()):
			roster[slices.Index(roster, selected)] = process
		}
	}
	return roster
}
