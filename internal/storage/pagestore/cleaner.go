package pagestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
)

const (
	// The amplification of a table or a segment is the ratio of its size to its live bytes. Above
	// targetAmplification, every segment above that ratio is a victim.
	targetAmplification = 2
	// Cleaning starts at earlyAmplification, with the segments above earlyVictimAmplification.
	earlyAmplification, earlyVictimAmplification = 1.5, 3
	// A flush copies no more than it has flushed, times 2 for each doublingStep by which the amplification
	// exceeds urgentAmplification (journal/decisions/segment-cleaning.md).
	urgentAmplification, doublingStep = 2.2, 0.1
	// sweptBytesPerFlushedByte makes a sweep of the whole table end before flushes have written a
	// quarter of the live bytes, and bounds the cleaning that one flush does.
	sweptBytesPerFlushedByte = 4
	// minSweptPages keeps the sweep moving when flushes are small.
	minSweptPages = 1024
)

// getSizes returns the total size of the segments that t refers to, and the bytes that it refers to.
func (t *table) getSizes() (totalBytes, liveBytes int64) {
	for _, usage := range t.usage {
		totalBytes += usage.segment.size
		liveBytes += usage.liveBytes
	}
	return totalBytes, liveBytes
}

// selectVictims returns the segments that are mostly garbage, if source as a whole is.
func (s *Store) selectVictims(source *table) map[segmentID]bool {
	totalBytes, liveBytes := source.getSizes()
	totalBytes -= s.options.SegmentBytes
	if float64(totalBytes) <= earlyAmplification*float64(liveBytes) {
		return nil
	}
	victimAmplification := int64(earlyVictimAmplification)
	if totalBytes > targetAmplification*liveBytes {
		victimAmplification = targetAmplification
	}
	victims := map[segmentID]bool{}
	for id, usage := range source.usage {
		if usage.segment != s.segments.active && usage.segment.size > victimAmplification*usage.liveBytes {
			victims[id] = true
		}
	}
	return victims
}

// cleanSegments moves part of the base of version, which a flush of flushedBytes has just written, out of
// the victim segments. While space is low, cleanCheckpoint replaces it.
func (s *Store) cleanSegments(ctx context.Context, version *Version, flushedBytes int64) error {
	victims := s.selectVictims(version.base)
	if len(victims) == 0 || s.isSpaceLow.Load() {
		return nil
	}
	s.markFlushedFramesClean() // The writer can use them during the sweep.
	tableEditor := s.newEditor(ctx, version.base, version.sequence)
	tableEditor.victims = victims
	if err := s.sweepPages(tableEditor, s.newSweepLimit(version.base, flushedBytes)); err != nil {
		return err
	}
	return s.adoptTable(version, tableEditor)
}

// newSweepLimit returns the condition under which the sweep after a flush of flushedBytes continues.
func (s *Store) newSweepLimit(source *table, flushedBytes int64) func(sweptBytes int64) bool {
	totalBytes, liveBytes := source.getSizes()
	urgency := max(float64(totalBytes)/float64(max(liveBytes, 1))-urgentAmplification, 0) / doublingStep
	initialRelocatedBytes, maxCopiedBytes := s.counters.relocatedBytes.Load(), float64(flushedBytes)*math.Exp2(urgency)
	return func(sweptBytes int64) bool {
		return sweptBytes < sweptBytesPerFlushedByte*flushedBytes &&
			float64(s.counters.relocatedBytes.Load()-initialRelocatedBytes) < maxCopiedBytes &&
			(urgency >= 1 || !s.cache.hasBacklogBeyond(pressureSixteenths))
	}
}

// sweepPages continues a cyclic sweep over the pages in key order, and copies those that are in
// victim segments. Sweeping by key, not by segment, writes each table node once per cycle and needs
// no reverse index.
func (s *Store) sweepPages(tableEditor *editor, shouldContinue func(sweptBytes int64) bool) error {
	batch, batchedLeaf := blockBatchPool.Get().(*blockBatch), endPageKey
	defer func() {
		tableEditor.reader.batch = nil
		blockBatchPool.Put(batch)
	}()
	for sweptCount, sweptBytes := 0, int64(0); sweptCount < minSweptPages || shouldContinue(sweptBytes); sweptCount++ {
		key, stored, err := tableEditor.findNextPage(s.sweepCursor, endPageKey)
		if err != nil {
			return err
		}
		if stored.isEmpty() {
			s.sweepCursor = 0
			return nil
		}
		s.sweepCursor = key + 1
		if leaf := key >> fanoutBits; leaf != batchedLeaf {
			tableEditor.readSweptRecords(batch, key)
			batchedLeaf = leaf
		}
		pageBytes, err := tableEditor.sweepPage(key, stored)
		if err != nil {
			return fmt.Errorf("relocate %v: %w", key, err)
		}
		sweptBytes += pageBytes
	}
	return nil
}

