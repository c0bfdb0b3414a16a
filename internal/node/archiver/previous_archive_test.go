package archiver

import (
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
)

func TestPreviousArchiveIsLinkedOnlyIfItsLastEntryMatches(t *testing.T) {
	for term, isLinked := range map[uint64]bool{1: true, 2: false} {
		f := newHistoryFixture(t)
		previous := f.options.Archive
		store, err := objectstore.Open("file://" + t.TempDir())
		require.NoError(t, err)
		f.options.Archive = archive.New(store, nil)
		f.advanceCommit(t, 20)
		current := f.newSession(testIncarnation)
		current.AdoptStatus(api.Archive{History: f.history.ID.String(), ArchivedIndex: testArchivedIndex})
		require.NoError(t, current.openHistory(t.Context()))
		require.NoError(t, f.history.PutSegment(t.Context(), buildEntries(testArchivedIndex+1, 12, term), new(archive.ChangeMeter), false))
		if _, err := f.options.Archive.SelectHistoryWithPrevious(t.Context(), previous, "", archive.Target{Index: 15}); (err == nil) != isLinked {
			t.Errorf("term %d: error = %v, expected isLinked = %t", term, err, isLinked)
		}
	}
}

func TestKnownBugURLChangeWithARebootOfEveryHostLeavesAGap(t *testing.T) {
	f := newHistoryFixture(t)
	previous := f.options.Archive
	store, err := objectstore.Open("file://" + t.TempDir())
	require.NoError(t, err)
	f.options.Archive = archive.New(store, nil)
	f.advanceCommit(t, 20)
	require.NoError(t, f.newSession("4567").openHistory(t.Context()))
	_, err = f.options.Archive.SelectHistoryWithPrevious(t.Context(), previous, "", archive.Target{Index: 15})
	require.KnownBug(t, "archive14-3", err)
}

func TestKnownBugAlternatingArchivesLeaveAHistoryWithoutASuccessor(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceCommit(t, 20)
	f.source.firstIndex = testArchivedIndex + 5
	current := f.newSession(testIncarnation)
	current.AdoptStatus(api.Archive{History: "ab-2", ArchivedIndex: 20}) // The previous leader wrote to the other archive.
	require.NoError(t, current.openHistory(t.Context()))
	coverages, err := f.options.Archive.ListCoverage(t.Context(), "")
	require.NoError(t, err)
	_, err = archive.SelectHistory(coverages, archive.Target{})
	require.KnownBug(t, "archive14-4", err)
}
