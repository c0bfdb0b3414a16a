package node

import (
	"context"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskspace"
)

// logCheckBytes is how much the log may grow between two calls of makeRoomForLog.
const logCheckBytes = 256 << 10

// reclaimTimeout limits how long a write of the log waits for a checkpoint.
const reclaimTimeout = 10 * time.Second

// spaceCheckingLog calls makeRoom before the writes that complete each logCheckBytes of entries.
type spaceCheckingLog struct {
	replicator.Log
	makeRoom       func(entryBytes int64)
	uncheckedBytes int64
}

// Persist implements replicator.Disk.
func (l *spaceCheckingLog) Persist(writes []raft.Write) error {
	for _, write := range writes {
		for _, entry := range write.Entries {
			l.uncheckedBytes += int64(len(entry.Data))
		}
	}
	if l.uncheckedBytes >= logCheckBytes {
		l.makeRoom(l.uncheckedBytes)
		l.uncheckedBytes = 0
	}
	return l.Log.Persist(writes)
}

// makeRoomForLog writes a checkpoint now if too little space might remain for one after the log has grown by
// growthBytes. Only a checkpoint frees the log, so a volume without room for one stays full. The leader's growth
// budget cannot ensure that room, because the reports of a follower lag behind the writes.
func (d *diskMonitor) makeRoomForLog(growthBytes int64) {
	usage, err := diskspace.MeasureUsage(d.config.DataDirectory)
	if err != nil { // monitorDiskSpace reports it.
		return
	}
	remainingBytes := usage.FreeBytes - d.machine.Store.Statistics().DirtyBytes
	if remainingBytes > 0 && remainingBytes-growthBytes < usage.ReserveBytes/8 {
		ctx, cancel := context.WithTimeout(context.Background(), reclaimTimeout)
		defer cancel()
		d.machine.ReclaimLog(ctx)
	}
}

// maintainLog prepares and recycles log segments in small steps, off the commit path.
func (d *diskMonitor) maintainLog(ctx context.Context) {
	const busyDelay, idleDelay, failureDelay = 5 * time.Millisecond, 100 * time.Millisecond, 5 * time.Second
	for delay := busyDelay; timeutil.Sleep(ctx, delay); {
		switch hasMoreWork, err := d.identity.Maintain(); {
		case err != nil:
			d.config.Logger.Warn("log maintenance failed", "error", err)
			delay = failureDelay
		case hasMoreWork:
			d.makeRoomForLog(logCheckBytes)
			delay = busyDelay
		default:
			delay = idleDelay
		}
	}
}
