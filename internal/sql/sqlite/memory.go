package sqlite

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"quorate/internal/platform/cpucache"
	"quorate/internal/sql/query"
)

const (
	memoryPageBytes = 64 << 10
	// initialMemoryPages covers the stack, the static data and the first heap block.
	initialMemoryPages = 5
)

// memory is the linear memory of one instance. Its address never changes, so a slice of it stays
// valid when it grows.
type memory struct {
	// mapping is the reserved address range. Only its prefix bytes is accessible, and counts toward
	// the kernel's commit limit.
	mapping, bytes []byte
	budget         *semaphore.Weighted
	// refusal is set when growth is refused, until the next SetLimits.
	refusal *query.Error
}

func (m *memory) reserve(maxBytes int, budget *semaphore.Weighted) error {
	mapping, err := unix.Mmap(-1, 0, maxBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return fmt.Errorf("reserve %d bytes for SQLite: %w", maxBytes, err)
	}
	m.mapping, m.bytes, m.budget = mapping, mapping[:0], budget
	if m.Grow(initialMemoryPages, 0) < 0 {
		m.release()
		return m.refusal
	}
	return nil
}

func (m *memory) release() {
	if m.budget != nil {
		m.budget.Release(int64(len(m.bytes)))
	}
	if err := unix.Munmap(m.mapping); err != nil {
		panic(fmt.Sprintf("unmap %d bytes of SQLite memory: %v", cap(m.bytes), err))
	}
	m.bytes = nil
}

// UseHugePages asks the kernel for transparent huge pages, which cut the TLB misses of a large cache.
func (c *Conn) UseHugePages() {
	// The start stays in small pages, so that a short-lived connection does not clear 2 MiB.
	cpucache.UseHugePages(c.memory.bytes[cpucache.HugePageBytes:cap(c.memory.bytes)])
}

// Slice implements the module's Memory.
func (m *memory) Slice() *[]byte { return &m.bytes }

// Grow implements the module's Memory. It returns the previous page count, or -1.
func (m *memory) Grow(pageCount, _ int64) int64 {
	size, growth := int64(len(m.bytes)), pageCount*memoryPageBytes
	if limit := int64(len(m.mapping)); size+growth > limit {
		m.refusal = query.NewError(query.ClassLimit, "statement exceeds the memory limit of %d MiB", limit>>20)
		return -1
	}
	if m.budget != nil && !m.budget.TryAcquire(growth) {
		m.refusal = query.NewError(query.ClassOverloaded, "concurrent queries and transactions have exhausted their shared memory")
		return -1
	}
	if err := unix.Mprotect(m.mapping[size:size+growth], unix.PROT_READ|unix.PROT_WRITE); err != nil && growth > 0 {
		if m.budget != nil {
			m.budget.Release(growth)
		}
		m.refusal = query.NewError(query.ClassOverloaded, "the operating system refused %d more bytes of memory: %v", growth, err)
		return -1
	}
	m.bytes = m.bytes[:size+growth]
	return size / memoryPageBytes
}

func (m *memory) slice(address, length int32) []byte {
	return m.bytes[address : address+length : address+length]
}

func (m *memory) readInt32(address int32) int32 {
	return int32(binary.LittleEndian.Uint32(m.bytes[address:]))
}

func (m *memory) readInt64(address int32) int64 {
	return int64(binary.LittleEndian.Uint64(m.bytes[address:]))
}

func (m *memory) writeInt32(address, value int32) {
	binary.LittleEndian.PutUint32(m.bytes[address:], uint32(value))
}

func (m *memory) writeInt64(address int32, value int64) {
	binary.LittleEndian.PutUint64(m.bytes[address:], uint64(value))
}

// aliasString returns the NUL-terminated string at address without copying it, or "" for NULL.
func (m *memory) aliasString(address int32) string {
	if address == 0 {
		return ""
	}
	return unsafe.String(&m.bytes[address], bytes.IndexByte(m.bytes[address:], 0))
}

func (m *memory) readString(address int32) string { return strings.Clone(m.aliasString(address)) }
