package pagestore

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/time/rate"
)

// Scrub reads and verifies every stored page and table node once, at bytesPerSecond of uncompressed
// pages. It stops at the first failure other than a lost page, and reports corruption like any read. It does not use the
// cache, and takes each group from the checkpoint that is then the last, so it retains no segment.
func (s *Store) Scrub(ctx context.Context, bytesPerSecond int64) error {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), GroupSize*PageSize)
	for group := range s.LastCheckpoint().PageCounts.Groups() {
		if err := limiter.WaitN(ctx, group.PageCount*PageSize); err != nil {
			return err
		}
		export := s.OpenExport()
		err := s.verifyGroup(export.source.table.bypassDeltaCache(), group)
		export.Close()
		if err != nil {
			return s.reportCorruption(fmt.Errorf("scrub %w", err))
		}
	}
	return nil
}

// verifyGroup reads the pages of group in t and the table nodes above them.
func (s *Store) verifyGroup(t *table, group Group) error {
	node, page := make([]byte, PageSize), make([]byte, PageSize)
	for level, stored := rootLevel, t.root; level >= 0; level-- {
		if err := t.readBlock(stored, node); err != nil {
			return fmt.Errorf("page table node of level %d above %v: %w", level, group.getKey(0), err)
		}
		stored = decodeEntry(node[group.getKey(0).getEntryOffset(level):])
	}
	entries := decodeEntries(node, group.PageCount)
	reader := t.openBatchReader(entries, uncachedGapBytes)
	defer reader.release()
	for position, stored := range entries {
		key := group.getKey(position)
		if err := s.markPageLoss(key, reader.readBlock(t, stored, page)); err != nil && !errors.Is(err, ErrPageLost) {
			return fmt.Errorf("%v: %w", key, err)
		}
		if stored.isErasedDelta() {
			s.hasErasedDeltas.Store(true)
		}
	}
	return nil
}
