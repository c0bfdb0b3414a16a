// Package traffic measures the rates and latencies in the status and the metrics of a node, and keeps their history.
package traffic

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"quorate/api"
	"quorate/internal/platform/latency"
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
	both, requestsOnly, clientOnly latency.Histogram
	failureCount                   atomic.Uint64
	// The sums at the last call of Summarize.
	requestTotals, clientTotals latency.Totals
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
		kind.clientOnly.Record(call.Latency)
	case call.IsInTransaction:
	case hasSucceeded && !call.IsForwarded:
		kind.both.Record(call.Latency)
	default:
		kind.requestsOnly.Record(call.Latency)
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
	previousRequests, previousClient := m.requestTotals, m.clientTotals
	m.requestTotals, m.clientTotals = m.sumRequests(), m.sumClientCalls()
	return describeTraffic(m.requestTotals.Subtract(previousRequests), elapsedSeconds),
		describeTraffic(m.clientTotals.Subtract(previousClient), elapsedSeconds)
}

func (m *kindMeter) sumRequests() latency.Totals    { return latency.Sum(&m.both, &m.requestsOnly) }
func (m *kindMeter) sumClientCalls() latency.Totals { return latency.Sum(&m.both, &m.clientOnly) }

func describeTraffic(recent latency.Totals, elapsedSeconds float64) api.Traffic {
	return api.Traffic{
		PerSecond:       float64(recent.Count()) / elapsedSeconds,
		P50Milliseconds: 1000 * recent.FindQuantile(0.5), P99Milliseconds: 1000 * recent.FindQuantile(0.99),
	}
}

// SumClientCalls returns the totals of the successful calls of this node's own clients.
func (m *Meter) SumClientCalls() (reads, writes latency.Totals) {
	return m.reads.sumClientCalls(), m.writes.sumClientCalls()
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
	totals := m.reads.sumRequests()
	return totals.Count(), totals.Seconds
}

// CollectMetrics sends the latencies and failures of all requests, and the times of their stages.
func (m *Meter) CollectMetrics(metrics chan<- prometheus.Metric) {
	m.reads.collectMetrics(metrics, "read")
	m.writes.collectMetrics(metrics, "write")
	latency.CollectStageMetrics(metrics)
}

func (m *kindMeter) collectMetrics(metrics chan<- prometheus.Metric, kind string) {
	labels := prometheus.Labels{"kind": kind}
	metrics <- m.sumRequests().BuildMetric("request_duration_seconds", "Latency of requests, forwarded ones included.", labels)
	failures := prometheus.NewDesc("request_failures_total", "Requests that were refused or whose outcome is unknown.", nil, labels)
	metrics <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(m.failureCount.Load()))
}
