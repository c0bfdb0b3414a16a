package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

// continuationTimeout bounds the requests that find the end of a history.
const continuationTimeout = 30 * time.Second

// A history ends at a compacted entry only after silent members have had silentMemberIntervals log intervals to supply it.
const silentMemberIntervals = 20

// errDiverged is wrapped by the error for a history whose entries the cluster does not have, as after
// every disk was rolled back.
var errDiverged = errors.New("the archived log is not a prefix of the cluster's log")

// errIncomparable is wrapped by the error for a history whose last entry is lost in the archive or compacted in the log.
var errIncomparable = errors.New("the end of the archived log cannot be compared with the cluster's log")

func checkOwner(histories []*archive.History, clusterName string) error {
	for _, history := range histories {
		if history.HeadError == nil && history.Head.ClusterName != clusterName {
			return fmt.Errorf("the archive belongs to the cluster named %q, not %q; give each cluster its own --archive-url",
				history.Head.ClusterName, clusterName)
		}
	}
	return nil
}

// openHistory continues the cluster's own history if the log extends it, and otherwise begins one.
func (s *session) openHistory(ctx context.Context) (err error) {
	s.listedHistories, err = s.options.Archive.ListHistories(ctx)
	if err := cmp.Or(err, checkOwner(s.listedHistories, s.leadership.ClusterName)); err != nil {
		return err
	}
	for _, replacedID := range s.leadership.FencedClusterIDs {
		if err := s.options.Archive.PutFence(ctx, replacedID, s.leadership.ClusterID); err != nil {
			return err
		}
	}
	related := selectCluster(s.listedHistories, s.leadership.ClusterID)
	if len(related) == 0 {
		predecessor, err := s.findRecoveredPredecessor(ctx)
		if err != nil {
			return err
		}
		id := archive.HistoryID{ClusterID: s.leadership.ClusterID, Generation: 1}
		if predecessor != "" {
			if err := s.options.Archive.PutRecoveries(ctx, id, s.leadership.RecoveryTimes); err != nil {
				return err
			}
		}
		return s.beginHistory(ctx, id, predecessor)
	}
	own, err := s.findOwnHistory(ctx, related)
	if err != nil {
		return err
	}
	if own == nil {
		return s.beginBranch(ctx, related)
	}
	last, err := s.verifyPrefix(ctx, own)
	isPrefix := err == nil
	if isPrefix {
		err = s.checkNextEntry(ctx, last.Index+1)
	}
	if err == nil {
		return s.continueHistory(ctx, own, last.Index)
	}
	if !isDiscontinuity(err) {
		return err
	}
	s.logger.Warn("the archived history cannot be continued, so a new one begins", "history", own.ID.String(), "reason", err)
	if errors.Is(err, errDiverged) || !isPrefix && !s.hasUploadedIndex(own, last.Index) {
		return s.beginBranch(ctx, nil)
	}
	next := own.ID
	for _, history := range related {
		next.Generation = max(next.Generation, history.ID.Generation+1)
	}
	return s.beginHistory(ctx, next, own.ID.String())
}

// continueHistory makes the session extend history, which ends at lastIndex, and repair its known damage.
func (s *session) continueHistory(ctx context.Context, history *archive.History, lastIndex uint64) (err error) {
	s.history, s.head = history, history.Head
	if err := cmp.Or(s.loadPeriods(ctx), s.detectClockStep(ctx)); err != nil {
		return err
	}
	s.head.LastIndex = lastIndex
	if err := s.commitCursor(ctx, 0, lastIndex); err != nil {
		return err
	}
	if err := s.putBridges(ctx); err != nil {
		return err
	}
	_, isDamaged, err := history.ReadDamageRecord(ctx)
	if isDamaged {
		s.hasDamageRecord = true
		err = s.inspectLatestState(ctx, 0)
	}
	if err == nil {
		s.updateStatus(s.describeHead)
	}
	return err
}

// checkNextEntry returns an error if the entry at index has committed and cannot be read. A backlog can hold
// the last archived entry and end there.
func (s *session) checkNextEntry(ctx context.Context, index uint64) error {
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil || index > commitIndex {
		return err
	}
	if _, err = s.source.ReadEntries(ctx, index, index, maxSegmentBytes); s.isEntryLost(err) {
		return fmt.Errorf("%w: read entry %d: %w", errIncomparable, index, err)
	}
	return err
}

