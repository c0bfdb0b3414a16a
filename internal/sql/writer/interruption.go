package writer

import (
	"cmp"
	"context"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/sql/database"
	"quorate/internal/sql/query"
	"quorate/internal/sql/session"
	"quorate/internal/storage/diskspace"
)

// maxShortPollCount is about two milliseconds of work. A write that needs more is long.
const maxShortPollCount = 16

// errLongWrite restarts a long write, so that the writes before it need not wait for it.
var errLongWrite = query.NewError(query.ClassInvalid, "statement needs its own batch")

// isRestartRequest reports whether failure asks for another attempt, and is no result for the client.
func isRestartRequest(failure *query.Error) bool {
	return failure == errLongWrite || failure == session.ErrNeedsIsolation || failure == session.ErrNeedsJournal
}

// isTransient reports whether failure says nothing about the database, so that a retry may succeed.
func isTransient(failure *query.Error) bool {
	return failure.Class == query.ClassCanceled || failure.Class == query.ClassUnavailable || failure.Class == query.ClassOverloaded ||
		diskspace.IsFullError(failure)
}

// runningWrite is the state of one attempt. Its times are monotonic.
type runningWrite struct {
	write               *write // It is nil while nothing may be interrupted.
	startTime, deadline time.Duration
	pollCount           int
}

// startStatement starts the statement timeout.
func (r *runningWrite) startStatement() {
	if timeout := r.write.command.Request.StatementTimeout; timeout > 0 {
		r.deadline = timeutil.ReadMonotonicClock() + timeout
	}
}

func (e *executor) poll() *query.Error {
	e.running.pollCount++
	if e.running.write != nil && e.running.pollCount > maxShortPollCount && e.countUnsealed() > 0 {
		return errLongWrite
	}
	e.publishLongWrite()
	return e.checkCanceled()
}

// checkCanceled returns the reason to roll back the running write, if there is one.
func (e *executor) checkCanceled() *query.Error {
	running, now := &e.running, timeutil.ReadMonotonicClock()
	switch {
	case running.write == nil:
		return nil
	case e.isStopping.Load():
		return ErrStopped
	case running.write.cancellation.Load() != nil:
		return running.write.cancellation.Load()
	case running.deadline > 0 && now > running.deadline:
		return database.NewCanceledError(context.DeadlineExceeded)
	}
	timeout := cmp.Or(running.write.command.Request.BlockingTimeout, e.options.BlockingTimeout)
	if timeout < 0 || e.queue.waitingCount.Load() == 0 || e.session.TransactionTraits()&session.TraitChangesSchema != 0 {
		return nil
	}
	if now-max(running.startTime, time.Duration(e.queue.waitingSince.Load())) <= timeout {
		return nil
	}
	return query.NewError(query.ClassCanceled, "statement canceled: it kept other writes waiting for the blocking timeout of %v; "+
		"change fewer rows at once, add an index, or raise the timeout with SET quorate.blocking_timeout or the HTTP parameter blocking_timeout", timeout)
}
