package transaction

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/query"
)

// newBlockedQueue returns a queue without free slots. Its first waiter stays until the test calls answerWaitersLocked,
// as a task does in a long queue of the scheduler.
func newBlockedQueue() *admissionQueue {
	return &admissionQueue{
		countFreeSlots: func() int { return 0 }, countLockSlots: func() int { return 1 },
		waiters: []*admissionWaiter{{arrivalTime: time.Now()}}, busySince: time.Now(),
	}
}

func (q *admissionQueue) startWaiting(ctx context.Context) <-chan error {
	result := make(chan error, 1)
	go func() { result <- q.waitForAdmission(ctx) }()
	synctest.Wait()
	return result
}

func (q *admissionQueue) unblock() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.answerWaitersLocked()
}

func TestAdmissionRefusesOnlyLateWaitersOfASustainedOverload(t *testing.T) {
	for waitTime, expected := range map[time.Duration]error{admissionWindow: nil, admissionWindow + time.Millisecond: errNotAdmitted} {
		synctest.Test(t, func(t *testing.T) {
			queue := newBlockedQueue()
			early := queue.startWaiting(t.Context())
			time.Sleep(waitTime)
			recent := queue.startWaiting(t.Context())
			if len(early)+len(recent) > 0 {
				t.Fatal("a waiter has overtaken the first one")
			}
			queue.unblock()
			if earlyError, recentError := <-early, <-recent; !errors.Is(earlyError, expected) || recentError != nil {
				t.Errorf("after %v the results are %v and %v, expected %v and no error", waitTime, earlyError, recentError, expected)
			}
		})
	}
}

func TestCanceledWaiterDoesNotStopTheAdmissionQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newBlockedQueue()
		ctx, cancel := context.WithCancel(t.Context())
		canceled, later := queue.startWaiting(ctx), queue.startWaiting(t.Context())
		cancel()
		if err := <-canceled; query.GetClass(err) != query.ClassCanceled {
			t.Errorf("the canceled waiter returned %v", err)
		}
		queue.unblock()
		if err := <-later; err != nil || len(queue.waiters) > 0 {
			t.Errorf("the later waiter returned %v and left %d waiters", err, len(queue.waiters))
		}
	})
}

func TestAdmissionWaitsForChainsOfLocksEvenWithIdleProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lockSlotCount atomic.Int64
		queue := &admissionQueue{countFreeSlots: func() int { return 100 }, countLockSlots: func() int { return int(lockSlotCount.Load()) }}
		ctx, cancel := context.WithCancel(t.Context())
		canceled, refused := queue.startWaiting(ctx), queue.startWaiting(t.Context())
		cancel()
		time.Sleep(admissionWindow)
		if len(canceled) == 0 || len(refused) > 0 {
			t.Fatal("expected a result only for the canceled waiter")
		}
		admitted := queue.startWaiting(t.Context())
		refusal := <-refused
		lockSlotCount.Store(1)
		if err := <-admitted; err != nil || !errors.Is(refusal, errNotAdmitted) {
			t.Errorf("the results are %v and %v, expected a refusal and no error", refusal, err)
		}
	})
}
