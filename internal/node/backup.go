package node

import (
	"context"
	"time"

	"quorate/internal/node/router"
	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/job"
)

// backupLagTimeout is how long a node may take to apply what the leader had published.
const backupLagTimeout = 30 * time.Second

// backupService implements service.Backups.
type backupService struct {
	*subsystems
	sequencer job.RestoreSequencer
	calls     struct {
		getPublishedIndex  router.LeaderCall[none, uint64]
		issueRestoreTicket router.LeaderCall[none, uint64]
		restoreStep        router.LeaderCall[job.RestoreStep, none]
	}
}

func (b *backupService) registerMethods() {
	b.calls.getPublishedIndex = router.RegisterLeaderMethod(b.router, "published-index", router.Idempotent, func(context.Context, none) (uint64, error) {
		return b.machine.Database.MaxPublishedIndex(), nil
	})
	b.calls.issueRestoreTicket = router.RegisterLeaderMethod(b.router, "restore-ticket-v1", router.Idempotent, func(context.Context, none) (uint64, error) {
		return b.machine.Jobs.IssueRestoreTicket()
	})
	b.calls.restoreStep = router.RegisterLeaderMethod(b.router, "restore-step", router.Idempotent, func(_ context.Context, step job.RestoreStep) (none, error) {
		return none{}, b.sequencer.RunStep(b.machine.Jobs, step)
	})
}

// waitForLeaderState returns once the local database holds every write that had committed before the
// call. Unlike a read, a backup is not forwarded, so it waits for a node that lags.
func (b *backupService) waitForLeaderState(ctx context.Context) error {
	index, err := b.calls.getPublishedIndex(ctx, none{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backupLagTimeout)
	defer cancel()
	version, err := b.machine.AcquireVersion(ctx, index)
	if err != nil {
		return query.NewError(query.ClassUnavailable, "not executed: node %s is behind: %v", b.self.NodeID, err)
	}
	version.Release()
	return nil
}

// OpenBackup implements service.Backups. It reads the local replica, which spares the leader.
func (b *backupService) OpenBackup(ctx context.Context) (backup.Image, error) {
	if err := b.waitForLeaderState(ctx); err != nil {
		return backup.Image{}, err
	}
	image, err := b.machine.Database.OpenBackup()
	return image, b.router.ClassifyReadError(err)
}
