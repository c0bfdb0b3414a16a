package traffic

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/api"
)

const (
	bucketCount = 36
	shardCount  = 16
)

// latencyBounds are the upper bounds of the buckets in seconds, from 20 µs to 29 s.
var latencyBounds = prometheus.ExponentialBuckets(20e-6, 1.5, bucketCount)

// latencyCounts has a count for each bound, and a last one for greater latencies.
type latencyCounts [bucketCount + 1]uint64

// histogram is sharded because every request on every core updates one.
type histogram [shardCount]struct {
	totalNanoseconds atomic.Int64
	counts           [len(latencyCounts{})]atomic.Uint64
}

func (h *histogram) recordLatency(latency time.Duration) {
	bucket, _ := slices.BinarySearch(latencyBounds, latency.Seconds())
	shard := &h[rand.N(shardCount)]
	shard.counts[bucket].Add(1)
	shard.totalNanoseconds.Add(int64(latency))
}

// sumHistograms returns for each bucket the number of calls in it or in a lower one.
func sumHistograms(histograms ...*histogram) (cumulative latencyCounts, totalSeconds float64) {
	for _, h := range histograms {
		for index := range h {
			shard, count := &h[index], uint64(0)
			totalSeconds += time.Duration(shard.totalNanoseconds.Load()).Seconds()
			for bucket := range cumulative {
				count += shard.counts[bucket].Load()
				cumulative[bucket] += count
			}
		}
	}
	return cumulative, totalSeconds
}

// summarizeInterval describes the calls that histograms have counted since their sum was c, which was
// elapsedSeconds ago. It then sets c to their sum.
func (c *latencyCounts) summarizeInterval(elapsedSeconds float64, histograms ...*histogram) api.Traffic {
	totals, _ := sumHistograms(histograms...)
	recent := totals
	for bucket := range recent {
		recent[bucket] -= c[bucket]
	}
	*c = totals
	count := float64(recent[bucketCount])
	findQuantile := func(quantile float64) float64 {
		bucket := slices.IndexFunc(recent[:], func(cumulative uint64) bool { return float64(cumulative) > quantile*count })
		if bucket < 0 {
			return 0
		}
		return 1000 * latencyBounds[min(bucket, bucketCount-1)]
	}
	return api.Traffic{PerSecond: count / elapsedSeconds, P50Milliseconds: findQuantile(0.5), P99Milliseconds: findQuantile(0.99)}
}
