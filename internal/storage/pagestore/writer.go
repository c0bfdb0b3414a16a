package pagestore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/cpucache"
)

// Writer builds the next version and sees its own uncommitted changes. It is not safe for concurrent
// use. After an error the caller must call Rollback.
type Writer struct {
	// WaitForSpace, if set, is called when WritePage cannot make room in the cache because the disk is
	// full. It reports whether to try again.
	WaitForSpace func() bool

	store   *Store
	pending *Version // The last element of Store.versions. No reader has its sequence.

	writtenFrames    []frameReference // Frames that begin at the pending sequence.
	supersededFrames []frameReference // Frames that end at the pending sequence.
	spareReferences  []frameReference // An empty slice for reuse. Guarded by Store.mutex.
	hasSpilled       bool             // Whether pages written since the savepoint have been flushed.
	changes          changeLog

	// change describes the writes since the last Seal. Its Result is nil.
	change Change
	// savepoint is the value of change that Rollback restores. Its Result is pinned unless it is Base.
	savepoint Change
}

// ReadPage is like Version.ReadPage.
func (w *Writer) ReadPage(space Space, number uint32, destination []byte) error {
	return w.pending.ReadPage(space, number, destination)
}

// LoadPages is like Version.LoadPages.
func (w *Writer) LoadPages(pages []PageID) { w.pending.LoadPages(pages) }

// DeviceReads totals the calls of Writer.ReadPage that have waited for the disk.
type DeviceReads struct {
	Count    int64
	Duration time.Duration
}

// GetDeviceReads returns the totals since Open.
func (w *Writer) GetDeviceReads() DeviceReads {
	return DeviceReads{w.store.counters.writerDeviceReads.Load(), time.Duration(w.store.counters.writerReadTime.Load())}
}

// PageCount returns the number of pages in space.
func (w *Writer) PageCount(space Space) uint32 { return w.pending.PageCount(space) }

// WritePage copies source, whose length must be PageSize, and extends space to include the page. It
// waits for the disk only if the cache is full of dirty pages. After ErrNoSpace the call may be repeated.
func (w *Writer) WritePage(space Space, number uint32, source []byte) error {
	if len(source) != PageSize {
		return fmt.Errorf("write page %d: source has %d bytes, expected %d", number, len(source), PageSize)
	}
	if number > maxPageNumber {
		return fmt.Errorf("write page %d: the highest page number is %d", number, maxPageNumber)
	}
	key, pageCount := makePageKey(space, number), max(w.PageCount(space), number+1)
	if w.store.cache.isDirtyBeyond(spillSixteenths) {
		err := w.spillPages()
		if errors.Is(err, ErrNoSpace) && w.WaitForSpace != nil {
			w.store.counters.isWaitingForSpace.Store(true)
			for errors.Is(err, ErrNoSpace) && w.WaitForSpace() {
				err = w.spillPages()
			}
			w.store.counters.isWaitingForSpace.Store(false)
		}
		if err != nil {
			return w.store.reportCorruption(fmt.Errorf("write %v: spill dirty pages: %w", key, err))
		}
	}
	copy(w.store.cache.getBuffer(w.getPendingFrame(key)), source)
	w.pending.pageCounts[space] = pageCount
	return nil
}

// PrefetchHeaders loads the buckets and frame headers that WritePage will change for the pages of space with
// numbers, so that their processor cache misses overlap.
func (w *Writer) PrefetchHeaders(space Space, numbers []uint32) {
	pages := w.store.cache
	for _, number := range numbers {
		cpucache.PrefetchValueForWriting(pages.getBucket(makePageKey(space, number)))
	}
	for _, number := range numbers {
		cpucache.PrefetchValueForWriting(&pages.frames[pages.getBucket(makePageKey(space, number)).Load()])
	}
}

// getPendingFrame returns the frame of key that only the writer can read, creating it if necessary.
func (w *Writer) getPendingFrame(key pageKey) frameIndex {
	pages, sequence := w.store.cache, w.pending.sequence
	w.store.mutex.Lock()
	defer w.store.mutex.Unlock()
	if current := pages.findFrame(key, sequence); current.index != 0 {
		if pages.frames[current.index].begin.Load() == sequence {
			return current.index
		}
		w.supersedeFrameLocked(current)
	}
	index := pages.allocateFrameLocked()
	pages.prefetchFreeFrameLocked()
	w.writtenFrames = append(w.writtenFrames, pages.linkFrameLocked(index, key, sequence, unbounded))
	pages.markDirtyLocked(index)
	w.change.keys = append(w.change.keys, key)
	return index
}

// supersedeFrameLocked hides a frame that covers the pending version from that version.
func (w *Writer) supersedeFrameLocked(reference frameReference) {
	superseded := &w.store.cache.frames[reference.index]
	if superseded.begin.Load() == w.pending.sequence {
		w.store.cache.freeFrameLocked(reference)
		return
	}
	superseded.end.Store(w.pending.sequence)
	w.supersededFrames = append(w.supersededFrames, reference)
}

