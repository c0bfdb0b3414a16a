package writer

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
)

// errRowLocked rolls back a write. Its class makes the executor reject the write without using up its key.
var errRowLocked = query.NewError(query.ClassOverloaded, "not executed: another transaction has locked a row")

// lockAttempt is the part of a write that concerns row locks. The zero value ignores them.
type lockAttempt struct {
	owner   *rowlock.Owner
	refusal lockRefusal
	// timer calls cancelWait once the write has waited for a TableLock for its lock timeout. Both are nil without one.
	timer      *time.Timer
	cancelWait func()
}

// lockRefusal is what a write must wait for after errRowLocked.
type lockRefusal struct {
	// keys holds the rows that the write had changed. If blocker is set, none of them was locked.
	keys    []rowlock.Key
	blocker *rowlock.Request
}

// ownerWithoutLocks stands for every request that has not waited. It is never changed.
var ownerWithoutLocks rowlock.Owner

// submitWithRowLocks submits a write. If that changes a locked row, it is rolled back, waits for the
// locks of all the rows that it changed, and is submitted again. The executor itself never waits.
func (w *Writer) submitWithRowLocks(ctx context.Context, submitted *write, command *Command) (Result, error) {
	owner := command.LockOwner
	if owner == nil {
		owner = &ownerWithoutLocks
	}
	submitted.locks.owner = owner
	result, err := w.submitWithLockTimeout(ctx, submitted)
	if !errors.Is(err, errRowLocked) {
		return result, err
	}
	claim := w.newRowClaim(command)
	defer claim.Release()
	for errors.Is(err, errRowLocked) {
		claim.blocked.locks.refusal = submitted.locks.refusal
		if err := claim.Wait(ctx); err != nil {
			return Result{}, err
		}
		submitted = &write{command: *command, key: submitted.key, requestHash: submitted.requestHash, sizeBytes: submitted.sizeBytes}
		submitted.locks.owner = claim.getOwner()
		result, err = w.submitWithLockTimeout(ctx, submitted)
	}
	return result, err
}

// submitWithLockTimeout applies the lock timeout of a write to its waits for a TableLock.
func (w *Writer) submitWithLockTimeout(ctx context.Context, submitted *write) (Result, error) {
	timeout := submitted.command.Request.GetLockTimeout()
	if timeout == 0 {
		return w.queue.submit(ctx, submitted)
	}
	waitContext, cancelWait := context.WithCancel(ctx)
	defer cancelWait()
	submitted.locks.cancelWait = cancelWait
	result, err := w.queue.submit(waitContext, submitted)
	if query.GetClass(err) == query.ClassCanceled && waitContext.Err() != nil && ctx.Err() == nil {
		err = rowlock.NewTimeoutError(timeout, rowlock.ModeWrite)
	}
	return result, err
}

// runUnlessRowLocked is runStatements, followed by the check of the rows that the statements changed.
func (e *executor) runUnlessRowLocked(unit *writeUnit) error {
	s, locks, attempt := e.session, e.database.RowLocks, &e.running.write.locks
	s.ClearChangedRows()
	s.RecordsValueKeys, s.IsLocked = locks.TracksValues(), nil
	// A repeated statement must have the result that its client saw, and the database quorate documents that it waits.
	if statements := unit.command.Request.Statements; !unit.command.isTransaction() && len(statements) > 0 && statements[0].IsPostgres() {
		s.IsLocked = e.isLocked
	}
	e.RowFeed.startWrite(s)
	err := e.runStatements(unit)
	if _, isSQLError := errors.AsType[*query.Error](err); err == nil || isSQLError && query.GetClass(err) == query.ClassSQL {
		if index := slices.IndexFunc(s.GetConflictingRows(), e.isLocked); index >= 0 {
			attempt.refusal = lockRefusal{blocker: new(s.GetConflictingRows()[index])}
			return errRowLocked
		}
	}
	if err != nil {
		return err
	}
	if s.ChangedRows.IsEmpty() || locks.AdmitChanges(attempt.owner, &s.ChangedRows, e.sealedSequence) {
		e.RowFeed.addWrite(s, unit.command)
		return nil
	}
	if s.GetWaitPolicy() == session.PolicyNoWait {
		return rowlock.ErrNoWait
	}
	attempt.refusal = lockRefusal{keys: slices.Clone(s.ChangedRows.Keys), blocker: s.ChangedRows.Blocker}
	return errRowLocked
}

// isLockedForRunningWrite implements session.Session.IsLocked.
func (e *executor) isLockedForRunningWrite(request rowlock.Request) bool {
	return e.database.RowLocks.IsLocked(e.running.write.locks.owner, request.Key, request.Mode)
}

// WaitForPublication returns once every write that ran before the call has been published.
func (w *Writer) WaitForPublication(ctx context.Context) error {
	_, err := w.queue.submit(ctx, &write{update: func(*executor) error { return nil }})
	return err
}
