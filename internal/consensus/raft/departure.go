package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// announcementLifetime is how long a voter that announced its stop is expected to return, or to be
// followed by the stop of the whole cluster. After that it counts as lost.
const announcementLifetime = time.Minute

// departure is the state of a process that is stopping gracefully.
type departure struct {
	startedAt, resendAt time.Duration
	// answers has the voters that have answered, with the zero ID for one that cannot be a witness.
	answers    map[membership.NodeID]WitnessID
	isFinished bool
	witnesses  []WitnessID
}

// StartDeparture withdraws this process from Raft for good, tells the other voters, and finds out
// whether it must seal its disk.
func (c *Core) StartDeparture() {
	view := c.log.latestView()
	maySeal := c.isClusterCommitted() && view.HasSettledVoter(c.incarnation)
	c.becomeFollower()
	c.departure = &departure{startedAt: c.now, answers: map[membership.NodeID]WitnessID{}}
	c.tickDeparture()
	c.departure.isFinished = c.departure.isFinished || !maySeal
}

// DepartureResult returns the witnesses of the seal that the caller must write once nothing is
// persisted any more, or nil if it must not seal.
func (c *Core) DepartureResult() (witnesses []WitnessID, isFinished bool) {
	if c.departure == nil {
		return nil, false
	}
	return c.departure.witnesses, c.departure.isFinished
}

// tickDeparture seals only if the quorum ends with this process and some voter is lost. In any other
// case a seal would gain nothing, and would make a restart in place depend on the witnesses.
func (c *Core) tickDeparture() {
	state, members := c.departure, c.log.latestView().Members
	if state.isFinished {
		return
	}
	if c.now >= state.resendAt {
		state.resendAt = c.now + c.config.HeartbeatInterval
		for _, member := range members {
			if member.NodeID != c.self.NodeID {
				c.sendToAddress(member.Addresses.Peer, &Message{Kind: MessageDeparture, Round: c.round, Escrow: &EscrowFields{}})
			}
		}
	}
	witnesses, hasLostVoter := c.classifyVoters(members)
	requiredCount, elapsed := members.QuorumSize()-1, c.now-state.startedAt
	switch {
	case !hasLostVoter && !mutation.IsEnabled(mutation.SealWithoutLostVoter), len(witnesses) > requiredCount:
		state.isFinished = true
	case len(witnesses) < requiredCount:
		state.isFinished = elapsed >= c.config.contactTimeout()
	case elapsed >= c.config.lagLimit():
		// An odd number of witnesses leaves no tie.
		if local := c.getWitnessID(); requiredCount%2 == 0 && local != (WitnessID{}) {
			witnesses = append(witnesses, local)
		}
		state.witnesses, state.isFinished = witnesses, true
	}
}

// classifyVoters returns the witnesses so far, and whether a slot holder is silent without an announcement.
func (c *Core) classifyVoters(members membership.Members) (witnesses []WitnessID, hasLostVoter bool) {
	for _, member := range members {
		witness, hasAnswered := c.departure.answers[member.NodeID]
		switch {
		case !member.HasSlot || member.NodeID == c.self.NodeID:
		case !hasAnswered:
			hasLostVoter = hasLostVoter || c.now-c.announcedAt[member.NodeID] >= announcementLifetime
		case witness != WitnessID{} && !slices.Contains(witnesses, witness):
			witnesses = append(witnesses, witness)
		}
	}
	return witnesses, hasLostVoter
}

// getWitnessID returns the zero ID if the record is unavailable, which only prevents a seal.
func (c *Core) getWitnessID() WitnessID {
	if c.config.Witness != nil {
		if witness, err := c.config.Witness.GetWitnessID(); err == nil {
			return witness
		}
	}
	return WitnessID{}
}

func (c *Core) handleDeparture(message *Message) {
	if c.log.latestView().HasSlot(message.From.NodeID) {
		c.announcedAt[message.From.NodeID] = c.now
	}
	if c.departure != nil {
		c.departure.answers[message.From.NodeID] = WitnessID{}
	}
	fields := &EscrowFields{}
	if !c.isWithdrawn() {
		fields.Witness = c.getWitnessID()
	}
	c.sendTo(message.From, Message{Kind: MessageDepartureReply, Round: message.Round, Escrow: fields})
}

func (c *Core) handleDepartureReply(message *Message) {
	if c.departure == nil || message.Round != c.round {
		return
	}
	answers, nodeID := c.departure.answers, message.From.NodeID
	if c.log.latestView().HasSettledVoter(message.From.Incarnation()) {
		answers[nodeID] = message.Escrow.Witness
	} else if _, hasAnswered := answers[nodeID]; !hasAnswered {
		answers[nodeID] = WitnessID{}
	}
}
