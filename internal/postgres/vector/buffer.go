package vector

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// The large arrays of a query are outside the Go heap. There they would cause a garbage collection every few hundred
// megabytes, and use up the heap's resident free pages, and either delays all other requests.

const (
	// A smaller array than minBufferBytes is on the heap. Buffers of up to maxSlabBufferBytes share a mapping of slabBytes.
	minBufferBytes, maxSlabBufferBytes, slabBytes = 4 << 10, 512 << 10, 2 << 20
	// idleBufferTime is how long the pool keeps free mappings after the last query.
	idleBufferTime = 3 * time.Second
)

// mapping holds buffers of one size.
type mapping struct {
	content   []byte
	usedCount int
}

type buffer struct {
	content []byte
	mapping *mapping
}

// bufferPool holds the free buffers of all queries.
type bufferPool struct {
	mutex      sync.Mutex
	freeBySize map[int][]buffer
	// idleBytes is the size of the mappings without a used buffer, which no budget includes.
	idleBytes int
	timer     *time.Timer
}

var sharedBuffers = bufferPool{freeBySize: map[int][]buffer{}}

// roundBufferSize has four results between two powers of two.
func roundBufferSize(byteCount int) int {
	step := 1 << max(bits.Len(uint(byteCount))-3, 0)
	return (byteCount + step - 1) / step * step
}

func (p *bufferPool) take(size int) (taken buffer, _ error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.freeBySize[size]) == 0 {
		added, err := mapBuffers(size)
		if err != nil {
			return taken, query.NewError(query.ClassOverloaded, "the operating system refused %d more bytes of memory: %v", size, err)
		}
		for offset := len(added.content)/size*size - size; offset >= 0; offset -= size {
			p.freeBySize[size] = append(p.freeBySize[size], buffer{added.content[offset : offset+size : offset+size], added})
		}
		p.idleBytes += len(added.content)
	}
	free := p.freeBySize[size]
	taken, p.freeBySize[size] = free[len(free)-1], free[:len(free)-1]
	if taken.mapping.usedCount++; taken.mapping.usedCount == 1 {
		p.idleBytes -= len(taken.mapping.content)
	}
	return taken, nil
}

func mapBuffers(size int) (_ *mapping, err error) {
	var content []byte
	switch {
	case size >= memory.HugePageBytes:
		content, err = memory.MapHugePages(size)
	case size <= maxSlabBufferBytes:
		size = slabBytes
		fallthrough
	default:
		content, err = unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	}
	memory.RecordMapping(int64(len(content)))
	return &mapping{content: content}, err
}

func (p *bufferPool) put(freed buffer, maxIdleBytes int) {
	p.mutex.Lock()
	p.freeBySize[len(freed.content)] = append(p.freeBySize[len(freed.content)], freed)
	if freed.mapping.usedCount--; freed.mapping.usedCount == 0 {
		p.idleBytes += len(freed.mapping.content)
	}
	isTooLarge := p.idleBytes > maxIdleBytes
	if p.mutex.Unlock(); isTooLarge {
		p.trim(maxIdleBytes / 2)
	}
}

// trimLater follows each query.
func (p *bufferPool) trimLater() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.timer == nil {
		p.timer = time.AfterFunc(idleBufferTime, func() { p.trim(0) })
	}
	p.timer.Reset(idleBufferTime)
}

// trim returns idle mappings to the kernel until at most keptBytes are left.
func (p *bufferPool) trim(keptBytes int) {
	removed := map[*mapping]bool{}
	p.mutex.Lock()
	for size, free := range p.freeBySize {
		p.freeBySize[size] = slices.DeleteFunc(free, func(b buffer) bool {
			if b.mapping.usedCount == 0 && !removed[b.mapping] && p.idleBytes > keptBytes {
				removed[b.mapping], p.idleBytes = true, p.idleBytes-len(b.mapping.content)
			}
			return removed[b.mapping]
		})
	}
	p.mutex.Unlock()
	for idle := range removed {
		_ = unix.Madvise(idle.content, unix.MADV_DONTNEED) // Unlike munmap, it frees the pages without excluding other mappings' changes.
		if err := unix.Munmap(idle.content); err != nil {
			panic(fmt.Sprintf("unmap %d bytes of buffers: %v", len(idle.content), err))
		}
		memory.RecordMapping(-int64(len(idle.content)))
	}
}

// pointerFree lists the elements that the garbage collector need not see.
type pointerFree interface {
	bool | byte | int32 | uint32 | int64 | uint64 | hashEntry | sortEntry
}

// allocate returns count elements with undefined content, which the caller charges to m. They are valid until free or
// the end of the query.
func allocate[T pointerFree](m *account, count int) []T {
	elementBytes := int(unsafe.Sizeof(*new(T)))
	if count*elementBytes < minBufferBytes {
		return make([]T, count)
	}
	taken, err := sharedBuffers.take(roundBufferSize(count * elementBytes))
	requireSuccess(err)
	start := unsafe.Pointer(&taken.content[0])
	m.buffers.Store(start, taken)
	return unsafe.Slice((*T)(start), len(taken.content)/elementBytes)[:count]
}

func allocateZeros[T pointerFree](m *account, count int) []T {
	elements := allocate[T](m, count)
	clear(elements)
	return elements
}

// free takes a result of allocate with any length, or nil.
func free[T pointerFree](m *account, elements []T) {
	m.freeBuffer(unsafe.Pointer(unsafe.SliceData(elements)))
}

func (m *account) freeBuffer(start unsafe.Pointer) {
	if taken, isFound := m.buffers.LoadAndDelete(start); isFound {
		sharedBuffers.put(taken.(buffer), m.maxIdleBytes)
	}
}

func (m *account) freeAllBuffers() {
	for start := range m.buffers.Range {
		m.freeBuffer(start.(unsafe.Pointer))
	}
	sharedBuffers.trimLater()
}

// grow returns elements with room for count more. It may free them.
func grow[T pointerFree](m *account, elements []T, count int) []T {
	if len(elements)+count <= cap(elements) {
		return elements
	}
	grown := append(allocate[T](m, max(len(elements)+count, 2*cap(elements)))[:0], elements...)
	free(m, elements)
	return grown
}

// extend is grow, and appends zeros up to length.
func extend[T pointerFree](m *account, elements []T, length int) []T {
	elements = grow(m, elements, length-len(elements))
	clear(elements[len(elements):length])
	return elements[:length]
}

// extendOnHeap is extend for any elements.
func extendOnHeap[T any](elements []T, length int) []T {
	if length > cap(elements) {
		elements = append(make([]T, 0, max(length, 2*cap(elements))), elements...)
	}
	clear(elements[len(elements):length])
	return elements[:length]
}
