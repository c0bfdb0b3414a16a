package scheduler

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// Polling starts once minShortSleepCount sleeps in a row were shorter than shortSleepTime. The heartbeats
	// of an idle cluster do not reach that count.
	shortSleepTime     = time.Millisecond
	minShortSleepCount = 12
	// minPollingProcessorCount is the least number of processors at which some are left for polling.
	minPollingProcessorCount = 8

	// A yield of over minLongYieldTime gave the processor to a thread that does not poll. It counts as at
	// most maxCountedYieldTime.
	minLongYieldTime, maxCountedYieldTime = 500 * time.Microsecond, 3 * time.Millisecond
	// Polling stops for contentionPause once the workers have lost maxLostTime more than one part in
	// toleratedLossDivisor of their time. A thread that sleeps can preempt the others, and one that yields cannot.
	toleratedLossDivisor = 5
	maxLostTime          = 8 * time.Millisecond
	contentionPause      = 2 * time.Second
)

// pollingPolicy decides whether the process spends CPU time to save latency. Its updates may overwrite each other.
type pollingPolicy struct {
	shortSleepCount atomic.Int32
	// lossRepaidTime is the monotonic time at which the long yields so far are within the tolerated share.
	lossRepaidTime atomic.Int64
	pauseEndTime   atomic.Int64
	isHostFull     atomic.Bool
	// These count samples of the host's load, and belong to observeHostLoad.
	fullSampleCount, remainingExemptCount int
}

// hasSpareProcessors is false with fewer processors than the machine offers: polling would use up a quota.
func hasSpareProcessors() bool {
	return processorCount >= minPollingProcessorCount && processorCount == runtime.NumCPU()
}

func (p *pollingPolicy) isPolling() bool {
	return p.shortSleepCount.Load() >= minShortSleepCount && !p.isHostFull.Load()
}

func (p *pollingPolicy) recordSleep(startTime, endTime time.Duration) {
	if endTime-startTime > shortSleepTime {
		p.shortSleepCount.Store(0)
	} else if p.shortSleepCount.Load() < minShortSleepCount && int64(endTime) >= p.pauseEndTime.Load() {
		p.shortSleepCount.Add(1)
	}
}

func (p *pollingPolicy) recordLongYield(startTime, endTime time.Duration, workerCount int32) {
	lostTime := min(endTime-startTime, maxCountedYieldTime) / time.Duration(workerCount)
	repaidTime := max(time.Duration(p.lossRepaidTime.Load()), endTime) + toleratedLossDivisor*lostTime
	p.lossRepaidTime.Store(int64(repaidTime))
	if repaidTime-endTime > toleratedLossDivisor*maxLostTime {
		p.pauseEndTime.Store(int64(endTime + contentionPause))
		p.shortSleepCount.Store(0)
	}
}
