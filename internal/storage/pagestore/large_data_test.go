package pagestore_test

import (
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// rewriteRandomPages loads, verifies, changes and checkpoints pages. The odd ones get a delta.
func rewriteRandomPages(t *testing.T, store *pagestore.Store, pages *pagestoretest.Model, random *rand.Rand, pageCount int) {
	selected := make([]pagestore.PageID, pageCount)
	for index := range selected {
		selected[index].Number = random.Uint32N(uint32(len(pages[0])))
	}
	store.Writer().LoadPages(selected)
	for _, page := range selected {
		require.NoError(t, pages.VerifyPage(store.Writer(), 0, page.Number))
		require.NoError(t, pages.WritePages(store.Writer(), 0, page.Number, 1, random.Uint64()<<32|uint64(page.Number)))
	}
	require.NoError(t, store.Writer().Commit(store.Sequence(), nil))
	require.NoError(t, pagestoretest.CheckpointLatest(t, store))
}

func TestCleaningUnderUniformWritesHasNoBursts(t *testing.T) {
	require.LongRun(t)
	const pageCount, changedCount = 16384, 1024
	options, random := pagestoretest.MakeOptions(memoryfs.New()), rand.New(rand.NewPCG(1, 0))
	options.CacheBytes, options.SegmentBytes = pageCount/4*pagestore.PageSize, 512<<10
	store, pages := pagestoretest.OpenStore(t, options), new(pagestoretest.Model)
	require.NoError(t, pages.WritePages(store.Writer(), 0, 0, pageCount, 0))
	rewriteRandomPages(t, store, pages, random, changedCount)
	for range 45 {
		before := store.Statistics()
		rewriteRandomPages(t, store, pages, random, changedCount)
		after := store.Statistics()
		relocatedBytes := after.RelocatedBytes - before.RelocatedBytes
		if flushedBytes := after.WrittenBytes - before.WrittenBytes - relocatedBytes; 2*relocatedBytes > 3*flushedBytes || 4*after.DiskBytes > 9*after.LiveBytes {
			t.Fatalf("a checkpoint of %d bytes copied %d and left %+v, expected at most 1.5 times as many and an amplification of 2.25", flushedBytes, relocatedBytes, after)
		}
	}
}

func TestDirectReadsReturnTheStoredPages(t *testing.T) {
	options, random := pagestoretest.MakeOptions(nil), rand.New(rand.NewPCG(1, 0))
	options.GetKernelCacheBytes = func() int64 { return 0 }
	store, pages := pagestoretest.OpenStore(t, options), new(pagestoretest.Model)
	require.NoError(t, pages.WritePages(store.Writer(), 0, 0, 300, 0))
	for store.Statistics().RelocatedBytes == 0 {
		rewriteRandomPages(t, store, pages, random, 20)
	}
	require.NoError(t, store.Scrub(t.Context(), pagestoretest.Unpaced))
	require.NoError(t, pages.VerifyLatest(store))
	require.NoError(t, store.VerifyUsage())
}

func TestLateCheckpointReadsNoPage(t *testing.T) {
	runOnColdStore(t, func(t *testing.T, s *coldStore) {
		const stride = 8 // So many dirty pages displace their previous contents.
		for number := uint32(0); number < coldPageCount; number += stride {
			require.NoError(t, s.pages.VerifyPage(s.Writer(), 0, number))
			require.NoError(t, s.pages.WritePages(s.Writer(), 0, number, 1, 2<<32|uint64(number+1)))
		}
		require.NoError(t, s.Writer().Commit(3, nil))
		readCount := 0
		s.disk.FileSystem.(*memoryfs.FileSystem).SetHook(func(operation memoryfs.Operation, _ string) error {
			if operation == memoryfs.OperationRead {
				readCount++
			}
			return nil
		})
		require.NoError(t, pagestoretest.CheckpointLatest(t, s.Store))
		if maxCount := 2 * (coldPageCount/pagestore.GroupSize + 4); readCount > maxCount {
			t.Fatalf("the checkpoint made %d reads, expected at most %d for table nodes", readCount, maxCount)
		}
		require.NoError(t, s.pages.VerifyLatest(pagestoretest.OpenStore(t, pagestore.Options{FileSystem: s.disk.FileSystem})))
	})
}
