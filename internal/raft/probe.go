package raft

import (
	"slices"
	"time"

	"quorate/internal/membership"
	"quorate/internal/mutation"
)

// Answer is the latest reply of one process to the current probe or vote request.
type Answer struct {
	Process   *membership.Process
	IsGranted bool
	// IsAdoptable says that the process objects with a newer log but cannot lead itself.
	IsAdoptable bool
}

// campaign is the state of a process that is looking for a leader or trying to become one.
type campaign struct {
	// answers has one element per incarnation. The first is the process's own.
	answers             []Answer
	startedAt, resendAt time.Duration
	// hasYielded limits the deferral to another prober to once per probe, because that prober may
	// be unable to win.
	hasYielded bool
	// joinProcesses maps each join address to the empty process that answered there.
	joinProcesses map[string]*membership.Process
}

func (c *campaign) findAnswer(incarnation membership.Incarnation) *Answer {
	for offset := range c.answers {
		if c.answers[offset].Process.Incarnation() == incarnation {
			return &c.answers[offset]
		}
	}
	return nil
}

func (c *campaign) recordAnswer(answer Answer) {
	if previous := c.findAnswer(answer.Process.Incarnation()); previous != nil {
		*previous = answer
	} else if len(c.answers) < maxProcessCount {
		c.answers = append(c.answers, answer)
	}
}

func (c *campaign) hasGranted(incarnation membership.Incarnation) bool {
	answer := c.findAnswer(incarnation)
	return answer != nil && answer.IsGranted
}

func (c *campaign) hasObjection() bool {
	return slices.ContainsFunc(c.answers, func(answer Answer) bool { return !answer.IsGranted })
}

// canCampaign reports whether this process may start an election. A mismatched one never does.
func (c *Core) canCampaign() bool {
	view := c.log.latestView()
	if !c.isDatabaseUsable {
		return false
	}
	if view.Index == 0 {
		return c.canBootstrap()
	}
	// A member may be the only holder of the entry that takes its slot, so it campaigns until it
	// knows that the entry has committed.
	if Index(view.Index) > c.log.commit && !view.HasSlot(c.self.NodeID) {
		view = c.log.views[len(c.log.views)-2]
	}
	return view.CountIntactSlots(c.self) > 0 || mutation.IsEnabled(mutation.MismatchedCampaigns)
}

// startProbe asks every known address for a pre-vote. A process that cannot campaign probes too,
// because that is how the leader and cold candidates find it.
func (c *Core) startProbe() {
	if c.config.isStandalone() {
		c.claimStandaloneRows()
	}
	hasYielded := c.campaign.hasYielded && c.role == roleFollower
	c.startCampaign(roleProber)
	c.campaign.hasYielded = hasYielded
	c.evaluateProbe()
}

func (c *Core) startCampaign(role role) {
	c.becomeFollower()
	c.resetElectionDeadline()
	c.role = role
	c.round++
	c.campaign = campaign{answers: append(make([]Answer, 0, 8), Answer{Process: c.self, IsGranted: true}), startedAt: c.now}
}

// flushCampaign repeats the probe or vote request every heartbeat interval.
func (c *Core) flushCampaign() {
	if c.now < c.campaign.resendAt {
		return
	}
	c.campaign.resendAt = c.now + c.config.HeartbeatInterval
	for _, address := range c.listCampaignAddresses() {
		c.sendCampaignRequest(address)
	}
	if source := c.findAdoptionSource(); source != nil {
		c.sendTo(source, Message{Kind: MessageFetch, Round: c.round, Previous: c.log.last})
	}
}

func (c *Core) sendCampaignRequest(address string) {
	message := Message{Kind: MessageVote, Last: c.log.last}
	if c.role == roleProber {
		message.Kind, message.Round, message.Route, message.CannotLead = MessageProbe, c.round, address, !c.canCampaign()
	}
	c.sendToAddress(address, &message)
}

// isLogAcceptable reports whether a candidate whose log ends at last may have this process's vote.
func (c *Core) isLogAcceptable(last Position) bool {
	return !c.log.last.IsNewerThan(last) && (last.Index > 0 || !c.isClusterCommitted()) || mutation.IsEnabled(mutation.VoteForOlderLog)
}

func (c *Core) handleProbe(message *Message) {
	if message.From.Incarnation() == c.incarnation {
		c.recordJoinProcess(message.Route, c.self)
		return
	}
	c.addContact(message.From.Addresses.Peer, true)
	hasLeader := c.findLeader() != nil
	isGranted := !hasLeader && c.isLogAcceptable(message.Last)
	c.sendTo(message.From, Message{
		Kind: MessageProbeReply, Round: message.Round, Route: message.Route, Last: c.log.last, IsGranted: isGranted,
		CannotLead: !hasLeader && !c.canCampaign(), Addresses: c.listReferrals(), BootstrapDigest: c.computeBootstrapDigest(),
	})
	if c.role == roleLeader {
		c.registerProber(message.From)
	} else if isGranted && c.shouldYield(message) {
		c.becomeFollower()
		c.campaign.hasYielded = true
		c.electionDeadline = c.now + 2*c.config.probeWindow()
	}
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
	if c.role == roleFollower {
		return c.electionDeadline < c.now+2*c.config.probeWindow()
	}
	return probe.Last.IsNewerThan(c.log.last) || probe.From.NodeID < c.self.NodeID
}

func (c *Core) handleProbeReply(message *Message) {
	if c.role != roleProber || message.Round != c.round {
		return
	}
	c.addContact(message.From.Addresses.Peer, true)
	for _, address := range message.Addresses {
		c.addContact(address, false)
	}
	c.campaign.recordAnswer(Answer{
		Process: message.From, IsGranted: message.IsGranted,
		IsAdoptable: message.CannotLead && message.Last.IsNewerThan(c.log.last),
	})
	if message.BootstrapDigest != 0 && message.BootstrapDigest == c.computeBootstrapDigest() {
		c.recordJoinProcess(message.Route, message.From)
	}
	c.evaluateProbe()
}

// evaluateProbe starts an election if the answers so far predict that it succeeds. Only an exact
// voter with an exact quorum skips the probe window.
func (c *Core) evaluateProbe() {
	view := c.log.latestView()
	isWindowOpen := c.now-c.campaign.startedAt < c.config.probeWindow() && !c.config.isStandalone()
	switch {
	case isWindowOpen && !view.Members.HasVoter(c.incarnation) || !c.canCampaign():
	case view.HasQuorum(nil, c.campaign.hasGranted):
		c.startElection(nil)
	case isWindowOpen || c.campaign.hasObjection() && !mutation.IsEnabled(mutation.IgnoreObjections):
	case view.Index == 0:
		if roster := c.buildBootstrapRoster(); roster != nil {
			c.startElection(roster)
		}
	case view.AllowsColdStart() && len(c.campaign.answers) >= view.Members.QuorumSize():
		if roster := c.selectRoster(); view.HasQuorum(roster, c.campaign.hasGranted) {
			c.startElection(roster)
		}
	}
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
