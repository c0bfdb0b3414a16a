package transaction

import (
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// A transaction at read committed reaches a later version in one of two ways. It replays its log on that version, or it
// applies the rows of the other commits to its private copy. It does the latter until that has cost as much as a replay.
// Its time is therefore linear in its own work and in the concurrent writes, and its private pages in its own work.
const (
	// Costs are in bytes of a rowchange.Log. entryCost is that of a statement.
	entryCost, costPerMicrosecond = 64, 4
	// minFeedCost is the cost of a replay from which a transaction subscribes to the writer.RowFeed.
	minFeedCost = 16 << 10
)

// catchUp is the state of a transaction that applies the rows of other commits.
type catchUp struct {
	isSubscribed bool
	// copySequence, unless it is 0, identifies a later version than the base whose rows the private copy has.
	copySequence uint64
	// replayCost estimates a replay of the log, and appliedCost what has been applied since the last one.
	replayCost, appliedCost int
}

// getSequence identifies the latest version whose rows the private copy has.
func (t *Transaction) getSequence() uint64 {
	return max(t.base.version.Sequence(), t.readCommitted.copySequence)
}

func (t *Transaction) setCopySequence(sequence uint64) {
	t.readCommitted.copySequence = sequence
	t.claims.versionSequence = t.getSequence()
}

// addReplayCost follows the addition of observed to the log. duration is that of its statement.
func (t *Transaction) addReplayCost(statement *query.Statement, observed *writer.Observation, duration time.Duration) {
	c := &t.readCommitted.catchUp
	if c.replayCost += entryCost + len(observed.Changes); observed.Repetition == writer.RepeatUnderLocks {
		c.replayCost += costPerMicrosecond * int(duration.Microseconds())
	}
	if !c.isSubscribed && c.replayCost >= minFeedCost && !t.readCommitted.usesWriteSet && statement.IsPostgres() {
		c.isSubscribed = true
		t.manager.writer.RowFeed.Subscribe()
	}
}

func (t *Transaction) unsubscribeLocked() {
	if c := &t.readCommitted.catchUp; c.isSubscribed {
		c.isSubscribed = false
		t.manager.writer.RowFeed.Unsubscribe()
	}
}

// tryToCatchUpLocked reports whether the private copy has received the rows of the latest version. Otherwise the caller
// must discard it. source is any statement of the transaction, or nil.
func (t *Transaction) tryToCatchUpLocked(source *query.Statement) bool {
	c, latestSequence := &t.readCommitted.catchUp, t.manager.database.Store.Sequence()
	if !c.isSubscribed || !t.hasCopy() || source == nil || !source.IsPostgres() || t.hasOutdatedSchema() {
		return false
	}
	entries, isComplete := t.manager.writer.RowFeed.ListEntries(t.getSequence(), latestSequence)
	cost := 0
	for _, entry := range entries {
		if entry.Database == source.Settings.Database && len(entry.Changes) > 0 {
			cost += entryCost + len(entry.Changes)
		}
	}
	if c.appliedCost += cost; !isComplete || c.appliedCost > c.replayCost || cost > 0 && t.applyEntriesLocked(source, entries) != nil {
		return false
	}
	t.setCopySequence(latestSequence)
	return true
}

func (t *Transaction) applyEntriesLocked(source *query.Statement, entries []writer.FeedEntry) error {
	if err := t.connectLocked(); err != nil {
		return err
	}
	s, environment := t.connection.Session, t.log.Environment
	t.configureSessionLocked(nil)
	counters := s.Counters()
	for _, entry := range entries {
		if entry.Database != source.Settings.Database {
			continue
		}
		if err := s.ApplyCommittedChanges(source, &environment, entry.Changes); err != nil {
			return err // A pending increment has changed the same row.
		}
	}
	s.SetCounters(counters)
	if !s.CanSuspend() {
		return nil
	}
	return t.connection.Suspend(&t.suspended)
}
