package node

import (
	"sync"
	"sync/atomic"
	"time"

	"quorate/api"
)

const (
	maxSampleCount       = int(time.Hour / sampleInterval)
	maxLeaderChangeCount = 100
)

// clientTrafficMeter measures api.ClientTraffic.
type clientTrafficMeter struct {
	trafficMeters
	errorCount atomic.Uint64 // Since the last call of summarize.
	summary    atomic.Pointer[api.ClientTraffic]
}

// RecordClientCall counts a request of one of this node's own clients.
func (n *Node) RecordClientCall(isWrite bool, latency time.Duration, hasFailed bool) {
	switch {
	case hasFailed:
		n.clientTraffic.errorCount.Add(1)
	case isWrite:
		n.clientTraffic.writes.record(latency, nil)
	default:
		n.clientTraffic.reads.record(latency, nil)
	}
}

func (m *clientTrafficMeter) summarize(elapsedSeconds float64) {
	m.reads.summarize(elapsedSeconds)
	m.writes.summarize(elapsedSeconds)
	m.summary.Store(&api.ClientTraffic{
		Reads: m.reads.getSummary(), Writes: m.writes.getSummary(), ErrorsPerSecond: float64(m.errorCount.Swap(0)) / elapsedSeconds,
	})
}

// statusHistory holds the recent past of the cluster. Every node keeps its own, so the history of an
// incident outlives the node that failed.
type statusHistory struct {
	mutex sync.Mutex
	api.StatusHistory
}

func (h *statusHistory) addStatus(status *api.Status, now time.Time) {
	sample := api.TrafficSample{UnixMilliseconds: now.UnixMilli()}
	addClientTraffic(&sample, status.ClientTraffic)
	for _, member := range status.Members {
		if member.Reachable && member.Incarnation != status.Incarnation {
			addClientTraffic(&sample, member.ClientTraffic)
		}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.Samples = appendBounded(h.Samples, sample, maxSampleCount)
	var last api.LeaderChange
	if count := len(h.LeaderChanges); count > 0 {
		last = h.LeaderChanges[count-1]
	}
	if status.Leader != last.Leader || status.Leader != "" && status.Term != last.Term {
		change := api.LeaderChange{Time: now.UTC(), Term: status.Term, Leader: status.Leader}
		h.LeaderChanges = appendBounded(h.LeaderChanges, change, maxLeaderChangeCount)
	}
}

// appendBounded drops the first of elements if there are already maxCount.
func appendBounded[Element any](elements []Element, added Element, maxCount int) []Element {
	return append(elements[max(0, len(elements)+1-maxCount):], added)
}

// addClientTraffic does nothing if traffic is nil.
func addClientTraffic(sample *api.TrafficSample, traffic *api.ClientTraffic) {
	if traffic == nil {
		return
	}
	sample.NodeCount++
	sample.Reads, sample.Writes = mergeTraffic(sample.Reads, traffic.Reads), mergeTraffic(sample.Writes, traffic.Writes)
	sample.ErrorsPerSecond += traffic.ErrorsPerSecond
}

func mergeTraffic(first, second api.Traffic) api.Traffic {
	return api.Traffic{
		PerSecond:       first.PerSecond + second.PerSecond,
		P50Milliseconds: max(first.P50Milliseconds, second.P50Milliseconds),
		P99Milliseconds: max(first.P99Milliseconds, second.P99Milliseconds),
	}
}

// GetStatusHistory implements service.Cluster.
func (n *Node) GetStatusHistory(sinceUnixMilliseconds int64) api.StatusHistory {
	h := &n.statusHistory
	h.mutex.Lock()
	defer h.mutex.Unlock()
	start := len(h.Samples)
	for start > 0 && h.Samples[start-1].UnixMilliseconds > sinceUnixMilliseconds {
		start--
	}
	return api.StatusHistory{
		Samples: append([]api.TrafficSample{}, h.Samples[start:]...), LeaderChanges: append([]api.LeaderChange{}, h.LeaderChanges...),
	}
}
