package filesystem

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

// MaxRangeBytes limits the length of a Range.
const MaxRangeBytes = 256 << 10

// maxAlignment is the alignment of direct reads if the kernel does not report one.
const maxAlignment = 4096

// Range is the part of File from Start to End.
type Range struct {
	File       File
	Start, End int64
}

// directHandle is a second descriptor of a file, with O_DIRECT. It is opened on first use.
type directHandle struct {
	once       sync.Once
	descriptor int
	alignment  int64 // It is 0 unless descriptor is open.
}

// directHandleMutex keeps every directHandle open while reads are being submitted.
var directHandleMutex sync.RWMutex

// getDirectHandle returns nil if file does not support direct reads. The caller holds directHandleMutex.
func getDirectHandle(file File) *directHandle {
	f, isOS := file.(*osFile)
	if !isOS {
		return nil
	}
	if f.direct.once.Do(func() { f.direct.open(f.descriptor) }); f.direct.alignment == 0 {
		return nil
	}
	return &f.direct
}

func (h *directHandle) open(bufferedDescriptor int) {
	descriptor, err := unix.Open(fmt.Sprint("/proc/self/fd/", bufferedDescriptor), unix.O_RDONLY|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	h.descriptor, h.alignment = descriptor, maxAlignment
	var status unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) == nil && status.Dio_offset_align > 0 {
		h.alignment = int64(min(max(status.Dio_offset_align, status.Dio_mem_align), maxAlignment))
	}
}

func (h *directHandle) close() {
	if h.once.Do(func() {}); h.descriptor == 0 {
		return
	}
	directHandleMutex.Lock()
	defer directHandleMutex.Unlock()
	if h.alignment != 0 {
		h.alignment = 0
		_ = unix.Close(h.descriptor) // It has written nothing.
	}
}

// ReadDirect reads ranges concurrently and bypasses the kernel's cache. It calls visit in ascending order
// with the content of each range that it could read whole, which is valid during the call. It returns the
// length of the prefix of ranges that it attempted: the others lack support from the kernel or their file.
func ReadDirect(ranges []Range, visit func(index int, content []byte)) (attemptedCount int) {
	queue := acquireReadQueue()
	if queue == nil {
		return 0
	}
	defer queue.release()
	for attemptedCount < len(ranges) {
		submittedCount := queue.submitReads(ranges[attemptedCount:])
		if submittedCount == 0 {
			break
		}
		for index, content := range queue.waitForReads(submittedCount) {
			if content != nil {
				visit(attemptedCount+index, content)
			}
		}
		attemptedCount += submittedCount
	}
	return attemptedCount
}
