package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// Interval separates the health messages to one member, and the evaluations of the policy.
	Interval = 100 * time.Millisecond
	// windowLength is the number of intervals that a measurement covers.
	windowLength = 20
	// MaxSample caps every measured duration, so that one pause does not outweigh a whole window.
	MaxSample = 500 * time.Millisecond
)

// Window averages the samples of the last two seconds. The zero Window is empty.
type Window struct {
	buckets [windowLength]windowBucket
	current int
}

type windowBucket struct{ count, sum, squareSum float64 }

// AddSample adds a sample to the current interval.
func (w *Window) AddSample(sample time.Duration) {
	bucket, value := &w.buckets[w.current], float64(min(sample, MaxSample))
	bucket.count, bucket.sum, bucket.squareSum = bucket.count+1, bucket.sum+value, bucket.squareSum+value*value
}

// Advance ends an Interval and forgets the oldest.
func (w *Window) Advance() {
	w.current = (w.current + 1) % windowLength
	w.buckets[w.current] = windowBucket{}
}

func (w *Window) sumBuckets() (total windowBucket) {
	for _, bucket := range w.buckets {
		total = windowBucket{total.count + bucket.count, total.sum + bucket.sum, total.squareSum + bucket.squareSum}
	}
	return total
}

// ComputeMean returns 0 without samples.
func (w *Window) ComputeMean() time.Duration {
	total := w.sumBuckets()
	return time.Duration(total.sum / max(total.count, 1))
}

// ComputeLastingMean returns the mean that three quarters of the intervals have reached. A single pause does not raise it.
func (w *Window) ComputeLastingMean() time.Duration {
	var means [windowLength]float64
	for offset, bucket := range w.buckets {
		means[offset] = bucket.sum / max(bucket.count, 1)
	}
	slices.Sort(means[:])
	return time.Duration(means[windowLength/4])
}

// ComputeRootMeanSquare weighs rare long samples more than the mean does, as a high percentile would.
func (w *Window) ComputeRootMeanSquare() time.Duration {
	total := w.sumBuckets()
	return time.Duration(math.Sqrt(total.squareSum / max(total.count, 1)))
}
