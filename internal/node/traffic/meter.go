// Package traffic measures the rates and latencies in the status and the metrics of a node, and keeps their history.
package traffic

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/api"
)

// Call is a request, or one call of an interactive transaction, that has ended.
type Call struct {
	Latency time.Duration
	IsWrite bool
	// IsForwarded marks the request of another member's client.
	IsForwarded, IsInTransaction bool
	// HasFailed says that the call was refused or has an unknown outcome.
	HasFailed, HasFailedStatement bool
}

// Summary describes one interval. Reads and Writes cover all requests, forwarded and failed ones included.
// Client covers the calls of this node's own clients, and is nil before the first interval.
type Summary struct {
	Reads, Writes api.Traffic
	Client        *api.ClientTraffic
}

// Meter counts each call once. The zero value is ready for concurrent use.
type Meter struct {
	// The reads that this node executed as a follower, and its attempts to forward one.
	FollowerReadCount, ForwardedReadCount atomic.Uint64

	reads, writes    kindMeter
	clientErrorCount atomic.Uint64 // Since the last call of Summarize.
	summary          atomic.Pointer[Summary]
}

// kindMeter divides calls by the parts of a Summary that cover them.
type kindMeter struct {
	both, requestsOnly, clientOnly histogram
	failureCount                   atomic.Uint64
	// The sums at the last call of Summarize.
	requestTotals, clientTotals latencyCounts
}

// RecordCall counts call.
func (m *Meter) RecordCall(call Call) {
	kind := &m.reads
	if call.IsWrite {
		kind = &m.writes
	}
	hasSucceeded := !call.HasFailed && !call.HasFailedStatement
	if !hasSucceeded && !call.IsForwarded {
		m.clientErrorCount.Add(1)
	}
	switch {
	case call.IsInTransaction && hasSucceeded:
		kind.clientOnly.recordLatency(call.Latency)
	case call.IsInTransaction:
	case hasSucceeded && !call.IsForwarded:
		kind.both.recordLatency(call.Latency)
	default:
		kind.requestsOnly.recordLatency(call.Latency)
		if call.HasFailed {
			kind.failureCount.Add(1)
		}
	}
}

// Summarize ends an interval of elapsedSeconds. Only one goroutine may call it.
func (m *Meter) Summarize(elapsedSeconds float64) Summary {
	summary := Summary{Client: &api.ClientTraffic{ErrorsPerSecond: float64(m.clientErrorCount.Swap(0)) / elapsedSeconds}}
	summary.Reads, summary.Client.Reads = m.reads.summarizeInterval(elapsedSeconds)
	summary.Writes, summary.Client.Writes = m.writes.summarizeInterval(elapsedSeconds)
	m.summary.Store(&summary)
	return summary
}

func (m *kindMeter) summarizeInterval(elapsedSeconds float64) (requests, client api.Traffic) {
	return m.requestTotals.summarizeInterval(elapsedSeconds, &m.both, &m.requestsOnly),
		m.clientTotals.summarizeInterval(elapsedSeconds, &m.both, &m.clientOnly)
}

// GetSummary returns the last result of Summarize, or the zero value.
func (m *Meter) GetSummary() Summary {
	if summary := m.summary.Load(); summary != nil {
		return *summary
	}
	return Summary{}
}

// GetReadTotals returns the number of all read requests and the sum of their latencies.
func (m *Meter) GetReadTotals() (count uint64, totalSeconds float64) {
	counts, totalSeconds := sumHistograms(&m.reads.both, &m.reads.requestsOnly)
	return counts[bucketCount], totalSeconds
}

// CollectMetrics sends the latencies and failures of all requests.
func (m *Meter) CollectMetrics(metrics chan<- prometheus.Metric) {
	m.reads.collectMetrics(metrics, "read")
	m.writes.collectMetrics(metrics, "write")
}

func (m *kindMeter) collectMetrics(metrics chan<- prometheus.Metric, kind string) {
	labels := prometheus.Labels{"kind": kind}
	cumulative, totalSeconds := sumHistograms(&m.both, &m.requestsOnly)
	buckets := make(map[float64]uint64, bucketCount)
	for bucket, bound := range latencyBounds {
		buckets[bound] = cumulative[bucket]
	}
	duration := prometheus.NewDesc("request_duration_seconds", "Latency of requests, forwarded ones included.", nil, labels)
	metrics <- prometheus.MustNewConstHistogram(duration, cumulative[bucketCount], totalSeconds, buckets)
	failures := prometheus.NewDesc("request_failures_total", "Requests that were refused or whose outcome is unknown.", nil, labels)
	metrics <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(m.failureCount.Load()))
}
