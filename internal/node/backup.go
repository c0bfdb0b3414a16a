package node

import (
	"context"
	"io"
	"time"

	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/job"
)

// backupLagTimeout is how long a node may take to apply what the leader had published.
const backupLagTimeout = 30 * time.Second

// waitForLeaderState returns once the local database holds every write that had committed before the
// call. Unlike a read, a backup is not forwarded, so it waits for a node that lags.
func (n *Node) waitForLeaderState(ctx context.Context) error {
	index, err := n.methods.getPublishedIndex(ctx, none{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupLagTimeout)
	defer cancel()
	version, err := n.machine.AcquireVersion(ctx, index)
	if err != nil {
		return query.NewError(query.ClassUnavailable, "not executed: node %s is behind: %v", n.self.NodeID, err)
	}
	version.Release()
	return nil
}

// OpenBackup implements service.Backups. It reads the local replica, which spares the leader.
func (n *Node) OpenBackup(ctx context.Context) (backup.Image, error) {
	if err := n.waitForLeaderState(ctx); err != nil {
		return backup.Image{}, err
	}
	image, err := n.machine.Database.OpenBackup()
	return image, n.router.ClassifyReadError(err)
}

// Restore implements service.Backups.
func (n *Node) Restore(ctx context.Context, source io.Reader, overwrite bool) (warnings []string, err error) {
	if err := n.waitForLeaderState(ctx); err != nil {
		return nil, err
	}
	ticket, err := n.methods.issueRestoreTicket(ctx, none{}) // The ticket precedes the upload, which can take any time.
	if err != nil {
		return nil, err
	}
	local := n.machine.Database
	file, err := importer.Import(source, local.TemporaryDirectory, func() *query.Error { return local.CheckCanceled(ctx) })
	if err != nil {
		return nil, err
	}
	defer file.Reset()
	return file.Warnings, job.SendRestore(file, overwrite, func(step job.RestoreStep) error {
		if err := local.CheckCanceled(ctx); err != nil && step.Action != job.RestoreAbort {
			return err
		}
		step.Ticket = ticket
		_, err := n.methods.restoreStep(context.WithoutCancel(ctx), step)
		return err
	})
}
