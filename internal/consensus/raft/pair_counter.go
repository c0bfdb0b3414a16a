package raft

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// A virtual machine that is restored with its memory keeps its process and its token, so only a peer can notice. Each process
// keeps a counter for each other member and sends it with its health messages. The member echoes the highest value that it
// has received, also in every message that could make the process count. A counter advances only when its echo arrives, so a
// restored process never reaches the values that it had sent after the snapshot, however long it runs first.

// PairCounter is a counter of one process for one member, or its echo. The zero value is absent.
type PairCounter struct {
	// ID is drawn when the counter starts. An echo with another ID proves nothing.
	ID, Value uint64
}

type counterPair struct {
	process       *membership.Process
	own, received PairCounter
}

// carriesEcho reports whether messages of kind k have Message.Echo. A heartbeat has its own check, Message.Acknowledged.
func (k MessageKind) carriesEcho() bool {
	return k <= MessageVoteReply || k == MessageAcknowledge || k.IsHealth()
}

// attachCounters completes message, which goes to address.
func (c *Core) attachCounters(address string, message *Message) {
	if !message.Kind.carriesEcho() {
		return
	}
	for offset := range c.safeguards.counters {
		if pair := &c.safeguards.counters[offset]; pair.process.Addresses.Peer == address {
			message.Echo = pair.received
			if message.Kind.IsHealth() {
				message.Counter = pair.own
			}
		}
	}
}

// reviewCounters stops c and returns false if message echoes a value that this process has yet to send.
func (c *Core) reviewCounters(message *Message) bool {
	pair := c.findCounterPair(message)
	if pair == nil {
		return true
	}
	if counter := message.Counter; counter.ID != 0 && (counter.ID != pair.received.ID || counter.Value > pair.received.Value) {
		pair.process, pair.received = message.From, counter
	}
	isOwn := message.Echo.ID == pair.own.ID || mutation.IsEnabled(mutation.CompareAnyEcho)
	if isOwn && message.Echo.Value > pair.own.Value && !mutation.IsEnabled(mutation.IgnoreEchoes) {
		c.stopWithError(fmt.Errorf("%w with the memory of its host: node %s has received the counter value %d from this process, which is at %d",
			ErrRolledBack, message.From.NodeID, message.Echo.Value, pair.own.Value))
		return false
	}
	if message.Echo == pair.own {
		pair.own.Value++
	}
	return true
}

// findCounterPair starts a pair at the first health message of a member. It returns nil if message concerns none.
func (c *Core) findCounterPair(message *Message) *counterPair {
	if !message.Kind.carriesEcho() {
		return nil
	}
	sender, pairs, view := message.From.Incarnation(), &c.safeguards.counters, c.log.latestView()
	for offset := range *pairs {
		if (*pairs)[offset].process.Incarnation() == sender {
			return &(*pairs)[offset]
		}
	}
	if message.Kind != MessageHealth || !view.HasIncarnation(sender) {
		return nil
	}
	*pairs = slices.DeleteFunc(*pairs, func(pair counterPair) bool { return !view.HasIncarnation(pair.process.Incarnation()) })
	*pairs = append(*pairs, counterPair{process: message.From, own: PairCounter{ID: uint64(c.config.Random.Uint32()) + 1}})
	return &(*pairs)[len(*pairs)-1]
}
