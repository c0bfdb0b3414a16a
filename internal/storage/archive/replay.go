package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

var errTargetReached = errors.New("the target is reached")

// logReplay applies the log to a store that holds the chunks of a checkpoint.
type logReplay struct {
	coverage Coverage
	// source is the history of checkpoint.
	source     *History
	checkpoint *Checkpoint
	// lastIndex is the index to restore, or latestIndex.
	lastIndex uint64
	store     *pagestore.Store
	applier   *changeset.Applier
	position  Position
	// previous is the header of the last part, or nil before the first.
	previous *changeset.Header
	// isInChange says that the applier holds parts of a change whose final part has not been read.
	isInChange bool
	// pendingChunks are copies from after position. Their pages below lowestCounts are still in the store.
	pendingChunks []chunk
	lowestCounts  pagestore.PageCounts
}

func (r *logReplay) run(ctx context.Context, segments []Segment, progress Progress) error {
	if r.lastIndex == r.position.Index {
		return nil
	}
	allSegments, segments := segments, removeContainedSegments(segments)
	if last := slices.IndexFunc(segments, func(segment Segment) bool { return segment.LastIndex >= r.lastIndex }); last >= 0 {
		segments = segments[:last+1]
	}
	if len(segments) > 0 {
		lastIndex := min(r.lastIndex, segments[len(segments)-1].LastIndex)
		if err := r.coverage.compareOverlaps(ctx, allSegments, lastIndex); err != nil {
			return err
		}
	}
	addFinished := progress("Log segments", int64(len(segments)), false)
	err := fetchInOrder(ctx, segments, r.coverage.ReadSegment, func(segment Segment, entries []Entry) error {
		if segment.FirstIndex > r.position.Index+1 {
			return r.describeGap(segment.FirstIndex - 1)
		}
		defer addFinished(1)
		return r.applyEntries(ctx, entries[r.position.Index+1-segment.FirstIndex:])
	})
	if err == nil {
		err = r.checkEndOfLog()
	}
	if err != nil && !errors.Is(err, errTargetReached) {
		return err
	}
	if r.isInChange {
		r.applier.Rollback()
	}
	return r.commit(ctx)
}

// describeGap returns the error for the missing entries from the position to lastIndex.
func (r *logReplay) describeGap(lastIndex uint64) error {
	err := r.coverage.newGapError(r.position.Index+1, lastIndex)
	if r.position.Index < r.checkpoint.EndIndex {
		return err
	}
	return fmt.Errorf("%w; --index %d restores what precedes them, and in a replica of the bucket they may yet arrive", err, r.position.Index)
}

// checkEndOfLog refuses a log that ends before the target unless no later entry was archived.
func (r *logReplay) checkEndOfLog() error {
	if expectedIndex := max(r.coverage.LastIndex, r.checkpoint.EndIndex); r.position.Index < expectedIndex {
		return r.describeGap(expectedIndex)
	}
	return r.coverage.HeadError
}

func (r *logReplay) applyEntries(ctx context.Context, entries []Entry) error {
	for _, entry := range entries {
		if r.isInChange && entry.Term != r.previous.Term {
			r.applier.Rollback()
			r.isInChange = false
		}
		if len(entry.Data) > 0 {
			if err := r.applyPart(ctx, entry); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.Index, err)
			}
		}
		r.position.Index = entry.Index
		if err := r.restoreTruncatedChunks(ctx); err != nil {
			return err
		}
		if entry.Index == r.lastIndex {
			return errTargetReached
		}
	}
	if r.isInChange {
		return r.applier.Flush()
	}
	return r.commit(ctx)
}

func (r *logReplay) applyPart(ctx context.Context, entry Entry) error {
	header, body, err := changeset.SplitEntry(entry.Data)
	if err := cmp.Or(err, r.checkSequence(header)); err != nil {
		return err
	}
	switch {
	case header.IsFinal:
		r.position.LastChangeTime = time.UnixMilli(header.UnixMilliseconds)
	case header.Part == 0: // A rollback of this change must keep the earlier ones.
		if err := r.commit(ctx); err != nil {
			return err
		}
	}
	r.previous, r.isInChange = &header, !header.IsFinal
	return r.addOperations(entry.Index, body)
}

// checkSequence verifies that header continues the parts before it.
func (r *logReplay) checkSequence(header changeset.Header) error {
	expectedVersion, expectedPart := header.BaseVersion, uint64(0)
	switch {
	case r.previous == nil:
	case r.previous.IsFinal:
		expectedVersion = r.previous.BaseVersion + 1
	case r.isInChange:
		expectedVersion, expectedPart = r.previous.BaseVersion, r.previous.Part+1
	default:
		expectedVersion = r.previous.BaseVersion
	}
	if header.BaseVersion != expectedVersion || header.Part != expectedPart {
		return newDamageError("it is part %d of a change of version %d, expected part %d of a change of version %d",
			header.Part, header.BaseVersion, expectedPart, expectedVersion)
	}
	return nil
}

// addOperations omits the operations whose results a chunk already holds.
func (r *logReplay) addOperations(index uint64, body []byte) error {
	needed := make([]byte, 0, len(body))
	err := changeset.VisitOperations(body, func(target changeset.Target, encoded []byte) {
		if target.Space >= SpaceCount {
			return
		}
		if target.IsResize {
			r.lowestCounts[target.Space] = min(r.lowestCounts[target.Space], target.Number)
		} else if stored := r.checkpoint.findChunk(target.Space, target.Number); stored != nil && index <= stored.index {
			return
		}
		needed = append(needed, encoded...)
	})
	if err != nil {
		return err
	}
	return r.applier.Add(needed)
}

// restoreTruncatedChunks writes the chunks of the present index again if their space was shorter than
// their range at any earlier index, because the store then dropped their pages.
func (r *logReplay) restoreTruncatedChunks(ctx context.Context) error {
	for len(r.pendingChunks) > 0 && r.pendingChunks[0].index <= r.position.Index {
		stored := r.pendingChunks[0]
		r.pendingChunks = r.pendingChunks[1:]
		if stored.index == r.position.Index && int(stored.firstNumber)+chunkPages > int(r.lowestCounts[stored.space]) {
			if err := r.writeChunk(ctx, stored); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *logReplay) writeChunk(ctx context.Context, stored chunk) error {
	if err := r.applier.Flush(); err != nil {
		return err
	}
	return r.source.decodeChunk(ctx, stored, func(number uint32, page []byte) error {
		return r.store.Writer().WritePage(stored.space, number, page)
	})
}

func (r *logReplay) commit(ctx context.Context) error {
	if err := r.applier.Flush(); err != nil {
		return fmt.Errorf("apply the entries up to %d: %w", r.position.Index, err)
	}
	if err := r.store.Writer().Commit(r.position.Index, nil); err != nil {
		return err
	}
	select {
	case <-r.store.Pressure():
		version := r.store.Acquire()
		defer version.Release()
		return r.store.CheckpointUnpaced(ctx, version)
	default:
		return ctx.Err()
	}
}
