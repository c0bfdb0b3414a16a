package archiver

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

const (
	testIncarnation   = "0123"
	testArchivedIndex = 9
)

// compactedSource returns readError for the entries before firstIndex.
type compactedSource struct {
	singleTermSource
	store      *pagestore.Store
	firstIndex uint64
	readError  error
	// isUpgrading says that a member runs release 0.5.0.
	isUpgrading bool
	cursors     archive.Cursors
}

func (s *compactedSource) CanCommitCursors() bool       { return !s.isUpgrading }
func (s *compactedSource) ListCursors() archive.Cursors { return s.cursors }

func (s *compactedSource) CommitCursor(_ context.Context, _ uint64, cursor archive.Cursor) error {
	s.cursors = s.cursors.WithCursor(cursor, 0)
	return nil
}

func (s *compactedSource) ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error) {
	if firstIndex < s.firstIndex {
		return nil, s.readError
	}
	return s.singleTermSource.ReadEntries(ctx, firstIndex, lastIndex, maxBytes)
}

func (*compactedSource) ListIncarnations() []string { return []string{testIncarnation} }

func (s *compactedSource) OpenExport(context.Context, uint64) (*pagestore.Export, error) {
	return s.store.OpenExport(), nil
}

// historyFixture is an archive whose one history ends at testArchivedIndex, and a cluster that has committed more.
type historyFixture struct {
	options Options
	store   objectstore.Store
	source  *compactedSource
	history *archive.History
}

func newHistoryFixture(t *testing.T) *historyFixture {
	store, err := objectstore.Open("file://" + t.TempDir())
	require.NoError(t, err)
	f := &historyFixture{store: store, options: Options{Archive: archive.New(store, nil), LogInterval: time.Hour, Retention: time.Hour}}
	f.source = &compactedSource{
		singleTermSource: singleTermSource{commitIndex: 20}, store: pagestoretest.OpenStore(t, pagestore.Options{}), readError: ErrCompacted,
	}
	startTime := time.Now().Add(-time.Minute)
	head := archive.Head{StartTime: startTime, EndTime: startTime, LastIndex: testArchivedIndex, FirstCheckpoint: 1, LastCheckpoint: 1}
	f.history, err = f.options.Archive.CreateHistory(t.Context(), archive.HistoryID{ClusterID: "ab", Generation: 1}, head, []string{testIncarnation})
	require.NoError(t, err)
	f.setCursor(testArchivedIndex)
	require.NoError(t, f.history.PutCheckpoint(t.Context(), archive.NewCheckpoint(1, pagestore.Description{}, startTime)))
	require.NoError(t, f.history.PutSegment(t.Context(), buildEntries(1, testArchivedIndex, 1), &archive.ChangeMeter{}, false))
	return f
}

// setCursor makes the log know that the history has the entries up to index.
func (f *historyFixture) setCursor(index uint64) {
	f.source.cursors = archive.Cursors{{HistoryKey: f.history.GetKey(), ArchivedIndex: index, ClaimedIndex: index}}
}

// newSession returns the session of a process that has just started. Any other than testIncarnation follows a cold start.
func (f *historyFixture) newSession(incarnation string) *session {
	leadership := Leadership{ClusterID: "ab", Incarnation: incarnation}
	if incarnation != testIncarnation {
		leadership.Timeline = archive.Timeline{ID: xxh3.HashString(incarnation), StartIndex: f.source.commitIndex}
	}
	return &session{Archiver: New(f.options, f.source, slog.New(slog.DiscardHandler)), leadership: leadership}
}

