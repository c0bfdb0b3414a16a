package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// FindPage returns the content of page that has expectedHash. It reads one chunk of the latest checkpoint, and then the
// log until the page has that hash.
func (c Coverage) FindPage(ctx context.Context, page pagestore.PageID, expectedHash pagestore.Hash) ([]byte, error) {
	source := c.findCheckpointSource(latestIndex)
	names := source.listUsableCheckpoints(latestIndex)
	if len(names) == 0 || page.Space >= SpaceCount {
		return nil, fmt.Errorf("history %s has no checkpoint of space %d", c.ID, page.Space)
	}
	checkpoint, err := source.ReadCheckpoint(ctx, names[len(names)-1])
	if err != nil {
		return nil, err
	}
	search := pageSearch{page: page, expectedHash: expectedHash, index: checkpoint.StartIndex}
	if stored := checkpoint.findChunk(page.Space, page.Number); stored != nil {
		search.index, err = stored.index, source.decodeChunk(ctx, *stored, search.visitPage)
	}
	if err == nil {
		var segments []Segment
		if segments, err = c.listSegmentsSince(ctx, source.History, search.index+1); err == nil {
			err = fetchInOrder(ctx, removeContainedSegments(segments), c.ReadSegment, search.applyEntries)
		}
	}
	if errors.Is(err, errTargetReached) {
		return search.committed[:], nil
	}
	return nil, cmp.Or(err, fmt.Errorf("page %d of space %d never has hash %016x up to index %d of history %s",
		page.Number, page.Space, expectedHash, search.index, c.ID))
}

// pageSearch follows one page through the log. Its methods return errTargetReached once committed has expectedHash.
type pageSearch struct {
	page         pagestore.PageID
	expectedHash pagestore.Hash
	index        uint64 // Of the last entry applied.
	// pending includes the parts of a change that may yet be abandoned.
	committed, pending [pagestore.PageSize]byte
}

func (s *pageSearch) visitPage(number uint32, content []byte) error {
	if number != s.page.Number {
		return nil
	}
	copy(s.pending[:], content)
	return s.commit()
}

func (s *pageSearch) applyEntries(_ Segment, entries []Entry) error {
	for _, entry := range entries {
		if entry.Index <= s.index {
			continue
		}
		if s.index = entry.Index; len(entry.Data) > 0 {
			if err := s.applyPart(entry.Data); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.Index, err)
			}
		}
	}
	return nil
}

func (s *pageSearch) applyPart(data []byte) error {
	header, body, err := changeset.SplitEntry(data)
	if err != nil {
		return err
	}
	if header.Part == 0 {
		s.pending = s.committed
	}
	if err := changeset.ReplayPage(body, s.page, &s.pending); err != nil || !header.IsFinal {
		return err
	}
	return s.commit()
}

func (s *pageSearch) commit() error {
	if s.committed = s.pending; pagestore.HashPage(s.committed[:]) == s.expectedHash {
		return errTargetReached
	}
	return nil
}
