package cpucache

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// HugePageBytes is the size of a transparent huge page.
const HugePageBytes = 2 << 20

// UseHugePages asks the kernel for transparent huge pages, which cut the TLB misses of random
// accesses to values. Call it before their first use.
func UseHugePages[Value any](values []Value) {
	start := unsafe.Pointer(unsafe.SliceData(values))
	content := unsafe.Slice((*byte)(start), uintptr(len(values))*unsafe.Sizeof(values[0]))
	if padding := int(-uintptr(start) % HugePageBytes); padding+HugePageBytes <= len(content) {
		_ = unix.Madvise(content[padding:], unix.MADV_HUGEPAGE) // It is only advice.
	}
}
