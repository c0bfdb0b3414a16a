package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// stagePeriod separates the scrapes of the nodes' metrics. A process that stops loses up to one period.
const stagePeriod = 2 * time.Second

// Stage summarizes one stage of the requests, from the nodes' metric quorate_stage_duration_seconds.
// Times are in milliseconds, and percentiles are interpolated in buckets that are 50% wide.
type Stage struct {
	Name string `json:"name"`
	// Role is "leader" or "follower", which includes learners.
	Role      string             `json:"role"`
	PerSecond float64            `json:"per_second"`
	Mean      float64            `json:"mean_ms"`
	P50       float64            `json:"p50_ms"`
	P99       float64            `json:"p99_ms"`
	P99ByNode map[string]float64 `json:"p99_ms_by_node"`
}

// HostUsage is the use of a node's machine, in seconds per second.
type HostUsage struct {
	BusyCores   float64 `json:"busy_cores"`
	StolenCores float64 `json:"stolen_cores"`
	IdleCores   float64 `json:"idle_cores"`
}

// stageHistogram holds cumulative counts by upper bound in seconds. The last bound is infinite.
type stageHistogram struct {
	counts  map[float64]float64
	seconds float64
}

func (h *stageHistogram) addMultiple(other stageHistogram, factor float64) {
	if h.counts == nil {
		h.counts = map[float64]float64{}
	}
	for bound, count := range other.counts {
		h.counts[bound] += factor * count
	}
	h.seconds += factor * other.seconds
}

func (h *stageHistogram) getCount() float64 { return h.counts[math.Inf(1)] }

func (h *stageHistogram) findQuantile(quantile float64) (milliseconds float64) {
	var lowerBound, lowerCount float64
	for _, bound := range slices.Sorted(maps.Keys(h.counts)) {
		if rank, count := quantile*h.getCount(), h.counts[bound]; count >= rank && !math.IsInf(bound, 1) {
			return 1000 * (lowerBound + (bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		} else if count < rank {
			lowerBound, lowerCount = bound, count
		}
	}
	return 1000 * lowerBound
}

type stageKey struct{ name, role, nodeID string }

// stageMonitor accumulates the differences between consecutive scrapes of each process.
type stageMonitor struct {
	mutex    sync.Mutex
	previous map[string]nodeMetrics // By node ID.
	stages   map[stageKey]*stageHistogram
	// hostSeconds has the CPU time of each node's machine by mode, and hostPeriods the time that it covers.
	hostSeconds map[string]map[string]float64
	hostPeriods map[string]time.Duration
}

// monitorStages samples until ctx ends.
func (s *session) monitorStages(ctx context.Context) ([]Stage, map[string]HostUsage) {
	if s.tracker == nil {
		return nil, nil
	}
	monitor := &stageMonitor{
		previous: map[string]nodeMetrics{}, stages: map[stageKey]*stageHistogram{},
		hostSeconds: map[string]map[string]float64{}, hostPeriods: map[string]time.Duration{},
	}
	scrapeMembers := func() {
		var group sync.WaitGroup
		defer group.Wait()
		for _, member := range s.tracker.getLeaderStatus().Members {
			group.Go(func() {
				if metrics, err := s.tracker.fetchMetrics(member.HTTPAddress); err == nil {
					monitor.addScrape(member.NodeID, metrics)
				}
			})
		}
	}
	for end := time.Duration(0); s.load.WaitUntil(ctx, end) == nil; end += stagePeriod {
		scrapeMembers()
	}
	scrapeMembers()
	if s.cluster != nil {
		clear(monitor.hostSeconds)
	}
	return monitor.summarizeStages(s.load.GetElapsed()), monitor.summarizeHosts()
}

func (m *stageMonitor) addScrape(nodeID string, current nodeMetrics) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	previous, found := m.previous[nodeID]
	if m.previous[nodeID] = current; !found {
		return
	}
	if previous.identity != current.identity { // All counts of a new process belong to the measurement.
		previous = nodeMetrics{}
	} else {
		m.addHostPeriod(nodeID, previous, current)
	}
	for name, histogram := range current.stages {
		key := stageKey{name, map[bool]string{true: "leader", false: "follower"}[current.isLeader], nodeID}
		m.stages[key] = cmp.Or(m.stages[key], &stageHistogram{})
		m.stages[key].addMultiple(histogram, 1)
		m.stages[key].addMultiple(previous.stages[name], -1)
	}
}

func (m *stageMonitor) addHostPeriod(nodeID string, previous, current nodeMetrics) {
	for mode, seconds := range current.hostSeconds {
		if m.hostSeconds[nodeID] == nil {
			m.hostSeconds[nodeID] = map[string]float64{}
		}
		m.hostSeconds[nodeID][mode] += seconds - previous.hostSeconds[mode]
	}
	m.hostPeriods[nodeID] += current.time.Sub(previous.time)
}

func (m *stageMonitor) summarizeHosts() map[string]HostUsage {
	hosts := map[string]HostUsage{}
	for nodeID, seconds := range m.hostSeconds {
		period := m.hostPeriods[nodeID].Seconds()
		hosts[nodeID] = HostUsage{seconds["busy"] / period, seconds["stolen"] / period, seconds["idle"] / period}
	}
	return hosts
}

// summarizeStages omits the stages that occurred less than once a second.
func (m *stageMonitor) summarizeStages(elapsed time.Duration) (stages []Stage) {
	totals, p99s := map[stageKey]*stageHistogram{}, map[stageKey]map[string]float64{}
	for key, histogram := range m.stages {
		row := stageKey{name: key.name, role: key.role}
		if totals[row] == nil {
			totals[row], p99s[row] = &stageHistogram{}, map[string]float64{}
		}
		if totals[row].addMultiple(*histogram, 1); histogram.getCount() > 0 {
			p99s[row][key.nodeID] = histogram.findQuantile(0.99)
		}
	}
	for row, total := range totals {
		if count := total.getCount(); count >= elapsed.Seconds() {
			stages = append(stages, Stage{
				row.name, row.role, count / elapsed.Seconds(), 1000 * total.seconds / count, total.findQuantile(0.5), total.findQuantile(0.99), p99s[row],
			})
		}
	}
	slices.SortFunc(stages, func(a, b Stage) int { return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(a.Name, b.Name)) })
	return stages
}

func (m Measurement) writeStages(output io.Writer) {
	if len(m.Stages) == 0 {
		return
	}
	nodeIDs, table := slices.Sorted(maps.Keys(m.Resources.Nodes)), newTable(output)
	fmt.Fprint(table, "  stage (ms)\ton\t/s\tmean\tp50\tp99")
	for _, nodeID := range nodeIDs {
		fmt.Fprintf(table, "\t%s p99", nodeID)
	}
	for _, stage := range m.Stages {
		fmt.Fprintf(table, "\n  %s\t%s\t%.0f\t%.2f\t%.2f\t%.2f", stage.Name, stage.Role, stage.PerSecond, stage.Mean, stage.P50, stage.P99)
		for _, nodeID := range nodeIDs {
			if p99, found := stage.P99ByNode[nodeID]; found {
				fmt.Fprintf(table, "\t%.2f", p99)
			} else {
				fmt.Fprint(table, "\t-")
			}
		}
	}
	fmt.Fprintln(table)
	table.Flush()
	for _, nodeID := range slices.Sorted(maps.Keys(m.Hosts)) {
		host := m.Hosts[nodeID]
		fmt.Fprintf(output, "  machine of %s: %.1f cores busy, %.1f stolen, %.1f idle\n", nodeID, host.BusyCores, host.StolenCores, host.IdleCores)
	}
}
