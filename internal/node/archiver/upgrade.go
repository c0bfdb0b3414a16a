package archiver

import (
	"cmp"
	"context"
	"slices"

	"quorate/internal/storage/archive"
)

// Until every member runs release 0.6.0, the log has neither timelines nor cursors. A leader then knows its history from what the
// previous one reported, or from the incarnations that the history lists. No disk image holds either.

// hasReportedIndex reports whether this process, or a leader that it followed, has stored lastIndex in history.
func (s *session) hasReportedIndex(history *archive.History, lastIndex uint64) bool {
	status := s.GetStatus()
	return history.HeadError == nil && status.History == history.ID.String() && lastIndex <= status.ArchivedIndex
}

// findReportedHistory returns the newest of histories that has the reported name or lists this incarnation, or nil.
func (s *session) findReportedHistory(ctx context.Context, histories []*archive.History) (*archive.History, error) {
	reportedName := s.GetStatus().History
	reported := slices.IndexFunc(histories, func(history *archive.History) bool { return history.ID.String() == reportedName })
	for offset, history := range slices.Backward(histories) {
		if reported >= 0 && history.ID.Branch != histories[reported].ID.Branch { // A clone with the hosts' memory has the same members.
			continue
		}
		// Release 0.3.0 used the incarnation of a standalone node as its branch.
		if offset == reported || history.ID.Branch == s.leadership.Incarnation {
			return history, nil
		}
		if isMember, err := history.HasMember(ctx, s.leadership.Incarnation); isMember || err != nil {
			return history, err
		}
	}
	return nil, nil
}

// listReportedEnds is listOtherArchiveEnds for an archive that has had no cursor.
func (s *session) listReportedEnds() []uint64 {
	if archivedIndex := cmp.Or(s.GetStatus().ArchivedIndex, s.leadership.RestoredIndex); archivedIndex > 0 {
		return []uint64{archivedIndex}
	}
	return nil
}

// listMembers returns the incarnations that the history must list, and nothing once cursors replace them.
func (s *session) listMembers() []string {
	if s.source.CanCommitCursors() {
		return nil
	}
	return s.source.ListIncarnations()
}

func (s *session) putMembers(ctx context.Context) error {
	members := s.listMembers()
	if members == nil || slices.Equal(members, s.storedMembers) {
		return nil
	}
	s.storedMembers = members
	return s.history.PutMembers(ctx, members)
}
