package pagestore

import (
	"context"
	"errors"
	"fmt"
	"maps"
)

// VerifyUsage returns an error unless the live bytes of each segment in the last checkpoint equal the
// records that its page table needs.
func (s *Store) VerifyUsage() error {
	source, actual, expected := s.durable.table, map[segmentID]int64{}, map[segmentID]int64{}
	for id, usage := range source.usage {
		actual[id] = usage.liveBytes
	}
	if err := addLiveBytes(source, source.root, rootLevel, expected); err != nil {
		return err
	}
	if !maps.Equal(actual, expected) {
		return fmt.Errorf("live bytes by segment = %v, expected %v", actual, expected)
	}
	return nil
}

// addLiveBytes counts the subtree of stored, which is a node of level or, at level -1, a page.
func addLiveBytes(source *table, stored entry, level int, liveBytes map[segmentID]int64) error {
	if stored.isEmpty() {
		return nil
	}
	reader, block := blockReaderPool.Get().(*blockReader), make([]byte, PageSize)
	defer blockReaderPool.Put(reader)
	err := reader.readBlock(source, stored, block)
	liveBytes[stored.segmentID()] += stored.length()
	if base := reader.header.base; stored.isDelta() {
		liveBytes[base.segmentID()] += base.length()
	}
	for offset := 0; err == nil && level >= 0 && offset < PageSize; offset += entrySize {
		err = addLiveBytes(source, decodeEntry(block[offset:]), level-1, liveBytes)
	}
	return err
}

// EvictPages removes every page from the cache. No page may be dirty.
func (s *Store) EvictPages() {
	s.visitFrames(func(candidate *frame) bool { return pageKey(candidate.key.Load()) < endPageKey }, s.cache.freeFrameLocked)
}

// WriteErasedDelta replaces page 0 of the last checkpoint by zeros in the form of release 0.4.0.
func (s *Store) WriteErasedDelta(ctx context.Context) error {
	tableEditor, zeros, base := s.newEditor(ctx, s.durable.table, s.durable.table.sequence), make([]byte, PageSize), make([]byte, PageSize)
	previous, err := tableEditor.getEntry(0, 0)
	if err := errors.Join(err, s.durable.table.readBlock(previous, base)); err != nil {
		return err
	}
	record := new(blockEncoder).patches.Append(deltaHeader{base: previous}.appendTo(nil), base, zeros, PageSize)
	_, storeError := tableEditor.storeEncodedBlock(0, 0, &encodedBlock{storedBlock{entry: previous}, hashBlock(zeros), record, previous})
	edited, err := tableEditor.finishTable()
	return errors.Join(storeError, err, s.commitCheckpoint(ctx, checkpoint{s.durable.description, edited}))
}
