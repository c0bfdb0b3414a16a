package scheduler

import (
	"time"
	_ "unsafe" // For go:linkname.
)

// timeSliceRenewalInterval is below the 10 ms after which the runtime preempts a goroutine. A preempted worker
// would stop within a task, and could continue only on a thread that has to wake first.
const timeSliceRenewalInterval = 4 * time.Millisecond

// renewTimeSlice runs the goroutines and timers of the caller's slot in Go's scheduler. Unlike
// runtime.Gosched, it wakes no thread. The runtime keeps this function for such uses (go.dev/issue/67401).
//
//go:linkname renewTimeSlice runtime.goyield
func renewTimeSlice()
