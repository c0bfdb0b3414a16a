package statemachine

import (
	"context"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
)

// annotationArchiveCursors starts an annotation that holds archive.Cursors. It is persisted and cannot change.
const annotationArchiveCursors = 1

// CommitArchiveCursor returns once the entry that the leader of term appends for cursor, or one that has replaced it, is applied.
func (m *Machine) CommitArchiveCursor(ctx context.Context, term raft.Term, cursor archive.Cursor) error {
	index, err := m.replicator.ProposeAnnotation(term, archive.Cursors{cursor}.AppendTo([]byte{annotationArchiveCursors}))
	if err != nil {
		return err
	}
	version, err := m.AcquireVersion(ctx, uint64(index))
	if err == nil {
		version.Release()
	}
	return err
}

// ListArchiveCursors returns the cursors of the latest version.
func (m *Machine) ListArchiveCursors() archive.Cursors {
	version := m.Store.Acquire()
	defer version.Release()
	decoded, _ := decodePosition(version.Description()) // This process has encoded or already decoded it.
	return decoded.archiveCursors
}

func (d *localDatabase) recordAnnotation(entry raft.Entry) error {
	annotation := entry.GetAnnotation()
	// The upgrade from release 0.2.0 turns its commands into no-ops with data.
	if d.position.clusterVersion < changeset.Format060 || len(annotation) == 0 || annotation[0] != annotationArchiveCursors {
		return nil
	}
	reader := codec.NewReader(annotation[1:])
	for _, cursor := range archive.ReadCursors(&reader) {
		d.position.archiveCursors = d.position.archiveCursors.WithCursor(cursor, uint64(entry.Index))
	}
	return reader.Finish()
}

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