// isEntryLost reports whether err, from Source.ReadEntries, is final.
func (s *session) isEntryLost(err error) bool {
	if !errors.Is(err, ErrMemberSilent) {
		return errors.Is(err, ErrCompacted)
	}
	if s.silentSince.IsZero() {
		s.silentSince = time.Now()
	}
	return time.Since(s.silentSince) >= silentMemberIntervals*s.options.LogInterval
}

// isDiscontinuity reports whether err, from verifyPrefix, would recur in every attempt.
func isDiscontinuity(err error) bool {
	return errors.Is(err, errDiverged) || errors.Is(err, errIncomparable)
}

// beginBranch begins a history under a name that no copy of the cluster uses. Its predecessor is the newest
// of candidates that the log extends.
func (s *session) beginBranch(ctx context.Context, candidates []*archive.History) error {
	id := archive.HistoryID{ClusterID: s.leadership.ClusterID, Branch: fmt.Sprintf("%016x", rand.Uint64()), Generation: 1}
	for _, candidate := range slices.Backward(candidates) {
		last, err := s.verifyPrefix(ctx, candidate)
		if isPrefix := err == nil || errors.Is(err, errIncomparable) && s.hasUploadedIndex(candidate, last.Index); isPrefix && !s.isAbandoned(candidate) {
			return s.beginHistory(ctx, id, candidate.ID.String())
		} else if err != nil && !isDiscontinuity(err) {
			return err
		}
	}
	return s.beginHistory(ctx, id, "")
}

// verifyPrefix returns the result of readLastEntry, and an error unless the committed log has the same entry.
func (s *session) verifyPrefix(ctx context.Context, history *archive.History) (archive.Entry, error) {
	ctx, cancel := context.WithTimeout(ctx, continuationTimeout)
	defer cancel()
	last, err := readLastEntry(ctx, history)
	if err == nil {
		err = s.compareEntry(ctx, last)
	}
	switch {
	case s.isEntryLost(err) || errors.Is(err, archive.ErrDamaged):
		return last, fmt.Errorf("%w: %w", errIncomparable, err)
	case err == nil && last.Term == 0 && last.Index > 0 && history.Head.LastCheckpoint > 0 && !s.hasUploadedIndex(history, last.Index):
		return last, fmt.Errorf("%w: history %s has a checkpoint and no entry", errIncomparable, history.ID)
	}
	return last, err
}

// compareEntry returns an error that wraps errDiverged unless the cluster has committed archived.
func (s *session) compareEntry(ctx context.Context, archived archive.Entry) error {
	// The confirmation follows the read of the entry, so no later leader wrote it.
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return err
	}
	if archived.Index > commitIndex {
		return fmt.Errorf("%w: it has index %d, and the cluster has committed %d", errDiverged, archived.Index, commitIndex)
	}
	// A history without a segment starts after a version of the database, and has no entry to compare.
	comparedIndex := max(archived.Index, 1)
	entries, err := s.source.ReadEntries(ctx, comparedIndex, comparedIndex, maxSegmentBytes)
	if err != nil {
		return fmt.Errorf("read entry %d: %w", comparedIndex, err)
	}
	if archived.Term != 0 && !archived.Matches(entries[0]) {
		return fmt.Errorf("%w: entry %d differs", errDiverged, archived.Index)
	}
	return nil
}

// readLastEntry returns an entry without a term if the history has no segment yet, or its last one is damaged.
func readLastEntry(ctx context.Context, history *archive.History) (archive.Entry, error) {
	if history.HeadError != nil {
		return archive.Entry{}, history.HeadError
	}
	segments, err := history.ListSegments(ctx, history.Head.LastIndex)
	switch {
	case err != nil:
		return archive.Entry{}, err
	case len(segments) == 0 && history.Head.LastIndex > history.Head.StartIndex:
		return archive.Entry{Index: history.Head.LastIndex}, fmt.Errorf("%w: entry %d is missing", archive.ErrDamaged, history.Head.LastIndex)
	case len(segments) == 0:
		return archive.Entry{Index: history.Head.LastIndex}, nil
	}
	lastSegment := segments[len(segments)-1]
	entries, err := history.ReadSegment(ctx, lastSegment)
	if err != nil {
		return archive.Entry{Index: lastSegment.LastIndex}, err
	}
	return entries[len(entries)-1], nil
}

