package vector

import (
	"runtime"
	"sync"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

const (
	// yieldInterval is the longest that a short request waits for the processor of a worker.
	yieldInterval = 100 * time.Microsecond
	// permitInterval is how long a worker keeps its permit.
	permitInterval = 2 * time.Millisecond
)

// permits limits the running workers of all queries to the number of processors. Waiting workers get one in turn.
var permits = sync.OnceValue(func() chan struct{} { return make(chan struct{}, scheduler.GetProcessorCount()) })

// pacer shares the processors between one worker, those of other queries, and short requests.
type pacer struct {
	hasPermit bool
	// The times are those of the monotonic clock.
	yieldTime, permitEndTime time.Duration
}

// start obtains a permit unless isDone.
func (p *pacer) start(isDone func() bool) bool {
	if isDone() {
		return false
	}
	if !p.hasPermit {
		permits() <- struct{}{}
		p.hasPermit, p.permitEndTime = true, timeutil.ReadMonotonicClock()+permitInterval
	}
	return true
}

func (p *pacer) stop() {
	if p.hasPermit {
		<-permits()
		p.hasPermit = false
	}
}

// yield reports whether it was time to let others run.
func (p *pacer) yield() bool {
	now := timeutil.ReadMonotonicClock()
	if now < p.yieldTime {
		return false
	}
	if p.hasPermit && now > p.permitEndTime {
		p.stop()
		p.start(func() bool { return false })
	}
	runtime.Gosched()
	scheduler.YieldProcessor()
	p.yieldTime = timeutil.ReadMonotonicClock() + yieldInterval
	return true
}
