package faults

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"quorate/internal/harness/localcluster"
)

const (
	// followerReadCounter is a lower bound: a process that is killed takes its last reads with it.
	followerReadCounter  = "reads/executed-by-followers"
	metricSampleInterval = 500 * time.Millisecond
)

// countFollowerReads adds up the nodes' own counts of the reads that they executed as followers.
func (t *trial) countFollowerReads(ctx context.Context) error {
	previousCounts := map[*localcluster.Node]int{}
	for ; ctx.Err() == nil && !t.isStopping.Load(); time.Sleep(metricSampleInterval) {
		for _, node := range t.listRunningNodes() {
			if count, err := t.fetchFollowerReadCount(ctx, node); err == nil {
				t.counters.addCount(followerReadCounter, max(count-previousCounts[node], 0))
				previousCounts[node] = count
			}
		}
	}
	return nil
}

func (t *trial) fetchFollowerReadCount(ctx context.Context, node *localcluster.Node) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, metricSampleInterval)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.URL()+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	target, err := newSession(node, t.cluster.GetClientOptions())
	if err != nil {
		return 0, err
	}
	defer target.closeConnections()
	response, err := target.sendHTTPRequest(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	count := 0
	for _, metric := range families["quorate_follower_reads_total"].GetMetric() {
		count += int(metric.GetCounter().GetValue())
	}
	return count, err
}
