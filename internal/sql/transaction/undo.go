package transaction

import (
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// A failed statement has no effect. The first one of a transaction is undone by replaying the log. It and all
// later statements then run in savepoints, also at the commit, so a transaction without a failure pays nothing.

// enableSavepointsLocked makes the logged statements from the first failed one on run in savepoints.
func (t *Transaction) enableSavepointsLocked() {
	index := slices.IndexFunc(t.log.Observations, func(observed writer.Observation) bool { return observed.HasFailed })
	t.log.Environment.UndoesFailures, t.log.Environment.FirstFailureOrdinal = index >= 0, max(index, 0)
}

// undoPartialChangesLocked replays the log on the same version if a statement has left partial changes.
// An error other than a cancellation ends the transaction.
func (t *Transaction) undoPartialChangesLocked() error {
	if !t.connection.hasPartialChanges {
		return nil
	}
	version := t.connection.Version()
	version.Retain()
	err := t.attachLocked(version, nil)
	t.connection.hasPartialChanges = err != nil
	if err != nil && (query.GetClass(err) != query.ClassCanceled || t.connection.Session == nil) {
		return t.endLocked(err)
	}
	return err
}
