package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// loopEighths is the share of the processors that loops may use. The rest replicate and apply.
	loopEighths = 5
	// maxLoopCount cannot exceed the bits of Event.waitingLoops.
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
	for index := range min(max(runtime.GOMAXPROCS(0)*loopEighths/8, 1), maxLoopCount) {
		started, err := newLoop(index)
		if err != nil {
			break
		}
		loops = append(loops, started)
	}
	go runWatchdog(loops)
	return loops
})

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
