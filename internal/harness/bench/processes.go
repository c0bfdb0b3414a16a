package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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
			if sample, err := s.tracker.fetchProcessSample(member.HTTPAddress); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				samples[member.NodeID] = sample
			}
		})
	}
	group.Wait()
	return samples
}

func (t *leaderTracker) fetchProcessSample(address string) (processSample, error) {
	ctx, cancel := context.WithTimeout(t.ctx, metricsTimeout)
	defer cancel()
	document, err := t.fetchDocument(ctx, url.URL{Host: address, Path: "/metrics"})
	if err != nil {
		return processSample{}, err
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(document))
	getValue := func(name string) (value float64) {
		for _, metric := range families[name].GetMetric() {
			value += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
		return value
	}
	return processSample{
		NodeUsage{CPUSeconds: getValue("process_cpu_seconds_total"), PeakRSSBytes: uint64(getValue("process_resident_memory_bytes"))},
		fmt.Sprint(address, " ", getValue("process_start_time_seconds")),
	}, err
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
