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
	// A sample above a threshold multiplies the rate by a factor in this range, the lower the higher it is.
	minSlowdownFactor, maxSlowdownFactor = 0.5, 0.85
	// The nth low sample after it adds n times recoveryStep, so the rate returns slowly to where clients suffered,
	// and then rises quickly.
	recoveryStep = 0.02
	// If probeCutCount consecutive slowdowns do not halve the excess latency, the transfer is not its cause.
	probeCutCount = 3
	// The rate keeps minCapacityShare of what the hardware allows. That ends any queue in a shared disk or link, and bounds
	// the cost of mistaking noise for an effect (journal/decisions/replacement.md).
	minCapacityShare = 0.5
	minPacedRate     = 8 << 20 // Bytes per second.

	// A short transfer would be over before feedback could spare the clients. Beside clients, the first pass is therefore
	// spread evenly over spreadDuration, or covers minSpreadRate bytes of pages per second if that is faster.
	spreadDuration = 2500 * time.Millisecond
	minSpreadRate  = 512 << 20
)

// latencies holds one value for reads and one for writes. 0 means that there was no such request.
type latencies [2]time.Duration

// latencyThresholds are the latencies above which clients suffer. A limit of 0 is unknown.
type latencyThresholds struct {
	limits      latencies
	sampleCount int
}

// Pacer sets the rate of a node's Fetch by the latency of the cluster's clients. The rate starts without a limit
// other than spreadDuration, and falls while that latency is above its level before the transfer. A new node learns this level from its
// sources. The zero value is ready, and it is safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex
	// samples holds the latest latencies while transferCount was 0, oldest first.
	samples       []latencies
	transferCount int
	fetch         *pacedFetch // It is nil unless the node receives.
}

// pacedFetch is the state of the controller during one Fetch.
type pacedFetch struct {
	limiter    *transferLimiter
	rate       float64 // In bytes per second.
	capacity   float64 // The recent rate while f.rate did not limit it.
	thresholds latencyThresholds
	// toleratedExcess is the part of the excess, the ratio of latency to threshold minus 1, that has another cause.
	toleratedExcess float64
	lowSampleCount  int // Since the last slowdown.
	// The last cutCount samples were high. The first of them had initialExcess.
	cutCount      int
	initialExcess float64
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

func (f *pacedFetch) adjustRate(sample latencies) {
	measuredRate, excess := f.limiter.takeMeasuredRate(), -1.0
	for kind, limit := range f.thresholds.limits {
		if limit > 0 {
			excess = max(excess, float64(sample[kind])/float64(limit)-1)
		}
	}
	if f.capacity = max(f.capacity, measuredRate); measuredRate < 0.9*f.rate {
		f.capacity += (measuredRate - f.capacity) / 4
	}
	switch {
	case f.limiter.isSpreading(): // The hardware keeps up, and the transfer soon ends.
	case excess <= f.toleratedExcess:
		f.lowSampleCount++
		f.cutCount, f.rate = 0, f.rate*(1+recoveryStep*float64(f.lowSampleCount))
		f.toleratedExcess = min(f.toleratedExcess, (15*f.toleratedExcess+addTolerance(excess))/16)
		if f.rate > 2*f.capacity {
			f.rate = math.Inf(1)
		}
	case f.cutCount == probeCutCount && excess-f.toleratedExcess > (f.initialExcess-f.toleratedExcess)/2:
		f.cutCount, f.rate, f.toleratedExcess = 0, math.Inf(1), addTolerance(excess)
	default:
		if f.cutCount %= probeCutCount; f.cutCount == 0 {
			f.initialExcess = excess
		}
		slowdownFactor := max(maxSlowdownFactor*math.Sqrt((1+f.toleratedExcess)/(1+excess)), minSlowdownFactor)
		f.lowSampleCount, f.cutCount, f.rate = 0, f.cutCount+1, max(min(f.rate, measuredRate)*slowdownFactor, minCapacityShare*f.capacity, minPacedRate)
	}
	f.limiter.setPacedRate(f.rate)
}

// addTolerance returns the excess of a latency that is toleratedRatio times the one with excess, or 0 if that is higher.
func addTolerance(excess float64) float64 { return max((1+excess)*toleratedRatio-1, 0) }

func (p *Pacer) getThresholds() (result latencyThresholds) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for kind := range result.limits {
		var values []time.Duration
		for _, sample := range p.samples {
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
	if offered.sampleCount > p.fetch.thresholds.sampleCount {
		p.fetch.thresholds = offered
	}
}

// getSpreadInterval returns the least time between two groups in the first pass of the running Fetch, which has pageCount pages.
func (p *Pacer) getSpreadInterval(pageCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.fetch.thresholds.sampleCount == 0 {
		return 0
	}
	const maxInterval = time.Second * pagestore.GroupSize * pagestore.PageSize / minSpreadRate
	return min(spreadDuration*pagestore.GroupSize/time.Duration(max(pageCount, 1)), maxInterval)
}

// beginFetch returns the limiter that p adjusts until endFetch. A bytesPerSecond of 0 sets no ceiling.
func (p *Pacer) beginFetch(bytesPerSecond int64) *transferLimiter {
	started := &pacedFetch{limiter: newTransferLimiter(), rate: math.Inf(1), thresholds: p.getThresholds()}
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
