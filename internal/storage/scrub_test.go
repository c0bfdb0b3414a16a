package storage_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/require"
	"quorate/internal/storage"
	"quorate/internal/storage/storagetest"
)

func TestScrubFindsEveryFlippedByteThatFailsUncachedRead(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 2)
	f.checkpointPages(0, 1) // A delta.
	for offset := int64(0); offset < f.Statistics().DiskBytes; offset += 7 {
		require.NoError(t, f.disk.FlipByte(firstSegmentPath, offset))
		restarted := &fixture{t: t, disk: f.disk.Clone()}
		restarted.reopenStore()
		readErr, scrubErr := f.pages.VerifyLatest(restarted.Store), f.Scrub(t.Context(), storagetest.Unpaced)
		if (readErr != nil) != errors.Is(scrubErr, storage.ErrCorrupt) {
			t.Fatalf("offset %d: scrub error = %v, but read error after a restart = %v", offset, scrubErr, readErr)
		}
		require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.disk.FlipByte(firstSegmentPath, offset)))
	}
	require.ErrorIs(t, errors.Join(f.corruptionErrors...), storage.ErrCorrupt)
}

func TestScrubKeepsRateAndLeavesCacheUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 5
		f := newFixture(t)
		f.checkpointPages(0, groupCount*storage.GroupSize)
		f.reopenStore()
		startTime, expected := time.Now(), f.Statistics()
		require.NoError(t, f.Scrub(t.Context(), storage.GroupSize*storage.PageSize))
		if actual, elapsed := f.Statistics(), time.Since(startTime); actual != expected || elapsed != (groupCount-1)*time.Second {
			t.Fatalf("statistics = %+v after %v of simulated time, expected %+v after %ds", actual, elapsed, expected, groupCount-1)
		}
	})
}
