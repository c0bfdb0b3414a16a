package snapshot

import (
	"math"
	"time"
)

const (
	// A probe starts once triggerSampleCount more samples were above a threshold than below.
	triggerSampleCount = 2
	// A probe alternates samples at probeRateShare of the capacity with unpaced ones. Each pair in which the unpaced one has
	// toleratedRatio times the latency adds 1 to its score, and any other subtracts probePenalty. It ends at
	// confirmingScore or refutingScore.
	probeRateShare                               = 1.0 / 8
	probePenalty, confirmingScore, refutingScore = 2, 4, -2
	// The result of a probe holds for resultSampleCount samples. Each consecutive equal result doubles that.
	resultSampleCount, maxResultSampleCount = 60, 480

	// During feedback, a sample above a threshold multiplies the rate by a factor in this range, the lower the higher it is.
	minSlowdownFactor, maxSlowdownFactor = 0.5, 0.85
	// The nth low sample after it adds n times recoveryStep, so the rate returns slowly to where clients suffered,
	// and then rises quickly.
	recoveryStep = 0.02
	// The rate keeps minCapacityShare of what the hardware allows. That ends any queue in a shared disk or link, and bounds
	// the cost of mistaking noise for an effect (journal/decisions/replacement.md).
	minCapacityShare = 0.5
	minPacedRate     = 8 << 20 // Bytes per second.
)

// controlPhase is the state of a rateController.
type controlPhase uint8

const (
	// phaseUnpaced ends when the latency is above its level before the transfer.
	phaseUnpaced controlPhase = iota
	// phaseProbeSlow and phaseProbeFast alternate until it is clear whether the transfer causes that latency. Their order
	// does not depend on the samples: a slowdown that follows a high sample would seem to help against any noise.
	phaseProbeSlow
	phaseProbeFast
	// phaseFeedback holds the latency near that of the slow samples of the probe.
	phaseFeedback
	// phaseUnrelated is unpaced, because the latency has another cause.
	phaseUnrelated
)

// rateController turns samples of the clients' latency into the rate of one transfer.
type rateController struct {
	phase    controlPhase
	rate     float64 // In bytes per second.
	capacity float64 // The recent rate while rate did not limit it.
	// baseline describes the time before the transfer, and target adds the last probe.
	baseline, target latencyThresholds

	score       int         // Towards the end of phaseUnpaced, or of a probe.
	slowSamples []latencies // Those of the running probe.
	// The last probe led to lastResult, for resultLength samples, of which remainingSampleCount are left.
	lastResult                         controlPhase
	resultLength, remainingSampleCount int
	lowSampleCount                     int // Since the last slowdown.
}

// addSample updates c.rate. measuredRate is that of the transfer during sample.
func (c *rateController) addSample(sample latencies, measuredRate float64) {
	switch c.phase {
	case phaseUnpaced:
		if c.baseline.limits.computeMaxRatio(sample) <= 1 {
			c.score = max(c.score-1, 0)
		} else if c.score++; c.score == triggerSampleCount {
			c.score, c.slowSamples = 0, nil
			c.startPair()
		}
	case phaseProbeSlow:
		c.phase, c.rate, c.slowSamples = phaseProbeFast, math.Inf(1), append(c.slowSamples, sample)
	case phaseProbeFast:
		c.finishPair(sample)
	case phaseFeedback, phaseUnrelated:
		if c.phase == phaseFeedback {
			c.applyFeedback(c.target.limits.computeMaxRatio(sample), measuredRate)
		}
		if c.remainingSampleCount--; c.remainingSampleCount == 0 {
			c.phase, c.rate, c.score = phaseUnpaced, math.Inf(1), 0
		}
	}
}

// observeRate updates c.capacity. It precedes addSample.
func (c *rateController) observeRate(measuredRate float64) {
	if c.capacity = max(c.capacity, measuredRate); measuredRate < 0.9*c.rate && c.phase != phaseProbeSlow {
		c.capacity += (measuredRate - c.capacity) / 4
	}
}

func (c *rateController) startPair() {
	c.phase, c.rate = phaseProbeSlow, max(probeRateShare*c.capacity, minPacedRate)
}

func (c *rateController) finishPair(fastSample latencies) {
	if c.slowSamples[len(c.slowSamples)-1].computeMaxRatio(fastSample) > toleratedRatio && c.baseline.limits.computeMaxRatio(fastSample) > 1 {
		c.score++
	} else {
		c.score -= probePenalty
	}
	switch {
	case c.score <= refutingScore:
		c.adoptResult(phaseUnrelated)
	case c.score >= confirmingScore:
		c.adoptResult(phaseFeedback)
		c.rate, c.lowSampleCount, c.target = max(minCapacityShare*c.capacity, minPacedRate), 0, computeThresholds(c.slowSamples)
		for kind, limit := range c.baseline.limits {
			c.target.limits[kind] = max(c.target.limits[kind], limit)
		}
	default:
		c.startPair()
	}
}

func (c *rateController) adoptResult(result controlPhase) {
	if result != c.lastResult {
		c.resultLength = resultSampleCount
	} else {
		c.resultLength = min(2*c.resultLength, maxResultSampleCount)
	}
	c.phase, c.lastResult, c.remainingSampleCount = result, result, c.resultLength
}

// applyFeedback takes the ratio of a sample to c.target.
func (c *rateController) applyFeedback(ratio, measuredRate float64) {
	if ratio > 1 {
		slowdownFactor := max(maxSlowdownFactor/math.Sqrt(ratio), minSlowdownFactor)
		c.lowSampleCount, c.rate = 0, max(min(c.rate, measuredRate)*slowdownFactor, minCapacityShare*c.capacity, minPacedRate)
		return
	}
	c.lowSampleCount++
	if c.rate *= 1 + recoveryStep*float64(c.lowSampleCount); c.rate > 2*c.capacity {
		c.rate = math.Inf(1)
	}
}

// latencies holds one value for reads and one for writes. 0 means that there was no such request.
type latencies [2]time.Duration

// computeMaxRatio returns the highest ratio of an element of sample to the known one of l, or 0.
func (l latencies) computeMaxRatio(sample latencies) (ratio float64) {
	for kind, reference := range l {
		if reference > 0 {
			ratio = max(ratio, float64(sample[kind])/float64(reference))
		}
	}
	return ratio
}
