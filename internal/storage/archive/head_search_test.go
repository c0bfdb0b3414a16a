package archive

import (
	"context"
	"slices"
	"testing"
	"time"

	"quorate/internal/storage/objectstore"
)

// pagedStore lists names in pages of 1,000, like S3.
type pagedStore struct {
	objectstore.Store
	names        []string
	requestCount int
}

func (s *pagedStore) List(_ context.Context, _, startAfter string) ([]string, bool, error) {
	s.requestCount++
	start, _ := slices.BinarySearch(s.names, startAfter+"\x00")
	page := s.names[start:min(start+1000, len(s.names))]
	return slices.Clone(page), len(page) == 1000, nil
}

func TestNewestHeadIsFoundInFewRequestsAmongUndeletedOnes(t *testing.T) {
	for _, test := range []struct {
		headCount, maxRequestCount int
		age                        time.Duration
	}{{0, 1, 0}, {1, 1, 0}, {999, 1, 0}, {1000, 60, 0}, {172_800, 15, 0}, {172_800, 25, 30 * 24 * time.Hour}, {5000, 35, -time.Hour}} {
		store, end := &pagedStore{}, uint64(time.Now().Add(-test.age).UnixMicro())
		for remainingCount := test.headCount; remainingCount > 0; remainingCount-- {
			store.names = append(store.names, formatIndex(end-uint64(remainingCount)*500_000))
		}
		names, err := (&History{archive: New(store, nil)}).listNewestHeads(t.Context())
		if err != nil || !slices.Equal(names, store.names[len(store.names)-len(names):]) || (len(names) == 0) != (test.headCount == 0) ||
			store.requestCount > test.maxRequestCount {
			t.Errorf("%+v: %d names after %d requests, with error %v", test, len(names), store.requestCount, err)
		}
	}
}
