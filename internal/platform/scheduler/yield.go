package scheduler

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

// yieldedTimeDivisor gives bulk work at least one part of a processor for each yieldedTimeDivisor that it yields.
const yieldedTimeDivisor = 3

// nextYieldTime is the monotonic time before which YieldProcessor does nothing.
var nextYieldTime atomic.Int64

// YieldProcessor lets any thread run that waits for the caller's processor. Bulk work calls it about every 100 µs,
// because a request would otherwise wait for the rest of a time slice, which is up to 3 ms.
func YieldProcessor() {
	startTime := timeutil.ReadMonotonicClock()
	if int64(startTime) < nextYieldTime.Load() {
		return
	}
	_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
	if endTime := timeutil.ReadMonotonicClock(); endTime-startTime > minLongYieldTime {
		nextYieldTime.Store(int64(endTime + min(endTime-startTime, 10*time.Millisecond)/yieldedTimeDivisor))
	}
}