// Truncate sets the number of pages in space. Pages that it adds read as zeros.
func (w *Writer) Truncate(space Space, pageCount uint32) error {
	if space >= SpaceCount {
		return fmt.Errorf("truncate space %d: the highest space is %d", space, SpaceCount-1)
	}
	if pageCount < w.PageCount(space) {
		w.discardPages(space, pageCount)
	}
	w.pending.pageCounts[space] = pageCount
	return nil
}

// discardPages makes the pages of space from firstNumber on read as zeros.
func (w *Writer) discardPages(space Space, firstNumber uint32) {
	s, pending := w.store, w.pending
	w.changes.hasUntrackedChanges = true
	w.change.LowestCounts[space] = min(w.change.LowestCounts[space], firstNumber)
	s.mutex.Lock()
	pending.baseLimits[space] = min(pending.baseLimits[space], firstNumber)
	pending.lowestCounts[space] = min(pending.lowestCounts[space], firstNumber)
	s.mutex.Unlock()

	firstKey, endKey := makePageKey(space, firstNumber), makePageKey(space, w.PageCount(space))
	if endKey-firstKey > pageKey(s.cache.touchedCount.Load()) {
		s.visitFrames(func(candidate *frame) bool {
			key := pageKey(candidate.key.Load())
			return firstKey <= key && key < endKey && candidate.covers(key, pending.sequence)
		}, w.supersedeFrameLocked)
		return
	}
	for key := firstKey; key < endKey; key++ {
		s.mutex.Lock()
		if reference := s.cache.findFrame(key, pending.sequence); reference.index != 0 {
			w.supersedeFrameLocked(reference)
		}
		s.mutex.Unlock()
	}
}

// sealVersion makes the pending version immutable, returns it with one pin and starts the next one.
func (w *Writer) sealVersion() *Version {
	s, sealed := w.store, w.pending
	w.pending = &Version{store: s, sequence: sealed.sequence + 1}
	w.writtenFrames = w.writtenFrames[:0]

	s.mutex.Lock()
	defer s.mutex.Unlock()
	sealed.pinCount.Store(1)
	previous := s.versions[len(s.versions)-2]
	if previous.retiredFrames == nil {
		previous.retiredFrames, w.spareReferences = w.spareReferences, nil
	}
	for _, reference := range w.supersededFrames {
		if s.cache.frames[reference.index].begin.Load() > previous.sequence {
			s.cache.freeFrameLocked(reference) // Only an unpublished version could read it.
		} else if s.cache.isCurrent(reference) {
			previous.retiredFrames = append(previous.retiredFrames, reference)
		}
	}
	w.supersededFrames = w.supersededFrames[:0]
	w.resetPendingLocked(sealed)
	s.versions = append(s.versions, w.pending)
	return sealed
}

// resetPendingLocked makes the pending version equal to its predecessor.
func (w *Writer) resetPendingLocked(predecessor *Version) {
	w.pending.pageCounts = predecessor.pageCounts
	w.pending.base = predecessor.base
	w.pending.baseLimits = predecessor.baseLimits
	w.pending.lowestCounts = predecessor.pageCounts
}

// Rollback discards the changes since the last Seal, Commit or SetSavepoint.
func (w *Writer) Rollback() {
	s, target := w.store, w.savepoint.Result
	w.change.keys, w.change.LowestCounts = w.change.keys[:len(w.savepoint.keys)], w.savepoint.LowestCounts
	if w.hasSpilled {
		s.visitFrames(func(candidate *frame) bool { return candidate.begin.Load() > target.sequence }, s.cache.freeFrameLocked)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, reference := range w.writtenFrames {
		s.cache.freeFrameLocked(reference)
	}
	for _, reference := range w.supersededFrames {
		if s.cache.isCurrent(reference) {
			s.cache.frames[reference.index].end.Store(unbounded)
		}
	}
	w.writtenFrames, w.supersededFrames, w.hasSpilled = w.writtenFrames[:0], w.supersededFrames[:0], false
	w.changes.hasUntrackedChanges = false
	w.resetPendingLocked(target)
}

// spillPages makes dirty frames evictable. It flushes every pinned version and then, if the
// transaction is large, its changes so far as a version that is never published.
func (w *Writer) spillPages() error {
	s, ctx := w.store, context.Background()
	s.counters.writerStalls.Add(1)
	s.counters.writerWaitCount.Add(1)
	defer s.counters.writerWaitCount.Add(-1)
	unlock, err := s.lockDiskUrgently(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	if !s.cache.isDirtyBeyond(unpacedSixteenths) {
		return nil // A checkpoint finished meanwhile.
	}
	// Segments of a flush that found no disk space may occupy the space that this one needs.
	if err := s.removeUnusedSegments(ctx); err != nil {
		return err
	}
	if err := s.flushVersionsBefore(ctx, w.pending.sequence); err != nil {
		return err
	}
	if s.cache.isDirtyBeyond(retainedSixteenths) {
		w.hasSpilled = true
		unpublished := w.sealVersion()
		defer unpublished.Release()
		if err := s.flushVersions(ctx, unpublished); err != nil {
			return err
		}
	}
	return s.removeUnusedSegments(ctx)
}
