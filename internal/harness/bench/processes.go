package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// metricsTimeout is below the sampling period, so that a silent node delays no later sample.
const metricsTimeout = 900 * time.Millisecond

// processSample holds the CPU time of one process since its start, and its current memory.
type processSample struct {
	NodeUsage
	// identity distinguishes the process from those of other nodes and from its predecessors.
	identity string
}

// sampleProcesses returns a sample of each Quorate node that can be read, by node ID.
func (s *system) sampleProcesses() map[string]processSample {
	samples := map[string]processSample{}
	if s.cluster != nil {
		for _, node := range s.cluster.Nodes() {
			if cpuSeconds, status, err := readProcess(node.ProcessID()); err == nil {
				samples[node.ID] = processSample{NodeUsage{cpuSeconds, status.VmRSS, status.VmHWM}, fmt.Sprint(status.PID)}
			}
		}
		return samples
	}
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, member := range s.tracker.getLeaderStatus().Members {
		group.Go(func() {
			if metrics, err := s.tracker.fetchMetrics(member.HTTPAddress); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[member.NodeID] = metrics.processSample
			}
		})
	}
	group.Wait()
	return samples
}

// nodeMetrics is one scrape of a node. Its counts are totals since the start of the process.
type nodeMetrics struct {
	processSample
	time        time.Time
	isLeader    bool
	stages      map[string]stageHistogram
	hostSeconds map[string]float64 // By mode.
}

func (t *leaderTracker) fetchMetrics(address string) (nodeMetrics, error) {
	ctx, cancel := context.WithTimeout(t.ctx, metricsTimeout)
	defer cancel()
	document, err := t.fetchDocument(ctx, url.URL{Host: address, Path: "/metrics"})
	if err != nil {
		return nodeMetrics{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(document))
	getValue := func(name string) (value float64) {
		for _, metric := range families[name].GetMetric() {
			value += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return value
	}
	metrics := nodeMetrics{
		processSample: processSample{
			NodeUsage{CPUSeconds: getValue("process_cpu_seconds_total"), PeakRSSBytes: uint64(getValue("process_resident_memory_bytes"))},
			fmt.Sprint(address, " ", getValue("process_start_time_seconds")),
		},
		time: time.Now(), isLeader: getValue("quorate_is_leader") > 0, stages: map[string]stageHistogram{}, hostSeconds: map[string]float64{},
	}
	for _, metric := range families["quorate_stage_duration_seconds"].GetMetric() {
		histogram := stageHistogram{map[float64]float64{math.Inf(1): float64(metric.GetHistogram().GetSampleCount())}, metric.GetHistogram().GetSampleSum()}
		for _, bucket := range metric.GetHistogram().GetBucket() {
			histogram.counts[bucket.GetUpperBound()] = float64(bucket.GetCumulativeCount())
		}
		for _, label := range metric.GetLabel() {
			metrics.stages[label.GetValue()] = histogram
		}
	}
	for _, metric := range families["quorate_host_cpu_seconds_total"].GetMetric() {
		for _, label := range metric.GetLabel() {
			metrics.hostSeconds[label.GetValue()] = metric.GetCounter().GetValue()
		}
	}
	return metrics, err
}

// fetchDocument gets location, which has no scheme or credentials, from a node's HTTP interface.
func (t *leaderTracker) fetchDocument(ctx context.Context, location url.URL) ([]byte, error) {
	options := t.clientOptions
	location.Scheme = "http"
	if options.TLSConfig != nil {
		location.Scheme = "https"
	}
	if options.Password != "" {
		location.User = url.UserPassword(options.User, options.Password)
	}
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: options.TLSConfig, DisableKeepAlives: true}}
	response, err := httpClient.Do((&http.Request{URL: &location}).WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	document, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return nil, errors.Join(fmt.Errorf("get %s: HTTP status %s", location.Redacted(), response.Status), err)
	}
	return document, nil
}
