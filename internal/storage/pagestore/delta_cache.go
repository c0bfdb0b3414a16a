package pagestore

import (
	"encoding/binary"
	"runtime"
	"sync"
	"sync/atomic"
)

const (
	// The delta cache starts once the store has minPagesPerFrame pages for each frame. With less data,
	// the kernel's cache holds most segments, and a second read costs little.
	minPagesPerFrame = 4
	// It takes up to one in framesPerBucket frames.
	framesPerBucket = 4
	// A new delta may take one part in freeSpaceDivisor of its bucket's free space, so that the pages with
	// the longest deltas get a full record first.
	freeSpaceDivisor = 4
	// minDeltaAllowance is the length up to which a delta is written even if it evicts others. It bounds
	// the share of full records when the cache is too small for one delta of each page.
	minDeltaAllowance = 128

	bucketCountSize = 2
	locationSize    = 8
)

// deltaCache keeps the delta records of pages in memory, so that a page miss takes one device read
// however often the page was rewritten. Checkpoints write a full record in place of a delta that does
// not fit (journal/decisions/delta-cache.md).
//
// It is a hash table whose buckets are frames that it takes from the store's cache and never returns.
// A nil deltaCache is empty.
type deltaCache struct {
	store     *Store
	isEnabled atomic.Bool
	headers   []bucketHeader
}

// bucketHeader is the frame of one bucket, or 0, and the mutex of its content, which precedes Store.mutex.
type bucketHeader struct {
	sync.Mutex
	frame frameIndex
}

// adaptToSize enables or disables the cache for a store with pageCounts.
func (d *deltaCache) adaptToSize(pageCounts PageCounts) {
	d.isEnabled.Store(pageCounts.Sum() >= minPagesPerFrame*int64(d.store.cache.capacity))
}

// allocateBucket returns the frame of an empty bucket, or 0 if dirty pages need the room.
func (d *deltaCache) allocateBucket() frameIndex {
	pages := d.store.cache
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	if pages.isDirtyBeyond(spillSixteenths) {
		return 0
	}
	index := pages.allocateFrameLocked()
	pages.deltaBucketCount.Add(1)
	deltaBucket(pages.getBuffer(index)).setRecordCount(0)
	return index
}

// useBucket calls use with the locked bucket of stored, if that is a delta and has one.
func (d *deltaCache) useBucket(stored entry, shouldCreate bool, use func(deltaBucket)) {
	if d == nil || !stored.isDelta() || !d.isEnabled.Load() {
		return
	}
	header := &d.headers[uint64(stored.hash)%uint64(len(d.headers))]
	header.Lock()
	defer header.Unlock()
	if header.frame == 0 && shouldCreate {
		header.frame = d.allocateBucket()
	}
	if header.frame != 0 {
		use(d.store.cache.getBuffer(header.frame))
	}
	runtime.KeepAlive(d.store.cache) // Its arena holds the bucket.
}

// appendRecord appends the record of stored to buffer, if the cache has it.
func (d *deltaCache) appendRecord(buffer []byte, stored entry) (_ []byte, found bool) {
	d.useBucket(stored, false, func(bucket deltaBucket) {
		var start int
		if _, start, found = bucket.findRecord(stored); found {
			buffer = append(buffer, bucket[start:][:stored.length()]...)
		}
	})
	return buffer, found
}

// hasRoom reports whether the page with hash should be stored as a delta of length bytes.
func (d *deltaCache) hasRoom(hash Hash, length int) bool {
	hasRoom := true
	if length > minDeltaAllowance {
		d.useBucket(entry{hash, deltaFlag}, false, func(bucket deltaBucket) { hasRoom = length <= bucket.countFreeBytes()/freeSpaceDivisor })
	}
	return hasRoom
}

// addRecord caches record, the verified content of stored, if that is a delta.
func (d *deltaCache) addRecord(stored entry, record []byte) {
	d.useBucket(stored, true, func(bucket deltaBucket) {
		if _, _, found := bucket.findRecord(stored); !found {
			bucket.addRecord(stored, record)
		}
	})
}

// removeRecord notes that stored has been replaced.
func (d *deltaCache) removeRecord(stored entry) {
	d.useBucket(stored, false, func(bucket deltaBucket) { bucket.removeRecord(stored) })
}

// moveRecord notes that moved is a copy of stored, and has replaced it.
func (d *deltaCache) moveRecord(stored, moved entry) {
	d.useBucket(stored, false, func(bucket deltaBucket) {
		if slot, _, found := bucket.findRecord(stored); found {
			binary.LittleEndian.PutUint64(bucket[getLocationOffset(slot):], moved.location)
		}
	})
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
