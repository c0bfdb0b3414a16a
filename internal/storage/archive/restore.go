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

// maxCheckpointAttempts bounds the checkpoints that a restore tries, because they share objects.
const maxCheckpointAttempts = 3

// Progress starts a phase of total units, which are bytes if countsBytes is set, and returns the function
// that adds finished ones.
type Progress func(phase string, total int64, countsBytes bool) (addFinished func(count int64))

// Position is a restored state.
type Position struct {
	Index uint64
	// LastChangeTime is zero if the checkpoint already held the last change.
	LastChangeTime time.Time
	// SkippedDamage, if set, is why an older checkpoint and more of the log were used. The state is the same.
	SkippedDamage error
}

// Restore makes the state at target the latest version of destination, a store without other users. If target has a Time,
// c must be the result of SelectHistory for it.
func (c Coverage) Restore(ctx context.Context, target Target, destination *pagestore.Store, progress Progress) (Position, error) {
	lastIndex := cmp.Or(target.Index, latestIndex)
	if !target.Time.IsZero() {
		lastIndex = *c.selectedIndex
	}
	if c.HeadError != nil && lastIndex == latestIndex {
		return Position{}, fmt.Errorf("%w, so the end of the history is unknown; --index %d restores what remains", c.HeadError, c.LastIndex)
	}
	source := c.findCheckpointSource(lastIndex)
	candidates := source.listUsableCheckpoints(lastIndex)
	var damage error
	for _, name := range slices.Backward(candidates[max(len(candidates)-maxCheckpointAttempts, 0):]) {
		checkpoint, err := source.importCheckpoint(ctx, name, destination, progress)
		if errors.Is(err, ErrDamaged) {
			damage = cmp.Or(damage, err)
			continue
		}
		if err != nil {
			return Position{}, err
		}
		replay := logReplay{
			coverage: c, source: source.History, checkpoint: checkpoint, lastIndex: lastIndex, store: destination, applier: changeset.NewApplier(destination),
			lowestCounts: checkpoint.pageCounts, pendingChunks: checkpoint.chunks,
			position: Position{Index: checkpoint.StartIndex, SkippedDamage: damage},
		}
		segments, err := c.listSegmentsSince(ctx, source.History, checkpoint.StartIndex+1)
		if err != nil {
			return replay.position, err
		}
		err = replay.run(ctx, segments, progress)
		return replay.position, err
	}
	return Position{}, cmp.Or(damage, errors.Join(c.findMissingCheckpoints()...), fmt.Errorf("%s; `quorate archive list` shows any other history", c))
}

func (h *History) importCheckpoint(ctx context.Context, name CheckpointName, store *pagestore.Store, progress Progress) (_ *Checkpoint, err error) {
	checkpoint, err := h.ReadCheckpoint(ctx, name)
	if err != nil || len(checkpoint.chunks) == 0 {
		return checkpoint, err
	}
	importer, err := store.BeginImport(ctx, pagestore.Description{Index: checkpoint.StartIndex, PageCounts: checkpoint.pageCounts})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, importer.Close()) }()
	addFinished := progress("Checkpoint", checkpoint.SizeBytes(), true)
	err = fetchInOrder(ctx, checkpoint.chunks, func(ctx context.Context, stored chunk) ([]*pagestore.IncomingGroup, error) {
		return h.readGroups(ctx, importer, stored, checkpoint.pageCounts)
	}, func(_ chunk, groups []*pagestore.IncomingGroup) error {
		for _, group := range groups {
			if err := importer.StoreGroup(group); err != nil {
				return err
			}
			addFinished(int64(group.PageCount) * pagestore.PageSize)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return checkpoint, importer.Install(ctx)
}

// readGroups returns the verified pages of stored that are within pageCounts.
func (h *History) readGroups(
	ctx context.Context, importer *pagestore.Import, stored chunk, pageCounts pagestore.PageCounts,
) ([]*pagestore.IncomingGroup, error) {
	pages, err := h.readChunk(ctx, stored)
	if err != nil {
		return nil, err
	}
	pages = append(pages, make([]pagestore.StoredPage, chunkPages-len(pages))...)
	var groups []*pagestore.IncomingGroup
	for _, group := range stored.listGroups(pageCounts) {
		incoming := importer.InspectGroup(group)
		if err := incoming.SetPages(pages[group.FirstNumber-stored.firstNumber:][:group.PageCount]); err != nil {
			return nil, newDamageError("object %s: %w", h.joinName(pageDirectory, stored.formatBaseName()), err)
		}
		groups = append(groups, incoming)
	}
	return groups, nil
}
