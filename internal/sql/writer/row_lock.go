package writer

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/rowlock"
)

// errRowLocked rolls back a write. Its class makes the executor reject the write without using up its key.
var errRowLocked = query.NewError(query.ClassOverloaded, "not executed: another transaction has locked a row")

// lockAttempt is the part of a write that concerns row locks. The zero value ignores them.
type lockAttempt struct {
	owner *rowlock.Owner
	// keys holds the rows that the write had changed when it failed with errRowLocked.
	keys []rowlock.Key
	// timer calls cancelWait once the write has waited for a TableLock for its lock timeout. Both are nil without one.
	timer      *time.Timer
	cancelWait func()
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
		claim.blocked.locks.keys = submitted.locks.keys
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
	e.session.ClearChangedRows()
	if err := e.runStatements(unit); err != nil || len(e.session.ChangedRows.Keys) == 0 {
		return err
	}
	attempt := &e.running.write.locks
	if e.database.RowLocks.AdmitChanges(attempt.owner, &e.session.ChangedRows, e.sealedSequence) {
		return nil
	}
	attempt.keys = slices.Clone(e.session.ChangedRows.Keys)
	return errRowLocked
}

// WaitForPublication returns once every write that ran before the call has been published.
func (w *Writer) WaitForPublication(ctx context.Context) error {
	_, err := w.queue.submit(ctx, &write{update: func(*executor) error { return nil }})
	return err
}
