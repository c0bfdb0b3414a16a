package archiver

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

// cloneSource has other entries after testArchivedIndex, in the same term.
type cloneSource struct{ *compactedSource }

func (s cloneSource) ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error) {
	entries, err := s.compactedSource.ReadEntries(ctx, firstIndex, lastIndex, maxBytes)
	if firstIndex == testArchivedIndex+1 {
		entries[0].Fingerprint++
	}
	return entries, err
}

func TestSecondWriterStoresNoEntryInTheHistory(t *testing.T) {
	for _, cloneCommitIndex := range []uint64{12, 20, 30} {
		f, ctx := newHistoryFixture(t), t.Context()
		original, clone, cloneLog := f.newSession(testIncarnation), f.newSession(testIncarnation), *f.source
		cloneLog.commitIndex = cloneCommitIndex
		clone.source = cloneSource{&cloneLog}
		require.NoError(t, original.openHistory(ctx))
		require.NoError(t, clone.openHistory(ctx))
		require.NoError(t, original.shipLog(ctx, time.Now()))
		require.ErrorIs(t, clone.shipLog(ctx, time.Now()), errDiverged)
		if segments, err := f.history.ListSegments(ctx, testArchivedIndex+1); err != nil || len(segments) != 1 || segments[0].LastIndex != 20 {
			t.Fatalf("segments = %+v with error %v, expected only the original's", segments, err)
		}
		require.NoError(t, clone.openHistory(ctx))
		if clone.history.ID.Branch == "" || clone.head.Predecessor != "" {
			t.Fatalf("the clone writes history %s after %q, expected a branch without a predecessor", clone.history.ID, clone.head.Predecessor)
		}
	}
}

func TestLeaderCompletesTheSegmentThatAFormerLeaderClaimed(t *testing.T) {
	for _, claimedIndex := range []uint64{12, 20} {
		f, ctx := newHistoryFixture(t), t.Context()
		_, err := f.history.ClaimSegment(ctx, testArchivedIndex+1, archive.NewClaim(buildEntries(testArchivedIndex+1, claimedIndex, 1)))
		require.NoError(t, err)
		current := f.newSession(testIncarnation)
		require.NoError(t, current.openHistory(ctx))
		entries, err := current.claimEntries(ctx, testArchivedIndex+1, 15)
		if err != nil || entries[len(entries)-1].Index != claimedIndex {
			t.Fatalf("entries = %+v with error %v, expected those up to %d", entries, err, claimedIndex)
		}
		require.NoError(t, current.shipLog(ctx, time.Now()))
		if current.history.ID != f.history.ID || current.head.LastIndex != 20 {
			t.Fatalf("history %s ends at %d, expected %s and 20", current.history.ID, current.head.LastIndex, f.history.ID)
		}
	}
}

func TestDamagedClaimIsReplaced(t *testing.T) {
	f, ctx := newHistoryFixture(t), t.Context()
	require.NoError(t, f.store.Put(ctx, "ab-1/claims/0000000000000010", []byte("damaged")))
	current := f.newSession(testIncarnation)
	require.NoError(t, current.openHistory(ctx))
	require.NoError(t, current.shipLog(ctx, time.Now()))
}

func (*compactedSource) CountJobs() (startedCount, endedCount uint64) { return 0, 0 }

// busyOriginalSource calls beforeExport while a session begins its history.
type busyOriginalSource struct {
	*compactedSource
	beforeExport func()
}

func (s busyOriginalSource) OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error) {
	s.beforeExport()
	return s.compactedSource.OpenExport(ctx, minimumIndex)
}

func TestCloneBeginsItsHistoryWhileTheOriginalReplacesItsHead(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceCommit(t, 20)
	clone := f.newSession("4567")
	clone.source = busyOriginalSource{f.source, func() { require.NoError(t, f.history.PutHead(t.Context(), f.history.Head)) }}
	require.NoError(t, clone.openHistory(t.Context()))
}
