package pagestore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
)

// While space is low, each checkpoint evacuates the segments with the most garbage: those of which at least
// one part in minGarbageDivisor is garbage, until it has copied maxCopiedSegmentCount full segments.
const (
	minGarbageDivisor     = 64
	maxCopiedSegmentCount = 4
)

// ChooseSegmentBytes returns an Options.SegmentBytes with which cleaning needs at most an eighth of
// reserveBytes while space is low.
func ChooseSegmentBytes(reserveBytes int64) int64 {
	return min(max(reserveBytes/8/maxCopiedSegmentCount, 1<<20), maxSegmentBytes)
}

// SetSpaceLow makes checkpoints reclaim nearly all garbage, at the cost of more copying.
func (s *Store) SetSpaceLow(isLow bool) { s.isSpaceLow.Store(isLow) }

// cleanAfterCheckpoint also runs if no version is new, because a full disk refuses the writes that would make one.
func (s *Store) cleanAfterCheckpoint(ctx context.Context) error {
	var maxCopiedBytes int64
	if s.isSpaceLow.Load() {
		maxCopiedBytes = maxCopiedSegmentCount * s.options.SegmentBytes
	}
	return s.cleanCheckpoint(ctx, maxCopiedBytes)
}

// ReclaimSpace removes nearly all garbage from the segments of the last checkpoint, at the speed of the disk.
func (s *Store) ReclaimSpace(ctx context.Context) error {
	unlock, err := s.lockDiskUrgently(ctx)
	if err != nil {
		return err
	}
	defer unlock()
	for maxCopiedBytes := maxCopiedSegmentCount * s.options.SegmentBytes; ; {
		previousBytes := s.counters.diskBytes.Load()
		err := s.cleanCheckpoint(ctx, maxCopiedBytes)
		freedBytes := previousBytes - s.counters.diskBytes.Load()
		if err != nil || freedBytes <= 0 {
			return err
		}
		maxCopiedBytes += freedBytes / 2
	}
}

// cleanCheckpoint deletes the unused segments, and copies up to maxCopiedBytes of the last checkpoint to free
// more. It copies less if the disk lacks the space. The caller holds diskLock.
func (s *Store) cleanCheckpoint(ctx context.Context, maxCopiedBytes int64) error {
	for ; ; maxCopiedBytes /= 4 {
		if err := s.removeUnusedSegments(ctx); err != nil {
			return err
		}
		victims := s.selectSegmentsWithMostGarbage(s.durable.table, maxCopiedBytes)
		if !s.hasErasedDeltas.Swap(false) && len(victims) == 0 {
			return nil
		}
		if err := s.evacuateSegments(ctx, victims); !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
}

// evacuateSegments replaces the table of the last checkpoint by an equivalent one that uses none of victims.
func (s *Store) evacuateSegments(ctx context.Context, victims map[segmentID]bool) error {
	previous := s.durable.table
	tableEditor := s.newEditor(ctx, previous, previous.sequence)
	tableEditor.victims, s.sweepCursor = victims, 0
	if err := s.sweepPages(tableEditor, func(int64) bool { return true }); err != nil {
		return err
	}
	cleaned, err := tableEditor.finishTable()
	if err == nil {
		err = s.commitCheckpoint(ctx, checkpoint{s.durable.description, cleaned})
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	for _, version := range s.versions {
		if version.base == previous {
			version.base = cleaned
		}
	}
	s.mutex.Unlock()
	s.pinnedVictims = slices.AppendSeq(s.pinnedVictims, maps.Keys(victims))
	return s.removeUnusedSegments(ctx)
}

// selectSegmentsWithMostGarbage skips the segments that another table uses while an earlier victim is still on
// disk, so that a long reader makes cleaning waste space only once. Skipping them always would let a series of
// short readers prevent all cleaning.
func (s *Store) selectSegmentsWithMostGarbage(source *table, remainingBytes int64) map[segmentID]bool {
	if remainingBytes == 0 {
		return nil
	}
	s.pinnedVictims = slices.DeleteFunc(s.pinnedVictims, func(id segmentID) bool { return s.segments.byID[id] == nil || source.usage[id].liveBytes > 0 })
	countGarbageBytes := func(id segmentID) int64 { return source.usage[id].segment.size - source.usage[id].liveBytes }
	candidates := slices.SortedFunc(maps.Keys(source.usage), func(a, b segmentID) int {
		return cmp.Or(cmp.Compare(countGarbageBytes(b), countGarbageBytes(a)), cmp.Compare(a, b))
	})
	for _, other := range s.tables {
		if other != source && len(s.pinnedVictims) > 0 {
			candidates = slices.DeleteFunc(candidates, func(id segmentID) bool { return other.usage[id].liveBytes > 0 })
		}
	}
	selected := map[segmentID]bool{}
	for _, id := range candidates {
		usage := source.usage[id]
		if usage.segment != s.segments.active && usage.liveBytes <= remainingBytes && countGarbageBytes(id) > usage.segment.size/minGarbageDivisor {
			selected[id] = true
			remainingBytes -= usage.liveBytes
		}
	}
	return selected
}
