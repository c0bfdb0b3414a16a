package idempotency

import (
	"fmt"
	"iter"

	"quorate/internal/platform/cpucache"
)

// slot holds 32 bits of a key's hash above its record's offset plus 1. An empty slot is 0.
type slot uint64

func newSlot(hash, offset uint32) slot { return slot(hash)<<32 | slot(offset+1) }

func (s slot) hash() uint32   { return uint32(s >> 32) }
func (s slot) offset() uint64 { return uint64(uint32(s) - 1) }

// hashIndex is a linear-probing table that is at most half full. It has no pointers, so the garbage
// collector does not scan it, and a lookup followed by an insertion costs one cache miss.
type hashIndex struct {
	slots []slot
	mask  uint32
}

func newHashIndex(maxKeyCount uint64) hashIndex {
	slots := make([]slot, 2*maxKeyCount)
	cpucache.UseHugePages(slots)
	return hashIndex{slots: slots, mask: uint32(2*maxKeyCount - 1)}
}

func (h *hashIndex) prefetchSlot(hash uint32) { cpucache.PrefetchValue(&h.slots[hash&h.mask]) }

// getCandidates yields the offsets of the records whose keys have the given hash.
func (h *hashIndex) getCandidates(hash uint32) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for index := hash & h.mask; h.slots[index] != 0; index = (index + 1) & h.mask {
			if h.slots[index].hash() == hash && !yield(h.slots[index].offset()) {
				return
			}
		}
	}
}

// findIndex returns the index of entry, or else that of the empty slot that ends its probe sequence.
func (h *hashIndex) findIndex(entry slot) uint32 {
	index := entry.hash() & h.mask
	for h.slots[index] != 0 && h.slots[index] != entry {
		index = (index + 1) & h.mask
	}
	return index
}

func (h *hashIndex) insert(entry slot) { h.slots[h.findIndex(entry)] = entry }

// remove shifts later entries of the probe sequence backward, so there are no tombstones.
func (h *hashIndex) remove(entry slot) {
	vacant := h.findIndex(entry)
	if h.slots[vacant] == 0 {
		panic(fmt.Sprintf("idempotency index has no entry for the record at offset %d", entry.offset()))
	}
	for index := (vacant + 1) & h.mask; h.slots[index] != 0; index = (index + 1) & h.mask {
		if displacement := (index - h.slots[index].hash()) & h.mask; displacement >= (index-vacant)&h.mask {
			h.slots[vacant], vacant = h.slots[index], index
		}
	}
	h.slots[vacant] = 0
}
