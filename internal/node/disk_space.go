package node

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskspace"
)

// bytesPerStorageFile is half the size of a page store segment, each of which stays open.
const bytesPerStorageFile = 32 << 20

var fullDiskWarnings = rate.Sometimes{Interval: time.Minute}

// monitorDiskSpace keeps the disk status and the growth budget current.
func (n *Node) monitorDiskSpace(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		if err := n.measureDiskSpace(); err != nil {
			n.config.Logger.Warn("measuring the data volume failed", "error", err)
		}
	}
}

// measureDiskSpace sets the growth budget to the least headroom among this node and the voters that
// have reported to it recently.
func (n *Node) measureDiskSpace() error {
	usage, err := diskspace.MeasureUsage(n.config.DataDirectory)
	if err != nil {
		return err
	}
	store := n.machine.Store.Statistics()
	descriptor.SetStorageFileCount(store.DiskBytes / bytesPerStorageFile)
	disk := &api.Disk{
		TotalBytes: usage.TotalBytes, FreeBytes: usage.FreeBytes, ReserveBytes: usage.ReserveBytes,
		HeadroomBytes: usage.HeadroomBytes() - store.DirtyBytes, TemporaryBytes: diskspace.GetTemporaryBytes(),
	}
	n.disk.Store(disk)
	if disk.HeadroomBytes <= 0 {
		fullDiskWarnings.Do(func() {
			n.config.Logger.Warn("the data volume has reached its reserve, so writes that enlarge the database are refused",
				"free_bytes", disk.FreeBytes, "reserve_bytes", disk.ReserveBytes)
		})
	}
	// Reclaiming starts before the first refusal, so that garbage alone causes none.
	isSpaceLow := disk.HeadroomBytes < disk.ReserveBytes
	n.machine.Store.SetSpaceLow(isSpaceLow)
	n.identity.SetSpaceLow(isSpaceLow)
	n.machine.LimitLog(max(disk.ReserveBytes/8, (n.identity.RetainedBytes()+disk.HeadroomBytes)/2))

	nodeID, fullest := n.self.NodeID, disk
	for _, member := range n.replicator.State().LatestView.Members {
		reported := n.memberReports.getReport(member.Incarnation).Disk
		if member.Role == membership.RoleVoter && reported != nil && reported.HeadroomBytes < fullest.HeadroomBytes {
			nodeID, fullest = member.NodeID, reported
		}
	}
	n.growthBudget.Reset(string(nodeID), fullest.HeadroomBytes, fullest.ReserveBytes)
	return nil
}

// newSpaceWaiter makes a full volume delay the log, as a slow disk does, until ctx ends.
func (n *Node) newSpaceWaiter(ctx context.Context) func() bool {
	warnings := rate.Sometimes{Interval: time.Minute}
	return func() bool {
		warnings.Do(func() { n.config.Logger.Error("the log waits for disk space; grow the data volume") })
		return timeutil.Sleep(ctx, reportInterval)
	}
}
