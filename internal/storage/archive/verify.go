package archive

import (
	"context"
	"errors"
	"slices"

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
	// isIntact holds the chunks and segments that any pass has read without a problem.
	isIntact map[any]bool
	// contradictions holds the problems between two segments, which a later pass does not read again.
	contradictions []error
}

// Verify reads every object that a restore can need, and returns the damage that it finds. The error is
// a failure to reach the store, or a wrong key. Objects that expire meanwhile are no damage.
func (c Coverage) Verify(ctx context.Context, progress Progress) (problems []error, err error) {
	v := &verification{Coverage: c, progress: progress, isIntact: map[any]bool{}}
	for {
		err := v.runPass(ctx)
		if problems = slices.Concat(v.problems, v.contradictions); err != nil || len(v.problems) == 0 {
			return problems, err
		}
		current, err := c.archive.loadHistory(ctx, c.ID.String())
		if err == nil && current == nil {
			return v.contradictions, nil
		}
		if err != nil || current.Head.FirstCheckpoint <= v.Head.FirstCheckpoint {
			return problems, err
		}
		if v.Coverage, err = current.readCoverage(ctx); err != nil {
			return problems, err
		}
	}
}

// runPass replaces v.problems by those of v.Coverage.
func (v *verification) runPass(ctx context.Context) error {
	c := v.Coverage
	v.problems = c.findMissingCheckpoints()
	if c.HeadError != nil {
		v.problems = append(v.problems, c.HeadError)
	}
	var chunks []chunk
	isListed := map[chunk]bool{}
	startIndex, endIndex := c.LastIndex, c.LastIndex
	retained := slices.DeleteFunc(slices.Clone(c.Checkpoints), func(name CheckpointName) bool { return name.Number < c.Head.FirstCheckpoint })
	err := checkEach(ctx, v, "Checkpoints", retained, c.ReadCheckpoint, func(_ CheckpointName, checkpoint *Checkpoint) {
		startIndex, endIndex = min(startIndex, checkpoint.StartIndex), max(endIndex, checkpoint.EndIndex)
		for _, stored := range checkpoint.chunks {
			stored.index = 0
			if !isListed[stored] && !v.isIntact[stored] {
				isListed[stored] = true
				chunks = append(chunks, stored)
			}
		}
	})
	if err == nil {
		err = checkEach(ctx, v, "Chunks", chunks, c.verifyChunk, func(stored chunk, _ []pagestore.StoredPage) { v.isIntact[stored] = true })
	}
	if err == nil {
		err = v.verifyLog(ctx, startIndex, endIndex)
	}
	if err == nil && len(c.bridge) > 0 {
		err = checkEach(ctx, v, "Bridge segments", c.bridge, c.ReadSegment, func(Segment, []Entry) {})
	}
	return err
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
	segments = slices.DeleteFunc(segments, func(segment Segment) bool { return v.isIntact[segment] })
	overlaps := v.newOverlapChecker(segments)
	return checkEach(ctx, v, "Log segments", segments, v.ReadSegment, func(segment Segment, entries []Entry) {
		v.isIntact[segment] = true
		if err := overlaps.checkSegment(segment, entries); err != nil {
			v.contradictions = append(v.contradictions, err)
		}
	})
}
