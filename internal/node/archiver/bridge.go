package archiver

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/storage/archive"
)

// putBridge stores the entries between the predecessor and the start of a history that has no checkpoint yet, or
// those that an interrupted call left. It gives up at an entry that no member supplies.
func (s *session) putBridge(ctx context.Context) error {
	position := slices.IndexFunc(s.listedHistories, func(history *archive.History) bool { return history.ID.String() == s.head.Predecessor })
	if position < 0 || s.head.LastCheckpoint > 0 {
		return nil
	}
	last, err := readLastEntry(ctx, s.listedHistories[position])
	if errors.Is(err, archive.ErrDamaged) { // No restore reaches the end of the predecessor.
		return nil
	}
	if err != nil {
		return err
	}
	lastIndex := last.Index
	stored, err := s.history.ListBridge(ctx)
	if err != nil {
		return err
	}
	if len(stored) > 0 {
		lastIndex = stored[len(stored)-1].LastIndex
	}
	for meter := (archive.ChangeMeter{IsControlPage: isControlPage}); lastIndex < s.head.StartIndex; {
		entries, err := s.source.ReadEntries(ctx, lastIndex+1, s.head.StartIndex, maxSegmentBytes)
		if errors.Is(err, ErrCompacted) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := s.history.PutBridgeSegment(ctx, entries, &meter); err != nil {
			return err
		}
		lastIndex = entries[len(entries)-1].Index
	}
	return nil
}
