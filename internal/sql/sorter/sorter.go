// Package sorter sorts index entries: Buffer sorts as many as fit in memory into a run, and Merger merges runs.
package sorter

import (
	"cmp"
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/query"
	"quorate/internal/sql/btree"
)

// A block is a sequence of entries in the encoding of codec.AppendBytes. A run is a sorted sequence of blocks.

// itemBytes is the size of an item.
const itemBytes = 24

type item struct {
	prefix     btree.Prefix
	start, end uint32
}

func comparePrefixes(left, right btree.Prefix) int {
	if left.High != right.High {
		return cmp.Compare(left.High, right.High)
	}
	return cmp.Compare(left.Low, right.Low)
}

// Buffer collects entries. It must be sorted before it holds 4 GiB.
type Buffer struct {
	Order   btree.Order
	records []byte
	items   []item
	spare   []item
}

// Add copies the entry with values.
func (b *Buffer) Add(values []query.Value) {
	start := len(b.records)
	b.records = btree.AppendRecord(b.records, values)
	b.items = append(b.items, item{b.Order.ComputePrefix(b.records[start:]), uint32(start), uint32(len(b.records))})
}

// SizeBytes returns the memory that Sort needs for the entries, besides its result.
func (b *Buffer) SizeBytes() int { return len(b.records) + 2*itemBytes*len(b.items) }

// Sort returns the entries as one sorted block, and empties b.
func (b *Buffer) Sort() (block []byte) {
	b.spare = slices.Grow(b.spare[:0], len(b.items))[:len(b.items)]
	b.sortItems(b.items, b.spare)
	block = make([]byte, 0, len(b.records)+len(b.records)/64+len(b.items))
	for _, next := range b.items {
		block = codec.AppendBytes(block, b.records[next.start:next.end])
	}
	b.records, b.items = b.records[:0], b.items[:0]
	return block
}

func (b *Buffer) compareItems(left, right item) int {
	if order := comparePrefixes(left.prefix, right.prefix); order != 0 {
		return order
	}
	return b.Order.Compare(b.records[left.start:left.end], b.records[right.start:right.end])
}
