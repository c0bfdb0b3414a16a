package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/latency"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

// maxResumptionCount bounds the resumptions during one call.
const maxResumptionCount = 8

var errTransactionEnded = query.NewError(query.ClassInvalid, "the transaction has ended")

// resumingTransaction is the transaction of a client of this node. When the leader or the connection to it is
// lost, it opens another from the log of the first, which succeeds only if every result is unchanged.
type resumingTransaction struct {
	router *Router
	// cancelRelocking ends a resumption that no call has asked for.
	cancelRelocking atomic.Pointer[context.CancelFunc]

	// mutex is held during each call and each resumption.
	mutex sync.Mutex
	// current is nil after the end, while options.IsDeferred, and while options.ResumedLog holds the transaction.
	current   service.ResumableTransaction
	options   service.TransactionOptions
	endReason error
	// term is at most the term in which current was opened.
	term  raft.Term
	locks *heldLocks
	// needsLeader is hasWritesOrLocks for options.ResumedLog.
	needsLeader bool
	// lastCallTime is the end of the last call, and answeredCallTime the start of the last one that a leader has
	// answered, on the monotonic clock.
	lastCallTime, answeredCallTime time.Duration

	idleTimer     *time.Timer
	stopLockWatch func() bool
	results       resumedResults
}

func newResumingTransaction(r *Router, options service.TransactionOptions, opened service.ResumableTransaction) *resumingTransaction {
	now := timeutil.ReadMonotonicClock()
	return &resumingTransaction{router: r, options: options, current: opened, lastCallTime: now, answeredCallTime: now}
}

// hasWritesOrLocks reports whether only a leader can confirm the commit of open.
func hasWritesOrLocks(open service.ResumableTransaction) bool {
	return open.HasWritten() || open.GetLockContext() != nil
}

func (t *resumingTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if err := t.router.checkClusterVersion(ctx, statement); err != nil {
		return err
	}
	statement, results = requoteStatement(statement, results)
	t.lockForCall(ctx)
	defer t.unlockAfterCall()
	t.results.startStatement(results)
	isSent, err := false, error(nil)
	if t.options.IsDeferred && t.endReason == nil {
		isSent, err = t.beginAndRunLocked(ctx, statement)
	}
	if !isSent {
		err = t.runLocked(ctx, statement)
	}
	if t.results.hasUnloggedRows() && t.endReason == nil {
		return t.abortLocked(err)
	}
	return err
}

func (t *resumingTransaction) runLocked(ctx context.Context, statement *query.Statement) error {
	return t.retryCallLocked(ctx, func() (bool, error) {
		_, isLocal := t.current.(*localTransaction)
		if t.results.startAttempt(!isLocal); !isLocal {
			defer latency.TransactionForwarding.RecordSince(timeutil.ReadMonotonicClock())
		}
		if requestCompletion := service.GetCompletionRequest(ctx); requestCompletion != nil {
			if lockContext := t.current.GetLockContext(); lockContext != nil {
				defer context.AfterFunc(lockContext, func() { requestCompletion(false) })()
			} else if t.current.HasWritten() {
				defer t.router.watchMissedTerms(func() { requestCompletion(true) })()
			}
		}
		err := t.results.finishAttempt(t.current.Run(ctx, statement, &t.results))
		return isUnavailable(err), err
	})
}

func (t *resumingTransaction) Describe(ctx context.Context, statement *query.Statement) (description *query.Description, err error) {
	if err := t.router.checkClusterVersion(ctx, statement); err != nil {
		return nil, err
	}
	t.lockForCall(ctx)
	defer t.unlockAfterCall()
	err = t.retryCallLocked(ctx, func() (_ bool, err error) {
		description, err = t.current.Describe(ctx, statement)
		return isUnavailable(err), err
	})
	return description, err
}

func (t *resumingTransaction) Rollback() {
	t.interruptRelocking()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endLocked(errTransactionEnded)
}

func (t *resumingTransaction) lockForCall(ctx context.Context) {
	if !t.mutex.TryLock() {
		defer context.AfterFunc(ctx, t.interruptRelocking)()
		t.mutex.Lock()
	}
	t.checkIdleTimeoutLocked()
}

func (t *resumingTransaction) unlockAfterCall() {
	t.lastCallTime = timeutil.ReadMonotonicClock()
	t.watchLocksLocked()
	t.mutex.Unlock()
}

