package pagestore_test

import (
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const (
	coldPageCount   = 4096
	coldCachePages  = 1024
	coldReadLatency = time.Millisecond
)

// coldStore has an empty cache and a slow disk, on which every 16th page has a delta.
type coldStore struct {
	*pagestore.Store
	t       *testing.T
	disk    *pagestoretest.SlowDisk
	pages   pagestoretest.Model
	version *pagestore.Version
}

// runOnColdStore runs test in simulated time.
func runOnColdStore(t *testing.T, test func(*testing.T, *coldStore)) {
	synctest.Test(t, func(t *testing.T) {
		s := &coldStore{t: t, disk: &pagestoretest.SlowDisk{FileSystem: memoryfs.New()}}
		options := pagestore.Options{FileSystem: s.disk, CacheBytes: coldCachePages * pagestore.PageSize}
		loaded := pagestoretest.OpenStore(t, options)
		require.NoError(t, s.pages.WritePages(loaded.Writer(), 0, 0, coldPageCount, 1))
		for index := range uint64(2) {
			for number := uint32(0); number < coldPageCount; number += 16 {
				require.NoError(t, s.pages.WritePages(loaded.Writer(), 0, number, 1, index<<32|uint64(number+1)))
			}
			require.NoError(t, loaded.Writer().Commit(index+1, nil))
			require.NoError(t, pagestoretest.CheckpointLatest(t, loaded))
		}
		s.disk.ReadLatency = coldReadLatency
		s.Store = pagestoretest.OpenStore(t, options)
		s.version = s.Acquire()
		defer s.version.Release()
		test(t, s)
	})
}

func (s *coldStore) verifyPages(firstNumber, endNumber, stride uint32) {
	for number := firstNumber; number < endNumber; number += stride {
		require.NoError(s.t, s.pages.VerifyPage(s.version, 0, number))
	}
}

// requireCost runs operation and limits its disk requests, and those for which it waits one after another.
func (s *coldStore) requireCost(maxRequestCount, maxSerialCount int64, operation func()) {
	s.t.Helper()
	startTime := time.Now()
	s.disk.RequestCount.Store(0)
	operation()
	if requestCount, serialCount := s.disk.RequestCount.Load(), int64(time.Since(startTime)/coldReadLatency); requestCount > maxRequestCount || serialCount > maxSerialCount {
		s.t.Fatalf("%d requests, of which %d were serial, expected at most %d and %d", requestCount, serialCount, maxRequestCount, maxSerialCount)
	}
	s.t.Logf("%d requests in %v", s.disk.RequestCount.Load(), time.Since(startTime))
}

func TestScanReadsAhead(t *testing.T) {
	runOnColdStore(t, func(_ *testing.T, s *coldStore) {
		s.requireCost(coldPageCount/16, coldPageCount/16, func() { s.verifyPages(0, coldPageCount, 1) })
	})
}

func TestScatteredReadsDoNotReadAhead(t *testing.T) {
	runOnColdStore(t, func(_ *testing.T, s *coldStore) {
		const expectedCount = coldPageCount/32 + 2*coldPageCount/pagestore.GroupSize + 3 // Pages, table leaves with deltas, and higher nodes.
		s.requireCost(expectedCount, expectedCount, func() { s.verifyPages(1, coldPageCount, 32) })
	})
}

func TestLongScanKeepsOtherPagesCached(t *testing.T) {
	runOnColdStore(t, func(_ *testing.T, s *coldStore) {
		s.verifyPages(1, 1024, 32)
		s.verifyPages(1, 1024, 32)
		s.verifyPages(1024, coldPageCount, 1)
		s.requireCost(0, 0, func() { s.verifyPages(1, 1024, 32) })
	})
}

func TestLoadPagesReadsConcurrently(t *testing.T) {
	runOnColdStore(t, func(_ *testing.T, s *coldStore) {
		const stride = 40
		pages := []pagestore.PageID{{Number: coldPageCount}, {Space: 1}}
		for number := uint32(0); number < coldPageCount; number += stride {
			pages = append(pages, pagestore.PageID{Number: number})
		}
		s.requireCost(140, 40, func() { s.version.LoadPages(pages) })
		s.requireCost(0, 0, func() { s.verifyPages(0, coldPageCount, stride) })
	})
}

func TestExportMergesReads(t *testing.T) {
	runOnColdStore(t, func(t *testing.T, s *coldStore) {
		export := s.OpenExport()
		defer export.Close()
		s.requireCost(coldPageCount/32, coldPageCount/32, func() {
			for group := range export.Description().PageCounts.Groups() {
				require.NoError(t, export.ReadGroup(group, make([]pagestore.Hash, group.PageCount), func(pagestore.StoredPage) {}))
			}
		})
	})
}

func TestRewrittenPageCostsOneRead(t *testing.T) {
	runOnColdStore(t, func(t *testing.T, s *coldStore) {
		const stride, roundCount = 16, 3
		s.disk.ReadLatency = 0
		for round := range uint64(roundCount) {
			for number := uint32(2); number < coldPageCount; number += stride {
				require.NoError(t, s.pages.WritePages(s.Writer(), 0, number, 1, (round+1)<<32|uint64(number+1)))
			}
			require.NoError(t, s.Writer().Commit(round+3, nil))
			require.NoError(t, pagestoretest.CheckpointLatest(t, s.Store))
		}
		s.version = s.Acquire()
		defer s.version.Release()
		// Other pages pass through the whole cache several times.
		for batch := range uint32(64) {
			require.NoError(t, new(pagestoretest.Model).WritePages(s.Writer(), 1, batch*64, 64, 1))
			require.NoError(t, s.Writer().Commit(uint64(batch)+10, nil))
			require.NoError(t, pagestoretest.CheckpointLatest(t, s.Store))
		}
		s.verifyPages(1, coldPageCount, pagestore.GroupSize) // This loads the table nodes again.
		s.EvictPages()
		s.disk.ReadLatency = coldReadLatency
		s.requireCost(coldPageCount/stride, coldPageCount/stride, func() { s.verifyPages(2, coldPageCount, stride) })
	})
}

func TestCheckpointOfCachedPagesReadsNoPage(t *testing.T) {
	runOnColdStore(t, func(t *testing.T, s *coldStore) {
		const stride, maxNodeRecordCount = 32, 2 * (coldPageCount/pagestore.GroupSize + 4)
		for round := range uint64(4) {
			for number := uint32(2); number < coldPageCount; number += stride {
				require.NoError(t, s.pages.WritePages(s.Writer(), 0, number, 1, (round+1)<<32|uint64(number+1)))
			}
			require.NoError(t, s.Writer().Commit(round+3, nil))
			writeCheckpoint := func() { require.NoError(t, pagestoretest.CheckpointLatest(t, s.Store)) }
			if round < 3 {
				s.disk.ReadLatency = 0 // The disk then caches nothing.
				writeCheckpoint()
			} else {
				s.disk.ReadLatency = coldReadLatency
				s.requireCost(maxNodeRecordCount, maxNodeRecordCount, writeCheckpoint)
			}
		}
		reopened := pagestoretest.OpenStore(t, pagestore.Options{FileSystem: s.disk.FileSystem})
		require.NoError(t, s.pages.VerifyLatest(reopened))
		require.NoError(t, reopened.VerifyUsage())
	})
}
