package snapshot

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
)

func TestReceiverWithGarbageNeedsLittleMoreThanTwiceItsData(t *testing.T) {
	const pageCount = 1500
	source, destination := newSource(t, pageCount), newSource(t, pageCount)
	for number := uint32(0); number < pageCount; number += 5 {
		require.NoError(t, destination.pages.WritePages(destination.Writer(), 1, number, 2, 10_000+uint64(number)))
	}
	destination.checkpointPages(t, sourceIndex+1, 0, 0, 0)
	source.checkpointPages(t, sourceIndex+2, 0, pageCount, 20_000)
	destination.disk.SetCapacity(source.Statistics().LiveBytes * 22 / 10)
	require.ErrorIs(t, runTransfer(t, source, destination, transfer{}).fetchErr, pagestore.ErrNoSpace)
	require.NoError(t, destination.pages.VerifyLatest(destination.Store))
	requireCopy(t, source, destination, transfer{}, pageCount)
}
