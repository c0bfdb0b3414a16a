package node

import (
	"context"
	"io"
	"time"

	"quorate/internal/sql/backup"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/query"
	"quorate/internal/sql/writer"
)

// backupLagTimeout is how long a node may take to apply what the leader had published.
const backupLagTimeout = 30 * time.Second

var (
	callWaitForPublication = registerLeaderMethod("published-index", idempotent, (*Node).waitForPublication)
	callRestoreStep        = registerLeaderMethod("restore-step", atMostOnce, func(n *Node, ctx context.Context, step writer.RestoreStep) (none, error) {
		return none{}, n.machine.Writer.RunRestoreStep(ctx, step)
	})
)

// waitForAppliedIndex returns the index of the local database once it is at least minimumIndex.
func (n *Node) waitForAppliedIndex(ctx context.Context, minimumIndex uint64) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, backupLagTimeout)
	defer cancel()
	version, err := n.machine.AcquireVersion(ctx, minimumIndex)
	if err != nil {
		return 0, query.NewError(query.ClassUnavailable, "not executed: node %s is behind: %v", n.self.NodeID, err)
	}
	defer version.Release()
	return version.Index(), nil
}

// waitForPublication returns the index that the leader's reads see once it is at least minimumIndex.
func (n *Node) waitForPublication(ctx context.Context, minimumIndex uint64) (uint64, error) {
	state := n.replicator.State()
	index, err := n.waitForAppliedIndex(ctx, minimumIndex)
	if err != nil {
		return 0, err
	}
	return index, n.confirmRead(ctx, state)
}

// waitForLeaderState returns once the local database holds every write acknowledged before the call.
func (n *Node) waitForLeaderState(ctx context.Context) error {
	index, err := callWaitForPublication(&n.router, ctx, 0)
	if err == nil {
		_, err = n.waitForAppliedIndex(ctx, index)
	}
	return err
}

// confirmBackup follows the choice of a backup's version. A follower can apply an entry before the
// leader does, and must not reveal a write that a later read would miss.
func (n *Node) confirmBackup(ctx context.Context, snapshotCount int) error {
	index, err := n.waitForAppliedIndex(ctx, 0)
	if err != nil {
		return err
	}
	// A repair can replace the database by an older checkpoint.
	if n.machine.GetDamage() != nil || n.machine.GetSnapshotCount() != snapshotCount {
		return errNotMember
	}
	_, err = callWaitForPublication(&n.router, ctx, index)
	return err
}

// OpenBackup implements service.Backups. It reads the local replica, which spares the leader.
func (n *Node) OpenBackup(ctx context.Context) (backup.Image, error) {
	snapshotCount := n.machine.GetSnapshotCount()
	if err := n.waitForLeaderState(ctx); err != nil {
		return backup.Image{}, err
	}
	image, err := n.machine.Database.OpenBackup()
	if err != nil {
		return backup.Image{}, n.classifyReadError(err)
	}
	if err := n.confirmBackup(ctx, snapshotCount); err != nil {
		image.Close()
		return backup.Image{}, err
	}
	return image, nil
}

// Restore implements service.Backups.
func (n *Node) Restore(ctx context.Context, source io.Reader, overwrite bool) (warnings []string, err error) {
	if err := n.waitForLeaderState(ctx); err != nil {
		return nil, err
	}
	local := n.machine.Database
	file, err := importer.Import(source, local.TemporaryDirectory, func() *query.Error { return local.CheckCanceled(ctx) })
	if err != nil {
		return nil, err
	}
	defer file.Reset()
	return file.Warnings, writer.SendRestore(file, overwrite, func(step writer.RestoreStep) error {
		if err := local.CheckCanceled(ctx); err != nil && step.Action != writer.RestoreAbort {
			return err
		}
		_, err := callRestoreStep(&n.router, context.WithoutCancel(ctx), step)
		return err
	})
}
