package simulator

import (
	"container/heap"
	"slices"
	"time"

	"quorate/internal/consensus/raft"
)

const (
	// maxLateDelay is the longest time that a late packet spends in the network.
	maxLateDelay = 6 * time.Second
	// encodingRate is the share of packets that pass through the wire format.
	encodingRate = 0.02
)

// packet is a message in the network. Its address is resolved at delivery, so a late packet reaches
// whichever process listens there by then.
type packet struct {
	raft.Envelope
	source *host
}

func (s *simulation) sendPacket(source *host, envelope *raft.Envelope) {
	if s.interceptPacket != nil && s.interceptPacket(&packet{*envelope, source}) || s.isConnectionFailed(source, envelope) {
		return
	}
	if s.drawChance(s.duplicationRate) {
		s.schedulePacket(s.drawDuration(drawElement(s, time.Millisecond, maxLateDelay)), source, envelope)
	}
	switch {
	case s.drawChance(s.lateRate):
		s.schedulePacket(s.drawDuration(maxLateDelay), source, envelope)
	case s.findProcess(source, envelope.Address) != nil && !s.drawChance(s.lossRate):
		s.schedulePacket(s.networkDelay+s.drawDuration(s.networkJitter), source, envelope)
	}
}

func (s *simulation) schedulePacket(delay time.Duration, source *host, envelope *raft.Envelope) {
	scheduled := &s.scheduleEvent(delay, nil, nil).packet
	scheduled.Envelope, scheduled.source = *envelope, source
}

// findHost returns the host with the given address or DNS name, or nil.
func (s *simulation) findHost(address string) *host {
	for _, candidate := range s.hosts {
		if candidate.address == address || candidate.dnsName == address {
			return candidate
		}
	}
	return nil
}

// findProcess returns the process that source reaches at address, or nil.
func (s *simulation) findProcess(source *host, address string) *process {
	if destination := s.findHost(address); destination != nil && source.canReach(destination) {
		return destination.process
	}
	return nil
}

func (s *simulation) deliverPacket(delivered *packet) {
	recipient, message := s.findProcess(delivered.source, delivered.Address), &delivered.Message
	if recipient == nil {
		return
	}
	// The handshake's cluster name protects a process without a cluster ID. All other traffic between
	// clusters is delivered, as if their names were equal, so that the cluster ID must stop it.
	if recipient.host.cluster != delivered.source.cluster && (!message.IsClusterCommitted || !recipient.hasClusterID()) {
		return
	}
	if recipient.isPaused() {
		s.schedulePacket(recipient.pausedUntil-s.now, delivered.source, &delivered.Envelope)
		return
	}
	if s.drawChance(encodingRate) {
		decoded, err := raft.DecodeMessage(raft.AppendMessage(nil, message))
		if err != nil {
			s.reportViolation(ViolationInternalError, "message from %s: %v", delivered.source, err)
			return
		}
		decoded.From = message.From
		*message = decoded
	}
	if message.Kind == raft.MessageFetchReply {
		s.statistics.AdoptionCount++
	}
	recipient.replica.Step(message)
	recipient.collectOutputs()
}

// resetConnections reports a connection reset from closed to every process that it can reach.
func (s *simulation) resetConnections(closed *process) {
	for _, other := range s.hosts {
		if peer := other.process; peer != nil && peer != closed && closed.host.canReach(other) {
			s.scheduleEvent(s.networkDelay+s.networkJitter, peer, func() { peer.replica.ReportDisconnect(closed.self) })
		}
	}
}

// links are bit masks of network segments. A packet passes if the source sends on a segment on
// which the destination receives.
type links struct{ send, receive uint8 }

var fullyConnected = links{send: 0xff, receive: 0xff}

func (h *host) canReach(destination *host) bool {
	return h == destination || h.links.send&destination.links.receive != 0
}

func (s *simulation) dropPacketsInFlight() {
	s.events = slices.DeleteFunc(s.events, func(scheduled *event) bool { return scheduled.action == nil })
	heap.Init(&s.events)
}

func (s *simulation) healNetwork() {
	clear(s.connectionFailedUntil)
	for _, healed := range s.hosts {
		healed.links = fullyConnected
	}
}
