// Package raft is the deterministic consensus state machine. It has no I/O, clock or goroutine.
package raft

import "quorate/internal/consensus/membership"

// Term is a Raft term.
type Term uint64

// Index is a log index. The first entry has index 1.
type Index uint64

// EntryKind says how to interpret Entry.Data. The constants are persisted and cannot change.
type EntryKind uint8

// The entry kinds.
const (
	EntryNoOp    EntryKind = iota // Data is empty, or a time record.
	EntryCommand                  // Data belongs to the state machine.
	EntryView                     // Data is an encoded membership view.
)

// Entry is one log entry. Data is immutable.
type Entry struct {
	Index Index
	Term  Term
	Kind  EntryKind
	Data  []byte
}

// HardState is the state besides the log that must survive a crash.
type HardState struct {
	Term     Term
	VotedFor membership.Incarnation
	// ClusterID is zero until the node knows that the first view has committed.
	ClusterID membership.ClusterID
}

// Base describes a committed prefix of the log that the log no longer stores.
type Base struct {
	Index Index
	Term  Term
	// View is the encoded membership view in effect at Index.
	View []byte
}

// Write is one change to the durable state. Its parts apply in the order of the fields.
type Write struct {
	// HardState replaces the hard state if it is not nil.
	HardState *HardState
	// Reset, if it is not nil, discards every entry and makes the log continue after it.
	Reset *Base
	// Entries are consecutive. They replace every stored entry from Entries[0].Index onward.
	Entries []Entry
	// Compact, if it is not nil, discards the entries up to and including its index.
	Compact *Base
	// Commit is a lower bound of the commit index once this write has been applied.
	Commit Index
}

// TermStart is the first stored index of a term.
type TermStart struct {
	Term  Term
	Index Index
}

// Restored is the durable state that a process finds at start.
type Restored struct {
	HardState HardState
	Base      Base
	// LastIndex equals Base.Index if no entry is stored.
	LastIndex Index
	// Commit is a lower bound of the commit index. Invariant: Base.Index <= Commit <= LastIndex.
	Commit Index
	// Terms and Views cover the entries after Base, in ascending order.
	Terms []TermStart
	Views []Entry
}

// LogReader reads durable entries that the core no longer holds in memory.
type LogReader interface {
	// ReadEntries returns consecutive entries from first up to at most last. It returns at least
	// one entry, and no further entry once their data exceeds maxBytes.
	ReadEntries(first, last Index, maxBytes int) ([]Entry, error)
}
