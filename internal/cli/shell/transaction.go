package shell

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/clientsession"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// queuedTransaction holds the statements after BEGIN. COMMIT sends them as one atomic request,
// which cannot conflict and is retried across a leader change.
type queuedTransaction struct {
	statements []inputItem
	byteCount  int
	// isIncomplete is set once an error has kept statements of the input from being queued.
	isIncomplete bool
	// savepoints has the number of statements before each one. Only a PostgreSQL database uses it.
	savepoints clientsession.SavepointStack[int]
}

// recordSkippedInput keeps COMMIT from sending a part of its statements. t may be nil.
func (t *queuedTransaction) recordSkippedInput() {
	if t != nil {
		t.isIncomplete = true
	}
}

// checkSize keeps failing once a statement has been refused, so COMMIT cannot send the others.
func (t *queuedTransaction) checkSize(maxBytes int) error {
	if t.byteCount > maxBytes {
		return fmt.Errorf("transaction exceeds the limit of %d bytes and was not run; load a large dump with `quorate restore`", maxBytes)
	}
	return nil
}

func (s *Shell) runStatement(ctx context.Context, statement inputItem) error {
	summary := syntax.SQLite.Summarize(statement.text)
	statement.summary = &summary
	keyword, verb := summary.Keyword, summary.Verb
	isBoundary := !summary.Operands.IsMalformed && !summary.Operands.IsReadOnly && (verb == query.VerbBegin || summary.EndsTransaction)
	if s.isPostgres() {
		verb, isBoundary = classifyPostgresBoundary(statement.text)
	}
	switch {
	case isBoundary && verb == query.VerbBegin:
		if err := s.flushGroup(ctx); err != nil {
			return err
		}
		return s.locateError(statement, s.beginTransaction())
	case s.transaction == nil && (isBoundary || keyword.IsAny("SAVEPOINT", "RELEASE", "ROLLBACK")):
		if err := s.flushGroup(ctx); err != nil {
			return err
		}
		return s.locateError(statement, fmt.Errorf("%s needs a transaction that BEGIN has opened", keyword.Text))
	case s.transaction == nil:
		return s.runOutsideTransaction(ctx, statement)
	case isBoundary:
		return s.endTransaction(ctx, verb == query.VerbCommit)
	case s.isPostgres() && (verb == query.VerbSavepoint || verb == query.VerbRelease || verb == query.VerbRollbackTo):
		return s.locateError(statement, s.transaction.applySavepointCommand(verb, statement.text))
	default:
		s.transaction.statements = append(s.transaction.statements, statement)
		s.transaction.byteCount += len(statement.text)
		return s.locateError(statement, s.transaction.checkSize(s.maxRequestBytes))
	}
}

func (s *Shell) beginTransaction() error {
	if s.transaction != nil {
		return errors.New("cannot start a transaction within a transaction")
	}
	s.transaction = &queuedTransaction{statements: s.group.listPragmas()}
	if s.isInteractive {
		s.printMessage("Statements are queued. COMMIT runs them atomically and prints their results.")
	}
	return nil
}

func (s *Shell) endTransaction(ctx context.Context, isCommit bool) error {
	ended := s.transaction
	s.transaction = nil
	s.group.resetPragma(clientsession.PragmaDeferForeignKeys) // As in SQLite, it ends with the transaction.
	if !isCommit {
		s.printMessage("Rolled back. Queued statements that were not run: %d", len(ended.statements))
		return nil
	}
	if ended.isIncomplete {
		return errors.New("the transaction was not run: an earlier error skipped a part of its input")
	}
	if err := ended.checkSize(s.maxRequestBytes); err != nil || len(trimScopedPragmas(ended.statements)) == 0 {
		return err
	}
	if slices.ContainsFunc(ended.statements, func(statement inputItem) bool { return s.isBatched(statement.text) }) {
		return errors.New("the transaction was not run: --batched cannot apply to an UPDATE or DELETE between BEGIN and COMMIT")
	}
	return s.sendStatements(ctx, ended.statements...)
}
