package pagestore

import (
	"cmp"
	"maps"
	"slices"
)

// While space is low, each flush evacuates the segments with the most garbage: those of which at least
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

func (s *Store) selectSegmentsWithMostGarbage(source *table) map[segmentID]bool {
	countGarbageBytes := func(id segmentID) int64 { return source.usage[id].segment.size - source.usage[id].liveBytes }
	candidates := slices.SortedFunc(maps.Keys(source.usage), func(a, b segmentID) int {
		return cmp.Or(cmp.Compare(countGarbageBytes(b), countGarbageBytes(a)), cmp.Compare(a, b))
	})
	selected, remainingBytes := map[segmentID]bool{}, maxCopiedSegmentCount*s.options.SegmentBytes
	for _, id := range candidates {
		usage := source.usage[id]
		if usage.segment != s.segments.active && usage.liveBytes <= remainingBytes && countGarbageBytes(id) > usage.segment.size/minGarbageDivisor {
			selected[id] = true
			remainingBytes -= usage.liveBytes
		}
	}
	return selected
}
