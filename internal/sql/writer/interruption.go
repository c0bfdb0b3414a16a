package writer

import (
	"cmp"
	"context"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/storage/diskspace"
)

// maxShortPollCount is about two milliseconds of work. A write that needs more is long.
const maxShortPollCount = 16

// errLongWrite restarts a long write, so that the writes before it need not wait for it.
var errLongWrite = query.NewError(query.ClassInvalid, "statement needs its own batch")

// ErrNeedsJob rolls back a write that has exceeded Options.LongWriteThreshold.
var ErrNeedsJob = query.NewError(query.ClassOverloaded, "not executed: the statement is too long for the writer")

// isRestartRequest reports whether failure asks for another attempt, and is no result for the client.
func isRestartRequest(failure *query.Error) bool {
	return failure == errLongWrite || failure == ErrNeedsJob || failure == ErrTableLocked ||
		failure == session.ErrNeedsIsolation || failure == session.ErrNeedsJournal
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
	// hasCommitted says that an earlier transaction of the write has ended, so that it cannot start again.
	hasCommitted bool
	// isReported says that the slow write observer has received the write.
	isReported bool
	options    RunOptions
}

// startStatement starts the statement timeout.
func (r *runningWrite) startStatement() {
	if timeout := r.write.command.Request.StatementTimeout; timeout > 0 {
		r.deadline = timeutil.ReadMonotonicClock() + timeout
	}
}

func (r *runningWrite) canBecomeJob() bool {
	return !r.options.IsUnlimited && r.write.command.CanBecomeJob()
}

func (e *executor) poll() *query.Error {
	e.running.pollCount++
	if e.running.write == nil || e.running.pollCount <= e.options.ShortPollCount {
		return e.checkCanceled()
	}
	needsJob := e.shouldBecomeJob()
	if e.reportSlowWrite(needsJob); needsJob {
		return ErrNeedsJob
	}
	if e.countUnsealed() > 0 && !e.running.write.isStep {
		return errLongWrite
	}
	e.publishLongWrite()
	return cmp.Or(e.checkCanceled(), e.checkTableLocks())
}

// shouldBecomeJob weighs the delay of other writes against the work that a job must repeat.
func (e *executor) shouldBecomeJob() bool {
	const schemaChangeDivisor, idleFactor, bytesPerThreshold, maxSizeFactor = 10, 50, 128 << 10, 10
	running, threshold := &e.running, e.options.LongWriteThreshold
	if !running.canBecomeJob() || threshold < 0 {
		return false
	}
	if e.queue.waitingCount.Load() == 0 {
		threshold *= idleFactor
	}
	if e.session.TransactionTraits()&session.TraitChangesSchema != 0 && !running.write.isStep {
		threshold /= schemaChangeDivisor
	}
	// Concurrent bulk inserts would conflict as jobs, and their size already bounds their time.
	threshold += e.options.LongWriteThreshold * time.Duration(min(running.write.sizeBytes/bytesPerThreshold, maxSizeFactor))
	return timeutil.ReadMonotonicClock()-running.startTime > threshold
}

// deferWrite removes e.taken[0] and returns true if failure says that it must run later or elsewhere.
func (e *executor) deferWrite(failure *query.Error) bool {
	switch failure {
	case ErrNeedsJob:
		e.queue.reject(e.popWrite(), failure)
	case ErrTableLocked:
		e.blockWrite()
	default:
		return false
	}
	return true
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
	if check := running.options.CheckCanceled; check != nil {
		if failure := check(); failure != nil {
			return failure
		}
	}
	if e.queue.waitingCount.Load() == 0 {
		return nil
	}
	return e.options.checkBlockingTimeout(&running.write.command.Request, now-max(running.startTime, time.Duration(e.queue.waitingSince.Load())))
}

// checkBlockingTimeout fails if request may not keep other writes waiting for waitTime.
func (o *Options) checkBlockingTimeout(request *query.Request, waitTime time.Duration) *query.Error {
	timeout := cmp.Or(request.BlockingTimeout, o.BlockingTimeout)
	if timeout < 0 || waitTime <= timeout {
		return nil
	}
	return query.NewError(query.ClassCanceled, "statement canceled: it kept other writes waiting for the blocking timeout of %v; "+
		"run it as a batched statement, add an index, or raise the timeout with SET quorate.blocking_timeout or the HTTP parameter blocking_timeout", timeout)
}
