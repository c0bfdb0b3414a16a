package access

import (
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// savepoint is an open savepoint, and the number of schema changes that preceded it.
type savepoint struct {
	name        string
	changeCount int
}

// savepointStack finds the schema changes that ROLLBACK TO undoes.
type savepointStack []savepoint

// applyStatement follows part, which ran after changes.
func (s *savepointStack) applyStatement(part syntax.Summary, changes []schemaChange) {
	if part.Verb == query.VerbSavepoint {
		*s = append(*s, savepoint{strings.Clone(part.Operands.Name), len(changes)})
	}
	if part.Verb != query.VerbRelease && part.Verb != query.VerbRollbackTo {
		return
	}
	index := len(*s) - 1
	for index >= 0 && !strings.EqualFold((*s)[index].name, part.Operands.Name) {
		index--
	}
	switch {
	case index < 0:
	case part.Verb == query.VerbRelease:
		*s = (*s)[:index]
	default:
		*s = (*s)[:index+1]
		for changeIndex := (*s)[index].changeCount; changeIndex < len(changes); changeIndex++ {
			changes[changeIndex].isRolledBack = true
		}
	}
}

// markRolledBackChanges sets isRolledBack in changes, which inspectStatement has found in statements.
func markRolledBackChanges(statements []query.Statement, changes []schemaChange) {
	var savepoints savepointStack
	changeCount := 0
	for index := 0; index < len(statements) && len(changes) > 0; index++ {
		for part := range syntax.SQLite.SummarizeAll(statements[index].SQL) {
			if part.ChangesSchema {
				changeCount = min(changeCount+1, len(changes))
			}
			savepoints.applyStatement(part, changes[:changeCount])
		}
	}
}
