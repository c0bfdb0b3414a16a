package memory

import (
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// HugePageBytes is the size of a transparent huge page.
const HugePageBytes = 2 << 20

// MapHugePages returns zeroed memory outside the Go heap, in transparent huge pages if the kernel has them.
// The first touch of each takes 10 ms if a hypervisor has yet to provide the memory, so a background
// goroutine should call PopulatePages first (journal/decisions/first-touch.md).
func MapHugePages(sizeBytes int) ([]byte, error) {
	mapping, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err == nil {
		_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // It is only advice.
	}
	return mapping, err
}

// PopulatePages takes the page faults of pages, which others may be writing, and changes no content.
// Unlike MADV_POPULATE_WRITE, it blocks no mmap or mprotect call on other mappings.
func PopulatePages(pages []byte) {
	for offset := 0; offset < len(pages); offset += os.Getpagesize() {
		atomic.AddUint32((*uint32)(unsafe.Pointer(&pages[offset])), 0)
	}
}
