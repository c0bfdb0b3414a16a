package scheduler

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

const (
	// busyPollInterval is how often the sockets are polled while tasks are ready.
	busyPollInterval = 25 * time.Microsecond
	// It grows by pollDelayPerReadyTask for each task that is ready for each worker, up to maxPollInterval.
	pollDelayPerReadyTask = 25 * time.Microsecond
	maxPollInterval       = time.Millisecond
	// pollingTime is how long workers poll after the last task, if their pollingPolicy allows it.
	pollingTime = 300 * time.Microsecond

	// The pool applies its sizingLimits once in a sizingWindow. Busy shares are parts of fullShare.
	sizingWindow = 20 * time.Millisecond
	fullShare    = 10000
	// More than maxReadyTasksPerWorker ready tasks are a backlog; see growForBacklog.
	maxReadyTasksPerWorker = 6

	// maxConsecutivePeerTasks keeps a backlog of peer tasks from starving the others, which include forwarded calls.
	maxConsecutivePeerTasks = 8
)

// sizingLimits make the pool grow if its workers are busy for more than maxBusyShare of the time or have a backlog for
// maxBacklogTime, and shrink if the remaining ones would be busy for less than targetBusyShare.
type sizingLimits struct {
	targetBusyShare, maxBusyShare int64
	maxBacklogTime                time.Duration
}

// getSizingLimits keeps the pool small on a full host. A worker that waits for a processor counts as busy, so the
// usual limits would add workers that only lengthen that wait (journal/decisions/peak-load.md).
func (p *pool) getSizingLimits() sizingLimits {
	if p.isHostFull.Load() {
		return sizingLimits{targetBusyShare: 9300, maxBusyShare: 9900, maxBacklogTime: 30 * time.Millisecond}
	}
	return sizingLimits{targetBusyShare: 7500, maxBusyShare: 8800, maxBacklogTime: 2 * time.Millisecond}
}

// The states of a worker. One that has left is in no count of its pool.
const (
	workerRunning int32 = iota
	workerSearching
	workerSleeping
	workerLeft
)

// worker is a goroutine that polls the sockets and runs ready tasks.
type worker struct {
	pool      *pool
	state     atomic.Int32
	stepCount atomic.Uint64

	// These belong to monitorWorkers.
	monitoredStepCount   uint64
	stalledIntervalCount int

	PollingLoop
	consecutivePeerTaskCount  int
	windowStartTime, idleTime time.Duration
	events                    [128]unix.EpollEvent
}

func (w *worker) run() {
	p := w.pool
	p.workers.Store(w, nil)
	defer p.workers.Delete(w)
	defer p.wakeWorkerForReadyTasks() // This worker may have taken the wakeup of a sleeping one.
	p.isWorkerStarting.Store(false)
	w.windowStartTime = timeutil.ReadMonotonicClock()
	for w.rejoinPool() {
		w.stepCount.Add(1)
		now := timeutil.ReadMonotonicClock()
		if now-w.windowStartTime >= sizingWindow && w.resizePool(now) {
			return
		}
		w.RenewTimeSlice(now)
		t := w.dequeueTask()
		if t == nil {
			t = w.searchForTask(now)
		} else if p.recordActivity(now) {
			p.poller.pollSockets(w.events[:], now)
			p.growForBacklog(now)
		}
		if t != nil {
			w.runTask(t)
			w.yieldBetweenTasks(now)
		}
	}
}

// dequeueTask is pool.dequeueTask, except that it prefers a client task after maxConsecutivePeerTasks.
func (w *worker) dequeueTask() (t *task) {
	if w.consecutivePeerTaskCount >= maxConsecutivePeerTasks {
		t, w.consecutivePeerTaskCount = w.pool.queues[PriorityClient].popTask(), 0
	}
	if t == nil {
		t = w.pool.dequeueTask()
	}
	if t != nil && t.priority == PriorityPeer {
		w.consecutivePeerTaskCount++
	} else {
		w.consecutivePeerTaskCount = 0
	}
	return t
}

// recordActivity reports whether the next poll is due.
func (p *pool) recordActivity(now time.Duration) bool {
	previous := p.activityTime.Load()
	// Under a backlog, messages that wait a little share their system calls and rounds.
	interval := min(busyPollInterval+pollDelayPerReadyTask*time.Duration(p.countReadyTasks()/max(p.workerCount.Load(), 1)), maxPollInterval)
	return now-time.Duration(previous) >= interval && p.activityTime.CompareAndSwap(previous, int64(now))
}

// yieldBetweenTasks offers the processor at a moment when losing it delays no request. The time counts as
// idle, because more workers would only compete for the same processors.
func (w *worker) yieldBetweenTasks(now time.Duration) {
	if p := w.pool; p.shouldPoll(now) && !p.hasBacklog() {
		startTime := timeutil.ReadMonotonicClock()
		w.idleTime += p.yieldProcessor(startTime) - startTime
	}
}

func (p *pool) hasBacklog() bool {
	return p.countReadyTasks() > maxReadyTasksPerWorker*p.workerCount.Load()
}

