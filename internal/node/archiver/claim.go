package archiver

import (
	"context"
	"fmt"

	"quorate/internal/storage/archive"
)

// claimEntries returns the entries of the segment that starts at firstIndex, once they are claimed. If a former leader
// has claimed that segment, they can end after commitIndex. If another cluster has, the session abandons the history.
func (s *session) claimEntries(ctx context.Context, firstIndex, commitIndex uint64) ([]archive.Entry, error) {
	entries, err := s.source.ReadEntries(ctx, firstIndex, commitIndex, maxSegmentBytes)
	if err != nil {
		return nil, fmt.Errorf("read entry %d: %w", firstIndex, err)
	}
	entries = archive.CutAtTimeReversal(entries)
	proposed := archive.NewClaim(entries)
	claim, err := s.history.ClaimSegment(ctx, firstIndex, proposed)
	if err != nil || claim == proposed {
		return entries, err
	}
	// The confirmation follows the read of the claim, so no later leader wrote it.
	if commitIndex, err = s.source.ConfirmCommit(ctx, s.leadership.Term); err != nil {
		return nil, err
	}
	if claim.LastIndex > commitIndex {
		return nil, s.abandonHistory(fmt.Errorf("%w: it has index %d, and the cluster has committed %d", errDiverged, claim.LastIndex, commitIndex))
	}
	for nextIndex := proposed.LastIndex + 1; nextIndex <= claim.LastIndex; nextIndex = firstIndex + uint64(len(entries)) {
		further, err := s.source.ReadEntries(ctx, nextIndex, claim.LastIndex, maxSegmentBytes)
		if s.isEntryLost(err) { // The history ends after entries, so the claimed segment cannot be completed.
			return entries, nil
		}
		if err != nil {
			return nil, fmt.Errorf("read entry %d: %w", nextIndex, err)
		}
		entries = append(entries, further...)
	}
	if entries = entries[:claim.LastIndex+1-firstIndex]; archive.NewClaim(entries) != claim {
		return nil, s.abandonHistory(fmt.Errorf("%w: entries %d to %d differ", errDiverged, firstIndex, claim.LastIndex))
	}
	return entries, nil
}

// abandonHistory makes the next session begin a branch. It returns the error that ends this one.
func (s *session) abandonHistory(cause error) error {
	s.abandonedHistory.Store(&s.history.ID)
	return fmt.Errorf("another cluster wrote to history %s: %w", s.history.ID, cause)
}

func (a *Archiver) isAbandoned(history *archive.History) bool {
	abandoned := a.abandonedHistory.Load()
	return abandoned != nil && *abandoned == history.ID
}
