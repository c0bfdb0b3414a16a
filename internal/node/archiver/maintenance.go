package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/archive"
)

// A round of maintenance lasts at most maintenanceIntervals log intervals.
const maintenanceIntervals = 60

// runMaintenance writes checkpoints and deletes expired objects until ctx ends. Its failures do not stop the log.
func (s *session) runMaintenance(ctx context.Context) error {
	failures := rate.Sometimes{Interval: time.Minute}
	state := maintenance{session: s}
	for {
		err := state.runRound(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err == nil {
			s.maintenanceError.Store(nil)
			continue
		}
		s.maintenanceError.Store(&err)
		failures.Do(func() { s.logger.Error("maintenance of the archive failed and will be repeated", "error", err) })
		timeutil.Sleep(ctx, 4*s.options.LogInterval)
	}
}

// maintenance is the state of runMaintenance.
type maintenance struct {
	*session
	checkpoints []archive.CheckpointName
	// latest is nil if the last of checkpoints is missing or damaged.
	latest *archive.Checkpoint
}

// runRound writes a checkpoint if one is due, and otherwise waits for that or for the next round.
func (m *maintenance) runRound(ctx context.Context) error {
	if err := m.loadCheckpoints(ctx); err != nil {
		return err
	}
	if err := m.writeCheckpointIfDue(ctx); err != nil {
		return fmt.Errorf("write a checkpoint: %w", err)
	}
	if err := m.deleteExpired(ctx); err != nil {
		return fmt.Errorf("delete expired objects: %w", err)
	}
	m.maintenanceError.Store(nil)
	for range min(maintenanceIntervals, m.options.Retention/m.options.LogInterval) {
		if !timeutil.Sleep(ctx, m.options.LogInterval) || m.isCheckpointDue(m.latest) {
			break
		}
	}
	return nil
}

func (m *maintenance) loadCheckpoints(ctx context.Context) (err error) {
	m.checkpoints, m.latest, err = m.readLatestCheckpoint(ctx)
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return err
	}
	if len(m.checkpoints) == 0 {
		return nil
	}
	if err != nil {
		m.logger.Warn("the last checkpoint of the archive is damaged, so a new one follows", "error", err)
	}
	last := m.checkpoints[len(m.checkpoints)-1]
	m.updateStatus(func(status *api.Archive) { status.CheckpointTime = last.EndTime })
	if last.Number <= m.getHead().LastCheckpoint {
		return nil
	}
	return m.updateHead(ctx, func(head *archive.Head) {
		head.FirstCheckpoint, head.LastCheckpoint = max(head.FirstCheckpoint, 1), last.Number
	})
}

func (m *maintenance) writeCheckpointIfDue(ctx context.Context) error {
	head := m.getHead()
	checkpoint, err := m.findUnfinishedCheckpoint(ctx, head.LastCheckpoint+1)
	if err == nil && checkpoint == nil && m.isCheckpointDue(m.latest) {
		checkpoint, err = m.planCheckpoint(ctx, head.LastCheckpoint+1, head.LastIndex)
	}
	if err != nil || checkpoint == nil {
		return err
	}
	if m.latest != nil {
		var corruptNames []string
		if report := m.damage.Load(); report != nil {
			corruptNames = report.CorruptNames
		}
		if err := m.history.ForgetUnusableChunks(ctx, m.latest, m.findOldestBaseIndex(ctx), corruptNames); err != nil {
			return err
		}
	}
	if err := m.finishCheckpoint(ctx, checkpoint, m.latest); err != nil {
		return err
	}
	if err := m.updateHead(ctx, func(updated *archive.Head) { updated.RecentLogBytes -= head.RecentLogBytes }); err != nil {
		return err
	}
	return m.loadCheckpoints(ctx)
}

// findOldestBaseIndex returns the start of the oldest checkpoint, so that every page is uploaded again
// once in each retention period. It returns 0 if that checkpoint is unreadable.
func (m *maintenance) findOldestBaseIndex(ctx context.Context) uint64 {
	if m.isRewriteDue(m.latest) {
		return m.latest.EndIndex
	}
	oldest, err := m.history.ReadCheckpoint(ctx, m.checkpoints[0])
	if err != nil {
		return 0
	}
	return oldest.StartIndex
}

// deleteExpired keeps the newest checkpoint from before the retention period, and everything after it.
func (m *maintenance) deleteExpired(ctx context.Context) error {
	cutoff, err := m.findRetentionCutoff(ctx)
	if err != nil {
		return err
	}
	kept := m.checkpoints
	for offset, name := range m.checkpoints {
		if cutoff.Follows(name) {
			kept = m.checkpoints[offset:]
		}
	}
	if len(kept) == 0 {
		return errors.New("the store does not list the checkpoint that it accepted")
	}
	// Each deletion lists the whole log, so it waits until a part of the retention period has expired.
	const deletionsPerRetention = 50
	if kept[0].Number > m.checkpoints[0].Number && kept[0].EndTime.Sub(m.checkpoints[0].EndTime).Abs() >= m.options.Retention/deletionsPerRetention {
		if err := m.updateHead(ctx, func(head *archive.Head) { head.FirstCheckpoint = kept[0].Number }); err != nil {
			return err
		}
		if err := m.history.DeleteBefore(ctx, kept); err != nil {
			return err
		}
		m.dropPeriodsBefore(kept[0].EndIndex)
	}
	if !cutoff.Follows(kept[0]) {
		return nil
	}
	return m.deletePredecessors(ctx)
}

// deletePredecessors runs once this history spans the whole retention period. It keeps every other history, which may hold the
// last copy of writes that this cluster does not have.
func (m *maintenance) deletePredecessors(ctx context.Context) error {
	histories, err := m.options.Archive.ListHistories(ctx)
	if err != nil {
		return err
	}
	for _, history := range slices.Backward(m.history.ListPredecessors(histories)) { // An interruption must not break the chain.
		if err := history.Delete(ctx); err != nil {
			return err
		}
	}
	if m.getHead().StartIndex == 0 {
		return nil
	}
	return m.history.DeleteBridge(ctx)
}
