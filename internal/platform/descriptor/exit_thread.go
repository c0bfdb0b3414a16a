package descriptor

import (
	"fmt"
	"math"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// When a process dies, the last of its threads frees the memory, and only afterwards lets go of the descriptors.
// Every socket thus stays open for about 150 ms for each GB of small pages. An exit thread has descriptors of its own
// and is the last, so the other threads close the sockets at once. journal/decisions/teardown.md has the alternatives.
//
// It is the last because of its list of robust futexes, which the kernel walks before the thread leaves the address
// space. Each futex is on an untouched page, so the walk takes milliseconds. None is locked, so it changes nothing.

// robustListLength is ROBUST_LIST_LIMIT of linux/futex.h.
const robustListLength = 2048

// robustListHead is struct robust_list_head of linux/futex.h.
type robustListHead struct{ first, futexOffset, pendingEntry uintptr }

// StartExitThread makes a killed process close its sockets before it frees its memory. The descriptors that
// are open at the call stay open until the very end, so it must precede the first socket and file lock.
func StartExitThread() error {
	time.Sleep(time.Nanosecond) // The runtime opens its poller at the first timer, and every thread needs that.
	result := make(chan error)
	go runExitThread(result)
	return <-result
}

func runExitThread(result chan<- error) {
	runtime.LockOSThread()
	if unix.Gettid() == unix.Getpid() { // /proc shows the descriptors of the first thread, so another must serve.
		defer runtime.UnlockOSThread()
		otherResult := make(chan error)
		go runExitThread(otherResult)
		result <- <-otherResult
		return
	}
	err := prepareExitThread()
	if result <- err; err == nil {
		select {}
	}
}

func prepareExitThread() error {
	// A range without any descriptor only unshares the table. Container runtimes forbid unshare(2).
	if err := unix.CloseRange(math.MaxInt32, math.MaxInt32, unix.CLOSE_RANGE_UNSHARE); err != nil {
		return fmt.Errorf("close_range: %w", err)
	}
	pageBytes := unix.Getpagesize()
	listBytes := robustListLength * pageBytes
	// The mapping has a page for each entry, and then one for each futex. The head follows the first entry.
	mapping, err := unix.Mmap(-1, 0, 2*listBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return fmt.Errorf("mmap: %w", err)
	}
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // It fails only on a kernel without huge pages.
	head := (*robustListHead)(unsafe.Pointer(&mapping[unsafe.Sizeof(uintptr(0))]))
	*head = robustListHead{futexOffset: uintptr(listBytes)}
	link := &head.first
	for offset := 0; offset < listBytes; offset += pageBytes {
		entry := unsafe.Pointer(&mapping[offset])
		*link, link = uintptr(entry), (*uintptr)(entry)
	}
	*link = uintptr(unsafe.Pointer(head))
	if _, _, errno := unix.RawSyscall(unix.SYS_SET_ROBUST_LIST, uintptr(unsafe.Pointer(head)), unsafe.Sizeof(*head), 0); errno != 0 {
		return fmt.Errorf("set_robust_list: %w", errno)
	}
	return nil
}
