package vector

import (
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

// Workers use every processor of a node that is otherwise idle, and a part of them while it serves other requests.
// journal/decisions/report-executor.md has the latencies with other values.
const (
	// A worker offers its processor to others after busyYieldInterval or idleYieldInterval.
	busyYieldInterval, idleYieldInterval = 100 * time.Microsecond, 400 * time.Microsecond
	// permitInterval is how long a worker keeps its permit.
	permitInterval = 2 * time.Millisecond
	// The node is busy if a task has started in minActiveCount of the last 32 periods of activityPeriod.
	activityPeriod, minActiveCount = 2 * time.Millisecond, 16
)

// countBusyWorkers returns a quarter of up to 16 processors, and an eighth of 32 or more.
func countBusyWorkers(processorCount int) int {
	return max(min(processorCount/4, 4), processorCount/8, 1)
}

// permitPools holds a semaphore for the workers of all queries on an idle node, and one for a busy node. Waiting
// workers get a permit in turn.
var permitPools = sync.OnceValue(func() map[bool]chan struct{} {
	count := scheduler.GetProcessorCount()
	return map[bool]chan struct{}{false: make(chan struct{}, count), true: make(chan struct{}, countBusyWorkers(count))}
})

// activity is sampled by the workers.
var activity struct {
	sampleTime atomic.Int64
	// history has a bit for each sample, the latest lowest.
	history atomic.Uint32
}

// isNodeBusy takes the time of the monotonic clock.
func isNodeBusy(now time.Duration) bool {
	if previous := activity.sampleTime.Load(); now-time.Duration(previous) >= activityPeriod && activity.sampleTime.CompareAndSwap(previous, int64(now)) {
		activity.history.Store(activity.history.Load()<<1 | uint32(convertBool(now-scheduler.GetActivityTime() < activityPeriod)))
	}
	return bits.OnesCount32(activity.history.Load()) >= minActiveCount
}

// countUsableProcessors returns the number of workers that can run now.
func countUsableProcessors() int {
	return cap(permitPools()[isNodeBusy(timeutil.ReadMonotonicClock())])
}

// pacer shares the processors between one worker, those of other queries, and short requests.
type pacer struct {
	// pool is nil, or the one from which the worker has a permit.
	pool   chan struct{}
	isBusy bool
	// The times are those of the monotonic clock.
	yieldTime, permitEndTime time.Duration
}

func (p *pacer) acquirePermit() {
	p.isBusy = isNodeBusy(timeutil.ReadMonotonicClock())
	p.pool = permitPools()[p.isBusy]
	p.pool <- struct{}{}
	p.permitEndTime = timeutil.ReadMonotonicClock() + permitInterval
}

func (p *pacer) releasePermit() {
	<-p.pool
	p.pool = nil
}

// yield reports whether it was time to let others run.
func (p *pacer) yield() bool {
	now := timeutil.ReadMonotonicClock()
	if now < p.yieldTime {
		return false
	}
	if p.pool != nil && now > p.permitEndTime {
		p.releasePermit()
		p.acquirePermit()
	}
	runtime.Gosched()
	scheduler.YieldProcessor()
	if p.yieldTime = timeutil.ReadMonotonicClock() + busyYieldInterval; !p.isBusy {
		p.yieldTime += idleYieldInterval - busyYieldInterval
	}
	return true
}
