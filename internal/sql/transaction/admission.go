package transaction

import (
	"context"
	"slices"
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/database"
)

const (
	// readyTasksPerWorker keeps the workers busy, and lets each statement wait only for a few others.
	readyTasksPerWorker = 12
	// A transaction is refused after maxAdmissionDelay in the queue, once the queue has not been empty for
	// admissionWindow. A single burst therefore causes no refusal.
	maxAdmissionDelay = 500 * time.Millisecond
	admissionWindow   = time.Second
)

var errNotAdmitted = query.NewError(query.ClassOverloaded, "not executed: the transaction waited %v for the leader's processors; retry after a delay", maxAdmissionDelay)

// admissionQueue delays new transactions while tasks wait for the processors, so that those which have begun finish
// quickly and hold their locks briefly. It limits no count: a transaction that waits for its client or for a lock
// uses no processor, and delays no other.
//
// The first waiter passes through the scheduler's queue like any task. It then admits itself and as many others as
// that queue has room for, and wakes the next first waiter. Other traffic thus cannot starve transactions.
type admissionQueue struct {
	// countFreeSlots returns the number of further tasks that the workers can take. It may be negative.
	countFreeSlots func() int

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

// waitForAdmission returns nil when a new transaction may begin.
func (q *admissionQueue) waitForAdmission(ctx context.Context) (err error) {
	q.mutex.Lock()
	isFirst := len(q.waiters) == 0
	if isFirst && q.countFreeSlots() > 0 {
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

	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case waiter.isAnswered:
	case q.waiters[0] == waiter:
		q.answerWaitersLocked()
	default:
		q.waiters = slices.DeleteFunc(q.waiters, func(other *admissionWaiter) bool { return other == waiter })
	}
	if err != nil {
		return database.NewCanceledError(err)
	}
	return waiter.result
}

// answerWaitersLocked answers at least the first waiter.
func (q *admissionQueue) answerWaitersLocked() {
	now := time.Now()
	isOverloaded := now.Sub(q.busySince) > admissionWindow
	for slotCount := 1 + max(q.countFreeSlots(), 0); slotCount > 0 && len(q.waiters) > 0; {
		next := q.waiters[0]
		q.waiters[0], q.waiters = nil, q.waiters[1:]
		if next.isAnswered = true; isOverloaded && now.Sub(next.arrivalTime) > maxAdmissionDelay {
			next.result = errNotAdmitted
		} else {
			slotCount--
		}
		next.wakeup.Notify()
	}
	if len(q.waiters) > 0 {
		q.waiters[0].wakeup.Notify()
	}
}
