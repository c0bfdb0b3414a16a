package pagestore_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestScrubFindsEveryFlippedByteThatFailsUncachedRead(t *testing.T) {
	f := newFixture(t)
	f.checkpointPages(0, 2)
	f.checkpointPages(0, 1) // A delta.
	for offset := int64(0); offset < f.Statistics().DiskBytes; offset += 7 {
		require.NoError(t, f.disk.FlipByte(firstSegmentPath, offset))
		restarted := &fixture{t: t, disk: f.disk.Clone()}
		restarted.reopenStore()
		readErr, scrubErr := f.pages.VerifyLatest(restarted.Store), f.Scrub(t.Context(), pagestoretest.Unpaced)
		if (readErr != nil) != errors.Is(scrubErr, pagestore.ErrCorrupt) {
			t.Fatalf("offset %d: scrub error = %v, but read error after a restart = %v", offset, scrubErr, readErr)
		}
		require.NoError(t, errors.Join(f.pages.VerifyLatest(f.Store), f.disk.FlipByte(firstSegmentPath, offset)))
	}
	require.ErrorIs(t, errors.Join(f.corruptionErrors...), pagestore.ErrCorrupt)
}

func TestScrubKeepsRateAndLeavesCacheUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount = 5
		f := newFixture(t)
		f.checkpointPages(0, groupCount*pagestore.GroupSize)
		f.reopenStore()
		startTime, expected := time.Now(), f.Statistics()
		require.NoError(t, f.Scrub(t.Context(), pagestore.GroupSize*pagestore.PageSize))
		if actual, elapsed := f.Statistics(), time.Since(startTime); actual != expected || elapsed != (groupCount-1)*time.Second {
			t.Fatalf("statistics = %+v after %v of simulated time, expected %+v after %ds", actual, elapsed, expected, groupCount-1)
		}
	})
}
