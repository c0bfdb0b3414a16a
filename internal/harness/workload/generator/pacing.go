package generator

import (
	"cmp"
	"math"
	"runtime"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/workload"
)

// The values of Options.Pacing.
const (
	// PacingSleep, the default, lets a thread sleep until a request is due.
	PacingSleep = "sleep"
	// PacingPoll takes 0.1 ms off the median latency, but adds milliseconds to the p99 of servers on the
	// same machine (journal/generator-pacing.md). Use it to measure medians.
	PacingPoll = "poll"
)

// threadRate is the default number of requests per second for each thread. More threads sleep for longer and
// wake up later; fewer are slow to send the backlog of a fault.
const threadRate = 12_000

func countProcessors() int {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return runtime.GOMAXPROCS(0)
	}
	return min(allowed.Count(), runtime.GOMAXPROCS(0))
}

// GetDefaultThreadCount returns about a third of the number of processors.
func GetDefaultThreadCount() int { return getThreadLimit(countProcessors()) }

func getThreadLimit(processorCount int) int {
	return min(processorCount/3+1, workload.MaximumSourceCount)
}

// chooseThreads completes Pacing and ThreadCount.
func (o *Options) chooseThreads(processorCount int) {
	threadCount := getThreadLimit(processorCount)
	if o.Rate > 0 {
		threadCount = min(threadCount, int(math.Ceil(o.Rate*o.countRoundTrips()/threadRate)))
	}
	o.Pacing = cmp.Or(o.Pacing, PacingSleep)
	o.ThreadCount = min(cmp.Or(o.ThreadCount, threadCount), o.ConnectionCount/len(o.listRouters()))
}

// countRoundTrips returns the mean number of round trips in a request.
func (o *Options) countRoundTrips() float64 {
	const extraInteractiveRoundTrips = 4
	if o.Mix.Style == workload.StyleAtomic {
		return 1
	}
	return 1 + extraInteractiveRoundTrips*o.Mix.WriteFraction
}
