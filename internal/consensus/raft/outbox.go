package raft

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// maxHeldMessageCount bounds the messages that wait for a stalled disk. Further ones are lost.
const maxHeldMessageCount = 1024

// outbox holds outgoing messages. Every Raft message states the term, so none leaves before the hard
// state at the time of sending is durable. No message waits for entries: an acknowledgement reports
// only what is already durable.
type outbox struct {
	ready []Envelope
	held  []heldEnvelope
	// requiredSequence is the write batch that holds the current hard state.
	requiredSequence, durableSequence uint64
}

type heldEnvelope struct {
	sequence uint64
	envelope Envelope
}

func (o *outbox) isHardStateDurable() bool {
	return o.durableSequence >= o.requiredSequence || mutation.IsEnabled(mutation.SendBeforeSync)
}

func (o *outbox) releaseMessages(sequence uint64) {
	o.durableSequence = max(o.durableSequence, sequence)
	releasedCount := 0
	for ; releasedCount < len(o.held) && o.held[releasedCount].sequence <= sequence; releasedCount++ {
		o.ready = append(o.ready, o.held[releasedCount].envelope)
	}
	o.held = slices.Delete(o.held, 0, releasedCount)
}

// TakeMessages returns the messages to send now. It builds the appends, rounds and acknowledgement
// that all inputs since the last call require. The slice is valid until the next call on c.
func (c *Core) TakeMessages() []Envelope {
	switch c.role {
	case roleLeader:
		c.flushLeader()
	case roleFollower:
		c.flushAcknowledgement()
		c.flushReadRequest()
	case roleProber, roleCandidate:
		c.flushAcknowledgement()
		c.flushReadRequest()
		c.flushCampaign()
	}
	if c.err != nil {
		return nil
	}
	envelopes := c.outbox.ready
	c.outbox.ready = envelopes[:0]
	return envelopes
}

// sendTo sends message to the current incarnation of process only.
func (c *Core) sendTo(process *membership.Process, message Message) {
	message.To = process.Incarnation()
	c.sendToAddress(process.Addresses.Peer, &message)
}

func (c *Core) identifySender(message *Message) {
	message.From = c.self
	message.ClusterID, message.IsClusterCommitted = c.hardState.ClusterID, c.isClusterCommitted()
	if !message.IsClusterCommitted {
		message.ClusterID = c.log.latestView().ClusterID
	}
}

func (c *Core) sendToAddress(address string, message *Message) {
	c.identifySender(message)
	c.attachCounters(address, message)
	message.Term = c.hardState.Term
	switch {
	case c.outbox.isHardStateDurable():
		c.outbox.ready = append(c.outbox.ready, Envelope{Address: address, Message: *message})
	case len(c.outbox.held) < maxHeldMessageCount:
		c.outbox.held = append(c.outbox.held, heldEnvelope{c.outbox.requiredSequence, Envelope{Address: address, Message: *message}})
	}
}
