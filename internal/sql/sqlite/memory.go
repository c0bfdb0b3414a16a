package sqlite

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

const (
	memoryPageBytes = 64 << 10
	// initialMemoryPages covers the stack, the static data and the first heap block.
	initialMemoryPages = 5
	// accessStepBytes exceeds a reader's cache. Each mprotect call waits for the page faults of other threads.
	accessStepBytes = 6 << 20
)

// linearMemory is the linear memory of one instance. Its address never changes, so a slice of it stays
// valid when it grows.
type linearMemory struct {
	// mapping is the reserved address range. Its prefix bytes is in use. Only its first accessibleBytes
	// count toward the kernel's commit limit.
	mapping, bytes  []byte
	accessibleBytes int
	budget          *memory.Budget
	// heapBytes counts the reservations of functions for memory on Go's heap.
	heapBytes int64
	// refusal is set when growth is refused, until the next SetLimits.
	refusal *query.Error
}

// reserveAddresses does nothing if m already has a mapping.
func (m *linearMemory) reserveAddresses(maxBytes int) (err error) {
	if m.mapping != nil {
		return nil
	}
	if m.mapping, err = unix.Mmap(-1, 0, maxBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE); err != nil {
		return fmt.Errorf("reserve %d bytes for SQLite: %w", maxBytes, err)
	}
	return nil
}

func (m *linearMemory) reserve(maxBytes int, budget *memory.Budget) error {
	if err := m.reserveAddresses(maxBytes); err != nil {
		return err
	}
	m.bytes, m.budget = m.mapping[:0], budget
	if m.Grow(initialMemoryPages, 0) < 0 {
		m.release()
		return m.refusal
	}
	return nil
}

func (m *linearMemory) release() {
	m.budget.Release(int64(len(m.bytes)) + m.heapBytes)
	if err := unix.Munmap(m.mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of SQLite memory: %v", cap(m.bytes), err))
	}
	memory.RecordMapping(-int64(len(m.bytes)))
	m.bytes, m.heapBytes = nil, 0
}

// Slice implements the module's Memory.
func (m *linearMemory) Slice() *[]byte { return &m.bytes }

// Grow implements the module's Memory. It returns the previous page count, or -1.
func (m *linearMemory) Grow(pageCount, _ int64) int64 {
	size, growth := int64(len(m.bytes)), pageCount*memoryPageBytes
	if !m.tryAcquire(growth) {
		return -1
	}
	if err := m.makeAccessible(int(size + growth)); err != nil {
		m.budget.Release(growth)
		m.refusal = query.NewError(query.ClassOverloaded, "the operating system refused %d more bytes of memory: %v", growth, err)
		return -1
	}
	memory.RecordMapping(growth)
	m.bytes = m.bytes[:size+growth]
	return size / memoryPageBytes
}

// tryAcquire sets m.refusal if it fails.
func (m *linearMemory) tryAcquire(growth int64) bool {
	if limit := min(int64(len(m.mapping)), m.budget.LimitBytes()/8*7); int64(len(m.bytes))+m.heapBytes+growth > limit {
		m.refusal = query.NewError(query.ClassLimit, "statement exceeds the memory limit of %d MiB", limit>>20)
		return false
	}
	if !m.budget.TryAcquire(growth) {
		m.refusal = query.NewError(query.ClassOverloaded, "%v", memory.ErrExhausted)
		return false
	}
	return true
}

// ReserveHeap implements builtin.Memory.
func (m *linearMemory) ReserveHeap(byteCount int) error {
	if m.refusal != nil || !m.tryAcquire(int64(byteCount)) {
		return m.refusal
	}
	m.heapBytes += int64(byteCount)
	return nil
}

// ReleaseHeap implements builtin.Memory.
func (m *linearMemory) ReleaseHeap(byteCount int) {
	releasedBytes := min(int64(byteCount), m.heapBytes) // release has returned everything.
	m.heapBytes -= releasedBytes
	m.budget.Release(releasedBytes)
}

// makeAccessible permits access to at least byteCount bytes of the mapping.
func (m *linearMemory) makeAccessible(byteCount int) error {
	if byteCount <= m.accessibleBytes {
		return nil
	}
	end := min(byteCount+accessStepBytes, len(m.mapping))
	err := unix.Mprotect(m.mapping[m.accessibleBytes:end], unix.PROT_READ|unix.PROT_WRITE)
	if err == nil {
		m.accessibleBytes = end
	}
	return err
}

func (m *linearMemory) slice(address, length int32) []byte {
	return m.bytes[address : address+length : address+length]
}

func (m *linearMemory) readInt32(address int32) int32 {
	return int32(binary.LittleEndian.Uint32(m.bytes[address:]))
}

func (m *linearMemory) readInt64(address int32) int64 {
	return int64(binary.LittleEndian.Uint64(m.bytes[address:]))
}

func (m *linearMemory) writeInt32(address, value int32) {
	binary.LittleEndian.PutUint32(m.bytes[address:], uint32(value))
}

func (m *linearMemory) writeInt64(address int32, value int64) {
	binary.LittleEndian.PutUint64(m.bytes[address:], uint64(value))
}

// aliasString returns the NUL-terminated string at address without copying it, or "" for NULL.
func (m *linearMemory) aliasString(address int32) string {
	if address == 0 {
		return ""
	}
	return unsafe.String(&m.bytes[address], bytes.IndexByte(m.bytes[address:], 0))
}

func (m *linearMemory) readString(address int32) string { return strings.Clone(m.aliasString(address)) }
