package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// Answer is the latest reply of one process to the current probe or vote request.
type Answer struct {
	Process   *membership.Process
	IsGranted bool
	// IsAdoptable says that the process objects with a newer log but cannot lead itself.
	IsAdoptable bool
	// maxClusterVersion is Message.MaxClusterVersion of a vote.
	maxClusterVersion uint64
}

// campaign is the state of a process that is looking for a leader or trying to become one.
type campaign struct {
	// answers has one element per incarnation. The first is the process's own.
	answers             []Answer
	startedAt, resendAt time.Duration
	check               candidateCheck
	// electable runs while the pre-votes form an exact quorum.
	electable stallTimer
	// hasYielded limits the deferral to another prober to once per probe, because that prober may
	// be unable to win.
	hasYielded bool
	// rivals are the other probers since the leader was lost. Each may already be a candidate whose
	// vote requests wait for its disk, so within the probe window an election needs their consent.
	rivals []membership.Incarnation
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

func (c *campaign) hasVeto() bool {
	return slices.ContainsFunc(c.answers, func(answer Answer) bool { return !answer.IsGranted })
}

func (c *campaign) recordRival(incarnation membership.Incarnation) {
	if len(c.rivals) < maxProcessCount && !slices.Contains(c.rivals, incarnation) {
		c.rivals = append(c.rivals, incarnation)
	}
}

func (c *campaign) hasActiveRival() bool {
	return slices.ContainsFunc(c.rivals, func(rival membership.Incarnation) bool { return !c.hasGranted(rival) })
}

// canCampaign reports whether this process may start an election. A mismatched one never does.
func (c *Core) canCampaign() bool {
	view := c.log.latestView()
	if !c.isDatabaseUsable {
		return false
	}
	if view.Index == 0 {
		return c.canInitiateBootstrap()
	}
	// A member may be the only holder of the entry that takes its slot, so it campaigns until it
	// knows that the entry has committed.
	if Index(view.Index) > c.log.commit && !view.HasSlot(c.self.NodeID) {
		view = c.log.views[len(c.log.views)-2]
	}
	return view.CountIntactSlots(c.self) > 0 || mutation.IsEnabled(mutation.MismatchedCampaigns)
}

// stopCampaign makes c a follower. It keeps a suspected leader.
func (c *Core) stopCampaign() { c.role, c.roster, c.campaign = roleFollower, nil, campaign{} }

func (c *Core) startCampaign(role role) {
	c.stopCampaign()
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
		message.Kind, message.Round, message.Route = MessageProbe, c.round, address
		message.TestsBulkChannel = c.campaign.check.isRunning() || c.follower.chosenAt != 0
		message.CannotLead = !c.canCampaign() || c.isImpaired() || message.TestsBulkChannel
		message.Previous, message.ViewDigest = c.log.getPosition(c.log.commit), c.log.computeViewDigest(c.log.commit)
	}
	c.sendToAddress(address, &message)
}
