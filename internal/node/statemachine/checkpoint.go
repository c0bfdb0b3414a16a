package statemachine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/pagestore"
)

// retainedLogBytes is the log that a node keeps behind its checkpoint even if no member needs it
// yet, so that it can lead a follower that is slightly behind.
const retainedLogBytes = 32 << 20

func (m *Machine) runCheckpoints(ctx context.Context) error {
	timer := time.NewTimer(m.drawCheckpointDelay())
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
		case <-m.Store.Pressure():
		}
		timer.Reset(m.drawCheckpointDelay())
		if m.GetDamage() != nil || m.IsLegacy() { // An earlier release could not read a new checkpoint.
			continue
		}
		version := m.Store.Acquire()
		err := m.writeCheckpoint(ctx, version, m.Store.Checkpoint)
		version.Release()
		if errors.Is(err, pagestore.ErrNoSpace) {
			m.options.Logger.Warn("a checkpoint failed and will be repeated", "error", err)
		} else if err := m.handleLocalFailure(err); err != nil && ctx.Err() == nil {
			return err
		}
		m.compactLog()
	}
}

// drawCheckpointDelay varies the interval so that nodes on one disk do not write in phase.
func (m *Machine) drawCheckpointDelay() time.Duration {
	interval := m.options.CheckpointInterval
	return interval*3/4 + rand.N(interval/2)
}

func (m *Machine) forceCheckpoint(ctx context.Context, minimumIndex uint64) error {
	version, err := m.acquireSourceVersion(ctx, minimumIndex)
	if err != nil {
		return err
	}
	defer version.Release()
	return m.writeCheckpoint(ctx, version, m.Store.CheckpointUnpaced)
}

// ReclaimLog writes a checkpoint at the speed of the disk, and compacts the log. The next regular checkpoint
// repeats and reports any failure.
func (m *Machine) ReclaimLog(ctx context.Context) {
	if m.GetDamage() == nil && !m.IsLegacy() && m.forceCheckpoint(ctx, 0) == nil {
		m.compactLog()
	}
}

// SetSpaceWaiter sets pagestore.Writer.WaitForSpace. It must be called before Run.
func (m *Machine) SetSpaceWaiter(waitForSpace func() bool) {
	m.Store.Writer().WaitForSpace = waitForSpace
}

// LimitLog keeps the retained log within availableBytes, if that is less than Tuning.MaxLogBytes.
func (m *Machine) LimitLog(availableBytes int64) { m.availableLogBytes.Store(availableBytes) }

func (m *Machine) compactLog() {
	m.compactionMutex.Lock()
	defer m.compactionMutex.Unlock()
	maxLogBytes := min(m.options.MaxLogBytes, cmp.Or(m.availableLogBytes.Load(), math.MaxInt64))
	checkpointIndex := raft.Index(m.Store.LastCheckpoint().Index)
	forcedIndex := min(checkpointIndex, m.options.Log.FindCompactionIndex(maxLogBytes))
	desiredIndex := min(checkpointIndex, m.options.Log.FindCompactionIndex(retainedLogBytes))
	m.replicator.CompactLog(checkpointIndex, forcedIndex, m.limitCompaction(desiredIndex))
}
