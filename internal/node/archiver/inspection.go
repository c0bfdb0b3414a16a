package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

const (
	// The session looks for other writers after each writerCheckIntervals log intervals, and for damage
	// after each writerChecksPerInspection of those checks.
	writerCheckIntervals      = 10
	writerChecksPerInspection = 5
	// inspectionSampleBytes is about what one inspection downloads to verify checksums.
	inspectionSampleBytes = 16 << 20
)

// damageReport says that the checkpoints up to checkpointNumber cannot restore the latest state.
type damageReport struct {
	archive.Inspection
	checkpointNumber uint64
}

// runInspections watches for what successful uploads do not reveal. It always returns an error.
func (s *session) runInspections(ctx context.Context) error {
	comparedIndex := s.getHead().LastIndex
	for round := 0; timeutil.Sleep(ctx, writerCheckIntervals*s.options.LogInterval); round++ {
		lastIndex := s.getHead().LastIndex
		if err := errors.Join(s.findConcurrentHistory(ctx), s.compareForeignSegments(ctx, comparedIndex)); err != nil {
			return err
		}
		comparedIndex = lastIndex
		if round%writerChecksPerInspection == 0 || s.damage.Load() != nil {
			if err := s.inspectLatestState(ctx); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// findConcurrentHistory sets concurrentWriterError while another history advances.
func (s *session) findConcurrentHistory(ctx context.Context) error {
	histories, err := s.options.Archive.ListHistories(ctx)
	if err != nil {
		return err
	}
	position := slices.IndexFunc(histories, func(history *archive.History) bool {
		return history.ID != s.history.ID && history.HasAdvancedSince(s.listedHistories)
	})
	s.listedHistories = histories
	if position < 0 {
		s.concurrentWriterError.Store(nil)
		return nil
	}
	err = fmt.Errorf("another cluster writes history %s to this archive, and this cluster writes %s; give each its own --archive-url",
		histories[position].ID, s.history.ID)
	if s.concurrentWriterError.Swap(&err) == nil {
		s.logger.Error("the archive has two writers", "error", err)
	}
	return nil
}

// compareForeignSegments abandons the history if a segment after comparedIndex contradicts the cluster's log.
// Only a clone that includes the memory of the hosts can write one, because it has the same incarnations.
func (s *session) compareForeignSegments(ctx context.Context, comparedIndex uint64) error {
	segments, err := s.history.ListSegments(ctx, comparedIndex+1)
	if err != nil {
		return err
	}
	lastIndex := s.getHead().LastIndex
	for position, segment := range segments {
		// The segments of one session do not overlap, and only its upload in progress is beyond the head.
		isOverlapping := position > 0 && segment.FirstIndex <= segments[position-1].LastIndex ||
			position+1 < len(segments) && segments[position+1].FirstIndex <= segment.LastIndex
		if !isOverlapping && segment.LastIndex <= lastIndex {
			continue
		}
		entries, err := s.history.ReadSegment(ctx, segment)
		if err == nil {
			err = s.compareEntry(ctx, entries[len(entries)-1])
		}
		if errors.Is(err, errDiverged) {
			s.abandonedHistory = s.history.ID
			return fmt.Errorf("another cluster wrote to history %s: %w", s.history.ID, err)
		}
	}
	return nil
}

// inspectLatestState updates damage, which makes a checkpoint due.
func (s *session) inspectLatestState(ctx context.Context) error {
	head := s.getHead()
	if head.LastCheckpoint == 0 {
		return nil
	}
	report := &damageReport{checkpointNumber: head.LastCheckpoint}
	_, latest, err := s.readLatestCheckpoint(ctx)
	if err == nil {
		report.checkpointNumber = max(report.checkpointNumber, latest.Number)
		report.Inspection, err = s.history.Inspect(ctx, latest, head.LastIndex, inspectionSampleBytes)
	}
	if errors.Is(err, archive.ErrDamaged) {
		report.Damage = err
	} else if err != nil {
		return err
	}
	if report.Damage == nil {
		s.damage.Store(nil)
	} else if s.damage.Swap(report) == nil {
		s.logger.Error("the archive cannot restore the latest state, so a new checkpoint follows", "error", report.Damage)
	}
	return nil
}

// readLatestCheckpoint also returns the names of all checkpoints. The error wraps archive.ErrDamaged if there is none.
func (s *session) readLatestCheckpoint(ctx context.Context) ([]archive.CheckpointName, *archive.Checkpoint, error) {
	names, err := s.history.ListCheckpoints(ctx)
	if err != nil {
		return nil, nil, err
	}
	if len(names) == 0 {
		return nil, nil, fmt.Errorf("%w: history %s has no checkpoint", archive.ErrDamaged, s.history.ID)
	}
	latest, err := s.history.ReadCheckpoint(ctx, names[len(names)-1])
	return names, latest, err
}
