package writer

import (
	"sync/atomic"
	"time"

	"quorate/internal/storage/pagestore"
)

const (
	// The policy acts once the executor has made triggerReadCount device reads in one triggerWindow.
	triggerReadCount = 32
	triggerWindow    = 250 * time.Millisecond
	// It also requires one read for every maxWritesPerRead writes, or reads that took one part in
	// readTimeDivisor of the time. Otherwise they cost less than another run of each write.
	maxWritesPerRead = 8
	readTimeDivisor  = 2
	// Pre-execution ends after a period, which doubles each time that it is needed again at once. Probes
	// also continue while their own reads are frequent.
	minPreexecutionPeriod = time.Second
	maxPreexecutionPeriod = time.Minute
)

// activePeriod is the time for which one kind of pre-execution runs.
type activePeriod struct {
	endTime atomic.Int64 // On the monotonic clock.
	length  time.Duration
}

func (p *activePeriod) isActive(now time.Duration) bool { return int64(now) < p.endTime.Load() }

func (p *activePeriod) start(now time.Duration) {
	if now-time.Duration(p.endTime.Load()) > minPreexecutionPeriod {
		p.length = 0
	}
	p.length = min(max(2*p.length, minPreexecutionPeriod), maxPreexecutionPeriod)
	p.endTime.Store(int64(now + p.length))
}

// preexecutionPolicy decides whether writes are probed, and whether a complete run follows each probe that
// misses. Only the executor calls recordWrite.
type preexecutionPolicy struct {
	probes, completeRuns activePeriod
	// probeReadCount counts the device reads that probes have made in the window.
	probeReadCount atomic.Int64

	windowStartTime time.Duration
	initialReads    pagestore.DeviceReads
	writeCount      int64
}

// recordWrite precedes each write. reads holds the executor's totals so far.
func (p *preexecutionPolicy) recordWrite(now time.Duration, isProbed bool, reads pagestore.DeviceReads) {
	p.writeCount++
	readCount, elapsed := reads.Count-p.initialReads.Count, now-p.windowStartTime
	// The first window of a leader is long, and has the reads of its whole time as a follower.
	areReadsFrequent := p.writeCount <= readCount*maxWritesPerRead && elapsed <= minPreexecutionPeriod
	isCostly := readCount >= triggerReadCount && (areReadsFrequent || elapsed <= (reads.Duration-p.initialReads.Duration)*readTimeDivisor)
	switch isProbing := p.probes.isActive(now); {
	case isProbing && !isProbed: // The reads of this write say nothing about probes.
	case isCostly && !isProbing:
		p.probes.start(now)
	case elapsed < triggerWindow:
		return
	case isCostly && !p.completeRuns.isActive(now):
		p.completeRuns.start(now)
	}
	if spared := p.probeReadCount.Swap(0); spared >= triggerReadCount && p.writeCount <= spared*maxWritesPerRead {
		p.probes.endTime.Store(max(p.probes.endTime.Load(), int64(now+minPreexecutionPeriod)))
	}
	p.windowStartTime, p.initialReads, p.writeCount = now, reads, 0
}
