package archive

import (
	"context"
	"errors"

	"quorate/internal/storage/pagestore"
)

// decodeChunk passes each written page of stored to visit, after verifying its hash.
func (h *History) decodeChunk(ctx context.Context, stored chunk, visit func(number uint32, page []byte) error) error {
	pages, err := h.readChunk(ctx, stored)
	if err != nil {
		return err
	}
	content := make([]byte, pagestore.PageSize)
	for position, page := range pages {
		if page.Hash == 0 {
			continue
		}
		if err := page.Decode(content); err != nil {
			return newDamageError("page %d of object %s: %w", position, h.joinName(pageDirectory, stored.formatBaseName()), err)
		}
		if err := visit(stored.firstNumber+uint32(position), content); err != nil {
			return err
		}
	}
	return nil
}

func (c Coverage) findMissingCheckpoints() []error {
	var problems []error
	nextNumber := max(c.Head.FirstCheckpoint, 1)
	skipTo := func(number uint64) {
		if number > nextNumber {
			problems = append(problems, newDamageError("checkpoints %d to %d are missing from %s", nextNumber, number-1, c.joinName(checkpointDirectory)))
		}
		nextNumber = max(nextNumber, number+1)
	}
	for _, name := range c.Checkpoints {
		skipTo(min(name.Number, c.Head.LastCheckpoint+1))
	}
	skipTo(c.Head.LastCheckpoint + 1)
	return problems
}

// verification is the state of one call of Verify.
type verification struct {
	Coverage
	progress Progress
	problems []error
}

// Verify reads every object that a restore can need, and returns the damage that it finds. The error is
// a failure to reach the store, or a wrong key.
func (c Coverage) Verify(ctx context.Context, progress Progress) (problems []error, err error) {
	v := &verification{Coverage: c, progress: progress, problems: c.findMissingCheckpoints()}
	if c.HeadError != nil {
		v.problems = append(v.problems, c.HeadError)
	}
	var chunks []chunk
	isListed := map[chunk]bool{}
	startIndex, endIndex := c.LastIndex, c.LastIndex
	err = checkEach(ctx, v, "Checkpoints", c.Checkpoints, c.ReadCheckpoint, func(_ CheckpointName, checkpoint *Checkpoint) {
		if checkpoint.Number < c.Head.FirstCheckpoint { // It has expired.
			return
		}
		startIndex, endIndex = min(startIndex, checkpoint.StartIndex), max(endIndex, checkpoint.EndIndex)
		for _, stored := range checkpoint.chunks {
			stored.index = 0
			if !isListed[stored] {
				isListed[stored] = true
				chunks = append(chunks, stored)
			}
		}
	})
	if err == nil {
		err = checkEach(ctx, v, "Chunks", chunks, c.verifyChunk, func(chunk, []pagestore.StoredPage) {})
	}
	if err == nil {
		err = v.verifyLog(ctx, startIndex, endIndex)
	}
	return v.problems, err
}

// checkEach records the damage that read reports for any of items, and passes the other results to visit.
func checkEach[Item, Result any](
	ctx context.Context, v *verification, phase string, items []Item, read func(context.Context, Item) (Result, error), visit func(Item, Result),
) error {
	addFinished := v.progress(phase, int64(len(items)), false)
	return fetchInOrder(ctx, items, func(ctx context.Context, item Item) (func(), error) {
		result, err := read(ctx, item)
		if errors.Is(err, ErrDamaged) {
			return func() { v.problems = append(v.problems, err) }, nil
		}
		return func() { visit(item, result) }, err
	}, func(_ Item, record func()) error {
		record()
		addFinished(1)
		return nil
	})
}

func (h *History) verifyChunk(ctx context.Context, stored chunk) (baseHashes []pagestore.StoredPage, err error) {
	if err := h.decodeChunk(ctx, stored, func(uint32, []byte) error { return nil }); err != nil {
		return nil, err
	}
	return h.readPages(ctx, stored.formatHashesName())
}

// verifyLog checks the entries after startIndex, which must reach endIndex.
func (v *verification) verifyLog(ctx context.Context, startIndex, endIndex uint64) error {
	segments, err := v.ListSegments(ctx, startIndex+1)
	if err != nil {
		return err
	}
	v.problems = append(v.problems, v.findGaps(segments, startIndex, endIndex)...)
	overlaps := v.newOverlapChecker(segments)
	return checkEach(ctx, v, "Log segments", segments, v.ReadSegment, func(segment Segment, entries []Entry) {
		if err := overlaps.checkSegment(segment, entries); err != nil {
			v.problems = append(v.problems, err)
		}
	})
}
