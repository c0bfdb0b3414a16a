package raft

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// A Core with Config.Seal stops with one of these errors. The caller stores the verdict and starts again.
var (
	ErrSealRedeemed = errors.New("the witnesses confirmed that no other copy of this disk has started")
	ErrSealRefused  = errors.New("too few witnesses confirmed the seal, and the cluster can continue without it")
)

// redemption is the state of a process that asks for its seal. Its incarnation is the nonce to which
// the witnesses grant the seal, so no reply to another start reaches it.
type redemption struct {
	grants             []WitnessID
	resendAt, resetAt  time.Duration
	firstLeaderReplyAt time.Duration
	// answeredIDs have answered since the last reset. slotHolders are those of the newest log among them,
	// which ends at newest.
	answeredIDs, slotHolders []membership.NodeID
	newest                   Position
	// silentIDs are the slot holders that had not answered at the last reset.
	silentIDs []string
}

func (c *Core) tickRedemption() {
	state := &c.redemption
	if c.now >= state.resetAt {
		if state.resetAt > 0 && mutation.IsEnabled(mutation.AbandonSealOnTimeout) {
			c.stopWithError(ErrSealRefused)
		}
		// Giving the seal up helps only if the slots answer together, as a cold start requires.
		state.silentIDs, state.resetAt = state.listSilentIDs(), c.now+c.config.contactTimeout()
		state.answeredIDs, state.slotHolders, state.newest = []membership.NodeID{c.self.NodeID}, c.listSlotHolders(), c.log.last
	}
	if c.now < state.resendAt {
		return
	}
	state.resendAt = c.now + c.config.HeartbeatInterval
	for _, address := range c.listCampaignAddresses() {
		c.sendToAddress(address, &Message{Kind: MessageRedeem, Last: c.log.last, Escrow: &EscrowFields{Seal: *c.config.Seal}})
	}
	if witness, err := c.grantSeal(c.config.Seal, c.incarnation, c.log.last); err != nil {
		c.stopWithError(err)
	} else {
		c.countGrant(witness)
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

func (c *Core) listSlotHolders() (nodeIDs []membership.NodeID) {
	for member := range c.log.latestView().AllRows {
		if member.HasSlot && !slices.Contains(nodeIDs, member.NodeID) {
			nodeIDs = append(nodeIDs, member.NodeID)
		}
	}
	return nodeIDs
}

// handleRedeem also runs on a withdrawn process, because two sealed voters may be each other's witnesses.
func (c *Core) handleRedeem(message *Message) {
	c.addContact(message.From.Addresses.Peer, true)
	fields := &EscrowFields{SlotHolders: c.listSlotHolders()}
	// A grant that could not be stored is a refusal.
	if witness, err := c.grantSeal(&message.Escrow.Seal, message.From.Incarnation(), message.Last); err == nil {
		fields.Witness = witness
	}
	addresses := c.listReferrals()
	for member := range c.log.latestView().AllRows {
		addresses = append(addresses, member.Addresses.Peer)
	}
	c.sendTo(message.From, Message{
		Kind: MessageRedeemReply, Last: c.log.last, Referrals: addresses, IsEstablished: c.isEstablished(), Escrow: fields,
	})
}

// handleRedeemReply gives the seal up once a cold start or a leader can admit a new incarnation. A
// timeout alone never does, because the witnesses may merely start later.
func (c *Core) handleRedeemReply(message *Message) {
	state := &c.redemption
	if c.config.Seal == nil || state.resetAt == 0 {
		return
	}
	c.addContact(message.From.Addresses.Peer, true)
	for _, address := range message.Referrals {
		c.addContact(address, false)
	}
	if !slices.Contains(state.answeredIDs, message.From.NodeID) {
		state.answeredIDs = append(state.answeredIDs, message.From.NodeID)
	}
	if message.Last.IsNewerThan(state.newest) {
		state.newest, state.slotHolders = message.Last, message.Escrow.SlotHolders
	}
	if message.IsEstablished && state.firstLeaderReplyAt == 0 {
		state.firstLeaderReplyAt = c.now
	}
	// A leader that has just lost its quorum with this process still answers until it steps down.
	hasLeader := message.IsEstablished && c.now-state.firstLeaderReplyAt > 2*c.config.quorumTimeout() &&
		!mutation.IsEnabled(mutation.KeepSealDespiteLeader)
	hasEverySlot := len(state.listSilentIDs()) == 0 && !mutation.IsEnabled(mutation.KeepSealDespiteAllSlots)
	c.countGrant(message.Escrow.Witness)
	if c.err == nil && (hasLeader || hasEverySlot) {
		c.stopWithError(ErrSealRefused)
	}
}

func (c *Core) countGrant(witness WitnessID) {
	state, requiredCount := &c.redemption, len(c.config.Seal.Witnesses)/2+1
	if witness != (WitnessID{}) && !slices.Contains(state.grants, witness) {
		state.grants = append(state.grants, witness)
	}
	if len(state.grants) >= requiredCount || len(state.grants) > 0 && mutation.IsEnabled(mutation.RedeemWithOneGrant) {
		c.stopWithError(ErrSealRedeemed)
	}
}
