package snapshot

import (
	"math"
	"slices"
	"time"
)

const (
	// A probe starts once triggerSampleCount more samples were above a threshold than below.
	triggerSampleCount = 2
	// A probe alternates samples at probeRateShare of the capacity with unpaced ones. Each pair adds the logarithm of the
	// ratio of their latencies, over toleratedRatio, to a score: at most maxPairScore, since hosts pause. The probe ends at
	// confirmingScore or refutingScore, or after maxPairCount pairs.
	probeRateShare                               = 1.0 / 8
	maxPairScore, confirmingScore, refutingScore = 0.4, 0.9, -0.6
	maxPairCount                                 = 8
	// The result of a probe holds for resultSampleCount samples. Each consecutive equal result doubles that.
	resultSampleCount, maxResultSampleCount = 60, 480

	// During feedback, a sample above a threshold multiplies the rate by a factor in this range, the lower the higher it is.
	minSlowdownFactor, maxSlowdownFactor = 0.5, 0.85
	// The nth low sample after it adds n times recoveryStep, so the rate returns slowly to where clients suffered,
	// and then rises quickly.
	recoveryStep = 0.02
	// The rate keeps a share of what the hardware allows, which bounds the cost of mistaking noise for an effect. If the
	// probe showed severeRatio, that is severeCapacityShare, which ends any queue in a shared disk or link. Otherwise it is
	// mildCapacityShare, or all if the transfer is urgent (journal/decisions/replacement.md).
	severeRatio, severeCapacityShare, mildCapacityShare = 2, 0.5, 0.7
	minPacedRate                                        = 8 << 20 // Bytes per second.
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

// latencyProbe holds the pairs of samples of one probe.
type latencyProbe struct {
	slowSamples []latencies
	ratios      []float64
	score       float64
}

func (p *latencyProbe) addFastSample(sample latencies) {
	ratio := p.slowSamples[len(p.slowSamples)-1].computeMaxRatio(sample)
	p.ratios = append(p.ratios, ratio)
	p.score += min(max(math.Log(ratio/toleratedRatio), -maxPairScore), maxPairScore)
}

// isSevere reports whether the lower median of the pairs has severeRatio.
func (p *latencyProbe) isSevere() bool {
	return slices.Sorted(slices.Values(p.ratios))[(len(p.ratios)-1)/2] >= severeRatio
}

// rateController turns samples of the clients' latency into the rate of one transfer.
type rateController struct {
	phase    controlPhase
	rate     float64 // In bytes per second.
	capacity float64 // The recent rate while rate did not limit it.
	// baseline describes the time before the transfer, and target adds the last probe.
	baseline, target latencyThresholds

	isUrgent bool

	highSampleCount int // Towards triggerSampleCount.
	probe           latencyProbe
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
			c.highSampleCount = max(c.highSampleCount-1, 0)
		} else if c.highSampleCount++; c.highSampleCount == triggerSampleCount {
			c.highSampleCount, c.probe = 0, latencyProbe{}
			c.startPair()
		}
	case phaseProbeSlow:
		c.phase, c.rate, c.probe.slowSamples = phaseProbeFast, math.Inf(1), append(c.probe.slowSamples, sample)
	case phaseProbeFast:
		c.finishPair(sample)
	case phaseFeedback, phaseUnrelated:
		if c.phase == phaseFeedback {
			c.applyFeedback(c.target.limits.computeMaxRatio(sample), measuredRate)
		}
		if c.remainingSampleCount--; c.remainingSampleCount == 0 {
			c.phase, c.rate = phaseUnpaced, math.Inf(1)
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
	switch c.probe.addFastSample(fastSample); {
	case c.probe.score > refutingScore && c.probe.score < confirmingScore && len(c.probe.ratios) < maxPairCount:
		c.startPair()
	case c.probe.score <= (refutingScore+confirmingScore)/2:
		c.adoptResult(phaseUnrelated)
	default:
		c.adoptResult(phaseFeedback)
		c.rate, c.lowSampleCount, c.target = c.getMinRate(), 0, computeThresholds(c.probe.slowSamples)
		for kind, limit := range c.baseline.limits {
			c.target.limits[kind] = max(c.target.limits[kind], limit)
		}
	}
}

// getMinRate is the lowest rate of phaseFeedback.
func (c *rateController) getMinRate() float64 {
	switch {
	case c.probe.isSevere():
		return max(severeCapacityShare*c.capacity, minPacedRate)
	case c.isUrgent:
		return math.Inf(1)
	}
	return max(mildCapacityShare*c.capacity, minPacedRate)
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
		c.lowSampleCount, c.rate = 0, max(min(c.rate, measuredRate)*slowdownFactor, c.getMinRate())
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
