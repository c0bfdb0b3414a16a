package node

import (
	"context"
	"io"
	"time"

	"quorate/internal/query"
)

// backupLagTimeout is how long a node may take to apply what the leader had published.
const backupLagTimeout = 30 * time.Second

var (
	callGetPublishedIndex = registerLeaderMethod("published-index", func(n *Node, _ context.Context, _ none) (uint64, error) {
		version := n.machine.Store.Acquire()
		defer version.Release()
		return version.Index(), nil
	})
	callPropose = registerLeaderMethod("propose", func(n *Node, ctx context.Context, command []byte) (none, error) {
		return none{}, n.proposeCommand(ctx, command)
	})
)

// waitForLeaderState returns once the local database holds every write acknowledged before the call.
func (n *Node) waitForLeaderState(ctx context.Context) error {
	index, err := callGetPublishedIndex(&n.router, ctx, none{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupLagTimeout)
	defer cancel()
	version, err := n.machine.AcquireVersion(ctx, index)
	if err != nil {
		return query.NewError(query.ClassUnavailable, "not executed: the node is behind the leader: %v", err)
	}
	version.Release()
	return nil
}

// OpenBackup implements service.Backups. It reads the local replica, which spares the leader.
func (n *Node) OpenBackup(ctx context.Context) (io.ReadCloser, int64, error) {
	// A repair can replace the database by an older checkpoint between the wait and the read.
	snapshotCount := n.machine.GetSnapshotCount()
	if err := n.waitForLeaderState(ctx); err != nil {
		return nil, 0, err
	}
	backup, size, err := n.machine.Engine.OpenBackup()
	if err == nil && (n.machine.GetDamage() != nil || n.machine.GetSnapshotCount() != snapshotCount) {
		backup.Close()
		return nil, 0, errNotMember
	}
	return backup, size, classifyReadError(err)
}

// Restore implements service.Backups.
func (n *Node) Restore(ctx context.Context, source io.Reader, overwrite bool) error {
	if err := n.waitForLeaderState(ctx); err != nil {
		return err
	}
	return n.machine.Engine.Restore(ctx, source, overwrite, func(command []byte) error {
		_, err := callPropose(&n.router, ctx, command)
		return err
	})
}
