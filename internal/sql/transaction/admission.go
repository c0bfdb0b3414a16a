package transaction

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
)

const (
	// readyTasksPerWorker keeps the workers busy, and lets each statement wait only for a few others.
	readyTasksPerWorker = 12
	// Congested waits for locks are limited to minCongestedWaitLimit, and one for each runningPerCongestedWait transactions that do not wait.
	minCongestedWaitLimit, runningPerCongestedWait = 16, 8
	limitGrowthStep                                = 25 * time.Millisecond
	// A transaction is refused after maxAdmissionDelay in the queue, once the queue has not been empty for
	// admissionWindow. A single burst therefore causes no refusal.
	maxAdmissionDelay = 500 * time.Millisecond
	admissionWindow   = time.Second
)

var errNotAdmitted = query.NewError(query.ClassOverloaded, "not executed: the transaction waited %v to begin, because the leader's processors or row locks are overloaded; retry after a delay", maxAdmissionDelay)

// admissionQueue delays new transactions while tasks wait for the processors or waits for locks are congested, so that
// those which have begun finish quickly and hold their locks briefly. It limits no count: a transaction that waits for
// its client, or in the queue of one busy row, delays no other.
//
// The first waiter passes through the scheduler's queue like any task. It then admits itself and as many others as
// that queue has room for, and wakes the next first waiter. Other traffic thus cannot starve transactions.
type admissionQueue struct {
	// countFreeSlots returns the number of further tasks that the workers can take. It may be negative.
	countFreeSlots func() int
	// countLockSlots returns the number of further transactions that the waits for locks permit. It may be negative.
	countLockSlots func() int

	mutex   sync.Mutex
	waiters []*admissionWaiter
	// busySince is the time since which waiters has not been empty.
	busySince time.Time
}

type admissionWaiter struct {
	arrivalTime time.Time
	// wakeup is notified when the waiter becomes the first, and when it leaves the queue with result.
	wakeup     scheduler.Signal
	isAnswered bool
	result     error
}

func countFreeWorkerSlots() int {
	readyTaskCount, maxWorkerCount := scheduler.GetLoad()
	return readyTasksPerWorker*maxWorkerCount - readyTaskCount
}

// contentionLimit bounds the open transactions after too many congested waits. A new transaction starts to wait only
// after some statements, so the bound must rise gradually.
type contentionLimit struct {
	// openCount is the number of open transactions at congestionTime, when the waits last exceeded their limit.
	openCount      int
	congestionTime time.Time
}

func (l *contentionLimit) countSlots(openCount, waitCount, congestedCount int) int {
	if congestedCount > minCongestedWaitLimit+max(openCount-waitCount, 0)/runningPerCongestedWait {
		l.openCount, l.congestionTime = openCount, time.Now()
		return 0
	}
	stepCount := int(min(time.Since(l.congestionTime), time.Minute) / limitGrowthStep)
	return l.openCount + stepCount*stepCount - openCount
}

func (m *Manager) countLockSlots() int {
	congestedCount, waitCount := m.database.RowLocks.CountCongestedWaits()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.contention.countSlots(len(m.open), waitCount, congestedCount)
}

// waitForAdmission returns nil when a new transaction may begin.
func (q *admissionQueue) waitForAdmission(ctx context.Context) (err error) {
	q.mutex.Lock()
	isFirst := len(q.waiters) == 0
	if isFirst && q.countFreeSlots() > 0 && q.countLockSlots() > 0 {
		q.mutex.Unlock()
		return nil
	}
	waiter := &admissionWaiter{arrivalTime: time.Now()}
	if q.waiters = append(q.waiters, waiter); isFirst {
		q.busySince = waiter.arrivalTime
	}
	q.mutex.Unlock()
	if isFirst {
		scheduler.Yield()
	} else {
		err = waiter.wakeup.Wait(ctx)
	}
	for !q.tryToLeave(waiter, err != nil) {
		timer := time.AfterFunc(rowlock.ContentionInterval, waiter.wakeup.Notify)
		err = waiter.wakeup.Wait(ctx)
		timer.Stop()
	}
	if err != nil {
		return database.NewCanceledError(err)
	}
	return waiter.result
}

// tryToLeave follows a wakeup. It returns false if waiter is the first, and must wait for fewer waits for locks.
func (q *admissionQueue) tryToLeave(waiter *admissionWaiter, isCanceled bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !waiter.isAnswered && isCanceled {
		if q.waiters = slices.DeleteFunc(q.waiters, func(other *admissionWaiter) bool { return other == waiter }); len(q.waiters) > 0 {
			q.waiters[0].wakeup.Notify()
		}
	} else if !waiter.isAnswered && q.waiters[0] == waiter {
		q.answerWaitersLocked()
	}
	return waiter.isAnswered || isCanceled
}

// answerWaitersLocked answers at least the first waiter, unless the waits for locks leave no slot.
func (q *admissionQueue) answerWaitersLocked() {
	now, first := time.Now(), q.waiters[0]
	isOverloaded := now.Sub(q.busySince) > admissionWindow
	for slotCount := min(1+max(q.countFreeSlots(), 0), q.countLockSlots()); len(q.waiters) > 0; {
		next := q.waiters[0]
		if isOverloaded && now.Sub(next.arrivalTime) > maxAdmissionDelay {
			next.result = errNotAdmitted
		} else if slotCount--; slotCount < 0 {
			break
		}
		q.waiters[0], q.waiters, next.isAnswered = nil, q.waiters[1:], true
		next.wakeup.Notify()
	}
	if len(q.waiters) > 0 && q.waiters[0] != first {
		q.waiters[0].wakeup.Notify()
	}
}
