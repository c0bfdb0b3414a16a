package pagestore

import (
	"fmt"
	"math/bits"

	"quorate/internal/platform/latency"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

// minRecentWaitCount is how many of the last 32 misses must have waited for the device before the next one
// gives up its worker. A read from the kernel's cache is shorter than that takes.
const minRecentWaitCount = 8

// ReadPage copies a page to destination, whose length must be PageSize. A page that was never
// written, or is beyond PageCount, reads as zeros. A cached page is read without a lock. The error
// for a page that fails verification wraps ErrCorrupt.
func (v *Version) ReadPage(space Space, number uint32, destination []byte) error {
	return v.ReadPagePrefix(space, number, destination, PageSize)
}

// ReadPagePrefix is like ReadPage, but the bytes of destination from prefixBytes on are undefined.
func (v *Version) ReadPagePrefix(space Space, number uint32, destination []byte, prefixBytes int) error {
	if len(destination) != PageSize {
		return fmt.Errorf("read page %d: destination has %d bytes, expected %d", number, len(destination), PageSize)
	}
	if number >= v.PageCount(space) {
		clear(destination)
		return nil
	}
	key := makePageKey(space, number)
	if v.store.cache.copyBlock(key, v.sequence, 0, destination[:prefixBytes]) {
		return nil
	}
	if err := v.readUncachedPage(key, nil, destination); err != nil {
		clear(destination)
		return v.store.reportCorruption(fmt.Errorf("read %v: %w", key, v.store.markPageLoss(key, err)))
	}
	return nil
}

// ReadCachedPage copies the start of a page to destination, and returns false if that may need the disk.
func (v *Version) ReadCachedPage(page PageID, destination []byte) bool {
	if page.Number >= v.PageCount(page.Space) {
		clear(destination)
		return true
	}
	return v.store.cache.copyBlock(makePageKey(page.Space, page.Number), v.sequence, 0, destination)
}

// AreMissesSlow reports whether recent misses have often waited for the device.
func (s *Store) AreMissesSlow() bool {
	return bits.OnesCount32(s.counters.recentWaits.Load()) >= minRecentWaitCount
}

// readUncachedPage repeats the cache lookup under the mutex, where a miss is definite, and then
// reads the page from the base. batchReader is nil unless the page is part of LoadPages.
func (v *Version) readUncachedPage(key pageKey, batchReader *blockReader, destination []byte) error {
	s := v.store
	s.mutex.Lock()
	if s.cache.copyBlock(key, v.sequence, 0, destination) {
		s.mutex.Unlock()
		return nil
	}
	if !key.isWithin(v.baseLimits) {
		s.mutex.Unlock()
		clear(destination)
		return nil
	}
	base := v.base
	base.pinCount++
	var reserved frameIndex
	// Only a read from the kernel's cache is cheaper to repeat than a huge page fault.
	if batchReader != nil || !s.cache.isPopulationBehindLocked() || s.AreMissesSlow() {
		reserved = s.cache.reserveFrameLocked()
	}
	isWriter := v == s.versions[len(s.versions)-1]
	s.mutex.Unlock()
	if isWriter {
		s.counters.writerReads.Add(1)
		s.counters.writerWaitCount.Add(1)
		defer s.counters.writerWaitCount.Add(-1)
	}

	if batchReader == nil && s.AreMissesSlow() {
		scheduler.ReleaseWorker()
	}
	startTime, uncachedReadCount := timeutil.ReadMonotonicClock(), s.uncachedReadCount.Load()
	err := s.readStoredPage(base, key, batchReader, destination)
	readTime := timeutil.ReadMonotonicClock() - startTime
	latency.PageMiss.Record(readTime)
	// A busy processor makes cached reads slow too. Taking them for device reads would add threads and pre-execution.
	hasWaited := readTime >= minDeviceReadTime && s.uncachedReadCount.Load() != uncachedReadCount ||
		batchReader != nil && batchReader.batch.fullRecords.hasWaited
	if reserved != 0 {
		copy(s.cache.getBuffer(reserved), destination)
	}

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters.pageMisses.Add(1)
	recentWaits := s.counters.recentWaits.Load() << 1
	if hasWaited {
		recentWaits |= 1
	}
	s.counters.recentWaits.Store(recentWaits)
	if hasWaited && isWriter {
		s.counters.writerDeviceReads.Add(1)
		s.counters.writerReadTime.Add(int64(readTime))
	}
	scannedPageCount, shouldReadAhead := 0, false
	if batchReader == nil {
		scannedPageCount, shouldReadAhead = s.scans.recordMiss(key, hasWaited)
	}
	if reserved != 0 {
		var end uint64
		if err == nil && (scannedPageCount <= s.cache.getFrameLimit(scannedSixteenths) || !s.cache.isFull()) {
			end = v.getValidityEndLocked(key, base)
		}
		s.cache.endReservationLocked(reserved, key, base.sequence, end)
	}
	if shouldReadAhead {
		s.mutex.Unlock()
		s.readAhead(base, key, scannedPageCount == 0)
		s.mutex.Lock()
	}
	base.pinCount--
	return err
}

// PageID names a page of a version.
type PageID struct {
	Space  Space
	Number uint32
}

// LoadPages brings pages into the cache with concurrent and merged disk reads. It leaves errors to the
// read that needs the page.
func (v *Version) LoadPages(pages []PageID) {
	s := v.store
	var keys []pageKey
	for _, page := range pages {
		if key := makePageKey(page.Space, page.Number); key.isWithin(v.pageCounts) && s.cache.findFrame(key, v.sequence).index == 0 {
			keys = append(keys, key)
		}
	}
	if len(keys) == 0 {
		return
	}
	s.mutex.Lock()
	base := v.base
	base.pinCount++
	s.mutex.Unlock()
	defer s.unpinTable(base)

	if s.AreMissesSlow() {
		scheduler.ReleaseWorker()
	}
	entries := make([]entry, len(keys))
	for position, key := range keys {
		entries[position], _ = s.findEntry(base, key, 0)
	}
	reader, block := base.openBatchReader(entries, uncachedGapBytes), blockPool.Get().(*[PageSize]byte)
	defer reader.release()
	defer blockPool.Put(block)
	for _, key := range keys {
		_ = v.readUncachedPage(key, reader, block[:])
	}
}

func (s *Store) unpinTable(pinned *table) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned.pinCount--
}

