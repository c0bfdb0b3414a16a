package vector

import (
	"math"
	"math/bits"
	"sync/atomic"
)

// hashTableRowBytes bounds the memory of a hashTable for each row.
const hashTableRowBytes = 28

type hashEntry struct {
	hash      uint64
	reference rowReference
}

// hashTable finds the rows of a spool by their hash. Those of one bucket are adjacent, and in the order of the spool.
type hashTable struct {
	rows    rowSource
	entries []hashEntry
	// offsets has the first entry of each bucket, and the end of the last.
	offsets []int32
	// A bucket is selected by the high bits of the hash after skippedBits, in which all rows agree.
	skippedBits, shift int
	// matchBits is nil, or has a bit for each entry. It is accessed atomically.
	matchBits []uint32
}

func newHashTable(m *account, columns []*Column, rowCount, skippedBits int, recordsMatches bool) *hashTable {
	if rowCount > math.MaxInt32 {
		requireSuccess(ErrMemoryExhausted)
	}
	bucketCount := roundUpToPowerOfTwo(max(rowCount, 16*partitionCount))
	t := &hashTable{
		rows: rowSource{columns: columns}, entries: allocate[hashEntry](m, rowCount), offsets: allocate[int32](m, bucketCount+1),
		skippedBits: skippedBits, shift: 64 - bits.TrailingZeros(uint(bucketCount)),
	}
	if recordsMatches {
		t.matchBits = allocateZeros[uint32](m, rowCount/32+1)
	}
	t.offsets[0] = 0
	return t
}

func (t *hashTable) free(m *account) {
	free(m, t.entries)
	free(m, t.offsets)
	free(m, t.matchBits)
}

func (t *hashTable) isMatched(entry int32) bool {
	return atomic.LoadUint32(&t.matchBits[entry/32])>>(entry%32)&1 != 0
}

func (t *hashTable) selectBucket(hash uint64) int {
	return int(hash << (t.skippedBits & 63) >> (t.shift & 63))
}

// addAllPartitions takes a spool in memory. Each partition has a range of buckets and one of entries, so they are filled in parallel.
func (t *hashTable) addAllPartitions(s *spool) {
	var firstEntries [partitionCount + 1]int
	for partition, rowCount := range s.rowCounts {
		firstEntries[partition+1] = firstEntries[partition] + rowCount
	}
	for _, r := range s.runs {
		t.rows.blocks = append(t.rows.blocks, r.data)
	}
	bucketCount := (len(t.offsets) - 1) / partitionCount
	s.execution.runTasks(partitionCount, func(w *worker, partition int) {
		references := allocate[rowReference](w.memory, s.rowCounts[partition])[:0]
		defer free(w.memory, references)
		for index, r := range s.runs {
			for offset := int(r.offsets[partition]); offset < int(r.offsets[partition+1]); offset += getRowSize(r.data[offset:]) {
				references = append(references, makeReference(index, offset))
			}
			w.checkProgress()
		}
		t.addRows(references, firstEntries[partition], t.offsets[1+partition*bucketCount:][:bucketCount])
	})
}

// addRows fills the entries from firstEntry on, and ends, which is the part of offsets with the ends of their buckets.
func (t *hashTable) addRows(references []rowReference, firstEntry int, ends []int32) {
	mask := len(ends) - 1
	clear(ends)
	for _, reference := range references {
		ends[t.selectBucket(getRowHash(t.rows.getRow(reference)))&mask]++
	}
	for bucket, start := 0, int32(firstEntry); bucket < len(ends); bucket++ {
		ends[bucket], start = start, start+ends[bucket]
	}
	for _, reference := range references {
		hash := getRowHash(t.rows.getRow(reference))
		end := &ends[t.selectBucket(hash)&mask]
		t.entries[*end] = hashEntry{hash, reference}
		*end++
	}
}

// findBuckets returns the range of entries for each of hashes. Its short loops let the processor overlap their cache misses.
func (t *hashTable) findBuckets(a *arena, hashes []uint64) (starts, ends []int32) {
	starts, ends = a.rows.allocate(len(hashes)), a.rows.allocate(len(hashes))
	for row, hash := range hashes {
		bucket := t.selectBucket(hash)
		starts[row], ends[row] = t.offsets[bucket], t.offsets[bucket+1]
	}
	for row := 0; row < len(hashes) && len(t.entries) > 0; row++ {
		starts[row] += int32(convertBool(t.entries[min(int(starts[row]), len(t.entries)-1)].hash != hashes[row]))
	}
	return starts, ends
}
