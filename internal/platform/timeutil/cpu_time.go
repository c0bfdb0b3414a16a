package timeutil

import (
	"time"

	"golang.org/x/sys/unix"
)

// GetProcessCPUTime returns the CPU time that all threads of this process have used.
func GetProcessCPUTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// GetThreadCPUTime returns the CPU time of the calling thread, to which the caller should be locked.
func GetThreadCPUTime() time.Duration { return readClock(unix.CLOCK_THREAD_CPUTIME_ID) }

func readClock(clockID int32) time.Duration {
	var value unix.Timespec
	_ = unix.ClockGettime(clockID, &value) // It fails only for an invalid clock.
	return time.Duration(value.Nano())
}
