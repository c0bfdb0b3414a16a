package transaction

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
)

// A restore sets the sequences of PostgreSQL databases back, which no repetition of a statement reveals. It therefore ends
// the serializable transactions there that may write, as it ends all at read committed.

// checkRestoreLocked precedes each serializable statement, and makes the commit check for a later restore.
func (t *Transaction) checkRestoreLocked(statement *query.Statement) error {
	if t.firstEpoch == nil || t.options.ReadOnly || !statement.IsPostgres() {
		return nil
	}
	if t.log.Epoch = t.firstEpoch.Epoch; errors.Is(context.Cause(t.firstEpoch.Context), writer.ErrRestored) {
		return t.endLocked(writer.ErrRestored)
	}
	return nil
}

// checkRestoreOfImportedLogLocked is checkRestoreLocked for a resumption that has attached its version. A restore
// keeps the leadershipID and changes the schema, so the rare other change of the schema after one counts too.
func (t *Transaction) checkRestoreOfImportedLogLocked(origin logOrigin) error {
	statements := t.log.Request.Statements
	index := slices.IndexFunc(statements, func(statement query.Statement) bool { return statement.IsPostgres() })
	if index < 0 || t.firstEpoch == nil {
		return nil
	}
	if t.firstEpoch.followsRestore && origin.leadershipID == t.firstEpoch.leadershipID &&
		!database.AreCompatibleVersions(origin.definitionVersion, t.claims.definitionVersion) {
		return writer.ErrRestored
	}
	return t.checkRestoreLocked(&statements[index])
}
