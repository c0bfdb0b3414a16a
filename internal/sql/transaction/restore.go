package transaction

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/writer"
)

// A restore sets the sequences of PostgreSQL databases back and replaces locked rows, which no repetition of a log reveals. It
// therefore ends the transactions that may write there or at read committed, also if they resume under a later leader.

// restoreMask selects the bits of a leadershipID that come from writer.Epoch.RestoreID. The others are random, and stay
// the same across a restore.
const restoreMask = 1<<24 - 1

func newLeadershipID(termID, restoreID uint64) uint64 {
	return termID&^restoreMask | restoreID&restoreMask
}

func isSameTerm(firstID, secondID uint64) bool { return (firstID^secondID)&^restoreMask == 0 }

// isSameRestore takes leadershipIDs or the IDs of restores.
func isSameRestore(firstID, secondID uint64) bool { return (firstID^secondID)&restoreMask == 0 }

// checkRestoreLocked precedes each serializable statement, and makes the commit check for a later restore.
func (t *Transaction) checkRestoreLocked(statement *query.Statement) error {
	e := t.firstEpoch
	if e == nil || t.options.ReadOnly || !statement.IsPostgres() {
		return nil
	}
	// The epoch of a restore starts before its version is published.
	if t.log.Epoch = e.Epoch; t.selectedRestoreID != e.RestoreID || errors.Is(context.Cause(e.Context), writer.ErrRestored) {
		return t.endLocked(writer.ErrRestored)
	}
	return nil
}

// checkRestoreOfImportedLogLocked is checkRestoreLocked for a resumption.
func (t *Transaction) checkRestoreOfImportedLogLocked(origin logOrigin) error {
	statements := t.log.Request.Statements
	index := slices.IndexFunc(statements, func(statement query.Statement) bool { return statement.IsPostgres() })
	switch {
	case t.firstEpoch == nil || t.options.ReadOnly || index < 0 && t.options.Isolation != service.IsolationReadCommitted:
		return nil
	case !isSameRestore(origin.leadershipID, t.firstEpoch.RestoreID):
		return writer.ErrRestored
	case index < 0:
		return nil
	}
	return t.checkRestoreLocked(&statements[index])
}
