package eventloop

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/timeutil"
)

const (
	// limitedProcessorCount processors serve about twice the rated load.
	limitedProcessorCount = 12
	// minGovernedProcessorCount is the processor count below which the limit gains nothing.
	minGovernedProcessorCount = 17
	sampleInterval            = 10 * time.Millisecond
	// The limit ends after this many consecutive samples with goroutines waiting for a processor.
	saturatedSampleCount = 40
	// The limit returns after a usageWindow in which the process used less than maxLimitedUsage processors.
	usageWindow     = 3 * time.Second
	maxLimitedUsage = 0.9 * limitedProcessorCount
)

// isLimited is true while the process runs on limitedProcessorCount processors and without loops.
var isLimited atomic.Bool

// loadSample is the state of the process at one moment.
type loadSample struct {
	takenAt       time.Time
	cpuTime       time.Duration
	runnableCount uint64
}

// governor decides from load samples whether the limit applies.
type governor struct {
	isLimited      bool
	saturatedCount int
	windowStart    loadSample // Valid while the limit does not apply.
}

// RunGovernor limits a process with many processors to a few, without loops, whenever those keep up.
// Their threads seldom sleep, so requests wait for fewer wakeups. It lifts the limit when ctx ends.
// journal/processor-limit.md has the measurements.
func RunGovernor(ctx context.Context) {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount < minGovernedProcessorCount {
		return
	}
	getLoops() // Their number must follow from all processors.
	defer setLimit(false, processorCount)
	for g := (governor{isLimited: true}); timeutil.Sleep(ctx, sampleInterval); {
		g.observeLoad(takeLoadSample())
		setLimit(g.isLimited, processorCount)
	}
}

func setLimit(shouldLimit bool, processorCount int) {
	if isLimited.Load() == shouldLimit {
		return
	}
	if shouldLimit {
		processorCount = limitedProcessorCount
	}
	runtime.GOMAXPROCS(processorCount)
	isLimited.Store(shouldLimit)
}

func takeLoadSample() loadSample {
	runnable := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(runnable)
	var cpuTime unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime) // It fails only for an invalid clock.
	return loadSample{time.Now(), time.Duration(cpuTime.Nano()), runnable[0].Value.Uint64()}
}

// observeLoad detects saturation by the run queue, because CPU time excludes what a hypervisor takes.
func (g *governor) observeLoad(sample loadSample) {
	if g.isLimited {
		if g.saturatedCount++; sample.runnableCount == 0 {
			g.saturatedCount = 0
		} else if g.saturatedCount == saturatedSampleCount {
			*g = governor{windowStart: sample}
		}
	} else if elapsed := sample.takenAt.Sub(g.windowStart.takenAt); elapsed >= usageWindow {
		usage := (sample.cpuTime - g.windowStart.cpuTime).Seconds() / elapsed.Seconds()
		*g = governor{isLimited: usage < maxLimitedUsage, windowStart: sample}
	}
}
