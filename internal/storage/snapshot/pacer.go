package snapshot

import (
	"sync"
	"time"
)

const (
	// baselineSampleCount is about the number of samples that the baseline averages.
	baselineSampleCount = 32
	// A sample is high if it exceeds the baseline by this fraction plus toleratedLatency.
	toleratedFraction = 0.2
	toleratedLatency  = 100 * time.Microsecond
	// A high sample multiplies the rate by slowdownFactor, and another adds recoveryStep of the limit.
	slowdownFactor = 0.85
	recoveryStep   = 0.05
	// minRateFraction and maxAddedDelay bound the time for which a cluster lacks a voter, whatever raised
	// the latency. A transfer that pacing has delayed by maxAddedDelay returns to the full rate.
	minRateFraction = 0.625
	maxAddedDelay   = 6 * time.Second
	sampleInterval  = 250 * time.Millisecond
)

// latencyBaseline is the usual latency of one kind of request.
type latencyBaseline struct {
	mean        time.Duration
	sampleCount int
}

// addSample ignores a latency of 0, which means that there was no request.
func (b *latencyBaseline) addSample(latency time.Duration) {
	if latency > 0 {
		b.sampleCount = min(b.sampleCount+1, baselineSampleCount)
		b.mean += (latency - b.mean) / time.Duration(b.sampleCount)
	}
}

func (b *latencyBaseline) isExceededBy(latency time.Duration) bool {
	return b.sampleCount > 0 && float64(latency-toleratedLatency) > float64(b.mean)*(1+toleratedFraction)
}

// Pacer slows a source's transfers while the latency of clients' reads or writes is above its level
// before them. The zero value is ready, and it is safe for concurrent use.
type Pacer struct {
	mutex         sync.Mutex
	transferCount int
	reads, writes latencyBaseline
	// reduction is the part of the rate limit that transfers may not use, and addedDelay its cost so far.
	reduction  float64
	addedDelay time.Duration
}

// ObserveLatency takes the mean latencies of the clients' requests. It expects a call in each sampleInterval.
func (p *Pacer) ObserveLatency(readLatency, writeLatency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.addedDelay += time.Duration(p.reduction * float64(sampleInterval))
	switch {
	case p.transferCount == 0:
		p.reduction, p.addedDelay = 0, 0
		p.reads.addSample(readLatency)
		p.writes.addSample(writeLatency)
	case p.addedDelay < maxAddedDelay && (p.reads.isExceededBy(readLatency) || p.writes.isExceededBy(writeLatency)):
		p.reduction = 1 - max((1-p.reduction)*slowdownFactor, minRateFraction)
	default:
		p.reduction = max(p.reduction-recoveryStep, 0)
	}
}

func (p *Pacer) addTransfers(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.transferCount += count
}

func (p *Pacer) getRateFraction() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 1 - p.reduction
}
