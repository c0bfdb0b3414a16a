package vector

import (
	"sync"
	"unsafe"

	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

const (
	valueBytes = int(unsafe.Sizeof(query.Value{}))
	// A stack starts with a chunk of minChunkBytes, and doubles that up to maxChunkBytes.
	minChunkBytes, maxChunkBytes = 4 << 10, 256 << 10
)

// stack allocates slices that are released together, in the reverse order.
type stack[T any] struct {
	owner  *arena
	chunks [][]T
	stackMark
}

// stackMark is the start of the free space.
type stackMark struct{ chunkIndex, usedCount int }

// allocate returns elements with undefined content.
func (s *stack[T]) allocate(count int) []T {
	for ; s.chunkIndex < len(s.chunks); s.stackMark = (stackMark{chunkIndex: s.chunkIndex + 1}) {
		if start, chunk := s.usedCount, s.chunks[s.chunkIndex]; start+count <= len(chunk) {
			s.usedCount += count
			return chunk[start:s.usedCount:s.usedCount]
		}
	}
	elementBytes := int(unsafe.Sizeof(*new(T)))
	length := max(count, min(minChunkBytes<<min(len(s.chunks), 16), maxChunkBytes)/elementBytes)
	s.owner.memory.reserve(length * elementBytes)
	s.owner.chunkBytes += length * elementBytes
	s.chunks = append(s.chunks, make([]T, length))
	return s.allocate(count)
}

func (s *stack[T]) allocateZeros(count int) []T {
	elements := s.allocate(count)
	clear(elements)
	return elements
}

// arena holds the memory of one worker's batches.
type arena struct {
	words       stack[int64]
	hashes      stack[uint64]
	rows        stack[int32]
	flags       stack[bool]
	bytes       stack[byte]
	values      stack[query.Value]
	vectors     stack[vector]
	vectorLists stack[*vector]
	batches     stack[batch]
	// scratch is valid within one function.
	scratch []byte
	// tableRows serves the one scan that a worker can be in, and spareSources the scans of spools, which nest.
	tableRows    btree.RowBatch
	spareSources []*rowSource

	memory *account
	// chunkBytes is the size of all stacks.
	chunkBytes int
}

type arenaMark [9]stackMark

// maxIdleArenaBytes bounds an arena in idleArenas.
const maxIdleArenaBytes = 4 << 20

var idleArenas = sync.Pool{New: func() any {
	a := &arena{}
	a.words.owner, a.hashes.owner, a.rows.owner, a.flags.owner, a.bytes.owner = a, a, a, a, a
	a.values.owner, a.vectors.owner, a.vectorLists.owner, a.batches.owner = a, a, a, a
	return a
}}

func acquireArena(memory *account) *arena {
	a := idleArenas.Get().(*arena)
	a.memory = memory
	memory.reserve(a.chunkBytes)
	return a
}

// recycle follows the last use of a.
func (a *arena) recycle() {
	if a.release(arenaMark{}); a.chunkBytes+a.tableRows.SizeBytes()+cap(a.scratch) <= maxIdleArenaBytes {
		for _, chunk := range a.batches.chunks { // They refer to the whole query.
			clear(chunk)
		}
		a.tableRows.Reset(btree.Tree{}, nil)
		a.memory = nil
		idleArenas.Put(a)
	}
}

func (a *arena) getMark() arenaMark {
	return arenaMark{a.words.stackMark, a.hashes.stackMark, a.rows.stackMark, a.flags.stackMark, a.bytes.stackMark,
		a.values.stackMark, a.vectors.stackMark, a.vectorLists.stackMark, a.batches.stackMark}
}

// release frees everything since mark. No older batch may have cached a column since then.
func (a *arena) release(mark arenaMark) {
	a.words.stackMark, a.hashes.stackMark, a.rows.stackMark, a.flags.stackMark, a.bytes.stackMark = mark[0], mark[1], mark[2], mark[3], mark[4]
	a.values.stackMark, a.vectors.stackMark, a.vectorLists.stackMark, a.batches.stackMark = mark[5], mark[6], mark[7], mark[8]
}

func (a *arena) copyValue(value query.Value) query.Value {
	if value.Kind() < query.KindText {
		return value
	}
	copied := a.bytes.allocate(len(value.Bytes()))
	copy(copied, value.Bytes())
	return replaceContent(value, copied)
}
