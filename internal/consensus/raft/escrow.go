package raft

import (
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
)

// The token escrow lets a voter that stops gracefully keep its incarnation on another host. The voter
// seals its final state and names witnesses (departure.go). Each witness grants a seal to one start
// only, so at most one copy of the disk redeems it (redemption.go). These messages have no term.

// SealID names one graceful stop of one incarnation.
type SealID [16]byte

// WitnessID names a host's record of grants, which is in tmpfs and therefore in no disk image.
type WitnessID [16]byte

// Seal is the part of a sealed disk's record that its redemption needs.
type Seal struct {
	ID          SealID
	Incarnation membership.Incarnation
	Witnesses   []WitnessID
}

// Witness is the record of grants on this host. Its methods do not wait for a disk.
type Witness interface {
	// GetWitnessID returns the zero ID if the host cannot keep a record.
	GetWitnessID() (WitnessID, error)
	// GrantSeal returns the record's ID if seal names it and redeemer was the first to ask for seal.
	// Otherwise it returns the zero ID.
	GrantSeal(seal *Seal, redeemer membership.Incarnation) (WitnessID, error)
}

// EscrowFields are the further fields of the escrow's messages.
type EscrowFields struct {
	// Seal is the subject of a MessageRedeem.
	Seal Seal
	// Witness is the ID of a sender that offers to be a witness or grants the seal, and else zero.
	Witness WitnessID
	// SlotHolders, in a MessageRedeemReply, have a slot in the sender's latest view.
	SlotHolders []membership.NodeID
}

// AppendSeal appends the encoding of seal, which is the same on the wire and in files.
func AppendSeal(buffer []byte, seal *Seal) []byte {
	buffer = codec.AppendUint(append(append(buffer, seal.ID[:]...), seal.Incarnation[:]...), uint64(len(seal.Witnesses)))
	for _, witness := range seal.Witnesses {
		buffer = append(buffer, witness[:]...)
	}
	return buffer
}

// ReadSeal reads what AppendSeal wrote.
func ReadSeal(reader *codec.Reader) Seal {
	seal := Seal{ID: membership.ReadIdentifier(reader), Incarnation: membership.ReadIdentifier(reader)}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		seal.Witnesses = append(seal.Witnesses, membership.ReadIdentifier(reader))
	}
	return seal
}

func appendEscrowFields(buffer []byte, fields *EscrowFields) []byte {
	buffer = codec.AppendUint(append(AppendSeal(buffer, &fields.Seal), fields.Witness[:]...), uint64(len(fields.SlotHolders)))
	for _, nodeID := range fields.SlotHolders {
		buffer = codec.AppendString(buffer, string(nodeID))
	}
	return buffer
}

func readEscrowFields(reader *codec.Reader) *EscrowFields {
	fields := &EscrowFields{Seal: ReadSeal(reader), Witness: membership.ReadIdentifier(reader)}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		fields.SlotHolders = append(fields.SlotHolders, membership.NodeID(reader.ReadString()))
	}
	return fields
}

// isWithdrawn reports whether this process takes no part in Raft, for the rest of its life.
func (c *Core) isWithdrawn() bool { return c.departure != nil || c.config.Seal != nil }

func (c *Core) handleEscrowMessage(message *Message) {
	switch message.Kind {
	case MessageDeparture:
		c.handleDeparture(message)
	case MessageDepartureReply:
		c.handleDepartureReply(message)
	case MessageRedeem:
		c.handleRedeem(message)
	case MessageRedeemReply:
		c.handleRedeemReply(message)
	}
}

// grantSeal refuses a seal whose incarnation has lost its row in a log at least as new as last. Old
// images of a majority could otherwise form an exact quorum in their old view.
func (c *Core) grantSeal(seal *Seal, redeemer membership.Incarnation, last Position) (WitnessID, error) {
	isSuperseded := !last.IsNewerThan(c.log.last) && !c.log.latestView().HasIncarnation(seal.Incarnation)
	if c.config.Witness == nil || isSuperseded && !mutation.IsEnabled(mutation.GrantSupersededSeal) {
		return WitnessID{}, nil
	}
	return c.config.Witness.GrantSeal(seal, redeemer)
}
