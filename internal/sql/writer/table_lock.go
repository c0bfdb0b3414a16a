package writer

import (
	"sync"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
)

// ErrTableLocked rolls back a transaction that must wait for a TableLock.
var ErrTableLocked = query.NewError(query.ClassOverloaded, "not executed: a long write has locked the table")

// TableLock makes schema changes and the writes to some tables wait, so that a long write can finish.
// It only ensures progress: a request that has already committed one of its transactions ignores it.
type TableLock struct {
	// Rows may be set before Head.AddTableLock. The writes that conflict with it then wait too. It must not change.
	Rows *rowchange.Footprint

	tables  map[string]bool
	waiters *lockWaiters
}

// lockWaiters holds the writes that have waited for a TableLock or for one that it replaced.
type lockWaiters struct {
	mutex  sync.Mutex
	writes []*write
	// startTime is the monotonic time since which one of writes has always been waiting.
	startTime time.Duration
}

func (w *lockWaiters) removeCanceledLocked() {
	for len(w.writes) > 0 && w.writes[0].cancellation.Load() != nil {
		w.writes = w.writes[1:]
	}
	if len(w.writes) == 0 {
		w.writes, w.startTime = nil, timeutil.ReadMonotonicClock()
	}
}

func (w *lockWaiters) addWrite(blocked *write) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.removeCanceledLocked()
	w.writes = append(w.writes, blocked)
}

// getWaitTime returns 0 if no write waits.
func (w *lockWaiters) getWaitTime() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.removeCanceledLocked(); len(w.writes) == 0 {
		return 0
	}
	return timeutil.ReadMonotonicClock() - w.startTime
}

// NewTableLock returns a lock that retains tables. It continues the blocking timeout of replaced, if that is set.
func NewTableLock(tables map[string]bool, replaced *TableLock) *TableLock {
	lock := &TableLock{tables: tables, waiters: new(lockWaiters)}
	if replaced != nil {
		lock.waiters = replaced.waiters
	}
	return lock
}

// AddTableLock puts lock into effect.
func (h *Head) AddTableLock(lock *TableLock) {
	o := &h.executor.observer
	o.locks = append(o.locks, lock)
}

// RemoveTableLock lets the writes that wait for lock run after the step.
func (h *Head) RemoveTableLock(lock *TableLock) {
	o := &h.executor.observer
	o.locks = removeElement(o.locks, lock)
	h.executor.resumeBlockedWrites()
}

// CheckBlockingTimeout fails once lock has kept a write waiting for the blocking timeout of request.
func (e *Epoch) CheckBlockingTimeout(lock *TableLock, request *query.Request) *query.Error {
	return e.Options.checkBlockingTimeout(request, lock.waiters.getWaitTime())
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
	e.observer.violatedLock.waiters.addWrite(blocked)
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
