package vector

import (
	"bytes"
	"cmp"
	"container/heap"
	"slices"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
)

type heapEntry struct {
	key []byte
	// firstWord is the value of the first column of key, if hasWord.
	firstWord int64
	hasWord   bool
}

// keyHeap holds the lowest keys that one worker has seen, with the highest of them first. It implements heap.Interface.
type keyHeap struct {
	entries   []heapEntry
	byteCount int
	memory    reservation
}

func (h *keyHeap) Len() int { return len(h.entries) }

func (h *keyHeap) Less(left, right int) bool {
	return bytes.Compare(h.entries[left].key, h.entries[right].key) > 0
}

func (h *keyHeap) Swap(left, right int) {
	h.entries[left], h.entries[right] = h.entries[right], h.entries[left]
}

func (h *keyHeap) Push(entry any) { h.entries = append(h.entries, entry.(heapEntry)) }

func (*keyHeap) Pop() any { panic("keyHeap.Pop: the heap only grows") }

// omitHigherRows drops rows that the first key alone puts after count others. It returns nil if none is left.
func (h *keyHeap) omitHigherRows(b *batch, first SortKey, count int) *batch {
	if count == 0 || len(h.entries) < count || !h.entries[0].hasWord || b.getColumn(first.Column).values != nil {
		return b
	}
	v, bound, isKept, higherOrder := b.getColumn(first.Column), h.entries[0].firstWord, b.words.allocate(b.rowCount), 1
	if first.IsDescending {
		higherOrder = -1
	}
	for row, word := range v.words {
		order := cmp.Compare(word, bound)
		if v.isDecimal {
			order = numeric.Compact(word).Compare(numeric.Compact(bound))
		}
		isKept[row] = convertBool(order != higherOrder || v.nulls != nil && v.nulls[row])
	}
	return b.selectRows(b.listRowsWhere(isKept, true))
}

// selectLowest adds keys, whose first column is first, and returns the rows whose key is among the lowest count so far.
func (h *keyHeap) selectLowest(b *batch, keys []query.Value, first *vector, count int) []int32 {
	const entryBytes = 40
	// The rows of a table often ascend in a descending key, and each would then displace another.
	isReversed := bytes.Compare(keys[0].Bytes(), keys[len(keys)-1].Bytes()) > 0
	for row := range keys {
		if isReversed {
			row = len(keys) - 1 - row
		}
		entry := heapEntry{key: keys[row].Bytes(), hasWord: first.values == nil && !first.isNull(row)}
		if entry.hasWord {
			entry.firstWord = first.words[row]
		}
		if len(h.entries) < count {
			entry.key = slices.Clone(entry.key)
			heap.Push(h, entry)
			h.byteCount += entryBytes + len(entry.key)
		} else if highest := &h.entries[0]; bytes.Compare(entry.key, highest.key) < 0 {
			h.byteCount += max(len(entry.key)-cap(highest.key), 0)
			entry.key = append(highest.key[:0], entry.key...)
			*highest = entry
			heap.Fix(h, 0)
		}
	}
	h.memory.resize(&b.execution.memory, h.byteCount)
	rows := b.rows.allocate(len(keys))[:0]
	for row, key := range keys {
		if bytes.Compare(key.Bytes(), h.entries[0].key) <= 0 {
			rows = append(rows, int32(row))
		}
	}
	return rows
}
