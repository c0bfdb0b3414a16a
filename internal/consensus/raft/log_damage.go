package raft

import (
	"errors"
	"fmt"

	"quorate/internal/platform/mutation"
)

// A committed entry that the disk can no longer read does not cost the process its incarnation. The log still knows its last
// term and index, by which it votes, and a database that has the entry's effect replaces the entry: the process's own, or
// else a snapshot from a peer. The log is then compacted past the damage. An entry that may be uncommitted has no such
// replacement, so its loss stops the core.

// UnreadableError says that the stored entries from First to Last, or some of them, are damaged.
type UnreadableError struct {
	First, Last Index
	Cause       error
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("entries %d to %d: %v", e.First, e.Last, e.Cause)
}

func (e *UnreadableError) Unwrap() error { return e.Cause }

type logDamage struct {
	// A read of the entries from first to last, which are committed, has failed and is not repeated.
	first, last Index
	// discardThrough is the index up to which the log is compacted once a checkpoint covers it.
	discardThrough Index
	// latest is the last finding, and count the number of findings.
	latest *UnreadableError
	count  uint64
}

// ReportLogDamage tells c of damage that a read outside of c has found.
func (c *Core) ReportLogDamage(found *UnreadableError) {
	damage := &c.safeguards.damage
	damage.discardThrough, damage.latest = max(damage.discardThrough, found.Last), found
	damage.count++
	c.persistHardState() // Any write moves the state out of a damaged segment.
	c.discardDamagedEntries()
}

// GetLogDamage returns the number of findings since the start, and the last one.
func (c *Core) GetLogDamage() (findingCount uint64, latest *UnreadableError) {
	return c.safeguards.damage.count, c.safeguards.damage.latest
}

// readEntries returns nil if the entry at first is unreadable.
func (c *Core) readEntries(first, last Index, maxBytes int) []Entry {
	damage := &c.safeguards.damage
	if damage.first <= first && first <= damage.last && first < c.log.getTailStart() {
		return nil
	}
	entries, err := c.log.readEntries(first, last, maxBytes)
	if err == nil {
		return entries
	}
	found, isDamage := errors.AsType[*UnreadableError](err)
	if !isDamage || !c.canReplaceEntries(found.Last) {
		c.stopWithError(err)
		return nil
	}
	if damage.last <= c.log.base.Index {
		damage.first = first
	}
	damage.first, damage.last = min(damage.first, first), max(damage.last, found.Last)
	c.ReportLogDamage(found)
	return nil
}

// canReplaceEntries reports whether some database has, or will have, the effect of the entries up to last.
func (c *Core) canReplaceEntries(last Index) bool {
	if c.config.isStandalone() {
		return last <= c.log.delivered
	}
	return last <= c.log.commit && !mutation.IsEnabled(mutation.StopAtAnyLogDamage) || mutation.IsEnabled(mutation.KeepUncommittedDamage)
}

// getLastUnreadableIndex returns an index that a snapshot must include for the database to continue from the log.
func (c *Core) getLastUnreadableIndex() Index { return c.safeguards.damage.last }

func (c *Core) discardDamagedEntries() {
	index := c.safeguards.damage.discardThrough
	isCovered := index <= c.checkpointIndex || mutation.IsEnabled(mutation.DiscardBeforeCheckpoint)
	if index > c.log.base.Index && isCovered && index <= min(c.log.applied, c.log.writes.durableIndex) {
		c.log.compactThrough(index)
	}
}
