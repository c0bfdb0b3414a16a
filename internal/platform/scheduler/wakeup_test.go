package scheduler

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// newSleepingPool returns a full pool without goroutines, whose only worker counts as sleeping.
func newSleepingPool() *pool {
	p := &pool{poller: newPoller(), maxWorkerCount: 1}
	for priority := range p.queues {
		p.queues[priority].initialize()
	}
	p.workerCount.Store(1)
	p.sleepingCount.Store(1)
	return p
}

func expectWakeup(t *testing.T, p *pool) {
	t.Helper()
	if len(p.poller.waitForEvents(make([]unix.EpollEvent, 1), time.Millisecond)) == 0 {
		t.Fatalf("no event wakes the sleeping worker for %d ready tasks", p.countReadyTasks())
	}
}

func TestTaskWakesASleeperWhileARemovedWorkerIsNotYetCounted(t *testing.T) {
	p := newSleepingPool()
	p.workerCount.Add(1)
	removed := &worker{pool: p}
	removed.state.Store(workerSearching) // searchForTask raises searchingCount after this.
	removed.leavePool(workerSearching)
	p.enqueueTask(&task{priority: PriorityClient})
	expectWakeup(t, p)
}

func TestExitingWorkerWakesASleeperForReadyTasks(t *testing.T) {
	p := newSleepingPool()
	p.queues[PriorityClient].pushTask(&task{priority: PriorityClient}) // The removed worker took this task's wakeup.
	removed := &worker{pool: p}
	removed.state.Store(workerLeft)
	removed.run()
	expectWakeup(t, p)
}
