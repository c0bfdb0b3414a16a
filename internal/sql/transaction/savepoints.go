package transaction

import (
	"errors"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/writer"
)

// savepoint is a position in the log of a transaction at read committed. SQLite does not know it, so the transaction
// needs no connection of its own, and its commit no rollback journal.
type savepoint struct {
	name     string
	logIndex int
	// grantCount is the argument of rowlock.Table.ReleaseLaterGrants.
	grantCount int
	// mark is invalid once the private copy has been rebuilt. copySequence belongs to it.
	mark         database.Mark
	copySequence uint64
}

func isSavepointCommand(statement *query.Statement, analysis *query.Analysis) bool {
	isSavepointVerb := analysis.Verb == query.VerbSavepoint || analysis.Verb == query.VerbRelease || analysis.Verb == query.VerbRollbackTo
	return isSavepointVerb && !statement.IsPostgres() && !analysis.HasManyStatements && analysis.Control != nil && !analysis.Control.IsMalformed
}

func (r *readCommitted) findSavepoint(name string) int {
	for position, candidate := range slices.Backward(r.savepoints) {
		if sqlite.IsSameName(candidate.name, name) {
			return position
		}
	}
	return -1
}

func (t *Transaction) runSavepointCommandLocked(statement *query.Statement, analysis *query.Analysis, results query.ResultWriter) error {
	const codeError = 1 // SQLITE_ERROR
	r, locks := &t.readCommitted, t.manager.database.RowLocks
	if name := analysis.Control.Name; analysis.Verb != query.VerbSavepoint && r.findSavepoint(name) < 0 {
		return results.EndStatement(query.Outcome{Error: &query.Error{Class: query.ClassSQL, SQLiteCode: codeError, Message: "no such savepoint: " + name}})
	}
	if analysis.Verb == query.VerbRollbackTo {
		r.pendingIncrements, r.hasUnlockedRows = r.pendingIncrements[:0], false // They all follow the savepoint.
	} else if err := t.upgradeIncrementsLocked(); err != nil && !errors.Is(err, errRepeat) {
		return err
	}
	var digester writer.Digester
	digester.HashOutcome(query.Outcome{})
	if err := t.appendToLog(statement, writer.Observation{Repetition: writer.RepeatSavepoint, Digest: digester.Digest()}, false); err != nil {
		return t.endLocked(err)
	}
	if analysis.Verb == query.VerbRelease {
		t.suspended.ReleaseMark(&r.savepoints[r.findSavepoint(analysis.Control.Name)].mark)
	}
	hasUndoneChange := t.applySavepointCommand(len(t.log.Observations)-1, statement)
	switch innermost := len(r.savepoints) - 1; analysis.Verb {
	case query.VerbSavepoint:
		created := &r.savepoints[innermost]
		created.grantCount, created.mark, created.copySequence = locks.CountGrants(t.claims.owner), t.suspended.SetMark(), r.copySequence
	case query.VerbRollbackTo:
		restored := &r.savepoints[innermost]
		if hasUndoneChange && t.suspended.RollBackTo(&restored.mark) {
			t.setCopySequence(restored.copySequence)
		} else if hasUndoneChange {
			t.discardCopyLocked()
		}
		locks.ReleaseLaterGrants(t.claims.owner, restored.grantCount)
	}
	return results.EndStatement(query.Outcome{})
}

// applySavepointCommand takes the logged command at logIndex, which is -1 if the log has been discarded. It reports
// whether the command has undone a change.
func (t *Transaction) applySavepointCommand(logIndex int, statement *query.Statement) (hasUndoneChange bool) {
	r, analysis := &t.readCommitted, syntax.GetAnalysis(statement)
	if logIndex >= 0 {
		t.log.Observations[logIndex].IsOmitted = true
	}
	if !isSavepointCommand(statement, &analysis) { // Only a damaged log has such an entry.
		return false
	}
	switch position := r.findSavepoint(analysis.Control.Name); {
	case analysis.Verb == query.VerbSavepoint:
		r.savepoints = append(r.savepoints, savepoint{name: strings.Clone(analysis.Control.Name), logIndex: logIndex})
	case position < 0:
	case analysis.Verb == query.VerbRelease:
		r.savepoints = r.savepoints[:position]
	default:
		r.savepoints = r.savepoints[:position+1]
		for index := r.savepoints[position].logIndex + 1; index < logIndex; index++ {
			undone := &t.log.Observations[index]
			hasUndoneChange = hasUndoneChange || !undone.IsOmitted && (len(undone.Changes) > 0 || undone.Repetition == writer.RepeatIncrement || undone.Repetition == writer.RepeatUnderLocks)
			undone.IsOmitted = true
		}
	}
	return hasUndoneChange
}
