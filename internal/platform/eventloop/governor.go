package eventloop

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	// limitedProcessorCount processors serve about twice the rated load.
	limitedProcessorCount = 12
	// minGovernedProcessorCount is the lowest processor count at which a gain was measured.
	minGovernedProcessorCount = 8
	sampleInterval            = 10 * time.Millisecond
	// The limit ends after this many consecutive samples with goroutines waiting for a processor.
	saturatedSampleCount = 40
	// The limit returns after a usageWindow in which the process used less than both of these shares.
	usageWindow       = 3 * time.Second
	limitedUsageShare = 0.9 // Of limitedProcessorCount.
	totalUsageShare   = 0.7 // Of all processors.
)

// smallNodeLoopsVariable turns the loops on below minGovernedProcessorCount. On three processors they gain
// about 4% at saturation but double the p99 at the rated load (journal/tuned-mechanisms.md). Set it only
// to test the loops on a small machine.
const smallNodeLoopsVariable = "QUORATE_SMALL_NODE_LOOPS"

// isLimited is true while the process runs on at most limitedProcessorCount processors, without loops.
var isLimited atomic.Bool

// loadSample is the state of the process at one moment.
type loadSample struct {
	takenAt       time.Time
	cpuTime       time.Duration
	runnableCount uint64
}

// governor decides from load samples whether the limit applies.
type governor struct {
	processorCount int
	isLimited      bool
	saturatedCount int
	windowStart    loadSample // Valid while the limit does not apply.
}

// RunGovernor limits the process to a few processors, without loops, whenever those keep up.
// Their threads seldom sleep, so requests wait for fewer wakeups. It lifts the limit when ctx ends.
// journal/processor-limit.md has the measurements.
func RunGovernor(ctx context.Context) {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount < minGovernedProcessorCount {
		isLimited.Store(os.Getenv(smallNodeLoopsVariable) == "")
		return
	}
	getLoops() // Their number must follow from all processors.
	defer setLimit(false, processorCount)
	for g := (governor{processorCount: processorCount, isLimited: true}); timeutil.Sleep(ctx, sampleInterval); {
		g.observeLoad(takeLoadSample())
		setLimit(g.isLimited, processorCount)
	}
}

func setLimit(shouldLimit bool, processorCount int) {
	if isLimited.Load() == shouldLimit {
		return
	}
	if shouldLimit {
		processorCount = min(processorCount, limitedProcessorCount)
	}
	runtime.GOMAXPROCS(processorCount)
	isLimited.Store(shouldLimit)
}

func takeLoadSample() loadSample {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	return loadSample{time.Now(), timeutil.GetProcessCPUTime(), runnable[0].Value.Uint64()}
}

// observeLoad detects saturation by the run queue, because CPU time excludes what a hypervisor takes.
func (g *governor) observeLoad(sample loadSample) {
	if g.isLimited {
		if g.saturatedCount++; sample.runnableCount == 0 {
			g.saturatedCount = 0
		} else if g.saturatedCount == saturatedSampleCount {
			g.isLimited, g.saturatedCount, g.windowStart = false, 0, sample
		}
	} else if elapsed := sample.takenAt.Sub(g.windowStart.takenAt); elapsed >= usageWindow {
		usage := (sample.cpuTime - g.windowStart.cpuTime).Seconds() / elapsed.Seconds()
		g.isLimited = usage < min(limitedUsageShare*limitedProcessorCount, totalUsageShare*float64(g.processorCount))
		g.windowStart = sample
	}
}
