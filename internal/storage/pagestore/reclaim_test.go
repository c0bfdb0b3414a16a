package pagestore_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// checkpointContent makes page 0 hold randomByteCount random bytes, followed by zeros.
func (f *fixture) checkpointContent(randomByteCount int) {
	page := make([]byte, pagestore.PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(page[:randomByteCount])
	f.index++
	require.NoError(f.t, errors.Join(f.Writer().WritePage(0, 0, page), f.Writer().Commit(f.index, nil), pagestoretest.CheckpointLatest(f.t, f.Store)))
}

func TestErasedPageKeepsNoDeletedContentLive(t *testing.T) {
	const deletedBytes = 3800
	for name, erasePage := range map[string]func(f *fixture){
		"zeros":        func(f *fixture) { f.checkpointContent(0) },
		"nearly zeros": func(f *fixture) { f.checkpointContent(20) },
		"release 0.4.0": func(f *fixture) {
			require.NoError(t, f.WriteErasedDelta(t.Context()))
			f.reopenStore()
			require.NoError(t, errors.Join(f.Scrub(t.Context(), 1<<30), pagestoretest.CheckpointLatest(t, f.Store)))
		},
	} {
		f := newFixture(t)
		f.checkpointContent(deletedBytes)
		erasePage(f)
		require.NoError(t, f.VerifyUsage())
		if actual := f.Statistics().LiveBytes; actual >= deletedBytes {
			t.Errorf("%s: %d live bytes, expected fewer than the %d deleted ones", name, actual, deletedBytes)
		}
	}
}

// newFixtureWithGarbage returns a store that is low on space, and a third of whose old segments is garbage.
func newFixtureWithGarbage(t *testing.T) *fixture {
	const pageCount = 1200
	f := newFixture(t)
	f.checkpointPages(0, pageCount)
	for number := uint32(0); number < pageCount; number += 3 {
		f.commitPages(number, 1)
	}
	f.checkpointPages(0, 0)
	f.SetSpaceLow(true)
	return f
}

func TestLowSpaceCleansWithoutNewVersion(t *testing.T) {
	f := newFixtureWithGarbage(t)
	for range 50 {
		require.NoError(t, pagestoretest.CheckpointLatest(t, f.Store))
	}
	if actual := f.Statistics(); actual.DiskBytes > actual.LiveBytes*11/10 {
		t.Errorf("DiskBytes = %d, expected at most 1.1 times LiveBytes %d", actual.DiskBytes, actual.LiveBytes)
	}
	require.NoError(t, f.pages.VerifyLatest(f.Store))
	f.disk.Crash(1)
	f.reopenStore()
	require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.VerifyUsage()))
}

func TestCheckpointCommitsIfCleaningFindsNoSpace(t *testing.T) {
	f := newFixtureWithGarbage(t)
	f.disk.SetCapacity(f.Statistics().DiskBytes + 6*pagestore.PageSize)
	f.checkpointPages(0, 1)
	f.disk.Crash(1)
	f.reopenStore()
	require.NoError(t, f.pages.VerifyLatest(f.Store))
}

func TestCleaningCopiesOnlyOnceUnderLongReader(t *testing.T) {
	f := newFixtureWithGarbage(t)
	pinned, pinnedPages, initialBytes := f.Acquire(), f.pages.Clone(), f.Statistics().DiskBytes
	for range 10 {
		f.checkpointPages(0, 1)
	}
	if actual, limit := f.Statistics().DiskBytes-initialBytes, 6*pagestoretest.MakeOptions(f.disk).SegmentBytes; actual > limit {
		t.Errorf("the segments grew by %d bytes, expected at most %d", actual, limit)
	}
	require.NoError(t, pinnedPages.VerifyPages(pinned))
	for range 100 { // Overlapping readers must not prevent cleaning.
		next := f.Acquire()
		pinned.Release()
		pinned = next
		f.checkpointPages(0, 1)
	}
	if actual := f.Statistics().DiskBytes; actual >= initialBytes*9/10 {
		t.Errorf("DiskBytes = %d, expected less than 0.9 times the initial %d", actual, initialBytes)
	}
}

func TestUrgentCheckpointsFreeMuchSpaceInParts(t *testing.T) {
	const segmentBytes, pageCount = 3 << 20, 48 << 20 / pagestore.PageSize
	store := pagestoretest.OpenStore(t, pagestore.Options{FileSystem: memoryfs.New(), CacheBytes: 64 << 20, SegmentBytes: segmentBytes})
	checkpoint := func(index uint64) (diskBytes int64) {
		require.NoError(t, store.Writer().Commit(index, nil))
		version := store.Acquire()
		defer version.Release()
		require.NoError(t, store.CheckpointUnpaced(t.Context(), version))
		return store.Statistics().DiskBytes
	}
	page, random := make([]byte, pagestore.PageSize), rand.NewChaCha8([32]byte{})
	for number := range uint32(pageCount) {
		_, _ = random.Read(page)
		require.NoError(t, store.Writer().WritePage(0, number, page))
	}
	fullBytes := checkpoint(1)
	require.NoError(t, store.Writer().Truncate(0, 0))
	if diskBytes := checkpoint(2); diskBytes < fullBytes/4 || diskBytes >= fullBytes {
		t.Fatalf("one checkpoint left %d of %d bytes, expected that it freed a part", diskBytes, fullBytes)
	}
	checkpoint(3)
	if diskBytes := checkpoint(4); diskBytes > segmentBytes {
		t.Fatalf("three checkpoints left %d bytes, expected at most %d", diskBytes, segmentBytes)
	}
}
