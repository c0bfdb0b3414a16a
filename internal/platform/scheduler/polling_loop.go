package scheduler

import (
	"time"
	_ "unsafe" // For go:linkname.

	"golang.org/x/sys/unix"

	"quorate/internal/platform/timeutil"
)

// timeSliceRenewalInterval is below the 10 ms after which the runtime preempts a goroutine.
const timeSliceRenewalInterval = 4 * time.Millisecond

// yieldSlot runs the goroutines and timers of the caller's slot in Go's scheduler. Unlike
// runtime.Gosched, it wakes no thread. The runtime keeps this function for such uses (go.dev/issue/67401).
//
//go:linkname yieldSlot runtime.goyield
func yieldSlot()

// yieldProcessor lets any thread run that the kernel has queued behind the polling one.
func yieldProcessor() {
	unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
}

// PollingLoop is the state of a goroutine that rarely sleeps. The runtime would preempt it in the middle of
// its work, and it would often continue on a thread that has to wake first. The zero value is ready for use.
type PollingLoop struct{ timeSliceStartTime time.Duration }

// RenewTimeSlice keeps a busy goroutine on its thread. now is from any monotonic clock.
func (l *PollingLoop) RenewTimeSlice(now time.Duration) {
	if now-l.timeSliceStartTime >= timeSliceRenewalInterval {
		l.timeSliceStartTime = now
		yieldSlot()
	}
}

// Yield follows a poll that found nothing. now is from any monotonic clock.
func (l *PollingLoop) Yield(now time.Duration) {
	l.RenewTimeSlice(now)
	yieldProcessor()
}

// PollUntil spares an ordinary goroutine a sleep. It returns once isReady does so, the workers would stop
// polling, or pollingTime has passed.
func (l *PollingLoop) PollUntil(isReady func() bool) {
	startTime := timeutil.ReadMonotonicClock()
	for now := startTime; !isReady() && now-startTime < pollingTime && sharedPool.shouldPoll(now); now = timeutil.ReadMonotonicClock() {
		l.Yield(now)
	}
}
