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
	// minRateFraction bounds the time for which a cluster lacks a voter, whatever raised the latency.
	minRateFraction = 0.625
)

// Pacer slows a source's transfers while clients' latency is above its level before them. The zero value
// is ready, and it is safe for concurrent use.
type Pacer struct {
	mutex         sync.Mutex
	transferCount int
	baseline      time.Duration
	sampleCount   int
	// reduction is the part of the rate limit that transfers may not use.
	reduction float64
}

// ObserveLatency takes the mean latency of the clients' requests. It expects about four calls a second.
func (p *Pacer) ObserveLatency(latency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.transferCount == 0:
		p.addBaselineSample(latency)
	case p.sampleCount > 0 && float64(latency-toleratedLatency) > float64(p.baseline)*(1+toleratedFraction):
		p.reduction = 1 - max((1-p.reduction)*slowdownFactor, minRateFraction)
	default:
		p.reduction = max(p.reduction-recoveryStep, 0)
	}
}

// addBaselineSample ignores a latency of 0, which means that there was no request.
func (p *Pacer) addBaselineSample(latency time.Duration) {
	p.reduction = 0
	if latency > 0 {
		p.sampleCount = min(p.sampleCount+1, baselineSampleCount)
		p.baseline += (latency - p.baseline) / time.Duration(p.sampleCount)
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
