package teardown

import (
	"fmt"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// holderName is the command name of the holder. It omits "quorate", so that pkill spares it.
var holderName = []byte("memory-holder\x00")

// cloneHolder starts a process that shares the address space, closes every file except descriptor
// and exits when a read of descriptor returns. It returns the process ID or a negated error number.
// The process has no stack, so the calling thread must block all signals.
func cloneHolder(descriptor int, name *byte) int

// StartHolder starts the process that shares the address space. It exits when this process does, or
// when stop is called.
func StartHolder() (stop func(), err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, fmt.Errorf("create the pipe of the memory holder: %w", err)
	}
	processID := cloneWithSignalsBlocked(pipe[0])
	unix.Close(pipe[0])
	if processID < 0 {
		unix.Close(pipe[1])
		return nil, fmt.Errorf("start the memory holder: %w", syscall.Errno(-processID))
	}
	return func() {
		unix.Close(pipe[1])
		_, _ = unix.Wait4(processID, nil, 0, nil) // After a failure, init reaps the holder.
	}, nil
}

func cloneWithSignalsBlocked(descriptor int) int {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var allSignals, previousMask unix.Sigset_t
	allSignals.Val[0] = ^uint64(0)
	// These calls fail only for invalid arguments.
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &allSignals, &previousMask)
	processID := cloneHolder(descriptor, &holderName[0])
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &previousMask, nil)
	return processID
}