// growForBacklog adds a worker for each maxBacklogTime in which the queues have not been empty. A shorter
// backlog is over before a thread has woken.
func (p *pool) growForBacklog(now time.Duration) {
	if p.hasBacklog() && now-time.Duration(p.backlogStartTime.Load()) >= p.getSizingLimits().maxBacklogTime {
		p.backlogStartTime.Store(int64(now))
		p.growPool()
	}
}

func (w *worker) runTask(t *task) {
	p := w.pool
	t.worker = w
	t.state.Swap(taskRunning)
	if _, isAlive := t.resume(); isAlive && !t.state.CompareAndSwap(taskRunning, taskSuspended) {
		p.enqueueTask(t)
	}
}

// leavePool does nothing unless w is in expectedState. Any goroutine may call it.
func (w *worker) leavePool(expectedState int32) {
	p := w.pool
	if !w.state.CompareAndSwap(expectedState, workerLeft) {
		return
	}
	if expectedState == workerSearching {
		p.searchingCount.Add(-1)
	}
	if p.workerCount.Add(-1) == 0 {
		p.startWorker()
	} else {
		p.wakeWorkerForReadyTasks()
	}
}

func (p *pool) wakeWorkerForReadyTasks() {
	if p.sleepingCount.Load() > 0 && p.countReadyTasks() > 0 {
		p.poller.interruptWait()
	}
}

// rejoinPool reports whether w is part of the pool.
func (w *worker) rejoinPool() bool {
	return w.state.Load() != workerLeft || w.pool.changeWorkerCount(1) && w.state.CompareAndSwap(workerLeft, workerRunning)
}

// resizePool ends a sizing window, and reports whether w has left for lack of work.
func (w *worker) resizePool(now time.Duration) (hasRetired bool) {
	p, count := w.pool, int64(max(w.pool.workerCount.Load(), 1))
	// One worker's window is a noisy sample, so it moves an average over about two windows of all of them.
	busyShare := p.busyShare.Add((int64(fullShare-fullShare*w.idleTime/(now-w.windowStartTime)) - p.busyShare.Load()) / (2 * count))
	w.windowStartTime, w.idleTime = now, 0
	limits := p.getSizingLimits()
	isSurplus := count > 1 && busyShare*count < limits.targetBusyShare*(count-1)
	if isSurplus {
		w.leavePool(workerRunning)
		p.busyShare.Store(busyShare * count / (count - 1))
	} else if previous := p.growthTime.Load(); busyShare > limits.maxBusyShare && count < int64(p.maxWorkerCount) &&
		now-time.Duration(previous) >= sizingWindow && p.growthTime.CompareAndSwap(previous, int64(now)) {
		p.growPool()
		p.busyShare.Store(busyShare * count / (count + 1))
	}
	return isSurplus
}

// searchForTask polls and then sleeps once. It returns nil if that yields no task.
func (w *worker) searchForTask(startTime time.Duration) (t *task) {
	p, now := w.pool, startTime
	if !w.state.CompareAndSwap(workerRunning, workerSearching) {
		return nil
	}
	p.searchingCount.Add(1)
	for isPolling := true; isPolling && w.state.Load() == workerSearching; now = timeutil.ReadMonotonicClock() {
		w.stepCount.Add(1)
		p.poller.pollSockets(w.events[:], now)
		switch t = p.dequeueTask(); {
		case t != nil:
			isPolling = false
		case p.shouldPoll(now):
			p.yieldProcessor(now)
		default:
			w.sleepUntilEvent(now)
			t, isPolling = p.dequeueTask(), false
		}
	}
	if w.state.CompareAndSwap(workerSearching, workerRunning) {
		p.searchingCount.Add(-1)
	}
	if w.idleTime += now - startTime; t != nil && p.recordActivity(now) {
		p.backlogStartTime.Store(int64(now))
	}
	return t
}

// yieldProcessor returns the time at which the caller continues.
func (p *pool) yieldProcessor(startTime time.Duration) time.Duration {
	yieldProcessor()
	endTime := timeutil.ReadMonotonicClock()
	if endTime-startTime > minLongYieldTime {
		p.recordLongYield(startTime, endTime, max(p.workerCount.Load(), 1))
	}
	return endTime
}

func (p *pool) shouldPoll(now time.Duration) bool {
	return p.isPolling() && now-time.Duration(p.activityTime.Load()) < pollingTime
}

func (w *worker) sleepUntilEvent(startTime time.Duration) {
	p := w.pool
	if !w.state.CompareAndSwap(workerSearching, workerSleeping) {
		return
	}
	// enqueueTask reads the counts after it has changed a queue, so one of the two sees the other.
	p.sleepingCount.Add(1)
	p.searchingCount.Add(-1)
	var events []unix.EpollEvent
	if p.countReadyTasks() == 0 {
		timeout := sizingWindow
		if p.workerCount.Load() == 1 {
			timeout = time.Second
		}
		events = p.poller.waitForEvents(w.events[:], timeout)
		if hasSpareProcessors() {
			p.recordSleep(startTime, timeutil.ReadMonotonicClock())
		}
	}
	p.searchingCount.Add(1)
	p.sleepingCount.Add(-1)
	w.stepCount.Add(1)
	w.state.Store(workerSearching)
	p.poller.dispatchEvents(events)
}
