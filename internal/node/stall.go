package node

import (
	"context"
	"time"

	"quorate/internal/platform/timeutil"
)

const writerPollInterval = 50 * time.Millisecond

// monitorDatabaseWrites tells the replica while the page store's writer waits for a disk that makes no
// progress. The log does not show this, because a blocked writer proposes nothing.
func (d *diskMonitor) monitorDatabaseWrites(ctx context.Context) {
	previousProgress, wasBlocked := int64(0), false
	for timeutil.Sleep(ctx, writerPollInterval) {
		progress, isWaiting := d.machine.Store.GetWriterWait()
		isBlocked := isWaiting && progress == previousProgress
		if isBlocked != wasBlocked {
			d.replicator.SetDatabaseBlocked(isBlocked)
		}
		previousProgress, wasBlocked = progress, isBlocked
	}
}
