package filesystem

import (
	"fmt"
	"log/slog"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readQueueDepth and readQueueBytes bound what one caller has in the device's queue, ahead of the log's writes.
	readQueueDepth = 64
	readQueueBytes = 2 * MaxRangeBytes
	// maxReadQueueCount bounds the queues of the process. They are never destroyed, because that is slow.
	maxReadQueueCount = 32
)

// controlBlock is struct iocb of linux/aio_abi.h. Its zero operation is a read.
type controlBlock struct {
	index                 uint64
	_                     [3]uint32
	descriptor            uint32
	buffer, length, start uint64
	_                     [2]uint64
}

// completion is struct io_event.
type completion struct {
	index, _     uint64
	readCount, _ int64
}

// readQueue is a context of Linux's asynchronous I/O, which container runtimes permit, unlike io_uring.
type readQueue struct {
	context uintptr
	buffer  []byte // It is outside the Go heap.

	blocks      [readQueueDepth]controlBlock
	pointers    [readQueueDepth]*controlBlock
	completions [readQueueDepth]completion
	// contents holds the requested part of each aligned read, and minReadCounts the end of that part.
	contents      [readQueueDepth][]byte
	minReadCounts [readQueueDepth]int64
}

var readQueues struct {
	mutex        sync.Mutex
	idle         []*readQueue
	createdCount int
	// retryAt follows a failure of newReadQueue. The host's limit, fs.aio-max-nr, is shared with other processes.
	retryAt time.Time
}

// acquireReadQueue returns nil if no queue is available.
func acquireReadQueue() *readQueue {
	readQueues.mutex.Lock()
	defer readQueues.mutex.Unlock()
	if last := len(readQueues.idle) - 1; last >= 0 {
		queue := readQueues.idle[last]
		readQueues.idle = readQueues.idle[:last]
		return queue
	}
	if readQueues.createdCount == maxReadQueueCount || time.Now().Before(readQueues.retryAt) {
		return nil
	}
	queue, err := newReadQueue()
	if err != nil {
		if readQueues.retryAt.IsZero() {
			slog.Warn("asynchronous reads are unavailable, so reads of several pages are slower; check fs.aio-max-nr", "error", err)
		}
		readQueues.retryAt = time.Now().Add(time.Minute)
		return nil
	}
	readQueues.createdCount++
	return queue
}

func newReadQueue() (*readQueue, error) {
	buffer, err := unix.Mmap(-1, 0, readQueueBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, err
	}
	q := &readQueue{buffer: buffer}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, readQueueDepth, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		_ = unix.Munmap(buffer)
		return nil, errno
	}
	return q, nil
}

func (q *readQueue) release() {
	readQueues.mutex.Lock()
	defer readQueues.mutex.Unlock()
	readQueues.idle = append(readQueues.idle, q)
}

// submitReads starts a prefix of ranges with one notification of the device, and returns its length.
func (q *readQueue) submitReads(ranges []Range) int {
	directHandleMutex.RLock()
	defer directHandleMutex.RUnlock()
	count, unused := 0, q.buffer
	for _, next := range ranges[:min(len(ranges), readQueueDepth)] {
		handle := getDirectHandle(next.File)
		if handle == nil {
			break
		}
		start := next.Start & -handle.alignment
		length := (next.End - start + handle.alignment - 1) & -handle.alignment
		if length > int64(len(unused)) {
			break
		}
		q.blocks[count] = controlBlock{
			index: uint64(count), descriptor: uint32(handle.descriptor),
			buffer: uint64(uintptr(unsafe.Pointer(&unused[0]))), length: uint64(length), start: uint64(start),
		}
		q.pointers[count], q.contents[count], q.minReadCounts[count] = &q.blocks[count], unused[next.Start-start:next.End-start], next.End-start
		count, unused = count+1, unused[(length+maxAlignment-1)&-maxAlignment:]
	}
	submittedCount, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, uintptr(count), uintptr(unsafe.Pointer(&q.pointers)))
	if errno != 0 {
		return 0
	}
	return int(submittedCount)
}

// waitForReads returns the content of each submitted range, or nil if its read failed or was short.
func (q *readQueue) waitForReads(submittedCount int) [][]byte {
	for remainingCount := uintptr(submittedCount); remainingCount > 0; {
		count, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, q.context, remainingCount, remainingCount, uintptr(unsafe.Pointer(&q.completions)), 0, 0)
		if errno == unix.EINTR {
			continue
		}
		if errno != 0 {
			panic(fmt.Sprintf("wait for %d direct reads: %v", remainingCount, errno))
		}
		for _, completed := range q.completions[:count] {
			if completed.readCount < q.minReadCounts[completed.index] {
				q.contents[completed.index] = nil
			}
		}
		remainingCount -= count
	}
	return q.contents[:submittedCount]
}
