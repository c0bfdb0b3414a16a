package pagestore_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// measureCheckpoint rewrites one page with a small change and returns the bytes that its checkpoint writes.
func (f *fixture) measureCheckpoint(number uint32) int64 {
	startBytes := f.Statistics().WrittenBytes
	f.checkpointPages(number, 1)
	return f.Statistics().WrittenBytes - startBytes
}

func TestSmallChangeWritesFractionOfPage(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, pagestore.GroupSize)
	const checkpointCount, expectedMeanBytes = 200, pagestore.PageSize / 6
	var totalBytes int64
	for range checkpointCount {
		totalBytes += f.measureCheckpoint(0)
	}
	if actual := totalBytes / checkpointCount; actual > expectedMeanBytes {
		t.Fatalf("a page and its five table nodes took %d bytes on average, expected at most %d", actual, expectedMeanBytes)
	}
	f.reopenStore()
	require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.VerifyUsage()))
}

func TestPageWithCorruptRecordCanBeOverwritten(t *testing.T) {
	for _, corruptRecord := range []string{"base", "delta"} {
		t.Run(corruptRecord, func(t *testing.T) {
			f := newFixture(t)
			offsets := map[string]int64{"base": 100, "delta": f.measureCheckpoint(0) + 9}
			f.checkpointPages(0, 1)
			require.NoError(t, f.disk.FlipByte(firstSegmentPath, offsets[corruptRecord]))
			f.reopenStore()
			require.ErrorIs(t, f.pages.VerifyLatest(f.Store), pagestore.ErrCorrupt)
			f.checkpointPages(0, 1)
			f.reopenStore()
			require.NoError(t, f.pages.VerifyLatest(f.Store))
		})
	}
}

func TestCleaningFreesSegmentsThatHoldOnlyBases(t *testing.T) {
	const pageCount, roundCount, paddingPageCount = 640, 16, 40
	f := newFixture(t)
	for round := range uint32(roundCount) {
		// Each round replaces fewer pages, and gives a delta to those that no later round replaces.
		for variant := range uint64(2) {
			for number := range uint32(pageCount) {
				if residue := number % roundCount; residue == round || residue > round && variant == 0 {
					require.NoError(t, f.pages.WritePages(f.Writer(), 1, number, 1, variant<<32|uint64(round*pageCount+number)<<1|1))
				}
			}
			// Pages that stay live keep the segments of the deltas from being cleaned.
			f.checkpointPages(f.Writer().PageCount(0), paddingPageCount)
		}
	}
	if actual := f.Statistics(); actual.DiskBytes > 5*actual.LiveBytes/2 {
		t.Fatalf("statistics = %+v, expected DiskBytes of at most 2.5 times LiveBytes", actual)
	}
	f.reopenStore()
	require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.VerifyUsage()))
}

// Commit 9ede48b wrote testdata/format1: 300 pages at index 1, then the first 10 again at index 2.
func makeFormat1Page(number uint32) []byte {
	index := 1
	if number < 10 {
		index = 2
	}
	return bytes.Repeat(fmt.Appendf(nil, "%03d:%04d", index, number), pagestore.PageSize/8)
}

func TestFormatVersion1OpensAndAcceptsChanges(t *testing.T) {
	const pageCount = 300
	directory, actual := t.TempDir(), make([]byte, pagestore.PageSize)
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/format1")))
	for changedCount := range uint32(3) {
		store, err := pagestore.Open(directory, pagestore.Options{CacheBytes: pagestore.MinCacheBytes})
		require.NoError(t, err)
		for number := range uint32(pageCount) {
			expected := makeFormat1Page(number)
			if number < changedCount {
				expected = pagestoretest.MakePage(1)
			}
			require.NoError(t, store.Writer().ReadPage(0, number, actual))
			if !bytes.Equal(actual, expected) {
				t.Fatalf("page %d starts with %q, expected %q", number, actual[:8], expected[:8])
			}
		}
		require.NoError(t, errors.Join(store.Writer().WritePage(0, changedCount, pagestoretest.MakePage(1)),
			store.Writer().Commit(3, nil), pagestoretest.CheckpointLatest(t, store), store.VerifyUsage(), store.Close()))
	}
}