// getValidityEndLocked returns the end of the sequences for which the page that v read from base is
// known to be valid, or 0 if another reader has cached it meanwhile.
func (v *Version) getValidityEndLocked(key pageKey, base *table) uint64 {
	s := v.store
	if s.cache.findFrame(key, v.sequence).index != 0 {
		return 0
	}
	// Any change since the writer's base has left either a dirty frame or a lower base limit.
	pending := s.versions[len(s.versions)-1]
	if base.sequence == pending.base.sequence && key.isWithin(pending.baseLimits) &&
		!s.cache.hasFrameAfterLocked(key, v.sequence) {
		return unbounded
	}
	return v.sequence + 1
}

func (s *Store) readStoredPage(source *table, key pageKey, batchReader *blockReader, destination []byte) error {
	page, err := s.findEntry(source, key, 0)
	if err != nil {
		return err
	}
	reader := batchReader
	if reader == nil {
		reader = openBlockReader()
		defer reader.release()
	}
	if err = s.readBlockAndCacheDelta(reader, source, page, destination); err != nil && s.copySubstitute(page, destination) {
		return nil
	}
	return err
}

// readBlockAndCacheDelta is blockReader.readBlock for a block that enters the cache. If the block changes
// there, its flush then needs no read.
func (s *Store) readBlockAndCacheDelta(reader *blockReader, source *table, stored entry, destination []byte) error {
	err := reader.readBlock(source, stored, destination)
	if err == nil {
		s.deltas.addRecord(stored, reader.record)
	}
	return err
}
