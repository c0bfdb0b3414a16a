package statemachine

import (
	"context"

	"quorate/internal/consensus/raft"
	"quorate/internal/storage/pagestore"
)

// RetainLogFrom keeps the entries from firstIndex on, within the limits on the size of the log.
func (m *Machine) RetainLogFrom(firstIndex uint64) { m.firstRetainedIndex.Store(max(firstIndex, 1)) }

// limitCompaction lowers index to what RetainLogFrom permits.
func (m *Machine) limitCompaction(index raft.Index) raft.Index {
	if firstIndex := m.firstRetainedIndex.Load(); firstIndex > 0 {
		return min(index, raft.Index(firstIndex-1))
	}
	return index
}

// HasAppliedOnlyChangesets reports whether, since Open, no snapshot or entry of an earlier release changed the database.
func (m *Machine) HasAppliedOnlyChangesets() bool {
	return m.GetSnapshotCount() == 0 && !m.hasLegacyEntries.Load()
}

// OpenExport pins a checkpoint with at least minimumIndex, which it writes if necessary.
func (m *Machine) OpenExport(ctx context.Context, minimumIndex uint64) (*pagestore.Export, error) {
	for {
		export := m.Store.OpenExport()
		if export.Description().Index >= minimumIndex {
			return export, nil
		}
		export.Close()
		version, err := m.AcquireVersion(ctx, minimumIndex)
		if err != nil {
			return nil, err
		}
		err = m.writeCheckpoint(ctx, version, m.Store.Checkpoint)
		version.Release()
		if err != nil {
			return nil, err
		}
	}
}
