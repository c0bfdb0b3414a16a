package node

import (
	"context"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskspace"
)

// bytesPerStorageFile is half the size of a page store segment, each of which stays open.
const bytesPerStorageFile = 32 << 20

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
	previous := n.disk.Swap(disk)
	if disk.HeadroomBytes <= 0 && (previous == nil || previous.HeadroomBytes > 0) {
		n.config.Logger.Warn("the data volume has reached its reserve, so writes that enlarge the database are refused",
			"free_bytes", disk.FreeBytes, "reserve_bytes", disk.ReserveBytes)
	}
	nodeID, headroomBytes := n.self.NodeID, disk.HeadroomBytes
	for _, member := range n.replicator.State().LatestView.Members {
		reported := n.memberReports.getReport(member.Incarnation).Disk
		if member.Role == membership.RoleVoter && reported != nil && reported.HeadroomBytes < headroomBytes {
			nodeID, headroomBytes = member.NodeID, reported.HeadroomBytes
		}
	}
	n.growthBudget.Reset(string(nodeID), headroomBytes)
	return nil
}
