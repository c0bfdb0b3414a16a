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
	return s.putBridgeFromOtherArchive(ctx)
}

// putBridgeFromOtherArchive starts the bridge at the last entry that the cluster has archived, if this archive lacks
// that entry, as after a change of --archive-url. A restore compares it with the end of the other archive.
func (s *session) putBridgeFromOtherArchive(ctx context.Context) error {
	ends := s.listOtherArchiveEnds()
	if s.head.LastCheckpoint > 0 || len(ends) == 0 || slices.ContainsFunc(s.listedHistories, func(history *archive.History) bool {
		return history.ID != s.history.ID && history.Head.LastIndex >= ends[0]
	}) {
		return nil
	}
	for _, endIndex := range ends { // The members retain the log from the true end, or from an earlier one.
		if endIndex > s.head.StartIndex {
			break
		}
		if _, err := s.source.ReadEntries(ctx, endIndex, endIndex, maxSegmentBytes); err == nil {
			return s.putBridgeEntries(ctx, s.history, endIndex-1, s.head.StartIndex)
		} else if !s.isEntryLost(err) {
			return err
		}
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
	return s.putBridgeEntries(ctx, history, last.Index, startIndex)
}

// putBridgeEntries extends the bridge of history to startIndex. An empty bridge begins after lastIndex.
func (s *session) putBridgeEntries(ctx context.Context, history *archive.History, lastIndex, startIndex uint64) error {
	stored, err := history.ListBridge(ctx)
	if err != nil {
		return err
	}
	if len(stored) > 0 {
		lastIndex = stored[len(stored)-1].LastIndex
	}
	for meter := (archive.ChangeMeter{ClassifyPage: classifyPage}); lastIndex < startIndex; {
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
