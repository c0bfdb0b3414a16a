package vector

import (
	"errors"
	"sync"
	"sync/atomic"
)

// taskQueue is the state of one call of runTasks.
type taskQueue struct {
	execution            *Execution
	run                  func(w *worker, index int)
	firstTask, taskCount int
	startedCount         atomic.Int64
	// isRunning is indexed by worker.
	isRunning []atomic.Bool
	helpers   sync.WaitGroup
}

// runTasks calls run for each index below taskCount, in parallel. The number of workers follows CountWorkers meanwhile.
func (x *Execution) runTasks(taskCount int, run func(w *worker, index int)) {
	q := &taskQueue{execution: x, run: run, firstTask: x.nextTask, taskCount: taskCount, isRunning: make([]atomic.Bool, len(x.workers))}
	x.nextTask += taskCount
	q.runWorker(x.workers[0])
	if q.helpers.Wait(); x.firstError.Load() != nil {
		panic(failure{*x.firstError.Load()})
	} else if x.hasReachedLimit.Load() {
		panic(failure{errLimitReached})
	}
}

func (q *taskQueue) runWorker(w *worker) {
	x := q.execution
	w.pacer.acquirePermit()
	defer w.pacer.releasePermit()
	err := catchFailure(func() {
		if w.arena == nil {
			w.arena = acquireArena(&x.memory)
		}
		mark := w.getMark()
		defer w.release(mark)
		for ; w.index < x.CountWorkers() && !x.hasReachedLimit.Load(); w.release(mark) {
			index := int(q.startedCount.Add(1) - 1)
			if index >= q.taskCount {
				return
			}
			if w.index == 0 {
				q.startHelpers(min(q.taskCount-index, x.CountWorkers()))
			}
			w.task, w.positionCount = q.firstTask+index, 0
			w.checkProgress()
			q.run(w, index)
		}
	})
	if err != nil && !errors.Is(err, errLimitReached) {
		x.firstError.CompareAndSwap(nil, &err)
		q.startedCount.Store(int64(q.taskCount))
	}
}

// startHelpers starts those of the first workerCount workers that are not running, other than the caller.
func (q *taskQueue) startHelpers(workerCount int) {
	for _, w := range q.execution.workers[1:workerCount] {
		if isRunning := &q.isRunning[w.index]; !isRunning.Swap(true) {
			q.helpers.Go(func() {
				q.runWorker(w)
				isRunning.Store(false)
			})
		}
	}
}
