package pagestore

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
)

const (
	// targetAmplification is the ratio of segment bytes to live bytes above which cleaning runs. A
	// segment with a higher ratio is a victim.
	targetAmplification = 2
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
	if totalBytes, liveBytes := source.getSizes(); totalBytes <= targetAmplification*liveBytes+s.options.SegmentBytes {
		return nil
	}
	victims := map[segmentID]bool{}
	for id, usage := range source.usage {
		if usage.segment != s.segments.active && usage.segment.size > targetAmplification*usage.liveBytes {
			victims[id] = true
		}
	}
	return victims
}

// cleanSegments continues a cyclic sweep over the pages in key order, and copies those that are in
// victim segments. Sweeping by key, not by segment, writes each table node once per cycle and needs
// no reverse index.
func (s *Store) cleanSegments(tableEditor *editor, flushedBytes int64) error {
	tableEditor.victims = s.selectVictims(tableEditor.result)
	maxSweptBytes := sweptBytesPerFlushedByte * flushedBytes
	if s.isSpaceLow.Load() {
		tableEditor.victims, s.sweepCursor, maxSweptBytes = s.selectSegmentsWithMostGarbage(tableEditor.result), 0, math.MaxInt64
	}
	if len(tableEditor.victims) == 0 {
		return nil
	}
	for sweptCount, sweptBytes := 0, int64(0); sweptCount < minSweptPages || sweptBytes < maxSweptBytes; sweptCount++ {
		key, stored, err := tableEditor.findNextPage(s.sweepCursor, endPageKey)
		if err != nil {
			return err
		}
		if stored.isEmpty() {
			s.sweepCursor = 0
			return nil
		}
		s.sweepCursor = key + 1
		records, err := tableEditor.findRecords(stored)
		if err == nil && tableEditor.isInVictim(records) {
			err = tableEditor.relocatePage(key, stored)
		}
		if err != nil {
			return fmt.Errorf("relocate %v: %w", key, err)
		}
		sweptBytes += records.length() + records.base.length()
	}
	return nil
}

// relocatePage writes the page key again, so that it needs no record in a victim segment.
func (e *editor) relocatePage(key pageKey, stored entry) error {
	if err := e.store.segments.makeReadable(e.ctx, stored); err != nil {
		return err
	}
	block := blockPool.Get().(*[PageSize]byte)
	defer blockPool.Put(block)
	err := e.reader.readBlock(e.result, stored, block[:])
	switch {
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

// removeUnusedSegments deletes the segments that no table in use refers to. The caller holds diskLock.
func (s *Store) removeUnusedSegments(ctx context.Context) error {
	s.dropUnusedTables()
	unused := maps.Clone(s.segments.byID)
	for _, used := range s.tables {
		for id := range used.usage {
			delete(unused, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(unused)) {
		if unused[id] == s.segments.active {
			continue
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
	isUsed := map[*table]bool{s.durable.table: true, s.staging: true}
	for _, version := range s.versions {
		isUsed[version.base] = true
	}
	s.tables = slices.DeleteFunc(s.tables, func(candidate *table) bool {
		return !isUsed[candidate] && candidate.pinCount == 0
	})
}