// checkIdleTimeoutLocked applies the leader's idle timeout also while no leader has the transaction.
func (t *resumingTransaction) checkIdleTimeoutLocked() {
	transactions := t.router.Machine.Transactions
	if t.endReason == nil && timeutil.ReadMonotonicClock()-t.lastCallTime > transactions.GetIdleTimeout() {
		t.endLocked(transactions.NewIdleError())
	}
}

// retryCallLocked runs call on t.current, and again after a resumption for as long as it reports needsResumption.
func (t *resumingTransaction) retryCallLocked(ctx context.Context, call func() (needsResumption bool, err error)) error {
	var schedule retrySchedule
	for resumptionCount, held := 0, &t.router.heldRequests; ; resumptionCount++ {
		if err := t.resumeLocked(ctx); err != nil {
			return err
		}
		release, startTime := held.getRelease(), timeutil.ReadMonotonicClock()
		needsResumption, err := call()
		if !needsResumption {
			t.answeredCallTime = startTime
			return err
		}
		if !t.suspendLocked() || resumptionCount == maxResumptionCount || !schedule.recordFailure(err) {
			return t.abortLocked(err)
		}
		if resumptionCount > 0 {
			_ = schedule.waitForRetry(ctx, held, release) // resumeLocked reports the end of ctx.
		}
	}
}

// suspendLocked replaces t.current by its log, and reports whether it had one.
func (t *resumingTransaction) suspendLocked() bool {
	t.options.ResumedLog, t.needsLeader = t.current.ExportLog(), hasWritesOrLocks(t.current)
	t.current.Suspend()
	t.forgetCurrentLocked()
	return t.options.ResumedLog != ""
}

// resumeLocked returns nil once t.current is set. If ctx ends first, a later call can still resume.
func (t *resumingTransaction) resumeLocked(ctx context.Context) error {
	if t.current != nil || t.endReason != nil {
		return t.endReason
	}
	if t.options.IsDeferred {
		return t.beginLocked(ctx)
	}
	if t.needsLeader && t.mayHaveLostRowidsLocked() {
		return t.abortLocked(errResumedTooLate)
	}
	resumed, term, err := t.router.openTransaction(ctx, t.options)
	switch {
	case err == nil:
		t.current, t.term, t.options.ResumedLog = resumed, term, ""
		t.router.heldLocks.removeLocks(t.locks)
		t.watchLocksLocked()
		return nil
	case ctx.Err() != nil:
		return database.NewCanceledError(ctx.Err())
	default:
		return t.abortLocked(err)
	}
}

// abortLocked ends the transaction with a conflict: only the client can run it again.
func (t *resumingTransaction) abortLocked(cause error) error {
	if query.GetClass(cause) != query.ClassConflict {
		cause = query.NewError(query.ClassConflict, "the transaction was rolled back; run it again (%v)", cause)
	}
	t.endLocked(cause)
	return cause
}

func (t *resumingTransaction) endLocked(reason error) {
	if t.current != nil {
		t.current.Rollback()
		t.forgetCurrentLocked()
	}
	t.endReason, t.options.ResumedLog = reason, ""
	t.router.heldLocks.removeLocks(t.locks)
}

func (t *resumingTransaction) forgetCurrentLocked() {
	if t.stopLockWatch != nil {
		t.stopLockWatch()
		t.locks.startRelocking() // It only releases the context now.
		t.idleTimer.Stop()
	}
	t.current, t.stopLockWatch = nil, nil
}

// watchLocksLocked makes a transaction that holds row locks resume as soon as it loses them, so that the rows
// are not left unlocked while its client is idle.
func (t *resumingTransaction) watchLocksLocked() {
	if t.current == nil || t.stopLockWatch != nil {
		return
	}
	watched := t.current
	lockContext := watched.GetLockContext()
	if lockContext == nil {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	t.cancelRelocking.Store(&cancel)
	t.scheduleIdleCheckLocked()
	lockContext, startRelocking := context.WithCancel(lockContext)
	t.locks = t.router.heldLocks.addLocks(t.term, startRelocking)
	t.stopLockWatch = context.AfterFunc(lockContext, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.checkIdleTimeoutLocked(); t.current != watched {
			return
		}
		if !t.suspendLocked() {
			_ = t.abortLocked(errNoLeader)
		}
		_ = t.resumeLocked(ctx) // The next call returns t.endReason.
	})
}

func (t *resumingTransaction) interruptRelocking() {
	if cancel := t.cancelRelocking.Load(); cancel != nil {
		(*cancel)()
	}
}
