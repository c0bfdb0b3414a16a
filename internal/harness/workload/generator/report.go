package generator

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"quorate/internal/harness/workload"
)

const (
	worstWindowSeconds = 10
	// stallResolution limits how often the threads write to the shared time of the last write.
	stallResolution = 250 * time.Microsecond
)

// Sample describes the requests that ended in one period. A failed request is counted in Reads or
// Writes with a latency of at least the timeout.
type Sample struct {
	Reads                  Distribution `json:"reads"`
	Writes                 Distribution `json:"writes"`
	FailureCount           int64        `json:"failures"`
	RetryCount             int64        `json:"retries"`
	AcknowledgedWriteCount int64        `json:"acknowledged_writes"`
	// ConflictCount is the number of attempts of interactive transactions that ended in SQLSTATE
	// 40001 or 40P01, and MaximumConflictCount the largest such number for one transaction.
	ConflictCount        int64 `json:"conflicts"`
	MaximumConflictCount int64 `json:"max_conflicts_of_one_transaction"`
	// WriteStall is the longest time between two consecutive acknowledged writes.
	WriteStall float64 `json:"longest_write_stall_ms"`
	// SchedulingLag is the generator's own delay in sending a request that was due and had a
	// free connection. The latencies include it.
	SchedulingLag Distribution `json:"scheduling_lag"`
}

// SuccessCount is the number of requests that were answered.
func (s Sample) SuccessCount() int64 { return s.Reads.Count + s.Writes.Count - s.FailureCount }

// Report is the result of a run. Only WrongAnswers covers the warm-up.
type Report struct {
	Sample
	Seconds float64 `json:"seconds"`
	// Throughput is the number of successful requests per second.
	Throughput    float64 `json:"throughput"`
	WorstReadP99  float64 `json:"worst_10s_read_p99_ms"`
	WorstWriteP99 float64 `json:"worst_10s_write_p99_ms"`
	ThreadCount   int     `json:"threads"`
	Pacing        string  `json:"pacing"`
	// CPUCores is the CPU time of all threads per second, and BusiestThread that of the busiest. Both exclude idle polling.
	CPUCores      float64           `json:"generator_cores"`
	BusiestThread float64           `json:"busiest_thread_utilization"`
	WrongAnswers  workload.Findings `json:"wrong_answers"`
	// AttemptErrors are the reasons for retries and failures.
	AttemptErrors workload.Findings `json:"attempt_errors"`
	// Timeline has one sample for each second. The last second is partial.
	Timeline []Sample `json:"timeline,omitempty"`
}

// period accumulates a Sample.
type period struct {
	reads, writes, lag                  Histogram
	failureCount, retryCount            int64
	acknowledgedWriteCount              int64
	conflictCount, maximumConflictCount int64
	writeStall                          time.Duration
}

func (p *period) addLatency(kind workload.Kind, latency time.Duration) {
	if kind.IsWrite() {
		p.writes.AddDuration(latency)
	} else {
		p.reads.AddDuration(latency)
	}
}

func (p *period) addPeriod(other *period) {
	p.reads.AddHistogram(&other.reads)
	p.writes.AddHistogram(&other.writes)
	p.lag.AddHistogram(&other.lag)
	p.failureCount += other.failureCount
	p.retryCount += other.retryCount
	p.acknowledgedWriteCount += other.acknowledgedWriteCount
	p.conflictCount += other.conflictCount
	p.maximumConflictCount = max(p.maximumConflictCount, other.maximumConflictCount)
	p.writeStall = max(p.writeStall, other.writeStall)
}

func summarizePeriods(periods ...*period) Sample {
	var sum period
	for _, period := range periods {
		sum.addPeriod(period)
	}
	return Sample{
		Reads: sum.reads.GetDistribution(), Writes: sum.writes.GetDistribution(), SchedulingLag: sum.lag.GetDistribution(),
		FailureCount: sum.failureCount, RetryCount: sum.retryCount, WriteStall: ToMilliseconds(sum.writeStall),
		ConflictCount: sum.conflictCount, MaximumConflictCount: sum.maximumConflictCount,
		AcknowledgedWriteCount: sum.acknowledgedWriteCount,
	}
}

// timeline merges the threads' measurements, which each thread hands over once per second.
type timeline struct {
	mutex   sync.Mutex
	seconds []*period
}

func (t *timeline) addPeriod(second int, measured *period) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for len(t.seconds) <= second {
		t.seconds = append(t.seconds, new(period))
	}
	t.seconds[second].addPeriod(measured)
}

// summarizeRange describes the seconds from first up to but not including end.
func (t *timeline) summarizeRange(first, end int) Sample {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return summarizePeriods(t.seconds[min(first, len(t.seconds)):min(end, len(t.seconds))]...)
}

// summarizeSelection describes the seconds for which isSelected returns true.
func (t *timeline) summarizeSelection(isSelected func(second int) bool) (sample Sample, secondCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var selected []*period
	for second, period := range t.seconds {
		if isSelected(second) {
			selected = append(selected, period)
		}
	}
	return summarizePeriods(selected...), len(selected)
}

// buildReport requires that all threads have ended.
func (t *timeline) buildReport(elapsed time.Duration) Report {
	report := Report{Sample: summarizePeriods(t.seconds...), Seconds: elapsed.Seconds()}
	report.Throughput = float64(report.SuccessCount()) / report.Seconds
	for second, period := range t.seconds {
		report.Timeline = append(report.Timeline, summarizePeriods(period))
		if second == 0 || second+worstWindowSeconds <= len(t.seconds) {
			window := t.summarizeRange(second, second+worstWindowSeconds)
			report.WorstReadP99 = max(report.WorstReadP99, window.Reads.P99)
			report.WorstWriteP99 = max(report.WorstWriteP99, window.Writes.P99)
		}
	}
	return report
}

// stallMeter measures the gaps between acknowledged writes across all threads. A gap is overstated
// by at most stallResolution.
type stallMeter struct {
	_          cpu.CacheLinePad
	lastWrite  atomic.Int64
	longestGap atomicMaximum
	_          cpu.CacheLinePad
}

// recordWrite returns the gap that a write at time now ended.
func (s *stallMeter) recordWrite(now time.Duration) time.Duration {
	last := s.lastWrite.Load()
	gap := now - time.Duration(last)
	if gap < stallResolution || !s.lastWrite.CompareAndSwap(last, int64(now)) {
		return 0
	}
	s.longestGap.raiseTo(gap)
	return gap
}

// getOpenGap returns the time since the last acknowledged write.
func (s *stallMeter) getOpenGap(now time.Duration) time.Duration {
	return now - time.Duration(s.lastWrite.Load())
}
