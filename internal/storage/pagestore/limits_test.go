package pagestore_test

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/filesystem/memoryfs"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestUnpinnedVersionsUseNoMemoryBehindPinnedVersion(t *testing.T) {
	f := newFixture(t)
	f.commitPages(0, 3)
	pinned, pinnedPages := f.Acquire(), f.pages.Clone()
	for range 1000 {
		f.commitPages(0, 3)
	}
	require.NoError(t, pinnedPages.VerifyPages(pinned))
	if actual := f.Statistics(); actual.CacheBytes > 9*pagestore.PageSize || actual.WrittenBytes != 0 {
		t.Fatalf("statistics = %+v, expected at most 9 cached pages and no disk write", actual)
	}
}

func TestManyPinnedVersionsAndLargeTransactionFitSmallCache(t *testing.T) {
	f := newFixture(t)
	pinned := map[*pagestore.Version]pagestoretest.Model{}
	for number := range uint32(100) {
		f.commitPages(number%20, 10)
		pinned[f.Acquire()] = f.pages.Clone()
	}
	f.checkpointPages(0, 50*pagestore.MinCacheBytes/pagestore.PageSize)
	pinned[f.Acquire()] = f.pages
	for version, pages := range pinned {
		require.NoError(t, pages.VerifyPages(version))
	}
}

func TestCheckpointFlushesPagesThatOnlyOldVersionNeeds(t *testing.T) {
	f := newFixture(t)
	f.commitPages(0, 20)
	pinned, pinnedPages := f.Acquire(), f.pages.Clone()
	f.checkpointPages(0, 20)
	if actual := f.Statistics(); actual.DirtyBytes != 0 || actual.WriterStalls != 0 {
		t.Fatalf("statistics = %+v, expected no dirty bytes and no writer stall", actual)
	}
	f.commitPages(0, 200)
	require.NoError(t, pinnedPages.VerifyPages(pinned))
}

func TestCleaningBoundsSpaceAmplification(t *testing.T) {
	require.LongRun(t)
	const pageCount = 3000
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	f.checkpointPages(0, pageCount)
	for round := range 500 {
		for range 10 {
			f.commitPages(random.Uint32N(pageCount), 1)
		}
		f.checkpointPages(0, 20)
		if actual := f.Statistics(); actual.DiskBytes > 5*actual.LiveBytes/2 {
			t.Fatalf("round %d: statistics = %+v, expected DiskBytes of at most 2.5 times LiveBytes", round, actual)
		}
	}
	f.reopenStore()
	require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.VerifyUsage(), f.pages.Truncate(f.Writer(), 0, 0)))
	f.checkpointPages(0, 0)
	if actual := f.Statistics(); actual.LiveBytes != 0 || actual.DiskBytes != 0 {
		t.Fatalf("statistics after truncation = %+v, expected no segment", actual)
	}
}

func TestPressureIsSignaledBeforeWriterStalls(t *testing.T) {
	f := newFixture(t)
	f.commitPages(0, 31)
	if len(f.Pressure()) != 0 {
		t.Fatal("pressure was signaled with less than half of the cache dirty")
	}
	f.commitPages(31, 1)
	if signalCount, stallCount := len(f.Pressure()), f.Statistics().WriterStalls; signalCount != 1 || stallCount != 0 {
		t.Fatalf("%d pressure signals and %d writer stalls, expected 1 and 0", signalCount, stallCount)
	}
}

func TestPacedCheckpointKeepsRateAndBlocksNoCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 1 << 20
		f := &fixture{
			t: t, Store: pagestoretest.OpenStore(t, pagestore.Options{FileSystem: memoryfs.New(), CheckpointBytesPerSecond: bytesPerSecond}),
		}
		f.commitPages(0, 3000)
		startTime, result := time.Now(), make(chan error)
		go func() { result <- pagestoretest.CheckpointLatest(t, f.Store) }()
		synctest.Wait()
		f.commitPages(0, 3000)
		if elapsed := time.Since(startTime); elapsed != 0 {
			t.Fatalf("commit waited %v of simulated time, expected 0", elapsed)
		}
		require.NoError(t, <-result)
		if actual := float64(f.Statistics().WrittenBytes) / time.Since(startTime).Seconds(); actual > 1.1*bytesPerSecond {
			t.Fatalf("rate = %.0f bytes per simulated second, expected %d", actual, bytesPerSecond)
		}
		require.NoError(t, f.CheckpointUnpaced(t.Context(), f.Acquire()))
		if actual := f.Statistics(); actual.Checkpoints != 2 || actual.LastCheckpointDuration != 0 {
			t.Fatalf("statistics = %+v, expected a second checkpoint with no pause", actual)
		}
	})
}

func TestHighestPageSurvivesReopeningOnOperatingSystemFiles(t *testing.T) {
	const space, number = pagestore.SpaceCount - 1, math.MaxUint32 - 1
	directory, expected, actual := t.TempDir(), pagestoretest.MakePage(1), make([]byte, pagestore.PageSize)
	store, err := pagestore.Open(directory, pagestore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Writer().WritePage(space, number, expected), store.Writer().Commit(1, nil),
		pagestoretest.CheckpointLatest(t, store), store.Close(), store.Writer().Commit(2, nil)))
	require.ErrorIs(t, pagestoretest.CheckpointLatest(t, store), pagestore.ErrClosed)

	store, err = pagestore.Open(directory, pagestore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(store.Writer().ReadPage(space, number, actual), store.Close()))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("page starts with %x, expected %x", actual[:8], expected[:8])
	}
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	writer, page := newFixture(t).Writer(), make([]byte, pagestore.PageSize)
	getOpenError := func(options pagestore.Options) error {
		_, err := pagestore.Open(t.TempDir(), options)
		return err
	}
	for name, err := range map[string]error{
		"short destination": writer.ReadPage(0, 0, page[1:]),
		"short source":      writer.WritePage(0, 0, page[1:]),
		"page number":       writer.WritePage(0, math.MaxUint32, page),
		"space":             writer.Truncate(pagestore.SpaceCount, 0),
		"metadata":          writer.Commit(1, make([]byte, pagestore.MaxMetadataBytes+1)),
		"cache size":        getOpenError(pagestore.Options{CacheBytes: pagestore.MinCacheBytes - 1}),
		"segment size":      getOpenError(pagestore.Options{SegmentBytes: 1 << 30}),
		"rate":              getOpenError(pagestore.Options{CheckpointBytesPerSecond: -1}),
	} {
		if err == nil {
			t.Errorf("invalid %s was accepted", name)
		}
	}
}
