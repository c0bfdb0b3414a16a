package raft

import (
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

// This file has the wire types of package escrow.

// ShutdownID names one graceful stop of one incarnation.
type ShutdownID [16]byte

// WitnessID names a host's record of grants, which is in tmpfs and therefore in no disk image.
type WitnessID [16]byte

// ShutdownRecord is the part of an escrowed disk's record that its redemption needs.
type ShutdownRecord struct {
	ID          ShutdownID
	Incarnation membership.Incarnation
	Witnesses   []WitnessID
}

// EscrowFields are the further fields of the escrow's messages.
type EscrowFields struct {
	// ShutdownRecord is the subject of a MessageRedeem.
	ShutdownRecord ShutdownRecord
	// Witness is the ID of a sender that offers to be a witness or grants the shutdown record, and else zero.
	Witness WitnessID
	// SlotHolders, in a MessageRedeemReply, have a slot in the sender's latest view.
	SlotHolders []membership.NodeID
}

// AppendShutdownRecord appends the encoding of a shutdown record, which is the same on the wire and in files.
func AppendShutdownRecord(buffer []byte, shutdown *ShutdownRecord) []byte {
	buffer = codec.AppendUint(append(append(buffer, shutdown.ID[:]...), shutdown.Incarnation[:]...), uint64(len(shutdown.Witnesses)))
	for _, witness := range shutdown.Witnesses {
		buffer = append(buffer, witness[:]...)
	}
	return buffer
}

// ReadShutdownRecord reads what AppendShutdownRecord wrote.
func ReadShutdownRecord(reader *codec.Reader) ShutdownRecord {
	shutdown := ShutdownRecord{ID: membership.ReadIdentifier(reader), Incarnation: membership.ReadIdentifier(reader)}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		shutdown.Witnesses = append(shutdown.Witnesses, membership.ReadIdentifier(reader))
	}
	return shutdown
}

func appendEscrowFields(buffer []byte, fields *EscrowFields) []byte {
	buffer = codec.AppendUint(append(AppendShutdownRecord(buffer, &fields.ShutdownRecord), fields.Witness[:]...), uint64(len(fields.SlotHolders)))
	for _, nodeID := range fields.SlotHolders {
		buffer = codec.AppendString(buffer, string(nodeID))
	}
	return buffer
}

func readEscrowFields(reader *codec.Reader) *EscrowFields {
	fields := &EscrowFields{ShutdownRecord: ReadShutdownRecord(reader), Witness: membership.ReadIdentifier(reader)}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		fields.SlotHolders = append(fields.SlotHolders, membership.NodeID(reader.ReadString()))
	}
	return fields
}
