package pagestore_test

import (
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func computeLatestDigest(t *testing.T, store *pagestore.Store, workerCount int) (xxh3.Uint128, error) {
	version := store.Acquire()
	defer version.Release()
	return version.ComputeDigest(t.Context(), workerCount)
}

func TestDigestDependsOnlyOnTheContentOfThePages(t *testing.T) {
	const pageCount = 2*pagestore.GroupSize + 3
	f, index := newFixture(t), uint64(100)
	f.checkpointPages(0, pageCount)
	writeLastPage := func(content []byte) xxh3.Uint128 {
		index++
		require.NoError(t, f.Writer().WritePage(0, pageCount-1, content))
		require.NoError(t, f.Writer().Commit(index, nil))
		digest, err := computeLatestDigest(t, f.Store, 1)
		require.NoError(t, err)
		return digest
	}
	expected := writeLastPage(pagestoretest.MakePage(1))
	if writeLastPage(pagestoretest.MakePage(2)) == expected || writeLastPage(pagestoretest.MakePage(1)) != expected {
		t.Fatal("the digest must change with the content of the last page, and return with it")
	}
	require.NoError(t, pagestoretest.CheckpointLatest(t, f.Store))
	for _, source := range []string{"the cache", "the disk"} {
		if actual, err := computeLatestDigest(t, f.Store, 3); err != nil || actual != expected {
			t.Errorf("digest of the pages in %s = %x with error %v, expected %x", source, actual, err, expected)
		}
		f.reopenStore()
	}
}

func TestDigestFailsOnADamagedPage(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 2)
	f.reopenStore()
	require.NoError(t, f.disk.FlipByte(firstSegmentPath, 10))
	_, err := computeLatestDigest(t, f.Store, 2)
	require.ErrorIs(t, err, pagestore.ErrCorrupt)
}
