package archiver

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
	"quorate/internal/storage/pagestore"
)

// singleTermSource has committed the entries up to commitIndex, all in term 1.
type singleTermSource struct {
	Source
	commitIndex uint64
}

func (s singleTermSource) ConfirmCommit(context.Context, uint64) (uint64, error) {
	return s.commitIndex, nil
}

func (singleTermSource) ReadEntries(_ context.Context, firstIndex, lastIndex uint64, _ int) ([]archive.Entry, error) {
	return buildEntries(firstIndex, lastIndex, 1), nil
}

func buildEntries(firstIndex, lastIndex, term uint64) (entries []archive.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, archive.Entry{Index: index, Term: term})
	}
	return entries
}

// hookedStore calls beforeRootListing before each listing of the histories, which begins a round of runInspections.
type hookedStore struct {
	objectstore.Store
	beforeRootListing func()
}

func (s *hookedStore) List(ctx context.Context, directory, startAfter string) ([]string, bool, error) {
	if directory == "" {
		s.beforeRootListing()
	}
	return s.Store.List(ctx, directory, startAfter)
}

func TestInspectionFindsForeignSegmentBelowTheHead(t *testing.T) {
	for name, test := range map[string]struct {
		uploadRound, lastRound int
		uploadedTerm           uint64
		beginsBranch           bool
		expectedError          error
	}{
		"before the first round":      {0, 0, 2, false, errDiverged},
		"the writer begins a branch":  {2, 2, 2, true, errDiverged},
		"the writer stops":            {2, writerChecksPerInspection, 2, false, errDiverged},
		"a former leader's duplicate": {2, writerChecksPerInspection, 1, false, context.Canceled},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			directory, err := objectstore.Open("file://" + t.TempDir())
			require.NoError(t, err)
			store := &hookedStore{Store: directory}
			options := Options{Archive: archive.New(store, nil), LogInterval: time.Microsecond, Retention: time.Hour}
			head := archive.Head{StartTime: time.Now(), EndTime: time.Now(), LastIndex: 9, FirstCheckpoint: 1, LastCheckpoint: 1}
			history, err := options.Archive.CreateHistory(ctx, archive.HistoryID{ClusterID: "ab", Generation: 1}, head, nil)
			require.NoError(t, err)
			require.NoError(t, history.PutCheckpoint(ctx, archive.NewCheckpoint(1, pagestore.Description{}, head.StartTime)))
			require.NoError(t, history.PutSegment(ctx, buildEntries(1, head.LastIndex, 1), &archive.ChangeMeter{}, false))
			round := 0
			store.beforeRootListing = func() {
				if round == test.uploadRound {
					require.NoError(t, history.PutSegment(ctx, buildEntries(5, 5, test.uploadedTerm), &archive.ChangeMeter{}, false))
					if test.beginsBranch {
						_, err := options.Archive.CreateHistory(ctx, archive.HistoryID{ClusterID: "ab", Branch: "cd", Generation: 1}, head, nil)
						require.NoError(t, err)
					}
				}
				if round > test.lastRound {
					cancel()
				}
				round++
			}
			current := &session{
				Archiver:   New(options, singleTermSource{commitIndex: head.LastIndex}, slog.New(slog.DiscardHandler)),
				leadership: Leadership{ClusterID: "ab"}, history: history, head: head,
			}

			err = current.runInspections(ctx)
			if !errors.Is(err, test.expectedError) {
				t.Fatalf("runInspections returned %v by round %d, expected %v", err, test.lastRound, test.expectedError)
			}
			if isAbandoned := current.isAbandoned(history); isAbandoned != errors.Is(err, errDiverged) {
				t.Errorf("isAbandoned = %t after error %v", isAbandoned, err)
			}
			if conflict := current.conflictError.Load(); conflict != nil {
				t.Errorf("conflictError = %v, expected none before the session abandons the history", *conflict)
			}
		})
	}
}