func TestHistoryAfterAnOutageDependsOnTheRemainingEntries(t *testing.T) {
	for name, test := range map[string]struct {
		firstIndex, knownIndex uint64
		incarnation            string
		isContinued            bool
		// The second predecessor is that during an upgrade, when only the processes know the archived index.
		expectedPredecessors [2]string
	}{
		"every entry remains":             {testArchivedIndex, testArchivedIndex, testIncarnation, true, [2]string{}},
		"cold start":                      {testArchivedIndex, testArchivedIndex, "4567", false, [2]string{"ab-1", "ab-1"}},
		"last archived entry compacted":   {testArchivedIndex + 5, testArchivedIndex, testIncarnation, false, [2]string{"ab-1", "ab-1"}},
		"compacted before a cold start":   {testArchivedIndex + 5, testArchivedIndex, "4567", false, [2]string{"ab-1", ""}},
		"rollback of the disks":           {testArchivedIndex + 5, testArchivedIndex - 1, "4567", false, [2]string{}},
		"rollback with the host's memory": {testArchivedIndex + 5, testArchivedIndex - 1, testIncarnation, false, [2]string{}},
	} {
		for offset, isUpgrading := range []bool{false, true} {
			f := newHistoryFixture(t)
			f.source.firstIndex, f.source.isUpgrading = test.firstIndex, isUpgrading
			f.setCursor(test.knownIndex)
			current := f.newSession(test.incarnation)
			if isUpgrading {
				f.source.cursors = nil
			}
			if isUpgrading && test.incarnation == testIncarnation {
				current.AdoptStatus(api.Archive{History: "ab-1", ArchivedIndex: test.knownIndex})
			}
			require.NoError(t, current.openHistory(t.Context()))
			if (current.history.ID == f.history.ID) != test.isContinued || current.head.Predecessor != test.expectedPredecessors[offset] {
				t.Errorf("%s, isUpgrading %t: history %s has predecessor %q, expected %+v", name, isUpgrading, current.history.ID, current.head.Predecessor, test)
			}
		}
	}
}

// backlogSource has the last archived entry in a backlog, although it has compacted the next ones.
type backlogSource struct{ *compactedSource }

func (s backlogSource) ReadEntries(ctx context.Context, firstIndex, lastIndex uint64, maxBytes int) ([]archive.Entry, error) {
	if firstIndex == testArchivedIndex {
		return buildEntries(firstIndex, firstIndex, 1), nil
	}
	return s.compactedSource.ReadEntries(ctx, firstIndex, lastIndex, maxBytes)
}

func TestNextGenerationBeginsIfTheEntryAfterTheArchiveIsCompacted(t *testing.T) {
	f := newHistoryFixture(t)
	f.source.firstIndex = testArchivedIndex + 5
	current := f.newSession(testIncarnation)
	current.source = backlogSource{f.source}
	require.NoError(t, current.openHistory(t.Context()))
	if actual := current.history.ID.String(); actual != "ab-2" || current.head.Predecessor != "ab-1" {
		t.Fatalf("history %s has predecessor %q, expected ab-2 and ab-1", actual, current.head.Predecessor)
	}
}

func TestSilentMemberDelaysTheNextGeneration(t *testing.T) {
	f := newHistoryFixture(t)
	f.source.firstIndex, f.source.readError = testArchivedIndex+5, fmt.Errorf("%w: %w", ErrCompacted, ErrMemberSilent)
	current := f.newSession(testIncarnation)
	require.ErrorIs(t, current.openHistory(t.Context()), ErrMemberSilent)
	current.silentSince = current.silentSince.Add(-silentMemberIntervals * f.options.LogInterval)
	require.NoError(t, current.openHistory(t.Context()))
}

func TestNextSessionKnowsTheDamageThatAnInspectionFound(t *testing.T) {
	f, ctx := newHistoryFixture(t), t.Context()
	// The last segment stays intact, so that the history can be continued.
	require.NoError(t, f.history.PutSegment(ctx, buildEntries(10, 10, 1), &archive.ChangeMeter{}, false))
	names, _, err := f.store.List(ctx, "ab-1/log", "")
	require.NoError(t, err)
	intact, err := f.store.Get(ctx, "ab-1/log/"+names[0])
	require.NoError(t, err)
	require.NoError(t, f.store.Put(ctx, "ab-1/log/"+names[0], intact[:len(intact)-1]))
	first := f.newSession(testIncarnation)
	require.NoError(t, first.openHistory(ctx))
	require.NoError(t, first.inspectLatestState(ctx, inspectionSampleBytes))

	next := f.newSession(testIncarnation)
	require.NoError(t, next.openHistory(ctx))
	if report := next.damage.Load(); report == nil || len(report.CorruptNames) != 1 || report.CorruptNames[0] != names[0] {
		t.Fatalf("damage of the next session = %+v, expected object %s", report, names[0])
	}
	require.NoError(t, next.inspectLatestState(ctx, 0))
	if next.damage.Load() == nil {
		t.Fatal("an inspection whose sample missed the object cleared the damage")
	}
	require.NoError(t, f.store.Put(ctx, "ab-1/log/"+names[0], intact))
	require.NoError(t, next.inspectLatestState(ctx, 0))
	if report := next.damage.Load(); report != nil {
		t.Fatalf("damage after the repair = %+v, expected none", report)
	}
}
