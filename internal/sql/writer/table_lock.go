package writer

import (
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/session"
)

// ErrTableLocked rolls back a transaction that must wait for a TableLock.
var ErrTableLocked = query.NewError(query.ClassOverloaded, "not executed: a long write has locked the table")

// TableLock makes schema changes and the writes to some tables wait, so that a long write can finish.
// It only ensures progress: a request that has already committed one of its transactions ignores it.
type TableLock struct {
	tables map[string]bool
	// waitingSince is the monotonic time at which the first write started to wait, or 0.
	waitingSince atomic.Int64
}

// NewTableLock returns a lock that retains tables. It continues the blocking timeout of replaced, if that is set.
func NewTableLock(tables map[string]bool, replaced *TableLock) *TableLock {
	lock := &TableLock{tables: tables}
	if replaced != nil {
		lock.waitingSince.Store(replaced.waitingSince.Load())
	}
	return lock
}

// AddTableLock puts lock into effect.
func (h *Head) AddTableLock(lock *TableLock) {
	h.executor.changeObserver(func(o *rowObserver) { o.locks = append(o.locks, lock) })
}

// RemoveTableLock lets the writes that wait for lock run after the step.
func (h *Head) RemoveTableLock(lock *TableLock) {
	h.executor.changeObserver(func(o *rowObserver) { o.locks = removeElement(o.locks, lock) })
	h.executor.resumeBlockedWrites()
}

// CheckBlockingTimeout fails once lock has kept a write waiting for the blocking timeout of request.
func (e *Epoch) CheckBlockingTimeout(lock *TableLock, request *query.Request) *query.Error {
	since := time.Duration(lock.waitingSince.Load())
	if since == 0 {
		return nil
	}
	return e.Options.checkBlockingTimeout(request, timeutil.ReadMonotonicClock()-since)
}

// checkTableLocks returns ErrTableLocked if the running transaction must wait.
func (e *executor) checkTableLocks() *query.Error {
	o := &e.observer
	if len(o.locks) == 0 || e.running.hasCommitted {
		return nil
	}
	if o.violatedLock == nil && e.session.TransactionTraits()&session.TraitChangesSchema != 0 {
		o.violatedLock = o.locks[0]
	}
	if o.violatedLock == nil {
		return nil
	}
	return ErrTableLocked
}

// blockWrite sets e.taken[0] aside after ErrTableLocked. Its caller can cancel it like a queued write.
func (e *executor) blockWrite() {
	blocked := e.popWrite()
	timeout := blocked.command.Request.GetLockTimeout() // The caller may reuse the request once the phase is phaseQueued.
	e.queue.countWaitingWrite()
	blocked.phase.Store(phaseQueued)
	if cancellation := blocked.cancellation.Load(); cancellation != nil {
		e.queue.reject(blocked, cancellation)
		return
	}
	e.observer.violatedLock.waitingSince.CompareAndSwap(0, int64(timeutil.ReadMonotonicClock()))
	e.blocked = append(e.blocked, blocked)
	if timeout > 0 && blocked.locks.cancelWait != nil {
		blocked.locks.timer = time.AfterFunc(timeout, blocked.locks.cancelWait)
	}
}

func (e *executor) resumeBlockedWrites() {
	for _, resumed := range e.blocked {
		if timer := resumed.locks.timer; timer != nil {
			timer.Stop()
		}
	}
	e.taken, e.blocked = append(e.taken, e.blocked...), nil
}
