package node

import (
	"context"
	"errors"
	"time"

	"quorate/internal/node/archiver"
	"quorate/internal/platform/timeutil"
)

const (
	backlogBatchBytes = 4 << 20
	backlogRetryDelay = time.Second
)

// maintainArchiveBacklog copies from other members the entries that the archive lacks and that this node
// skipped with a snapshot. Otherwise, replacing every node during an outage of the archive would lose them.
func (n *Node) maintainArchiveBacklog(ctx context.Context) {
	defer n.archiver.Backlog.Clear()
	for timeutil.Sleep(ctx, reportInterval) {
		if err := n.fillArchiveBacklog(ctx); err != nil && timeutil.Sleep(ctx, backlogRetryDelay) && !errors.Is(err, archiver.ErrCompacted) {
			n.config.Logger.Warn("copying the entries that the archive lacks failed", "error", err)
		}
	}
}

func (n *Node) fillArchiveBacklog(ctx context.Context) error {
	backlog := &n.archiver.Backlog
	for {
		// A new leader compares the last archived entry, so that one is needed too.
		archivedIndex, baseIndex := n.archiver.GetStatus().ArchivedIndex, uint64(n.replicator.GetLogState().BaseIndex)
		headroomBytes := n.disk.Load().HeadroomBytes
		if archivedIndex == 0 || archivedIndex > baseIndex || headroomBytes <= 0 {
			backlog.Clear()
			return nil
		}
		lastIndex, sizeBytes := backlog.GetExtent()
		if lastIndex >= baseIndex || sizeBytes >= min(n.config.Tuning.MaxLogBytes, headroomBytes) {
			return nil
		}
		entries, err := archiveSource{n}.ReadEntries(ctx, max(archivedIndex, lastIndex+1), baseIndex, backlogBatchBytes)
		if err != nil {
			return err
		}
		if err := backlog.AppendEntries(n.config.DataDirectory, entries); err != nil {
			return err
		}
	}
}
