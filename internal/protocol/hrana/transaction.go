package hrana

import (
	"cmp"
	"context"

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
	case parsed.kind == kindBegin && !s.isAutocommit():
		return newSQLError("cannot start a transaction within a transaction")
	case parsed.kind == kindBegin:
		return e.beginTransaction(parsed.isReadOnly)
	case e.beginFailure != nil:
		failure := e.beginFailure
		if parsed.kind == kindCommit || parsed.kind == kindRollback {
			e.beginFailure = nil
		}
		return failure
	case parsed.kind == kindCommit && s.isAutocommit():
		return newSQLError("cannot commit - no transaction is active")
	case parsed.kind == kindCommit:
		return e.commitTransaction()
	case parsed.kind == kindRollback && s.isAutocommit() && !hasFailedCommit:
		return newSQLError("cannot rollback - no transaction is active")
	case parsed.kind == kindRollback:
		s.session.End(false)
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
	options := service.TransactionOptions{ReadOnly: isReadOnly || !e.canWrite(), BlockingTimeout: e.call.Options.BlockingTimeout}
	ctx, cancel := e.applyStatementTimeout()
	defer cancel()
	if e.beginFailure = query.ConvertError(s.session.Open(ctx, options)); e.beginFailure != nil {
		return e.beginFailure
	}
	s.session.BeginBlock()
	s.endsAtRelease = false
	script := s.pragmas.TakeScript()
	if script == "" || options.ReadOnly {
		return nil
	}
	failure := e.callSession(func(ctx context.Context) error { return s.session.RunInternal(ctx, &query.Statement{SQL: script}, nil) })
	if failure != nil {
		s.session.Abort(failure)
	}
	return failure
}

// commitTransaction returns to autocommit mode whatever the outcome.
func (e *exchange) commitTransaction() *query.Error {
	s := &e.stream
	failure := cmp.Or(s.getAbortReason(), e.checkCanceled(), e.useIdempotencyKey())
	if failure == nil {
		ctx, cancel := e.applyStatementTimeout()
		defer cancel()
		failure = e.convertKeyError(s.session.Commit(service.WithRetrySinceIndex(ctx, e.call.Options.RetrySinceIndex), e.call.Options.IdempotencyKey))
	}
	s.session.End(failure == nil)
	if s.hasFailedCommit = failure != nil; failure == nil {
		e.commitCount++
	}
	return failure
}

// runSavepointControl follows SQLite: SAVEPOINT outside a transaction begins one, and its RELEASE commits.
func (e *exchange) runSavepointControl(sql string, parsed classification) *query.Error {
	s := &e.stream
	if s.isAutocommit() {
		if parsed.kind != kindSavepoint {
			return newSQLError("no such savepoint: " + parsed.operand)
		}
		if failure := e.beginTransaction(false); failure != nil {
			return failure
		}
		s.endsAtRelease = true
	}
	index := s.session.FindSavepoint(parsed.operand)
	if parsed.kind == kindRelease && index == 0 && s.endsAtRelease {
		return e.commitTransaction()
	}
	return e.callSession(func(ctx context.Context) (err error) {
		switch statement := (&query.Statement{SQL: sql}); {
		case parsed.kind == kindSavepoint:
			err = s.session.CreateSavepoint(ctx, parsed.operand, sql, 0)
		case index < 0: // The engine reports the unknown name.
			err = s.session.RunInternal(ctx, statement, nil)
		case parsed.kind == kindRelease:
			err = s.session.ReleaseSavepoint(ctx, index, statement)
		default:
			_, err = s.session.RollBackTo(ctx, index, statement)
		}
		return err
	})
}

// callSession runs one statement of the open transaction under the timeout and the idempotency key of the call.
func (e *exchange) callSession(run func(ctx context.Context) error) *query.Error {
	if failure := cmp.Or(e.stream.getAbortReason(), e.checkCanceled()); failure != nil {
		return failure
	}
	ctx, cancel := e.applyStatementTimeout()
	defer cancel()
	if err := run(ctx); err != nil {
		return e.checkEarlierRun(query.ConvertError(err))
	}
	return nil
}

// applyStatementTimeout returns the context of one statement of a transaction, including BEGIN and COMMIT.
func (e *exchange) applyStatementTimeout() (context.Context, context.CancelFunc) {
	if timeout := e.call.Options.StatementTimeout; timeout > 0 {
		return context.WithTimeout(e.ctx, timeout)
	}
	return e.ctx, func() {}
}

// runInTransaction runs the only element of steps and writes its rows.
func (e *exchange) runInTransaction(steps []step, isWrite bool) (outcome query.Outcome) {
	if isWrite && !e.canWrite() {
		return query.Outcome{Error: e.refuseWrite()}
	}
	e.results = stepResults{exchange: e, pending: steps}
	statement := steps[0].buildStatement()
	failure := e.callSession(func(ctx context.Context) (err error) {
		outcome, err = e.stream.session.Run(ctx, &statement, &e.results)
		return err
	})
	outcome.Error = failure
	return outcome
}
