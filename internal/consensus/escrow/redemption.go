package escrow

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
)

// A Machine with Config.ShutdownRecord stops its Core with one of these errors. The caller stores the verdict and starts again.
var (
	ErrRedeemed = errors.New("the witnesses confirmed that no other copy of this disk has started")
	ErrRefused  = errors.New("too few witnesses confirmed the shutdown record, and the cluster can continue without it")
)

// redemption is the state of a process that asks for its shutdown record. Its incarnation is the nonce to which
// the witnesses grant the shutdown record, so no reply to another start reaches it.
type redemption struct {
	grants             []raft.WitnessID
	resendAt, resetAt  time.Duration
	firstLeaderReplyAt time.Duration
	// answeredIDs have answered since the last reset. slotHolders are those of the newest log among them,
	// which ends at newest.
	answeredIDs, slotHolders []membership.NodeID
	newest                   raft.Position
	// silentIDs are the slot holders that had not answered at the last reset.
	silentIDs []string
}

func (m *Machine) tickRedemption() {
	state := &m.redemption
	if m.endpoint.Now() >= state.resetAt {
		if state.resetAt > 0 && mutation.IsEnabled(mutation.AbandonRedemptionOnTimeout) {
			m.endpoint.StopWithError(ErrRefused)
		}
		// Giving the shutdown record up helps only if the slots answer together, as a cold start requires.
		state.silentIDs, state.resetAt = state.listSilentIDs(), m.endpoint.Now()+m.endpoint.ContactTimeout()
		state.answeredIDs, state.slotHolders, state.newest = []membership.NodeID{m.self.NodeID}, m.listSlotHolders(), m.getLastPosition()
	}
	if m.endpoint.Now() < state.resendAt {
		return
	}
	state.resendAt = m.endpoint.Now() + m.endpoint.ResendInterval()
	for _, address := range m.endpoint.ListPeerAddresses() {
		m.endpoint.SendMessage(address, raft.Message{Kind: raft.MessageRedeem, Last: m.getLastPosition(), Escrow: &raft.EscrowFields{ShutdownRecord: *m.config.ShutdownRecord}})
	}
	if witness, err := m.grantShutdownRecord(m.config.ShutdownRecord, m.self.Incarnation(), m.getLastPosition()); err != nil {
		m.endpoint.StopWithError(err)
	} else {
		m.countGrant(witness)
	}
}

func (r *redemption) listSilentIDs() (silentIDs []string) {
	for _, nodeID := range r.slotHolders {
		if !slices.Contains(r.answeredIDs, nodeID) {
			silentIDs = append(silentIDs, string(nodeID))
		}
	}
	return silentIDs
}

func (m *Machine) listSlotHolders() (nodeIDs []membership.NodeID) {
	for member := range m.getView().AllRows {
		if member.HasSlot && !slices.Contains(nodeIDs, member.NodeID) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// handleRedeem also runs on a withdrawn process, because two escrowed voters may be each other's witnesses.
func (m *Machine) handleRedeem(message *raft.Message) {
	m.endpoint.AddContacts(message)
	fields := &raft.EscrowFields{SlotHolders: m.listSlotHolders()}
	// A grant that could not be stored is a refusal.
	if witness, err := m.grantShutdownRecord(&message.Escrow.ShutdownRecord, message.From.Incarnation(), message.Last); err == nil {
		fields.Witness = witness
	}
	addresses := m.endpoint.ListReferrals()
	for member := range m.getView().AllRows {
		addresses = append(addresses, member.Addresses.Peer)
	}
	m.sendReply(message, raft.Message{
		Kind: raft.MessageRedeemReply, Last: m.getLastPosition(), Referrals: addresses, IsEstablished: m.endpoint.IsEstablished(), Escrow: fields,
	})
}

// handleRedeemReply gives the shutdown record up once a cold start or a leader can admit a new incarnation. A
// timeout alone never does, because the witnesses may merely start later.
func (m *Machine) handleRedeemReply(message *raft.Message) {
	state := &m.redemption
	if m.config.ShutdownRecord == nil || state.resetAt == 0 {
		return
	}
	m.endpoint.AddContacts(message)
	if !slices.Contains(state.answeredIDs, message.From.NodeID) {
		state.answeredIDs = append(state.answeredIDs, message.From.NodeID)
	}
	if message.Last.IsNewerThan(state.newest) {
		state.newest, state.slotHolders = message.Last, message.Escrow.SlotHolders
	}
	if message.IsEstablished && state.firstLeaderReplyAt == 0 {
		state.firstLeaderReplyAt = m.endpoint.Now()
	}
	// A leader that has just lost its quorum with this process still answers until it steps down.
	hasLeader := message.IsEstablished && m.endpoint.Now()-state.firstLeaderReplyAt > 2*m.endpoint.QuorumTimeout() &&
		!mutation.IsEnabled(mutation.RedeemDespiteLeader)
	hasEverySlot := len(state.listSilentIDs()) == 0 && !mutation.IsEnabled(mutation.RedeemDespiteAllSlots)
	m.countGrant(message.Escrow.Witness)
	if m.core.Err() == nil && (hasLeader || hasEverySlot) {
		m.endpoint.StopWithError(ErrRefused)
	}
}

func (m *Machine) countGrant(witness raft.WitnessID) {
	state, requiredCount := &m.redemption, len(m.config.ShutdownRecord.Witnesses)/2+1
	if witness != (raft.WitnessID{}) && !slices.Contains(state.grants, witness) {
		state.grants = append(state.grants, witness)
	}
	if len(state.grants) >= requiredCount || len(state.grants) > 0 && mutation.IsEnabled(mutation.RedeemWithOneGrant) {
		m.endpoint.StopWithError(ErrRedeemed)
	}
}
