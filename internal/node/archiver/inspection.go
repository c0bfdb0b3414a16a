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
	s.lastEntries = map[archive.HistoryID]archive.Entry{}
	for round := 0; timeutil.Sleep(ctx, writerCheckIntervals*s.options.LogInterval); round++ {
		lastIndex := s.getHead().LastIndex
		histories, err := s.options.Archive.ListHistories(ctx)
		if err != nil {
			return err
		}
		conflict, previous := s.findConflict(ctx, histories), s.conflictError.Load()
		s.listedHistories = histories
		isNewConflict := conflict != nil && (previous == nil || (*previous).Error() != conflict.Error())
		isInspectionDue := round%writerChecksPerInspection == 0
		// A writer with a shorter log stores its segments below comparedIndex, where a restore still reads them.
		if isInspectionDue || isNewConflict {
			if _, latest, err := s.readLatestCheckpoint(ctx); err == nil {
				comparedIndex = min(comparedIndex, latest.StartIndex)
			} else if !errors.Is(err, archive.ErrDamaged) {
				return err
			}
		}
		if err := s.compareForeignSegments(ctx, comparedIndex); err != nil {
			return err
		}
		comparedIndex = lastIndex
		s.reportConflict(conflict)
		if isInspectionDue || s.damage.Load() != nil {
			if err := s.inspectLatestState(ctx, inspectionSampleBytes); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// reportConflict updates conflictError. conflict is a result of findConflict.
func (s *session) reportConflict(conflict error) {
	if conflict == nil {
		s.conflictError.Store(nil)
	} else if s.conflictError.Swap(&conflict) == nil {
		s.logger.Error("the archive holds conflicting histories", "error", conflict)
	}
}

// findConflict describes another history that advances, or a recent one with entries that this cluster may have lost.
func (s *session) findConflict(ctx context.Context, histories []*archive.History) (conflict error) {
	predecessors := s.history.ListPredecessors(histories)
	for _, other := range histories {
		switch {
		case other.ID == s.history.ID || slices.Contains(predecessors, other):
		case other.HasAdvancedSince(s.listedHistories):
			return fmt.Errorf("another cluster writes history %s to this archive, and this cluster writes %s; give each its own --archive-url",
				other.ID, s.history.ID)
		case other.Head.LastCheckpoint == 0 || s.options.ReadClock().Sub(other.Head.EndTime) >= s.options.Retention:
		case s.isAheadOfRecovery(ctx, other):
			conflict = fmt.Errorf("history %s may hold writes that this cluster lacks, because it is newer than the survivor of "+
				"`quorate recover`; restore what you need from it, then move its directory out of the archive", other.ID)
		case other.ID.ClusterID == s.leadership.ClusterID:
			conflict = fmt.Errorf("history %s may hold writes that this cluster lacks, if disks were rolled back or cloned; "+
				"restore what you need from it, then move its directory out of the archive", other.ID)
		}
	}
	return conflict
}

// isAheadOfRecovery reports whether history belongs to a recovered cluster and has an entry that the survivor lacked.
func (s *session) isAheadOfRecovery(ctx context.Context, history *archive.History) bool {
	survivor, isRecovered := s.leadership.Recoveries[history.ID.ClusterID]
	if !isRecovered {
		return false
	}
	last, isCached := s.lastEntries[history.ID]
	if !isCached {
		var err error
		if last, err = readLastEntry(ctx, history); err == nil { // Otherwise the head's index decides until the next check.
			s.lastEntries[history.ID] = last
		}
	}
	return max(last.Index, history.Head.LastIndex) > survivor.Index || survivor.Term > 0 && last.Term > survivor.Term
}

// compareForeignSegments abandons the history if a segment after comparedIndex contradicts the cluster's log.
// Only a clone that includes the memory of the hosts can write one, because it has the same incarnations, and only
// if the store has no conditional writes or this cluster is idle.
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
			return s.abandonHistory(err)
		}
	}
	return nil
}

// inspectLatestState updates damage, which makes a checkpoint due.
func (s *session) inspectLatestState(ctx context.Context, sampleBytes int) error {
	head := s.getHead()
	if head.LastCheckpoint == 0 {
		return nil
	}
	report := &damageReport{checkpointNumber: head.LastCheckpoint}
	_, latest, err := s.readLatestCheckpoint(ctx)
	if err == nil {
		report.checkpointNumber = max(report.checkpointNumber, latest.Number)
		report.Inspection, err = s.history.Inspect(ctx, latest, head.LastIndex, sampleBytes)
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
	return s.updateDamageRecord(ctx, report.Inspection)
}

// updateDamageRecord keeps a finding for later inspections and leaders, whose samples may miss the objects.
func (s *session) updateDamageRecord(ctx context.Context, inspection archive.Inspection) error {
	hadRecord := s.hasDamageRecord
	if s.hasDamageRecord = inspection.Damage != nil; s.hasDamageRecord {
		return s.history.PutDamageRecord(ctx, inspection.CorruptNames)
	}
	if hadRecord {
		return s.history.DeleteDamageRecord(ctx)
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
