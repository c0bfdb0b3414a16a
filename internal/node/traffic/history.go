package traffic

import (
	"sync"
	"time"

	"quorate/api"
)

const (
	// SampleInterval is the period of Meter.Summarize and History.AddStatus.
	SampleInterval       = time.Second
	maxSampleCount       = int(time.Hour / SampleInterval)
	maxLeaderChangeCount = 100
)

// History holds the recent past of the cluster. Every node keeps its own, so the history of an
// incident outlives the node that failed.
type History struct {
	mutex sync.Mutex
	api.StatusHistory
}

// AddStatus adds the sample of status, and any change of the leader.
func (h *History) AddStatus(status *api.Status, now time.Time) {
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

// CopySince returns the samples after a time, and all changes of the leader.
func (h *History) CopySince(sinceUnixMilliseconds int64) api.StatusHistory {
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
