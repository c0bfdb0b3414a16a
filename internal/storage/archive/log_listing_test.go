package archive

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/objectstore"
)

// slowListingStore lists names in pages of ten, each of which takes a second.
type slowListingStore struct {
	objectstore.Store
	names []string
}

func (s slowListingStore) List(_ context.Context, _, startAfter string) ([]string, bool, error) {
	time.Sleep(time.Second)
	start, _ := slices.BinarySearch(s.names, startAfter+"\x00")
	end := min(start+10, len(s.names))
	return slices.Clone(s.names[start:end]), end < len(s.names), nil
}

func TestLongLogIsListedConcurrently(t *testing.T) {
	const segmentCount, entriesPerSegment = 1600, 3
	var store slowListingStore
	for number := range uint64(segmentCount) {
		store.names = append(store.names, Segment{FirstIndex: entriesPerSegment*number + 1, LastIndex: entriesPerSegment * (number + 1)}.formatName())
	}
	for _, headIndex := range []uint64{0, 35, 47, 2400, segmentCount * entriesPerSegment} {
		synctest.Test(t, func(t *testing.T) {
			history, startTime := &History{archive: New(store, nil), Head: Head{LastIndex: headIndex}}, time.Now()
			names, err := history.listSegmentNames(t.Context(), logDirectory, 0)
			require.NoError(t, err)
			if !slices.Equal(names, store.names) {
				t.Errorf("head at %d: listed %d names, expected the %d stored ones in their order", headIndex, len(names), segmentCount)
			}
			if elapsed := time.Since(startTime); headIndex == segmentCount*entriesPerSegment && elapsed > 12*time.Second {
				t.Errorf("the listing took %v, expected at most 12 consecutive requests", elapsed)
			}
		})
	}
}
