package archiver

import (
	"context"
	"slices"

	"quorate/internal/storage/archive"
)

// commitCursor replicates the session's position, once the cluster version allows it. The segment that ends at claimedIndex is claimed.
func (s *session) commitCursor(ctx context.Context, archivedIndex, claimedIndex uint64) error {
	stored, found := s.source.ListCursors().FindCursor(s.history)
	if found && stored.ClaimedIndex >= claimedIndex || !s.source.CanCommitCursors() {
		return nil
	}
	return s.source.CommitCursor(ctx, s.leadership.Term, archive.Cursor{
		HistoryKey: s.history.GetKey(), TimelineID: s.leadership.Timeline.ID, ArchivedIndex: archivedIndex, ClaimedIndex: claimedIndex,
	})
}

// hasUploadedIndex reports whether this log supplied the entries of history up to lastIndex.
func (s *session) hasUploadedIndex(history *archive.History, lastIndex uint64) bool {
	cursors := s.source.ListCursors()
	if len(cursors) == 0 {
		return s.hasReportedIndex(history, lastIndex)
	}
	cursor, found := cursors.FindCursor(history)
	return found && lastIndex <= cursor.ClaimedIndex
}

// findOwnHistory returns the newest of histories that the present timeline writes, or nil. An equal log does not prove that,
// because a clone has it too.
func (s *session) findOwnHistory(ctx context.Context, histories []*archive.History) (own *archive.History, err error) {
	cursors := s.source.ListCursors()
	if len(cursors) == 0 {
		own, err = s.findReportedHistory(ctx, histories)
	}
	for _, history := range histories {
		cursor, hasCursor := cursors.FindCursor(history)
		// A leader can fail between the creation of a history and its first cursor. A clone with the hosts' memory has the same timeline.
		isUnused := history.HeadError == nil && history.Head.LastCheckpoint == 0 && history.Head.LastIndex == history.Head.StartIndex &&
			(own == nil || own.ID.Branch == history.ID.Branch)
		if hasCursor && cursor.TimelineID == s.leadership.Timeline.ID ||
			!hasCursor && isUnused && history.Origin.HasTimeline && history.Origin.Timeline == s.leadership.Timeline {
			own = history
		}
	}
	if own != nil && s.isAbandoned(own) {
		return nil, nil
	}
	return own, err
}

// listOtherArchiveEnds returns, in ascending order, the indexes at which the history can end that the cluster last wrote to
// another archive.
func (s *session) listOtherArchiveEnds() []uint64 {
	cursors := s.source.ListCursors()
	for _, cursor := range slices.Backward(cursors) {
		isListed := slices.ContainsFunc(s.listedHistories, func(history *archive.History) bool { return history.GetKey() == cursor.HistoryKey })
		if cursor.ClaimedIndex > 0 && cursor.HistoryKey != s.history.GetKey() && !isListed {
			ends := []uint64{cursor.ArchivedIndex, max(cursor.ClaimedIndex-1, cursor.ArchivedIndex), cursor.ClaimedIndex}
			return slices.DeleteFunc(slices.Compact(ends), func(index uint64) bool { return index == 0 })
		}
	}
	return s.listReportedEnds()
}