// readSweptRecords gives e.reader a batch with the records that the sweep needs from key to the end of its
// table leaf, which must be loaded.
func (e *editor) readSweptRecords(batch *blockBatch, key pageKey) {
	batch.listRecords(e.result, decodeEntries(e.path[0].block[:], fanout)[key%fanout:], uncachedGapBytes)
	full := &batch.fullRecords
	full.records = slices.DeleteFunc(full.records, func(record batchRecord) bool { return !e.victims[record.segmentID()] })
	full.mergeExtents(e.result, uncachedGapBytes)
	full.readExtents()
	e.reader.batch = batch
}

// sweepPage moves the records of the page key out of the victim segments, and returns their former length.
// It reads a base only to move it. A damaged delta is copied as it is, and still fails its next read.
func (e *editor) sweepPage(key pageKey, stored entry) (pageBytes int64, err error) {
	records, delta := storedBlock{entry: stored}, []byte(nil)
	if stored.isDelta() {
		if delta, err = e.reader.readRecord(e.result, stored, e.reader.recordBuffer[:]); err != nil {
			return 0, err
		}
		header, _, _ := decodeDelta(delta)
		records.base = header.base
	}
	_, isBaseListed := e.result.usage[records.base.segmentID()]
	switch {
	case stored.isErasedDelta():
		err = e.relocatePage(key, stored)
	case !e.isInVictim(records):
	case isBaseListed && !e.victims[records.base.segmentID()]:
		err = e.relocateDelta(key, stored, delta)
	default:
		err = e.relocatePage(key, stored)
	}
	return records.length() + records.base.length(), err
}

// relocateDelta appends record, the unverified content of stored, and leaves its base and that one's usage alone.
func (e *editor) relocateDelta(key pageKey, stored entry, record []byte) error {
	moved, err := e.store.segments.appendRecord(e.ctx, stored.hash, record)
	if err != nil {
		return err
	}
	moved.location |= deltaFlag
	e.store.deltas.moveRecord(stored, moved)
	e.store.counters.relocatedBytes.Add(moved.length())
	return e.replaceEntry(0, key, storedBlock{entry: stored}, storedBlock{entry: moved})
}

// relocatePage writes the page key again, so that it needs no record in a victim segment.
func (e *editor) relocatePage(key pageKey, stored entry) error {
	if err := e.store.segments.makeReadable(e.ctx, stored); err != nil {
		return err
	}
	block := blockPool.Get().(*[PageSize]byte)
	defer blockPool.Put(block)
	err := e.store.markPageLoss(key, e.reader.readBlock(e.result, stored, block[:]))
	switch {
	case errors.Is(err, ErrPageLost): // Its segment stays.
		return nil
	case err != nil:
		return err
	case stored.isDelta():
		stored, err = e.storeBlock(0, key, stored, block[:])
	default:
		err = e.storeRecord(key, stored.hash, e.reader.record)
	}
	e.store.counters.relocatedBytes.Add(stored.length())
	return err
}

// removeUnusedSegments deletes the segments that no table in use refers to. Without pacing, it stops after
// unpacedRemovalCount segments and the bytes written since its last call. The caller holds diskLock.
func (s *Store) removeUnusedSegments(ctx context.Context) error {
	s.dropUnusedTables()
	unused := maps.Clone(s.segments.byID)
	for _, used := range s.tables {
		for id := range used.usage {
			delete(unused, id)
		}
	}
	writtenBytes := s.counters.writtenBytes.Load()
	allowedBytes := unpacedRemovalCount*s.options.SegmentBytes + writtenBytes - s.segments.writtenBytesAtRemoval
	s.segments.writtenBytesAtRemoval = writtenBytes
	for _, id := range slices.Sorted(maps.Keys(unused)) {
		if unused[id] == s.segments.active {
			continue
		}
		if s.isUrgent() && unused[id].size > removalStepBytes {
			if allowedBytes -= unused[id].size; allowedBytes < 0 {
				return nil
			}
		}
		if err := s.segments.removeSegment(ctx, unused[id]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) dropUnusedTables() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isUsed := map[*table]bool{s.durable.table: true, s.staged.table: true}
	for _, version := range s.versions {
		isUsed[version.base] = true
	}
	s.tables = slices.DeleteFunc(s.tables, func(candidate *table) bool {
		return !isUsed[candidate] && candidate.pinCount == 0
	})
}
