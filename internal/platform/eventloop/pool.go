package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Loops use 7/8 of the processors up to saturatingLoopCount, and never less than 5/8. The rest
	// replicate and apply.
	saturatingLoopCount = 20
	// maxLoopCount cannot exceed the bits of scheduling.Event.waitingLoops.
	maxLoopCount = 64
	// A task that runs through a whole interval loses its loop. The longer interval applies while
	// no task has run.
	busyWatchdogInterval = time.Millisecond
	idleWatchdogInterval = 10 * time.Millisecond
)

var attachmentCount atomic.Uint32

// getLoops starts the loops of the process, which like the runtime's own poller never stop. If the
// process is out of descriptors there are fewer loops, or none.
var getLoops = sync.OnceValue(func() (loops []*loop) {
	for index := range computeLoopCount(runtime.GOMAXPROCS(0)) {
		started, err := newLoop(index)
		if err != nil {
			break
		}
		loops = append(loops, started)
	}
	go runWatchdog(loops)
	return loops
})

func computeLoopCount(processorCount int) int {
	return min(max(1, min(processorCount*7/8, saturatingLoopCount), processorCount*5/8), maxLoopCount)
}

// chooseLoop returns the loops in rotation, or nil if there is none.
func chooseLoop() *loop {
	loops := getLoops()
	if len(loops) == 0 {
		return nil
	}
	return loops[attachmentCount.Add(1)%uint32(len(loops))]
}

func runWatchdog(loops []*loop) {
	lastSteps := make([]uint64, len(loops))
	for {
		interval := idleWatchdogInterval
		for index, l := range loops {
			step := l.step.Load()
			if step != lastSteps[index] || step%2 == 1 {
				interval = busyWatchdogInterval
			}
			if step == lastSteps[index] && step%2 == 1 && l.step.CompareAndSwap(step, step+1) {
				go l.drive()
			}
			lastSteps[index] = step
		}
		time.Sleep(interval)
	}
}
