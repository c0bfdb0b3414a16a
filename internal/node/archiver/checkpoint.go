package archiver

import (
	"context"
	"errors"
	"time"

	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/pagestore"
)

const (
	// exportLifetime bounds the time for which a version is pinned, and the work that a leader change repeats.
	exportLifetime = 5 * time.Second
	// minCheckpointLogBytes keeps a small database from a checkpoint after every few writes.
	minCheckpointLogBytes = 512 << 20
	// A byte of log takes about as long to restore as logCostFactor bytes of a checkpoint's pages.
	logCostFactor = 8
)

// isCheckpointDue limits the time that a restore spends on the log. latest is nil if there is no usable checkpoint.
func (s *session) isCheckpointDue(latest *archive.Checkpoint) bool {
	head := s.getHead()
	if report := s.damage.Load(); latest == nil || report != nil && report.checkpointNumber >= head.LastCheckpoint {
		return true
	}
	isOld := s.options.ReadClock().Sub(latest.EndTime).Abs() >= min(s.options.CheckpointInterval, s.options.Retention)
	hasLongLog := int64(head.RecentLogBytes) >= max(minCheckpointLogBytes, latest.SizeBytes()/logCostFactor)
	return head.LastIndex > latest.EndIndex && (isOld || hasLongLog) || s.isRewriteDue(latest)
}

// isRewriteDue reports whether an idle database has kept the former content of its pages for a retention period.
func (s *session) isRewriteDue(latest *archive.Checkpoint) bool {
	return s.options.ReadClock().Sub(latest.EndTime) >= s.options.Retention && latest.HasDeltas()
}

func (s *session) planCheckpoint(ctx context.Context, number, minimumIndex uint64) (*archive.Checkpoint, error) {
	export, err := s.source.OpenExport(ctx, minimumIndex)
	if err != nil {
		return nil, err
	}
	defer export.Close()
	return archive.NewCheckpoint(number, export.Description(), s.options.ReadClock()), nil
}

// findUnfinishedCheckpoint returns the checkpoint with number that this or an earlier session began, or nil.
func (s *session) findUnfinishedCheckpoint(ctx context.Context, number uint64) (*archive.Checkpoint, error) {
	if initial := s.initial; initial != nil {
		s.initial = nil
		return initial, nil
	}
	if head := s.getHead(); number == 1 && head.StartIndex == 0 {
		return archive.NewCheckpoint(1, pagestore.Description{}, head.StartTime), nil
	}
	unfinished, err := s.history.ReadUnfinishedCheckpoint(ctx)
	if errors.Is(err, archive.ErrDamaged) || err == nil && unfinished.Number != number {
		return nil, nil
	}
	return unfinished, err
}

// finishCheckpoint copies the remaining chunks and publishes checkpoint. previous may be nil.
func (s *session) finishCheckpoint(ctx context.Context, checkpoint, previous *archive.Checkpoint) error {
	for !checkpoint.IsFinished() {
		if err := s.copyChunks(ctx, checkpoint, previous); err != nil {
			return err
		}
	}
	// The first head of a history that starts at Leadership.EmptyAt can lack earlier writes, so it must restore nothing.
	if err := s.waitForLog(ctx, max(checkpoint.EndIndex, 1)); err != nil {
		return err
	}
	if _, err := s.source.ConfirmCommit(ctx, s.leadership.Term); err != nil {
		return err
	}
	return s.history.PutCheckpoint(ctx, checkpoint)
}

// waitForLog returns once the history holds the entries up to index.
func (s *session) waitForLog(ctx context.Context, index uint64) error {
	for s.getHead().LastIndex < index {
		if !timeutil.Sleep(ctx, s.options.LogInterval/4) {
			return ctx.Err()
		}
	}
	return nil
}

// copyChunks copies from one version for exportLifetime, and then saves the progress.
func (s *session) copyChunks(ctx context.Context, checkpoint, previous *archive.Checkpoint) error {
	export, err := s.source.OpenExport(ctx, checkpoint.EndIndex)
	if err != nil {
		return err
	}
	defer export.Close()
	// The claims of the log then prove that no other cluster stores different pages for this index.
	if err := s.waitForLog(ctx, export.Description().Index); err != nil {
		return err
	}
	for exportTime, deadline := s.options.ReadClock(), time.Now().Add(exportLifetime); time.Now().Before(deadline); {
		startTime := time.Now()
		byteCount, err := s.history.CopyChunk(ctx, checkpoint, previous, export, exportTime)
		if err != nil || checkpoint.IsFinished() {
			return err
		}
		if !timeutil.Sleep(ctx, time.Duration(byteCount)*time.Second/time.Duration(s.options.BytesPerSecond)-time.Since(startTime)) {
			return ctx.Err()
		}
	}
	return s.history.PutUnfinishedCheckpoint(ctx, checkpoint)
}
