// Package latency counts durations in histograms, and has one for each stage of a request.
package latency

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/internal/platform/timeutil"
)

const (
	bucketCount = 36
	shardCount  = 16
)

// bounds are the upper bounds of the buckets in seconds, from 20 µs to 29 s.
var bounds = prometheus.ExponentialBuckets(20e-6, 1.5, bucketCount)

// Histogram is sharded because every request on every core updates one. The zero value is ready for concurrent use.
type Histogram [shardCount]struct {
	totalNanoseconds atomic.Int64
	counts           [bucketCount + 1]atomic.Uint64
}

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) {
	bucket, _ := slices.BinarySearch(bounds, duration.Seconds())
	shard := &h[rand.N(shardCount)]
	shard.counts[bucket].Add(1)
	shard.totalNanoseconds.Add(int64(duration))
}

// RecordSince counts the time since startTime, a result of timeutil.ReadMonotonicClock.
func (h *Histogram) RecordSince(startTime time.Duration) {
	h.Record(timeutil.ReadMonotonicClock() - startTime)
}

// Totals are the contents of histograms at one moment, or the difference between two moments.
type Totals struct {
	// cumulative has the number of durations up to each bound, and then the number of all.
	cumulative [bucketCount + 1]uint64
	Seconds    float64
}

// Sum returns the current totals of histograms.
func Sum(histograms ...*Histogram) (totals Totals) {
	for _, h := range histograms {
		for index := range h {
			shard, count := &h[index], uint64(0)
			totals.Seconds += time.Duration(shard.totalNanoseconds.Load()).Seconds()
			for bucket := range totals.cumulative {
				count += shard.counts[bucket].Load()
				totals.cumulative[bucket] += count
			}
		}
	}
	return totals
}

// Count returns the number of durations.
func (t Totals) Count() uint64 { return t.cumulative[bucketCount] }

// Subtract returns what has been counted since earlier.
func (t Totals) Subtract(earlier Totals) Totals {
	for bucket := range t.cumulative {
		t.cumulative[bucket] -= earlier.cumulative[bucket]
	}
	t.Seconds -= earlier.Seconds
	return t
}

// FindQuantile returns the upper bound, in seconds, of the bucket that holds quantile. It is 0 without durations.
func (t Totals) FindQuantile(quantile float64) float64 {
	bucket := slices.IndexFunc(t.cumulative[:], func(count uint64) bool { return float64(count) > quantile*float64(t.Count()) })
	if bucket < 0 {
		return 0
	}
	return bounds[min(bucket, bucketCount-1)]
}

// BuildMetric returns t as a Prometheus histogram.
func (t Totals) BuildMetric(name, help string, labels prometheus.Labels) prometheus.Metric {
	buckets := make(map[float64]uint64, bucketCount)
	for bucket, bound := range bounds {
		buckets[bound] = t.cumulative[bucket]
	}
	return prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, labels), t.Count(), t.Seconds, buckets)
}
