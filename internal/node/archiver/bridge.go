package archiver

import (
	"context"
	"errors"
	"slices"

	"quorate/internal/storage/archive"
)

// putBridges completes the bridge of the session's history, and those of the predecessors that ended before their
// first checkpoint.
func (s *session) putBridges(ctx context.Context) error {
	history, head := s.history, s.head
	for _, predecessor := range slices.Backward(s.listedHistories) {
		if head.LastCheckpoint > 0 || predecessor.ID.String() != head.Predecessor {
			continue
		}
		if history != s.history { // A history without an entry does not prove that this log extends its predecessor.
			if _, err := s.verifyPrefix(ctx, predecessor); isDiscontinuity(err) {
				return nil
			} else if err != nil {
				return err
			}
		}
		if err := s.putBridge(ctx, predecessor, history, head.StartIndex); err != nil {
			return err
		}
		history, head = predecessor, predecessor.Head
	}
	return nil
}

// putBridge stores in history the entries from the end of predecessor to startIndex, or those that an interrupted
// call left. It gives up at an entry that no member supplies.
func (s *session) putBridge(ctx context.Context, predecessor, history *archive.History, startIndex uint64) error {
	last, err := readLastEntry(ctx, predecessor)
	if errors.Is(err, archive.ErrDamaged) { // No restore reaches the end of the predecessor.
		return nil
	}
	if err != nil {
		return err
	}
	lastIndex := last.Index
	stored, err := history.ListBridge(ctx)
	if err != nil {
		return err
	}
	if len(stored) > 0 {
		lastIndex = stored[len(stored)-1].LastIndex
	}
	for meter := (archive.ChangeMeter{IsControlPage: isControlPage}); lastIndex < startIndex; {
		entries, err := s.source.ReadEntries(ctx, lastIndex+1, startIndex, maxSegmentBytes)
		if s.isEntryLost(err) {
			return nil
		}
		if err != nil {
			return err
		}
		entries = archive.CutAtTimeReversal(entries)
		if err := history.PutBridgeSegment(ctx, entries, &meter); err != nil {
			return err
		}
		lastIndex = entries[len(entries)-1].Index
	}
	return nil
}
