package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
)

func (h *History) deleteObjects(ctx context.Context, directory string, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelRequestCount / 2)
	for _, name := range names {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if err := h.archive.store.Delete(ctx, h.joinName(directory, name)); err != nil {
				return fmt.Errorf("delete %s: %w", h.joinName(directory, name), err)
			}
			return nil
		})
	}
	return group.Wait()
}

// deleteObjectsExcept deletes the objects of directory for which isKept is false.
func (h *History) deleteObjectsExcept(ctx context.Context, directory string, isKept func(name string) bool) error {
	names, err := h.archive.listObjects(ctx, h.joinName(directory), "")
	if err != nil {
		return err
	}
	return h.deleteObjects(ctx, directory, slices.DeleteFunc(names, isKept))
}

// DeleteBefore deletes what only the checkpoints before kept[0] need. kept is the end of the result of
// ListCheckpoints, and the stored head must not name an earlier checkpoint.
func (h *History) DeleteBefore(ctx context.Context, kept []CheckpointName) error {
	oldest, err := h.ReadCheckpoint(ctx, kept[0])
	if err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	readIntact := func(ctx context.Context, name CheckpointName) (*Checkpoint, error) {
		checkpoint, err := h.ReadCheckpoint(ctx, name)
		if errors.Is(err, ErrDamaged) { // No restore can use it, so it needs no object.
			return &Checkpoint{}, nil
		}
		return checkpoint, err
	}
	err = fetchInOrder(ctx, kept, readIntact, func(_ CheckpointName, checkpoint *Checkpoint) error {
		for _, stored := range checkpoint.chunks {
			for _, name := range []string{stored.formatBaseName(), stored.formatHashesName(), stored.formatDeltaName()} {
				isReferenced[name] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	// Names start with a number of fixed width. A checkpoint in progress writes only objects with higher ones.
	firstNumber, firstIndex := formatIndex(oldest.Number), formatIndex(oldest.StartIndex)
	if err := h.deleteObjectsExcept(ctx, checkpointDirectory, func(name string) bool { return name > firstNumber }); err != nil {
		return err
	}
	if err := h.deleteObjectsExcept(ctx, pageDirectory, func(name string) bool { return name > firstIndex || isReferenced[name] }); err != nil {
		return err
	}
	for _, directory := range []string{logDirectory, claimDirectory} {
		if err := h.deleteObjectsExcept(ctx, directory, func(name string) bool { return name > firstIndex }); err != nil {
			return err
		}
	}
	return h.eraseSegmentsEndingAt(ctx, oldest.StartIndex)
}

// eraseSegmentsEndingAt keeps only the fingerprint of the entry at index, which the next leader of an idle cluster compares.
func (h *History) eraseSegmentsEndingAt(ctx context.Context, index uint64) error {
	segments, err := h.ListSegments(ctx, index)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		if segment.LastIndex != index || segment.Largest.Index == 0 { // The latter has no change.
			continue
		}
		entries, err := h.ReadSegment(ctx, segment)
		if errors.Is(err, ErrDamaged) { // It expires after the next write.
			continue
		} else if err != nil {
			return err
		}
		last := entries[len(entries)-1]
		last.Data = nil
		if err := h.PutSegment(ctx, []Entry{last}, new(ChangeMeter), false); err != nil {
			return err
		}
		if err := h.deleteObjects(ctx, logDirectory, []string{segment.formatName()}); err != nil {
			return err
		}
	}
	return nil
}

// Delete deletes the whole history.
func (h *History) Delete(ctx context.Context) error {
	names := []string{unfinishedCheckpointName, membersName, damageRecordName, replacedClustersName, recoveriesName, timeJumpsName, sweepCursorName, clockProbeName}
	if err := h.deleteObjects(ctx, "", names); err != nil {
		return err
	}
	for _, directory := range []string{periodDirectory, bridgeDirectory, claimDirectory, checkpointDirectory, pageDirectory, logDirectory, headDirectory} {
		if err := h.deleteObjectsExcept(ctx, directory, func(string) bool { return false }); err != nil {
			return err
		}
	}
	return h.deleteObjects(ctx, "", []string{originName})
}
