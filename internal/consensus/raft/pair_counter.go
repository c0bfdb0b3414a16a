package raft

import (
	"fmt"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// A virtual machine that is restored with its memory keeps its process and its token, so only a peer can notice. Each process
// keeps a counter for each other member and sends it with its health messages. The member echoes the highest value that it
// has received, also in every message that could make the process count or apply an entry. A counter advances only when its echo arrives, so a
// restored process never reaches the values that it had sent after the snapshot, however long it runs first.
// The counters outlive the process in the host's memory, so a restart of either side hides nothing.

// PairCounter is a counter of one process for one member, or its echo. The zero value is absent.
type PairCounter struct {
	// ID is drawn when the counter starts. An echo with another ID proves nothing.
	ID, Value uint64
}

// CounterPair is what a process has sent to one member, and received from it.
type CounterPair struct {
	Member        membership.Incarnation
	Own, Received PairCounter
}

// CounterStore keeps the counters of an incarnation until its host reboots. Its methods must not wait for a disk.
type CounterStore interface {
	// LoadCounters returns the argument of the last successful StoreCounters, or nil.
	LoadCounters() []CounterPair
	// StoreCounters must not retain pairs.
	StoreCounters(pairs []CounterPair) error
}

type counterTable struct {
	// Invariant: no value above pairs[i].Own has been sent under its ID, and Config.Counters has no lower one.
	pairs []CounterPair
	// addresses has the peer address of each pair's member, or "" until it has sent this process a message.
	addresses []string
}

func loadCounterTable(store CounterStore) (table counterTable) {
	if store != nil && !mutation.IsEnabled(mutation.ForgetCountersAtStart) {
		table.pairs = store.LoadCounters()
		table.addresses = make([]string, len(table.pairs))
	}
	return table
}

// carriesEcho reports whether messages of kind k have Message.Echo.
func (k MessageKind) carriesEcho() bool {
	if (k == MessageAppend || k == MessageHeartbeat) && mutation.IsEnabled(mutation.OmitEchoOfLeader) {
		return false
	}
	return k <= MessageAcknowledge || k == MessageTermRequest && !mutation.IsEnabled(mutation.OmitEchoOfReader) || k.IsHealth()
}

// attachCounters completes message, which goes to address.
func (c *Core) attachCounters(address string, message *Message) {
	table := &c.safeguards.counters
	for offset := range table.pairs {
		pair := &table.pairs[offset]
		isByAddress := message.To == membership.Incarnation{} || mutation.IsEnabled(mutation.KeepFormerAddresses)
		if isByAddress && table.addresses[offset] != address || !isByAddress && pair.Member != message.To {
			continue
		}
		if message.Kind.carriesEcho() {
			message.Echo = pair.Received
		}
		if message.Kind.IsHealth() || message.Kind == MessageAppend {
			message.Counter = pair.Own
		}
	}
}

// assignAddress records that the member of the pair at offset has address, which another one may have had.
func (t *counterTable) assignAddress(offset int, address string) {
	if t.addresses[offset] == address {
		return
	}
	if former := slices.Index(t.addresses, address); former >= 0 && !mutation.IsEnabled(mutation.KeepFormerAddresses) {
		t.addresses[former] = ""
	}
	t.addresses[offset] = address
}

// reviewCounters returns false if message must be ignored. It also stops c if message echoes a value that this process has yet to send.
func (c *Core) reviewCounters(message *Message) bool {
	pair := c.findCounterPair(message)
	if pair == nil {
		return true
	}
	isOwn := message.Echo.ID == pair.Own.ID || mutation.IsEnabled(mutation.CompareAnyEcho)
	if isOwn && message.Echo.Value > pair.Own.Value && !mutation.IsEnabled(mutation.IgnoreEchoes) {
		c.stopWithError(fmt.Errorf("%w with the memory of its host: node %s has received the counter value %d from this process, which is at %d",
			ErrRolledBack, message.From.NodeID, message.Echo.Value, pair.Own.Value))
		return false
	}
	// A restored leader could send another entry with the term and the index of a committed one. Appends and health
	// messages share a connection, so an append of any other leader is this old only after a reconnection, and is sent again.
	if message.Kind == MessageAppend && message.Counter.ID == pair.Received.ID && message.Counter.Value < pair.Received.Value {
		return mutation.IsEnabled(mutation.AcceptOutdatedAppends)
	}
	previous := *pair
	if counter := message.Counter; message.Kind.IsHealth() && counter.ID != 0 && (counter.ID != pair.Received.ID || counter.Value > pair.Received.Value) {
		pair.Received = counter
	}
	if message.Echo == pair.Own {
		pair.Own.Value++
	}
	if *pair != previous && c.config.Counters != nil && c.config.Counters.StoreCounters(c.safeguards.counters.pairs) != nil {
		pair.Own = previous.Own // The next process would take the echo of an unstored value for a restore.
	}
	return true
}

// findCounterPair starts a pair at the first health message of a member. It returns nil if message concerns none.
func (c *Core) findCounterPair(message *Message) *CounterPair {
	if !message.Kind.carriesEcho() && message.Kind != MessageAppend {
		return nil
	}
	sender, table := message.From.Incarnation(), &c.safeguards.counters
	for offset := range table.pairs {
		if table.pairs[offset].Member == sender {
			table.assignAddress(offset, message.From.Addresses.Peer)
			return &table.pairs[offset]
		}
	}
	view := c.log.latestView()
	if message.Kind != MessageHealth || !view.HasIncarnation(sender) {
		return nil
	}
	for offset, pair := range slices.Backward(table.pairs) {
		if !view.HasIncarnation(pair.Member) {
			table.pairs, table.addresses = slices.Delete(table.pairs, offset, offset+1), slices.Delete(table.addresses, offset, offset+1)
		}
	}
	table.pairs = append(table.pairs, CounterPair{Member: sender, Own: PairCounter{ID: uint64(c.config.Random.Uint32()) + 1}})
	table.addresses = append(table.addresses, "")
	table.assignAddress(len(table.pairs)-1, message.From.Addresses.Peer)
	return &table.pairs[len(table.pairs)-1]
}
