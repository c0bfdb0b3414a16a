// Package vmgeneration detects that the virtual machine was restored from a snapshot with its memory. It reads the
// generation counter of the VMClock device, which the hypervisor changes before the machine resumes.
package vmgeneration

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These describe struct vmclock_abi of Linux.
const (
	magic         = "VCLK"
	flagsOffset   = 24
	counterOffset = 104
	counterFlag   = 1 << 8
)

// ErrChanged ends a process whose memory may have been rolled back.
var ErrChanged = errors.New("the virtual machine was restored from a snapshot; start the node again, which then counts as a reboot")

// Generation is a value of the counter. The zero Generation, that of a host without the counter, never changes.
type Generation struct {
	counter *atomic.Uint64
	value   uint64
}

// GetInitial returns the host's generation at the first call.
var GetInitial = sync.OnceValue(func() Generation { return Open("/dev/vmclock0") })

// Open maps the device at path for the life of the process. It returns the zero Generation if that has no readable counter.
func Open(path string) Generation {
	device, err := os.Open(path)
	if err != nil {
		return Generation{}
	}
	defer device.Close()
	page, err := unix.Mmap(int(device.Fd()), 0, os.Getpagesize(), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return Generation{}
	}
	if string(page[:len(magic)]) != magic || binary.LittleEndian.Uint64(page[flagsOffset:])&counterFlag == 0 {
		_ = unix.Munmap(page) // It fails only for an invalid range.
		return Generation{}
	}
	counter := (*atomic.Uint64)(unsafe.Pointer(&page[counterOffset]))
	return Generation{counter, counter.Load()}
}

// HasChanged reports whether the machine was restored since Open. It makes no system call.
func (g Generation) HasChanged() bool { return g.counter != nil && g.counter.Load() != g.value }

// QualifyBootID returns a different ID for each generation of the boot with bootID.
func (g Generation) QualifyBootID(bootID string) string {
	if g.value == 0 {
		return bootID
	}
	return fmt.Sprintf("%s/%d", bootID, g.value)
}
