package pagestore

import (
	"encoding/binary"
	"sync/atomic"

	"quorate/internal/platform/cpucache"
)

const (
	// The delta cache starts once the store has minPagesPerFrame pages for each frame. With less data,
	// the kernel's cache holds most segments, and a second read costs little.
	minPagesPerFrame = 4
	// A new delta may take one part in freeSpaceDivisor of its bucket's free space, so that the pages with
	// the longest deltas get a full record first.
	freeSpaceDivisor = 4
	// minDeltaAllowance is the length up to which a delta is written even if it evicts others. It bounds
	// the share of full records when the cache is too small for one delta of each page.
	minDeltaAllowance = 128

	deltaBucketFlag = pageKey(1) << 62
	bucketCountSize = 2
	locationSize    = 8
)

// deltaCache keeps the delta records of pages in memory, so that a page miss takes one device read
// however often the page was rewritten. Checkpoints write a full record in place of a delta that does
// not fit (journal/delta-cache.md).
//
// It is a hash table whose buckets are clean frames of the store's cache. Their content
// is guarded by Store.mutex. A nil deltaCache is empty.
type deltaCache struct {
	store     *Store
	isEnabled atomic.Bool
}

// adaptToSize enables or disables the cache for a store with pageCounts.
func (d *deltaCache) adaptToSize(pageCounts PageCounts) {
	totalCount := 0
	for _, pageCount := range pageCounts {
		totalCount += int(pageCount)
	}
	d.isEnabled.Store(totalCount >= minPagesPerFrame*d.store.cache.capacity)
}

// lockBucket takes Store.mutex and returns the bucket of the block with hash, or nil if it has no frame.
func (d *deltaCache) lockBucket(hash Hash, shouldCreate bool) deltaBucket {
	pages := d.store.cache
	key := deltaBucketFlag | pageKey(uint64(hash)%uint64(pages.getFrameLimit(deltaSixteenths)))
	if index := pages.findFrame(key, 0).index; index != 0 { // Wait for main memory before taking the mutex.
		cpucache.PrefetchBytes(pages.getBuffer(index))
	}
	d.store.mutex.Lock()
	index := pages.findFrame(key, 0).index
	if index == 0 && !shouldCreate {
		return nil
	}
	if index == 0 {
		index = pages.allocateFrameLocked()
		deltaBucket(pages.getBuffer(index)).setRecordCount(0)
		pages.linkFrameLocked(index, key, 0, unbounded)
	}
	pages.frames[index].referenced.Store(true)
	return pages.getBuffer(index)
}

// appendRecord appends the record of stored to buffer, if the cache has it.
func (d *deltaCache) appendRecord(buffer []byte, stored entry) (_ []byte, found bool) {
	if d == nil || !stored.isDelta() || !d.isEnabled.Load() {
		return buffer, false
	}
	bucket := d.lockBucket(stored.hash, false)
	defer d.store.mutex.Unlock()
	_, start, found := bucket.findRecord(stored)
	if !found {
		return buffer, false
	}
	return append(buffer, bucket[start:][:stored.length()]...), true
}

// hasRoom reports whether the page with hash should be stored as a delta of length bytes.
func (d *deltaCache) hasRoom(hash Hash, length int) bool {
	if d == nil || length <= minDeltaAllowance || !d.isEnabled.Load() {
		return true
	}
	bucket := d.lockBucket(hash, true)
	defer d.store.mutex.Unlock()
	return length <= bucket.countFreeBytes()/freeSpaceDivisor
}

// replaceRecord notes that stored, whose content is record, has replaced previous.
func (d *deltaCache) replaceRecord(previous, stored entry, record []byte) {
	if !d.isEnabled.Load() {
		return
	}
	if previous.isDelta() {
		d.lockBucket(previous.hash, false).removeRecord(previous)
		d.store.mutex.Unlock()
	}
	if stored.isDelta() {
		d.lockBucket(stored.hash, true).addRecord(stored, record)
		d.store.mutex.Unlock()
	}
}

// deltaBucket holds a record count and then each record's location, oldest first. The records are packed
// from the end of the bucket downward, in the same order.
type deltaBucket []byte

func (b deltaBucket) getRecordCount() int {
	if b == nil {
		return 0
	}
	return int(binary.LittleEndian.Uint16(b))
}

func (b deltaBucket) setRecordCount(count int) { binary.LittleEndian.PutUint16(b, uint16(count)) }

func getLocationOffset(slot int) int { return bucketCountSize + slot*locationSize }

// getEntry returns the entry of slot without its hash.
func (b deltaBucket) getEntry(slot int) entry {
	return entry{location: binary.LittleEndian.Uint64(b[getLocationOffset(slot):])}
}

// findRecord returns the slot and the offset of the record of stored. If there is none, it returns the
// record count and the offset of the newest record.
func (b deltaBucket) findRecord(stored entry) (slot, start int, found bool) {
	start = PageSize
	for recordCount := b.getRecordCount(); slot < recordCount; slot++ {
		candidate := b.getEntry(slot)
		if start -= int(candidate.length()); candidate.location == stored.location {
			return slot, start, true
		}
	}
	return slot, start, false
}

// findFreeRange returns the unused bytes between the locations and the records.
func (b deltaBucket) findFreeRange() (start, end int) {
	recordCount, end, _ := b.findRecord(entry{})
	return getLocationOffset(recordCount), end
}

func (b deltaBucket) countFreeBytes() int {
	start, end := b.findFreeRange()
	return end - start
}

func (b deltaBucket) removeRecord(stored entry) {
	slot, start, found := b.findRecord(stored)
	if !found {
		return
	}
	freeStart, freeEnd := b.findFreeRange()
	copy(b[getLocationOffset(slot):], b[getLocationOffset(slot+1):freeStart])
	copy(b[freeEnd+int(stored.length()):], b[freeEnd:start])
	b.setRecordCount(b.getRecordCount() - 1)
}

// addRecord evicts the oldest records until record fits. A delta has at most half of PageSize.
func (b deltaBucket) addRecord(stored entry, record []byte) {
	for b.countFreeBytes() < locationSize+len(record) {
		b.removeRecord(b.getEntry(0))
	}
	freeStart, freeEnd := b.findFreeRange()
	binary.LittleEndian.PutUint64(b[freeStart:], stored.location)
	copy(b[freeEnd-len(record):], record)
	b.setRecordCount(b.getRecordCount() + 1)
}
