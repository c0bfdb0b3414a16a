package node

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/api"
)

const (
	latencyBucketCount = 36
	meterShardCount    = 16
)

// latencyBounds are the upper bounds of the buckets in seconds, from 20 µs to 29 s.
var latencyBounds = prometheus.ExponentialBuckets(20e-6, 1.5, latencyBucketCount)

type trafficMeters struct {
	reads, writes trafficMeter
	// The reads that this node executed as a follower, and its attempts to forward one.
	followerReadCount, forwardedReadCount atomic.Uint64
}

// latencyCounts has a count for each bound, and a last one for greater latencies.
type latencyCounts [latencyBucketCount + 1]uint64

// trafficMeter is a latency histogram that is sharded because every request on every core updates it.
type trafficMeter struct {
	shards [meterShardCount]struct {
		totalNanoseconds atomic.Int64
		counts           [len(latencyCounts{})]atomic.Uint64
	}
	failureCount atomic.Uint64
	summary      atomic.Pointer[api.Traffic]
	summarized   latencyCounts // The cumulative counts at the last call of summarize.
}

func (m *trafficMeter) record(latency time.Duration, err error) {
	bucket, _ := slices.BinarySearch(latencyBounds, latency.Seconds())
	shard := &m.shards[rand.N(meterShardCount)]
	shard.counts[bucket].Add(1)
	shard.totalNanoseconds.Add(int64(latency))
	if err != nil {
		m.failureCount.Add(1)
	}
}

// getTotals returns for each bucket the number of requests in it or in a lower one.
func (m *trafficMeter) getTotals() (cumulative latencyCounts, totalSeconds float64) {
	for index := range m.shards {
		shard, count := &m.shards[index], uint64(0)
		totalSeconds += time.Duration(shard.totalNanoseconds.Load()).Seconds()
		for bucket := range cumulative {
			count += shard.counts[bucket].Load()
			cumulative[bucket] += count
		}
	}
	return cumulative, totalSeconds
}

// summarize describes the requests since its last call, which was elapsedSeconds ago.
func (m *trafficMeter) summarize(elapsedSeconds float64) {
	totals, _ := m.getTotals()
	recent := totals
	for bucket := range recent {
		recent[bucket] -= m.summarized[bucket]
	}
	m.summarized = totals
	count := float64(recent[latencyBucketCount])
	findQuantile := func(quantile float64) float64 {
		bucket := slices.IndexFunc(recent[:], func(cumulative uint64) bool { return float64(cumulative) > quantile*count })
		if bucket < 0 {
			return 0
		}
		return 1000 * latencyBounds[min(bucket, latencyBucketCount-1)]
	}
	m.summary.Store(&api.Traffic{
		PerSecond: count / elapsedSeconds, P50Milliseconds: findQuantile(0.5), P99Milliseconds: findQuantile(0.99),
	})
}

func (m *trafficMeter) getSummary() api.Traffic {
	if summary := m.summary.Load(); summary != nil {
		return *summary
	}
	return api.Traffic{}
}
