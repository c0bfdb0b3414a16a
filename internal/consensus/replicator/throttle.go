package replicator

import "math"

const (
	// rateSmoothing averages the admission rate over about 200 ticks.
	rateSmoothing = 0.005
	// throttleDecay halves the admission rate in about 700 ticks.
	throttleDecay = 0.999
	// minThrottledFraction is the part of the earlier write rate that clients always keep.
	minThrottledFraction = 0.25
)

// throttle lowers the write rate while a learner that holds a slot is not gaining on the leader.
type throttle struct {
	averagePerTick float64 // Bytes per tick before throttling began.
	fraction       float64 // The admitted part of averagePerTick, or 0 if there is no limit.
	admittedBytes  int     // The bytes of this tick, and while throttled the excess of earlier ones.
}

func (t *throttle) tick(shouldThrottle bool) {
	excessBytes := max(-t.getAllowance(), 0)
	switch {
	case !shouldThrottle:
		t.averagePerTick += rateSmoothing * (float64(t.admittedBytes) - t.averagePerTick)
		t.fraction = 0
	case t.fraction == 0:
		t.fraction = 1
	default:
		t.fraction = max(t.fraction*throttleDecay, minThrottledFraction)
	}
	t.admittedBytes = excessBytes
}

// getAllowance returns the bytes that may still be appended in this tick. It may be negative.
func (t *throttle) getAllowance() int {
	if t.fraction == 0 {
		return math.MaxInt
	}
	return 1 + int(t.averagePerTick*t.fraction) - t.admittedBytes
}
