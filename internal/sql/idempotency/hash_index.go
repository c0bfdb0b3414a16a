package idempotency

import (
	"fmt"
	"iter"
	"maps"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/platform/cpucache"
	"quorate/internal/platform/memory"
)

const (
	// keysPerBucket is the average load at which a key rarely finds both of its buckets full.
	keysPerBucket = 5
	offsetBits    = 40
	offsetMask    = 1<<offsetBits - 1
)

// bucket fills one processor cache line. A slot holds a nonzero tag above the low offsetBits of an offset.
type bucket [8]uint64

// hashIndex maps a key to the offsets at which its record may be. A key goes to the emptier of two
// buckets. A slot is vacant once its offset is outside [tail, head), so eviction costs nothing. The
// buckets are outside the Go heap, where they would multiply the collector's headroom.
type hashIndex struct {
	mapping  []byte
	buckets  []bucket
	overflow map[Key]uint64 // The keys whose buckets were both full.
	// populated is nil before the first insert, and is closed once every page of mapping has been touched.
	populated chan struct{}
}

func countIndexBytes(keyCount uint64) int {
	return int(keyCount/keysPerBucket+1) * int(unsafe.Sizeof(bucket{}))
}

func newHashIndex(keyCount uint64) (hashIndex, error) {
	mapping, err := memory.MapHugePages(countIndexBytes(keyCount))
	if err != nil {
		return hashIndex{}, fmt.Errorf("map the index of %d idempotency keys: %w", keyCount, err)
	}
	buckets := unsafe.Slice((*bucket)(unsafe.Pointer(&mapping[0])), len(mapping)/int(unsafe.Sizeof(bucket{})))
	return hashIndex{mapping: mapping, buckets: buckets, overflow: map[Key]uint64{}}, nil
}

// startPopulation spares later inserts their page faults. A few hundred keys would touch every huge page anyway.
func (h *hashIndex) startPopulation() {
	populated := make(chan struct{})
	h.populated = populated
	go func() {
		memory.PopulatePages(h.mapping)
		close(populated)
	}()
}

func (h *hashIndex) unmap() error {
	if h.populated != nil {
		<-h.populated
	}
	return unix.Munmap(h.mapping)
}

func (h *hashIndex) removeAll() {
	clear(h.overflow)
	if h.populated != nil {
		<-h.populated
		clear(h.buckets)
	}
}

func (h *hashIndex) getBuckets(key Key) [2]*bucket {
	first, _ := bits.Mul64(key.Lo, uint64(len(h.buckets)))
	second, _ := bits.Mul64(key.Hi, uint64(len(h.buckets)))
	return [...]*bucket{&h.buckets[first], &h.buckets[second]}
}

func getTag(key Key) uint64 { return (key.Lo | 1) << offsetBits }

func (h *hashIndex) prefetchBuckets(key Key) {
	for _, candidate := range h.getBuckets(key) {
		cpucache.PrefetchValue(candidate)
	}
}

// getCandidates yields offsets from tail on. The caller must compare the key of each record.
func (h *hashIndex) getCandidates(key Key, tail uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, candidate := range h.getBuckets(key) {
			for _, slot := range candidate {
				if slot&^offsetMask == getTag(key) && !yield(tail+(slot-tail)&offsetMask) {
					return
				}
			}
		}
		if offset, found := h.overflow[key]; found {
			yield(offset)
		}
	}
}

// insert adds the record at head. Every other live record is in [tail, head).
func (h *hashIndex) insert(key Key, tail, head uint64) {
	if h.populated == nil {
		h.startPopulation()
	}
	var chosen *uint64
	maxVacantCount := 0
	for _, candidate := range h.getBuckets(key) {
		vacantCount := 0
		for position, slot := range candidate {
			if slot != 0 && (slot-tail)&offsetMask < head-tail {
				continue
			}
			vacantCount++
			if vacantCount > maxVacantCount {
				chosen, maxVacantCount = &candidate[position], vacantCount
			}
		}
	}
	if chosen == nil {
		h.overflow[key] = head
		return
	}
	*chosen = getTag(key) | head&offsetMask
}

func (h *hashIndex) pruneOverflow(tail uint64) {
	maps.DeleteFunc(h.overflow, func(_ Key, offset uint64) bool { return offset < tail })
}
