package procedural

import (
	"quorate/internal/postgres/catalog"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// DeferredLog records the deferred constraint triggers of a transaction. It only grows, so that a rollback to a
// savepoint is a truncation, which also makes the triggers that have fired since pending again.
type DeferredLog struct{ entries []deferredEntry }

// deferredEntry is a firing, or else says that the entry with firedIndex has fired.
type deferredEntry struct {
	queuedFiring
	// definer is the argument of Host.SwitchRole that was in effect.
	definer    catalog.OID
	firedIndex int
	// totalBytes includes the earlier entries.
	totalBytes int
}

// Length returns the argument with which Truncate restores the current state.
func (l *DeferredLog) Length() int { return len(l.entries) }

// Truncate removes the entries since Length returned length.
func (l *DeferredLog) Truncate(length int) {
	if l.entries = l.entries[:length]; length == 0 {
		l.entries = nil
	}
}

func (l *DeferredLog) addEntry(entry deferredEntry) error {
	if entry.totalBytes = entryBytes + len(entry.packed); len(l.entries) > 0 {
		entry.totalBytes += l.entries[len(l.entries)-1].totalBytes
	}
	if entry.totalBytes > maxQueuedBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the rows that wait for deferred triggers exceed %d MiB", maxQueuedBytes>>20)
	}
	l.entries = append(l.entries, entry)
	return nil
}

// listPending returns the indexes of the firings that have not fired, and that isDue selects.
func (l *DeferredLog) listPending(isDue func(*catalog.Trigger) bool) (indexes []int) {
	hasFired := make([]bool, len(l.entries))
	for _, entry := range l.entries {
		if entry.trigger == nil {
			hasFired[entry.firedIndex] = true
		}
	}
	for index, entry := range l.entries {
		if entry.trigger != nil && !hasFired[index] && isDue(entry.trigger) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// HasPending reports whether any trigger has yet to fire.
func (l *DeferredLog) HasPending() bool {
	return l.entries != nil && l.listPending(func(*catalog.Trigger) bool { return true }) != nil
}

// FireDeferredTriggers fires the pending triggers that isDue selects, including those that they cause.
func (r *Runner) FireDeferredTriggers(isDue func(*catalog.Trigger) bool) error {
	for range maxCallDepth {
		indexes := r.Deferred.listPending(isDue)
		if indexes == nil {
			return nil
		}
		for _, index := range indexes {
			if err := r.fireDeferredEntry(index); err != nil {
				return err
			}
		}
	}
	return query.NewSQLError(sqlstate.StatementTooComplex, "deferred triggers have caused each other more than %d times", maxCallDepth)
}

func (r *Runner) fireDeferredEntry(index int) error {
	entry := r.Deferred.entries[index]
	if err := r.Deferred.addEntry(deferredEntry{firedIndex: index}); err != nil || r.Host.GetScope().FindObject(entry.trigger.OID) == nil {
		return err
	}
	previous, err := r.Host.SwitchRole(entry.definer)
	defer r.Host.SwitchRole(previous) //nolint:errcheck // A scope that is invalid fails the next statement.
	if err == nil {
		_, err = r.fireTrigger(entry.unpackRows(), nil)
	}
	return err
}
