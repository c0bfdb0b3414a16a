package scheduler

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
)

const (
	// Workers may use every processor up to saturatingWorkerCount, and 5/8 of any greater number.
	saturatingWorkerCount = 20
	// A worker keeps its slot in Go's scheduler even while it sleeps, so the process gets this many more
	// slots than workers.
	minSpareSlotCount = 4
	// A worker leaves the pool after maxStalledIntervalCount monitor intervals without progress, or after one
	// in which no worker made any. The longer interval applies while all workers sleep.
	maxStalledIntervalCount = 5
	busyMonitorInterval     = 2 * time.Millisecond
	idleMonitorInterval     = 5 * time.Millisecond
)

// processorCount follows the CPU quota, the affinity mask and the GOMAXPROCS variable.
var processorCount = countProcessors()

// GetProcessorCount returns the number of processors that the process should use.
func GetProcessorCount() int { return processorCount }

// pool is the set of workers. All of them share one poller and the queues, so a worker that loses its
// processor delays only the task that it runs.
type pool struct {
	poller         *poller
	maxWorkerCount int32
	workers        sync.Map // The keys are all live workers.
	_              cpu.CacheLinePad

	queues [PriorityClient + 1]taskQueue

	// workerCount counts the workers that have not left. Whoever lowers it to 0 starts another.
	workerCount, sleepingCount atomic.Int32
	isWorkerStarting           atomic.Bool
	pollingPolicy
	growthTime     atomic.Int64 // The monotonic time at which busyShare last added a worker.
	busyShare      atomic.Int64 // Up to fullShare.
	_              cpu.CacheLinePad
	searchingCount atomic.Int32
	_              cpu.CacheLinePad
	// activityTime is the monotonic time at which a task last started, within busyPollInterval.
	activityTime atomic.Int64
	// backlogStartTime is when a worker last found the queues empty, or was added for a backlog.
	backlogStartTime atomic.Int64
}

var (
	sharedPool pool
	poolOnce   sync.Once
)

// getPool returns the pool of the process, which like the runtime's own poller never stops.
func getPool() *pool {
	poolOnce.Do(sharedPool.start)
	return &sharedPool
}

func (p *pool) start() {
	p.poller = newPoller()
	p.maxWorkerCount = int32(max(min(processorCount, saturatingWorkerCount), processorCount*5/8))
	for priority := range p.queues {
		p.queues[priority].initialize()
	}
	runtime.GOMAXPROCS(max(processorCount, int(p.maxWorkerCount)+minSpareSlotCount))
	p.startWorker()
	go p.monitorWorkers()
	if hasSpareProcessors() {
		go p.monitorHostLoad()
	}
}

func (p *pool) enqueueTask(t *task) {
	p.queues[t.priority].pushTask(t)
	if p.sleepingCount.Load() > 0 && p.searchingCount.Load() <= 0 {
		p.poller.interruptWait()
	}
}

func (p *pool) dequeueTask() *task {
	if t := p.queues[PriorityPeer].popTask(); t != nil {
		return t
	}
	return p.queues[PriorityClient].popTask()
}

func (p *pool) countReadyTasks() int32 {
	return p.queues[PriorityPeer].countTasks() + p.queues[PriorityClient].countTasks()
}

// changeWorkerCount reports whether adding delta left the count between 1 and its maximum.
func (p *pool) changeWorkerCount(delta int32) bool {
	for {
		count := p.workerCount.Load()
		if count+delta < 1 || count+delta > p.maxWorkerCount {
			return false
		}
		if p.workerCount.CompareAndSwap(count, count+delta) {
			return true
		}
	}
}

func (p *pool) startWorker() {
	if p.changeWorkerCount(1) {
		p.isWorkerStarting.Store(true)
		go (&worker{pool: p}).run()
	}
}

// growPool adds one worker at a time.
func (p *pool) growPool() {
	if p.sleepingCount.Load() > 0 {
		p.poller.interruptWait()
	} else if !p.isWorkerStarting.Load() {
		p.startWorker()
	}
}

// monitorWorkers replaces the workers that block, compute for long or have lost their processor.
func (p *pool) monitorWorkers() {
	var stalled []*worker
	for {
		interval, hasHealthyWorker := idleMonitorInterval, false
		stalled = stalled[:0]
		for key := range p.workers.Range {
			w := key.(*worker)
			stepCount, state := w.stepCount.Load(), w.state.Load()
			if state != workerLeft && state != workerSleeping {
				interval = busyMonitorInterval
			}
			switch {
			case state == workerLeft:
			case state == workerSleeping || stepCount != w.monitoredStepCount:
				hasHealthyWorker, w.monitoredStepCount, w.stalledIntervalCount = true, stepCount, 0
			default:
				w.stalledIntervalCount++
				stalled = append(stalled, w)
			}
		}
		for _, w := range stalled {
			if !hasHealthyWorker || w.stalledIntervalCount >= maxStalledIntervalCount {
				w.leavePool(workerRunning)
				w.leavePool(workerSearching)
			}
		}
		time.Sleep(interval)
	}
}