func (s *session) beginHistory(ctx context.Context, id archive.HistoryID, predecessor string) (err error) {
	endTime := s.options.ReadClock() // It precedes the choice of StartIndex, which therefore covers every write acknowledged before it.
	s.initial, err = s.planInitialCheckpoint(ctx, id)
	if err != nil {
		return err
	}
	if s.initial.StartIndex == 0 {
		endTime = s.initial.EndTime
	}
	s.head = archive.Head{
		ClusterName: s.leadership.ClusterName, Predecessor: predecessor, StartTime: endTime,
		StartIndex: s.initial.StartIndex, EndTime: endTime, LastIndex: s.initial.StartIndex,
	}
	if err := s.putReplacedClusters(ctx, id); err != nil {
		return err
	}
	if err := s.putOrigin(ctx, id, predecessor); err != nil {
		return err
	}
	s.storedMembers = s.listMembers()
	s.history, err = s.options.Archive.CreateHistory(ctx, id, s.head, s.storedMembers)
	if err != nil {
		return err
	}
	if err := s.loadPeriods(ctx); err != nil {
		return err
	}
	s.logger.Info("began a history in the archive", "history", id.String(), "index", s.head.StartIndex)
	s.updateStatus(func(status *api.Archive) { status.History = id.String() }) // Otherwise findReportedHistory keeps to the previous branch.
	if err := s.commitCursor(ctx, 0, s.head.StartIndex); err != nil {
		return err
	}
	if err := s.putStartEntry(ctx); err != nil {
		return err
	}
	if err := s.putBridges(ctx); err != nil {
		return err
	}
	s.updateStatus(s.describeHead) // The members now compact the entries of the bridge.
	return nil
}

// putOrigin records the facts that order history id among the others.
func (s *session) putOrigin(ctx context.Context, id archive.HistoryID, predecessor string) error {
	origin := archive.Origin{Timeline: s.leadership.Timeline, HasTimeline: s.source.CanCommitCursors()}
	if count := len(s.listedHistories); count > 0 {
		lag, err := s.options.Archive.MeasureClockLag(ctx, id, s.options.ReadClock)
		if err != nil {
			return err
		}
		// Only the store's clock can say until when the writes that this log may lack were acknowledged.
		if last := s.listedHistories[count-1].ID; lag.Min > 0 && (last.String() != predecessor || last.ClusterID != id.ClusterID) {
			origin.ClockLag = lag.Max
		}
		if offset := slices.IndexFunc(s.listedHistories, func(history *archive.History) bool { return history.ID.String() == predecessor }); offset >= 0 {
			if origin.FollowsStep, err = s.listedHistories[offset].HasClockStepped(ctx, lag); err != nil {
				return err
			}
		}
	}
	return s.options.Archive.PutOrigin(ctx, id, origin, s.listedHistories)
}

// putStartEntry stores the fingerprint of the entry at StartIndex, so that even an idle history has one to compare.
func (s *session) putStartEntry(ctx context.Context) error {
	if s.head.StartIndex == 0 {
		return nil
	}
	entries, err := s.source.ReadEntries(ctx, s.head.StartIndex, s.head.StartIndex, maxSegmentBytes)
	if errors.Is(err, ErrCompacted) {
		return nil
	}
	if err != nil {
		return err
	}
	entries[0].Data = nil
	return s.history.PutSegment(ctx, entries, &s.meter, false)
}

// planInitialCheckpoint starts the history of a new cluster at its empty database, so that it covers the first write.
func (s *session) planInitialCheckpoint(ctx context.Context, id archive.HistoryID) (*archive.Checkpoint, error) {
	commitIndex, err := s.source.ConfirmCommit(ctx, s.leadership.Term)
	if err != nil {
		return nil, err
	}
	if id.Generation == 1 && id.Branch == "" && !s.leadership.EmptyAt.IsZero() && len(s.leadership.Recoveries) == 0 {
		if _, err := s.source.ReadEntries(ctx, 1, 1, maxSegmentBytes); err == nil {
			return archive.NewCheckpoint(1, pagestore.Description{}, s.leadership.EmptyAt), nil
		}
	}
	return s.planCheckpoint(ctx, 1, commitIndex)
}
