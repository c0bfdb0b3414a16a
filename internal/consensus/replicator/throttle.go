package replicator

import "math"

const (
	// rateSmoothing averages the admission rate over about 200 ticks.
	rateSmoothing = 0.005
	// historyTickCount covers the 5 s in which the log grew faster than a learner applied it.
	historyTickCount = 1000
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
	// history is a ring of the bytes of the last unthrottled ticks. Its average counts if throttling begins between two bursts.
	history      [historyTickCount]int
	historyIndex int
	historyBytes int
}

func (t *throttle) tick(shouldThrottle bool) {
	excessBytes := max(-t.getAllowance(), 0)
	switch {
	case !shouldThrottle:
		t.averagePerTick += rateSmoothing * (float64(t.admittedBytes) - t.averagePerTick)
		t.historyBytes += t.admittedBytes - t.history[t.historyIndex]
		t.history[t.historyIndex] = t.admittedBytes
		t.historyIndex = (t.historyIndex + 1) % historyTickCount
		t.fraction = 0
	case t.fraction == 0:
		t.averagePerTick = max(t.averagePerTick, float64(t.historyBytes)/historyTickCount)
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
