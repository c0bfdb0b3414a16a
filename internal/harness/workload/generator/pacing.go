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
	// PacingSleep lets a thread sleep until a request is due or an answer arrives.
	PacingSleep = "sleep"
	// PacingPoll keeps the threads awake, so that their wakeups are no part of the latency. It is the default of an
	// open loop that needs at most one in processorsPerPollingThread processors (journal/decisions/generator-pacing.md).
	PacingPoll = "poll"
)

const (
	// The default numbers of round trips per second for each thread.
	sleepingThreadRate, pollingThreadRate = 12_000, 17_000
	processorsPerPollingThread            = 4
)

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
		roundTripRate := o.Rate * o.countRoundTrips()
		neededCount := int(math.Ceil(roundTripRate / pollingThreadRate))
		if o.Pacing == "" && neededCount*processorsPerPollingThread <= processorCount {
			o.Pacing = PacingPoll
		}
		if o.Pacing != PacingPoll {
			neededCount = int(math.Ceil(roundTripRate / sleepingThreadRate))
		}
		threadCount = min(threadCount, neededCount)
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
