// Package escrow lets a voter that stops gracefully keep its incarnation on another host. The voter
// writes a shutdown record, which has its final state and names witnesses (departure.go). Each witness
// grants the record to one start only, so at most one copy of the disk redeems it (redemption.go).
// The package has no I/O, clock or goroutine.
package escrow

import (
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
)

// Witness is the record of grants on this host. Its methods do not wait for a disk.
type Witness interface {
	// GetWitnessID returns the zero ID if the host cannot keep a record.
	GetWitnessID() (raft.WitnessID, error)
	// GrantShutdownRecord returns the witness's ID if shutdown names it and redeemer was the first to ask for shutdown.
	// Otherwise it returns the zero ID.
	GrantShutdownRecord(shutdown *raft.ShutdownRecord, redeemer membership.Incarnation) (raft.WitnessID, error)
}

// Config holds the inputs of a Machine.
type Config struct {
	// Witness, if it is not nil, lets this process be a witness of shutdown records.
	Witness Witness
	// ShutdownRecord, if it is not nil, restricts the process to its redemption. The process
	// then has the nonce as its incarnation.
	ShutdownRecord *raft.ShutdownRecord
}

// Machine is the escrow state of one process.
type Machine struct {
	config   Config
	self     *membership.Process
	core     *raft.Core
	endpoint raft.Endpoint
	// departure is nil until StartDeparture.
	departure  *departure
	redemption redemption
	// announcedAt has the slot holders whose last message announced their graceful stop.
	announcedAt map[membership.NodeID]time.Duration
}

// NewMachine returns the Machine of self, whose core has had no input yet.
func NewMachine(config Config, self *membership.Process, core *raft.Core) *Machine {
	if config.ShutdownRecord != nil {
		core.Endpoint().Withdraw(true)
	}
	return &Machine{config: config, self: self, core: core, endpoint: core.Endpoint(), announcedAt: map[membership.NodeID]time.Duration{}}
}

// Tick runs after each tick of the Core.
func (m *Machine) Tick() {
	switch {
	case m.core.Err() != nil:
	case m.departure != nil:
		m.tickDeparture()
	case m.config.ShutdownRecord != nil:
		m.tickRedemption()
	}
}

// Step takes every message of the process, because a Raft message revokes its sender's announcement.
func (m *Machine) Step(message *raft.Message) {
	if !message.Kind.IsEscrow() && len(m.announcedAt) == 0 || !m.endpoint.AdmitMessage(message) {
		return
	}
	switch message.Kind {
	case raft.MessageDeparture:
		m.handleDeparture(message)
	case raft.MessageDepartureReply:
		m.handleDepartureReply(message)
	case raft.MessageRedeem:
		m.handleRedeem(message)
	case raft.MessageRedeemReply:
		m.handleRedeemReply(message)
	default:
		// An append may arrive after the announcement, which travels on another connection.
		if !message.IsBulk() {
			delete(m.announcedAt, message.From.NodeID)
		}
	}
}

// SilentIDs returns the slot holders for which a redemption waits.
func (m *Machine) SilentIDs() []string { return m.redemption.silentIDs }

func (m *Machine) isWithdrawn() bool { return m.departure != nil || m.config.ShutdownRecord != nil }

func (m *Machine) getView() *membership.View { return m.core.State().LatestView }

func (m *Machine) getLastPosition() raft.Position {
	state := m.core.State()
	return raft.Position{Index: state.LastIndex, Term: state.LastTerm}
}

func (m *Machine) sendReply(request *raft.Message, reply raft.Message) {
	reply.To = request.From.Incarnation()
	m.endpoint.SendMessage(request.From.Addresses.Peer, reply)
}

// grantShutdownRecord refuses a record whose incarnation has lost its row in a log at least as new as
// last. Old images of a majority could otherwise form an exact quorum in their old view.
func (m *Machine) grantShutdownRecord(shutdown *raft.ShutdownRecord, redeemer membership.Incarnation, last raft.Position) (raft.WitnessID, error) {
	isSuperseded := !last.IsNewerThan(m.getLastPosition()) && !m.getView().HasIncarnation(shutdown.Incarnation)
	if m.config.Witness == nil || isSuperseded && !mutation.IsEnabled(mutation.GrantSupersededShutdownRecord) {
		return raft.WitnessID{}, nil
	}
	return m.config.Witness.GrantShutdownRecord(shutdown, redeemer)
}
