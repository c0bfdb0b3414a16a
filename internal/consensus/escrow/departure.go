package escrow

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
)

// announcementLifetime is how long a voter that announced its stop is expected to return, or to be
// followed by the stop of the whole cluster. After that it counts as lost.
const announcementLifetime = time.Minute

// departure is the state of a process that is stopping gracefully.
type departure struct {
	startedAt, resendAt time.Duration
	// answers has the voters that have answered, with the zero ID for one that cannot be a witness.
	answers    map[membership.NodeID]raft.WitnessID
	isFinished bool
	witnesses  []raft.WitnessID
}

// StartDeparture withdraws this process from Raft for good, tells the other voters, and finds out
// whether it must write a shutdown record.
func (m *Machine) StartDeparture() {
	view := m.getView()
	mayWriteRecord := m.core.State().ClusterID != membership.ClusterID{} && view.HasSettledVoter(m.self.Incarnation())
	m.endpoint.Withdraw(false)
	m.departure = &departure{startedAt: m.endpoint.Now(), answers: map[membership.NodeID]raft.WitnessID{}}
	m.tickDeparture()
	m.departure.isFinished = m.departure.isFinished || !mayWriteRecord
}

// DepartureResult returns the witnesses of the shutdown record that the caller must write once nothing is
// persisted any more, or nil if it must write none.
func (m *Machine) DepartureResult() (witnesses []raft.WitnessID, isFinished bool) {
	if m.departure == nil {
		return nil, false
	}
	return m.departure.witnesses, m.departure.isFinished
}

// tickDeparture selects witnesses only if the quorum ends with this process and some voter is lost. In any other
// case a shutdown record would gain nothing, and would make a restart in place depend on the witnesses.
func (m *Machine) tickDeparture() {
	state, members := m.departure, m.getView().Members
	if state.isFinished {
		return
	}
	if m.endpoint.Now() >= state.resendAt {
		state.resendAt = m.endpoint.Now() + m.endpoint.ResendInterval()
		for _, member := range members {
			if member.NodeID != m.self.NodeID {
				m.endpoint.SendMessage(member.Addresses.Peer, raft.Message{Kind: raft.MessageDeparture, Round: m.endpoint.Round(), Escrow: &raft.EscrowFields{}})
			}
		}
	}
	witnesses, hasLostVoter := m.classifyVoters(members)
	requiredCount, elapsed := members.QuorumSize()-1, m.endpoint.Now()-state.startedAt
	switch {
	case !hasLostVoter && !mutation.IsEnabled(mutation.EscrowWithoutLostVoter), len(witnesses) > requiredCount:
		state.isFinished = true
	case len(witnesses) < requiredCount:
		state.isFinished = elapsed >= m.endpoint.ContactTimeout()
	case elapsed >= m.endpoint.AnswerTimeout():
		// An odd number of witnesses leaves no tie.
		if local := m.getWitnessID(); requiredCount%2 == 0 && local != (raft.WitnessID{}) {
			witnesses = append(witnesses, local)
		}
		state.witnesses, state.isFinished = witnesses, true
	}
}

// classifyVoters returns the witnesses so far, and whether a slot holder is silent without an announcement.
func (m *Machine) classifyVoters(members membership.Members) (witnesses []raft.WitnessID, hasLostVoter bool) {
	for _, member := range members {
		witness, hasAnswered := m.departure.answers[member.NodeID]
		switch {
		case !member.HasSlot || member.NodeID == m.self.NodeID:
		case !hasAnswered:
			hasLostVoter = hasLostVoter || m.endpoint.Now()-m.announcedAt[member.NodeID] >= announcementLifetime
		case witness != raft.WitnessID{} && !slices.Contains(witnesses, witness):
			witnesses = append(witnesses, witness)
		}
	}
	return witnesses, hasLostVoter
}

// getWitnessID returns the zero ID if the record is unavailable, which only prevents a shutdown record.
func (m *Machine) getWitnessID() raft.WitnessID {
	if m.config.Witness != nil {
		if witness, err := m.config.Witness.GetWitnessID(); err == nil {
			return witness
		}
	}
	return raft.WitnessID{}
}

func (m *Machine) handleDeparture(message *raft.Message) {
	row := m.getView().Members.FindMember(message.From.NodeID)
	isClone := row != nil && row.Incarnation != message.From.Incarnation() && row.Addresses.Peer != message.From.Addresses.Peer
	if m.getView().HasSlot(message.From.NodeID) && !isClone {
		m.announcedAt[message.From.NodeID] = m.endpoint.Now()
	}
	if m.departure != nil && !isClone {
		m.departure.answers[message.From.NodeID] = raft.WitnessID{}
	}
	fields := &raft.EscrowFields{}
	if !m.isWithdrawn() {
		fields.Witness = m.getWitnessID()
	}
	m.sendReply(message, raft.Message{Kind: raft.MessageDepartureReply, Round: message.Round, Escrow: fields})
}

func (m *Machine) handleDepartureReply(message *raft.Message) {
	if m.departure == nil || message.Round != m.endpoint.Round() {
		return
	}
	answers, nodeID := m.departure.answers, message.From.NodeID
	if m.getView().HasSettledVoter(message.From.Incarnation()) {
		answers[nodeID] = message.Escrow.Witness
	} else if _, hasAnswered := answers[nodeID]; !hasAnswered {
		answers[nodeID] = raft.WitnessID{}
	}
}
