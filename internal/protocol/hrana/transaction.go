package hrana

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/service"
)

// runControl runs a statement that is neither kindRead nor kindWrite.
func (e *exchange) runControl(sql string, parsed classification) *query.Error {
	s := &e.stream
	hasFailedCommit := s.hasFailedCommit
	s.hasFailedCommit = false
	switch {
	case parsed.kind == kindInvalid:
		return parsed.failure
	case parsed.kind == kindBegin && s.transaction != nil:
		return newSQLError("cannot start a transaction within a transaction")
	case parsed.kind == kindBegin:
		return e.beginTransaction(parsed.isReadOnly)
	case e.beginFailure != nil:
		failure := e.beginFailure
		if parsed.kind == kindCommit || parsed.kind == kindRollback {
			e.beginFailure = nil
		}
		return failure
	case parsed.kind == kindCommit && s.transaction == nil:
		return newSQLError("cannot commit - no transaction is active")
	case parsed.kind == kindCommit:
		return e.commitTransaction()
	case parsed.kind == kindRollback && s.transaction == nil && !hasFailedCommit:
		return newSQLError("cannot rollback - no transaction is active")
	case parsed.kind == kindRollback:
		s.endTransaction()
		return nil
	default:
		return e.runSavepointControl(sql, parsed)
	}
}

func (e *exchange) beginTransaction(isReadOnly bool) *query.Error {
	s := &e.stream
	if e.beginFailure = e.admitTransaction(); e.beginFailure != nil {
		return e.beginFailure
	}
	options := service.TransactionOptions{
		ReadOnly: isReadOnly || !e.canWrite(), BlockingTimeout: e.call.Options.BlockingTimeout,
		ReportsLastInsertID: true,
	}
	ctx, cancel := e.applyStatementTimeout()
	defer cancel()
	transaction, err := e.server.database.Begin(ctx, options)
	e.beginFailure = convertError(err)
	if err != nil {
		return e.beginFailure
	}
	s.transaction = transaction
	if script := s.takePragmaScript(); script != "" && !options.ReadOnly {
		return s.abortTransaction(e.runInternalStatement(script))
	}
	return nil
}

// commitTransaction returns to autocommit mode whatever the outcome.
func (e *exchange) commitTransaction() *query.Error {
	s := &e.stream
	failure := cmp.Or(s.abortReason, e.checkCanceled(), e.useIdempotencyKey())
	if failure == nil {
		ctx, cancel := e.applyStatementTimeout()
		defer cancel()
		ctx = service.WithRetrySinceIndex(ctx, e.call.Options.RetrySinceIndex)
		failure = s.abortTransaction(e.convertKeyError(s.transaction.Commit(ctx, e.call.Options.IdempotencyKey)))
	}
	s.endTransaction()
	if s.hasFailedCommit = failure != nil; failure == nil {
		e.commitCount++
	}
	return failure
}

// abortTransaction rolls back unless reason is nil, and returns reason.
func (s *stream) abortTransaction(reason *query.Error) *query.Error {
	if reason == nil {
		return nil
	}
	s.transaction.Rollback()
	s.abortReason = reason
	return reason
}

// runSavepointControl follows SQLite: SAVEPOINT outside a transaction begins one, and its RELEASE commits.
func (e *exchange) runSavepointControl(sql string, parsed classification) *query.Error {
	s := &e.stream
	isOutermost := s.transaction == nil
	if isOutermost {
		if parsed.kind != kindSavepoint {
			return newSQLError("no such savepoint: " + parsed.operand)
		}
		if failure := e.beginTransaction(false); failure != nil {
			return failure
		}
	}
	index := -1
	if parsed.kind != kindSavepoint {
		index = s.findSavepoint(parsed.operand)
	}
	if parsed.kind == kindRelease && index == 0 {
		return e.commitTransaction()
	}
	if failure := e.runInternalStatement(sql); failure != nil {
		return failure
	}
	switch {
	case parsed.kind == kindSavepoint && (isOutermost || len(s.savepoints) > 0):
		s.savepoints = append(s.savepoints, strings.Clone(parsed.operand))
	case parsed.kind == kindRelease && index >= 0:
		s.savepoints = s.savepoints[:index]
	case parsed.kind == kindRollbackTo:
		s.savepoints = s.savepoints[:index+1]
	}
	return nil
}

// findSavepoint returns the index of the latest savepoint with the given name, or -1.
func (s *stream) findSavepoint(name string) int {
	for index, candidate := range slices.Backward(s.savepoints) {
		if strings.EqualFold(candidate, name) {
			return index
		}
	}
	return -1
}

// outcomeRecorder passes on the rows of one statement and keeps its outcome.
type outcomeRecorder struct {
	query.ResultWriter
	outcome query.Outcome
}

// EndStatement implements query.ResultWriter.
func (r *outcomeRecorder) EndStatement(outcome query.Outcome) error {
	r.outcome = outcome
	return nil
}

// sendStatement runs statement in the open transaction. If the call fails, as opposed to the statement,
// the effect of a write is unknown, so the transaction is rolled back.
func (e *exchange) sendStatement(statement query.Statement, rows query.ResultWriter, isWrite bool) query.Outcome {
	if failure := cmp.Or(e.stream.abortReason, e.checkCanceled()); failure != nil {
		return query.Outcome{Error: failure}
	}
	ctx, cancel := e.applyStatementTimeout()
	defer cancel()
	recorder := outcomeRecorder{ResultWriter: rows}
	failure := convertError(e.stream.transaction.Run(ctx, &statement, &recorder))
	outcome := recorder.outcome
	if outcome.Error = cmp.Or(failure, outcome.Error); outcome.Error != nil {
		outcome.Error = e.checkEarlierRun(outcome.Error)
	}
	if failure != nil && isWrite || outcome.Error != nil && isBusy(outcome.Error) {
		return query.Outcome{Error: e.stream.abortTransaction(outcome.Error)}
	}
	return outcome
}

// applyStatementTimeout returns the context of one statement of a transaction, including BEGIN and COMMIT.
func (e *exchange) applyStatementTimeout() (context.Context, context.CancelFunc) {
	if timeout := e.call.Options.StatementTimeout; timeout > 0 {
		return context.WithTimeout(e.ctx, timeout)
	}
	return e.ctx, func() {}
}

// runInternalStatement runs a statement whose result the client does not receive.
func (e *exchange) runInternalStatement(sql string) *query.Error {
	return e.sendStatement(query.Statement{SQL: sql}, &query.Collector{}, true).Error
}

// runInTransaction runs the only element of steps and writes its rows.
func (e *exchange) runInTransaction(steps []step, isWrite bool) query.Outcome {
	if isWrite && !e.canWrite() {
		return query.Outcome{Error: e.refuseWrite()}
	}
	e.results = stepResults{exchange: e, pending: steps}
	return e.sendStatement(e.stream.buildStatement(&steps[0], true), &e.results, isWrite)
}
