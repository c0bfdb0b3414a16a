package generator

import (
	"cmp"
	"math"
	"runtime"
	"unsafe"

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

// CountPollingThreads returns the number of threads that would poll in a run with o.
func (o Options) CountPollingThreads() int {
	if o.chooseThreads(countProcessors()); o.Pacing != PacingPoll {
		return 0
	}
	return o.ThreadCount
}

// moveToProcessor moves the calling thread, which then stays there while it does not sleep. A lasting
// affinity would require locking the goroutine to the thread. Errors only cost accuracy, and are ignored.
func moveToProcessor(processor uint64) {
	var current uint32
	if _, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0); uint64(current) == processor {
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allowed, selected unix.CPUSet
	if selected.Set(int(processor)); unix.SchedGetaffinity(0, &allowed) == nil {
		_ = unix.SchedSetaffinity(0, &selected)
		_ = unix.SchedSetaffinity(0, &allowed)
	}
}
