package generator

import (
	"cmp"
	"math"
	"runtime"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/workload"
)

// The values of Options.Pacing. journal/load-generator.md compares them.
const (
	// PacingSleep lets a thread sleep until a request is due. Waking a virtual processor can take milliseconds.
	PacingSleep = "sleep"
	// PacingPoll avoids that delay, and takes a whole processor for each thread.
	PacingPoll = "poll"
)

const (
	// pollingThreadRate, in requests per second, leaves a thread the capacity to send the backlog of a fault.
	pollingThreadRate = 12_000
	// Below these values, polling is not the default.
	minimumPollingRate, minimumPollingProcessors = 4000, 12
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
	pollingCount := cmp.Or(o.ThreadCount, int(math.Ceil(o.Rate/pollingThreadRate)))
	if o.Rate >= minimumPollingRate && processorCount >= minimumPollingProcessors && pollingCount <= threadCount {
		o.Pacing = cmp.Or(o.Pacing, PacingPoll)
	}
	if o.Pacing = cmp.Or(o.Pacing, PacingSleep); o.Pacing == PacingPoll && o.Rate > 0 {
		threadCount = min(threadCount, pollingCount)
	}
	o.ThreadCount = min(cmp.Or(o.ThreadCount, threadCount), o.ConnectionCount/len(o.listRouters()))
}
