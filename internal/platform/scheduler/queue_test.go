package scheduler

import (
	"runtime"
	"sync"
	"testing"
)

func TestQueueDeliversEachTaskOnceWhileItGrows(t *testing.T) {
	const goroutineCount, burstLength, burstCount = 4, 3 * minRingLength, 100
	var queue taskQueue
	queue.initialize()
	var goroutines sync.WaitGroup
	for range goroutineCount {
		goroutines.Go(func() {
			for range burstCount {
				for range burstLength {
					queue.pushTask(new(task))
				}
				runtime.Gosched()
				for range burstLength {
					if popped := queue.popTask(); popped == nil || popped.state.Add(1) != 1 {
						t.Errorf("popTask() = %p, expected a task that was not delivered before", popped)
						return
					}
				}
			}
		})
	}
	goroutines.Wait()
	if count := queue.countTasks(); count != 0 {
		t.Errorf("countTasks() = %d, expected 0", count)
	}
}
