package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

// continuationTimeout bounds the requests that find the end of a history.
const continuationTimeout = 30 * time.Second

// errDiverged is wrapped by the error for a history whose entries the cluster does not have, as after
// every disk was rolled back.
var errDiverged = errors.New("the archived log is not a prefix of the cluster's log")

// FindBootstrapVeto returns why no empty cluster may be created with source as its archive, or "".
// discardedClusterID names a cluster that the operator has given up.
func FindBootstrapVeto(ctx context.Context, source *archive.Archive, clusterName, discardedClusterID string) string {
	histories, err := source.ListHistories(ctx)
	if err := cmp.Or(err, checkOwner(histories, clusterName)); err != nil {
		return fmt.Sprintf("It cannot use its archive, so it objects to the bootstrap of an empty cluster: %v.", err)
	}
	if len(histories) == 0 || histories[len(histories)-1].ID.ClusterID == discardedClusterID {
		return ""
	}
	return fmt.Sprintf("Its archive holds the history of cluster %[1]s, so it objects to the bootstrap of an empty one. If every disk is "+
		"lost, restart the nodes with --discard-cluster %[1]s; then run `quorate restore --archive-url URL --history %[1]s`.",
		histories[len(histories)-1].ID.ClusterID)
}

func checkOwner(histories []*archive.History, clusterName string) error {
	for _, history := range histories {
		if history.HeadError == nil && history.Head.ClusterName != clusterName {
			return fmt.Errorf("the archive belongs to the cluster named %q, not %q; give each cluster its own --archive-url",
				history.Head.ClusterName, clusterName)
		}
	}
	return nil
}

// openHistory continues the cluster's latest history if the log extends it, and otherwise begins one.
func (s *session) openHistory(ctx context.Context) error {
	histories, err := s.options.Archive.ListHistories(ctx)
	if err := cmp.Or(err, checkOwner(histories, s.leadership.ClusterName)); err != nil {
		return err
	}
	id := archive.HistoryID{ClusterID: s.leadership.ClusterID, Incarnation: s.leadership.Incarnation, Generation: 1}
	latest := findLatestHistory(histories, id)
	if latest == nil {
		return s.beginHistory(ctx, id, "")
	}
	isOwn := latest.ID.Incarnation == id.Incarnation
	lastIndex, err := s.verifyPrefix(ctx, latest)
	switch {
	case err == nil && isOwn:
		s.history, s.head = latest, latest.Head
		s.head.LastIndex = lastIndex
		s.updateStatus(s.describeHead)
		return nil
	case err == nil:
		return s.beginHistory(ctx, id, latest.ID.String())
	case !errors.Is(err, errDiverged) && !errors.Is(err, ErrCompacted) && !errors.Is(err, archive.ErrDamaged):
		return err
	}
	s.logger.Warn("the archived history cannot be continued, so a new one begins", "history", latest.ID.String(), "reason", err)
	if isOwn {
		id.Generation = latest.ID.Generation + 1
	}
	if isOwn && errors.Is(err, ErrCompacted) {
		return s.beginHistory(ctx, id, latest.ID.String())
	}
	return s.beginHistory(ctx, id, "")
}

// findLatestHistory returns the last generation of id, or else the newest history of another incarnation, or nil.
func findLatestHistory(histories []*archive.History, id archive.HistoryID) *archive.History {
	var own, other *archive.History
	for _, history := range histories {
		switch {
		case history.ID.ClusterID != id.ClusterID:
		case history.ID.Incarnation != id.Incarnation:
			other = history
		case own == nil || history.ID.Generation > own.ID.Generation:
			own = history
		}
	}
	return cmp.Or(own, other)
}

// verifyPrefix returns the last index of history if the committed log has the same entry there.
func (s *session) verifyPrefix(ctx context.Context, history *archive.History) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, continuationTimeout)
	defer cancel()
	last, err := readLastEntry(ctx, history)
	if err != nil {
		return 0, err
	}
	// The confirmation follows the reads, so no later leader wrote what they returned.
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return 0, err
	}
	if last.Index > commitIndex {
		return 0, fmt.Errorf("%w: it ends at index %d, and the cluster has committed %d", errDiverged, last.Index, commitIndex)
	}
	// A history without a segment starts after a version of the database, and has no entry to compare.
	comparedIndex := max(last.Index, 1)
	entries, err := s.source.ReadEntries(ctx, comparedIndex, comparedIndex, maxSegmentBytes)
	if err != nil {
		return 0, fmt.Errorf("read entry %d: %w", comparedIndex, err)
	}
	if last.Term != 0 && (entries[0].Term != last.Term || entries[0].Fingerprint != last.Fingerprint) {
		return 0, fmt.Errorf("%w: entry %d differs", errDiverged, last.Index)
	}
	return last.Index, nil
}

// readLastEntry returns an entry without a term if the history has no segment yet.
func readLastEntry(ctx context.Context, history *archive.History) (archive.Entry, error) {
	if history.HeadError != nil {
		return archive.Entry{}, history.HeadError
	}
	segments, err := history.ListSegments(ctx, history.Head.LastIndex)
	switch {
	case err != nil:
		return archive.Entry{}, err
	case len(segments) == 0 && history.Head.LastIndex > history.Head.StartIndex:
		return archive.Entry{}, fmt.Errorf("%w: entry %d is missing", archive.ErrDamaged, history.Head.LastIndex)
	case len(segments) == 0:
		return archive.Entry{Index: history.Head.LastIndex}, nil
	}
	entries, err := history.ReadSegment(ctx, segments[len(segments)-1])
	if err != nil {
		return archive.Entry{}, err
	}
	return entries[len(entries)-1], nil
}

func (s *session) beginHistory(ctx context.Context, id archive.HistoryID, predecessor string) (err error) {
	s.initial, err = s.planInitialCheckpoint(ctx, id.Generation)
	if err != nil {
		return err
	}
	s.head = archive.Head{
		ClusterName: s.leadership.ClusterName, Predecessor: predecessor, StartTime: s.initial.EndTime, StartIndex: s.initial.StartIndex,
		EndTime: s.initial.EndTime, LastIndex: s.initial.StartIndex,
	}
	s.history, err = s.options.Archive.CreateHistory(ctx, id, s.head)
	if err != nil {
		return err
	}
	s.updateStatus(s.describeHead)
	s.logger.Info("began a history in the archive", "history", id.String(), "index", s.head.StartIndex)
	return nil
}

// planInitialCheckpoint starts the history of a new cluster at its empty database, so that it covers the first write.
func (s *session) planInitialCheckpoint(ctx context.Context, generation uint64) (*archive.Checkpoint, error) {
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return nil, err
	}
	if generation == 1 && !s.leadership.EmptyAt.IsZero() {
		if _, err := s.source.ReadEntries(ctx, 1, 1, maxSegmentBytes); err == nil {
			return archive.NewCheckpoint(1, pagestore.Description{}, s.leadership.EmptyAt), nil
		}
	}
	return s.planCheckpoint(ctx, 1, commitIndex)
}
