package access

import (
	"quorate/internal/clientsession"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// savepointStack finds the schema changes that ROLLBACK TO undoes. The state of a savepoint is the number of
// changes that preceded it.
type savepointStack struct {
	clientsession.SavepointStack[int]
}

// applyStatement follows part, which ran after changes.
func (s *savepointStack) applyStatement(part syntax.Summary, changes []schemaChange) {
	if part.Verb == query.VerbSavepoint {
		s.Push(part.Operands.Name, len(changes))
	}
	if part.Verb != query.VerbRelease && part.Verb != query.VerbRollbackTo {
		return
	}
	switch index := s.Find(part.Operands.Name, true); {
	case index < 0:
	case part.Verb == query.VerbRelease:
		s.Release(index)
	default:
		for changeIndex := s.RollBackTo(index); changeIndex < len(changes); changeIndex++ {
			changes[changeIndex].isRolledBack = true
		}
	}
}

// markRolledBackChanges sets isRolledBack in changes, which inspectStatement has found in statements.
func markRolledBackChanges(statements []query.Statement, changes []schemaChange) {
	var savepoints savepointStack
	changeCount := 0
	for index := 0; index < len(statements) && len(changes) > 0 && !statements[index].IsPostgres(); index++ {
		for part := range syntax.SQLite.SummarizeAll(statements[index].SQL) {
			if part.ChangesSchema {
				changeCount = min(changeCount+1, len(changes))
			}
			savepoints.applyStatement(part, changes[:changeCount])
		}
	}
}
