package snapshot

import (
	"math"
	"slices"
	"sync"
	"time"

	"quorate/internal/storage/pagestore"
)

const (
	// baselineSampleCount is the number of samples before a transfer that determine its thresholds.
	baselineSampleCount = 40
	// A threshold is toleratedLatency plus the median of those samples times toleratedRatio. If they vary more, it is
	// twice as far above the median as their 90th percentile.
	toleratedRatio   = 1.2
	toleratedLatency = 100 * time.Microsecond

	// A short transfer would be over before feedback could spare the clients. Beside clients, the first pass is therefore
	// spread evenly over spreadDuration, or covers minSpreadRate bytes of pages per second if that is faster.
	spreadDuration = 2500 * time.Millisecond
	minSpreadRate  = 512 << 20
	// For the same reason, the receiver limits its device's queue for queueLimitDuration. On a device with a high
	// latency, that lengthens the transfer by less than this (journal/decisions/standard-tail.md).
	queueLimitDuration = 12 * time.Second
)

// latencyThresholds are the latencies above which clients suffer. A limit of 0 is unknown.
type latencyThresholds struct {
	limits      latencies
	sampleCount int
}

// Pacer sets the rate of a node's Fetch by the latency of the cluster's clients. The rate starts without a limit
// other than spreadDuration, and falls while the transfer raises that latency above its earlier level. A new node learns this level
// from its sources. The zero value is ready, and it is safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex
	// samples holds the latest latencies while transferCount was 0, oldest first.
	samples       []latencies
	transferCount int
	fetch         *pacedFetch // It is nil unless the node receives.
}

// pacedFetch is the state of one Fetch.
type pacedFetch struct {
	rateController
	limiter *transferLimiter
}

// ObserveLatency takes the mean latencies of the clients' requests since its last call. It expects a few calls a second.
func (p *Pacer) ObserveLatency(readLatency, writeLatency time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fetch != nil {
		p.fetch.adjustRate(latencies{readLatency, writeLatency})
	} else if p.transferCount == 0 {
		p.samples = append(p.samples[max(len(p.samples)+1-baselineSampleCount, 0):], latencies{readLatency, writeLatency})
	}
}

// SetUrgency tells the running Fetch whether the cluster needs the node soon. It then tolerates more latency.
func (p *Pacer) SetUrgency(isUrgent bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fetch != nil {
		p.fetch.isUrgent = isUrgent
	}
}

func (f *pacedFetch) adjustRate(sample latencies) {
	measuredRate := f.limiter.takeMeasuredRate()
	f.observeRate(measuredRate)
	if !f.limiter.isSpreading() { // Otherwise the hardware keeps up, and the transfer soon ends.
		f.addSample(sample, measuredRate)
		f.limiter.setPacedRate(f.rate)
	}
}

func (p *Pacer) getThresholds() latencyThresholds {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return computeThresholds(p.samples)
}

func computeThresholds(samples []latencies) (result latencyThresholds) {
	for kind := range result.limits {
		var values []time.Duration
		for _, sample := range samples {
			if sample[kind] > 0 {
				values = append(values, sample[kind])
			}
		}
		if slices.Sort(values); len(values) > 0 {
			median := values[len(values)/2]
			result.limits[kind] = max(time.Duration(float64(median)*toleratedRatio), 2*values[(len(values)-1)*9/10]-median) + toleratedLatency
			result.sampleCount = max(result.sampleCount, len(values))
		}
	}
	return result
}

// adoptThresholds gives the running Fetch the thresholds with the most samples.
func (p *Pacer) adoptThresholds(offered latencyThresholds) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if offered.sampleCount > p.fetch.baseline.sampleCount {
		p.fetch.baseline = offered
	}
}

// getSpreadInterval returns the least time between two groups in the first pass of the running Fetch, which has pageCount pages.
func (p *Pacer) getSpreadInterval(pageCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fetch.baseline.sampleCount == 0 {
		return 0
	}
	const maxInterval = time.Second * pagestore.GroupSize * pagestore.PageSize / minSpreadRate
	return min(spreadDuration*pagestore.GroupSize/time.Duration(max(pageCount, 1)), maxInterval)
}

// beginFetch returns the limiter that p adjusts until endFetch. A bytesPerSecond of 0 sets no ceiling.
func (p *Pacer) beginFetch(bytesPerSecond int64) *transferLimiter {
	started := &pacedFetch{limiter: newTransferLimiter(), rateController: rateController{rate: math.Inf(1), baseline: p.getThresholds()}}
	started.limiter.lowerCeiling(bytesPerSecond)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fetch = started
	return started.limiter
}

func (p *Pacer) endFetch() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.fetch = nil
}

// isLimiting reports whether the running Fetch is held below the capacity.
func (p *Pacer) isLimiting() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.fetch != nil && (p.fetch.rate < p.fetch.capacity || p.fetch.limiter.isSpreading())
}

// addTransfers counts the transfers that the node serves.
func (p *Pacer) addTransfers(count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.transferCount += count
}
