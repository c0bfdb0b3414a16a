package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"quorate/api"
	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/replica"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/timeutil"
	"quorate/internal/storage/diskspace"
)

// bytesPerStorageFile is a quarter of the size of a page store segment, each of which can be open twice.
const bytesPerStorageFile = 16 << 20

// unknownSurplusBytes exceeds any volume, so that every refusal for lack of space is retryable.
const unknownSurplusBytes = 1 << 60

var fullDiskWarnings = rate.Sometimes{Interval: time.Minute}

// monitorDiskSpace keeps the disk status and the growth budget current.
func (n *Node) monitorDiskSpace(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		if err := n.measureDiskSpace(); err != nil {
			n.config.Logger.Warn("measuring the data volume failed", "error", err)
		}
	}
}

// measureDiskSpace updates the disk status, and the limits and the growth budget that follow from it.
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
			n.config.Logger.Warn("the data volume has reached its reserve; grow it",
				"free_bytes", disk.FreeBytes, "reserve_bytes", disk.ReserveBytes)
		})
	}
	// Reclaiming starts before the first refusal, so that garbage alone causes none.
	isSpaceLow := disk.HeadroomBytes < disk.ReserveBytes
	n.machine.Store.SetSpaceLow(isSpaceLow)
	n.identity.SetSpaceLow(isSpaceLow)
	n.machine.LimitLog(max(disk.ReserveBytes/8, (n.identity.RetainedBytes()+disk.HeadroomBytes)/2))

	n.limitGrowth(disk)
	return nil
}

// computeSpaceMargin returns the headroom below which a node should not lead.
func computeSpaceMargin(disk *api.Disk) int64 { return disk.ReserveBytes / 4 }

// voterDisk is the volume of one voter.
type voterDisk struct {
	nodeID      membership.NodeID
	incarnation membership.Incarnation
	*api.Disk
}

// limitGrowth sets the growth budget to the headroom that both this node and a quorum have. If a quorum
// has clearly more, a leader that is nearly full or has had to refuse a write transfers the leadership,
// and the router holds the refused writes for its successor.
func (n *Node) limitGrowth(own *api.Disk) {
	status, marginBytes := n.replicator.GetStatus(), computeSpaceMargin(own)
	// This precedes listVoterDisks, which then sees every report that it has seen.
	isAwaitingVoters := n.memberReports.isAwaitingVoters(&status, n.self.Incarnation())
	limiting, disks := voterDisk{nodeID: n.self.NodeID, Disk: own}, n.listVoterDisks(&status, own)
	quorumDisk, hasQuorum := findQuorumDisk(status.LatestView, disks)
	hasSuccessor := hasQuorum && quorumDisk.HeadroomBytes > own.HeadroomBytes+marginBytes
	if hasQuorum && quorumDisk.HeadroomBytes < own.HeadroomBytes {
		limiting = quorumDisk
	}
	var surplusBytes int64
	if isAwaitingVoters {
		surplusBytes = unknownSurplusBytes
	} else if hasSuccessor {
		surplusBytes = quorumDisk.HeadroomBytes - own.HeadroomBytes
	}
	needsTransfer := n.growthBudget.Reset(string(limiting.nodeID), limiting.HeadroomBytes, limiting.ReserveBytes, surplusBytes)
	// The temporary files and the pages of a running write would fill the successor's volume in the same way.
	isNearlyFull := own.HeadroomBytes+own.TemporaryBytes < marginBytes && n.machine.Writer.GetLongWrite() == "" &&
		hasQuorum && quorumDisk.HeadroomBytes > own.HeadroomBytes+own.TemporaryBytes+marginBytes
	if hasSuccessor && (needsTransfer || isNearlyFull) {
		var targets []membership.NodeID
		for _, disk := range disks {
			if disk.HeadroomBytes > own.HeadroomBytes+marginBytes {
				targets = append(targets, disk.nodeID)
			}
		}
		n.transferForDisk(n.replicator.TransferLeadership, targets, "the data volume is nearly full")
	}
}

// listVoterDisks returns the volumes of the voters that this leader reaches, by descending headroom.
// A voter that has not reported yet counts as equal to own.
func (n *Node) listVoterDisks(status *replica.Status, own *api.Disk) (disks []voterDisk) {
	for _, member := range status.Members {
		if status.IsLeader && member.Role == membership.RoleVoter && member.IsReachable {
			disks = append(disks, voterDisk{member.NodeID, member.Incarnation, cmp.Or(n.memberReports.getReport(member.Incarnation).Disk, own)})
		}
	}
	slices.SortFunc(disks, func(a, b voterDisk) int { return cmp.Compare(b.HeadroomBytes, a.HeadroomBytes) })
	return disks
}

// findQuorumDisk returns the last element of the shortest prefix of disks that is a quorum of view.
func findQuorumDisk(view *membership.View, disks []voterDisk) (_ voterDisk, found bool) {
	isIncluded := map[membership.Incarnation]bool{}
	for _, disk := range disks {
		isIncluded[disk.incarnation] = true
		if view.HasQuorum(nil, func(incarnation membership.Incarnation) bool { return isIncluded[incarnation] }) {
			return disk, true
		}
	}
	return voterDisk{}, false
}

// transferForDisk starts a leadership transfer to the first of targets that can take over. The caller
// repeats it while reason holds.
func (n *Node) transferForDisk(startTransfer func(membership.NodeID) error, targets []membership.NodeID, reason string) {
	for _, target := range targets {
		if startTransfer(target) == nil {
			n.config.Logger.Warn("transferring the leadership", "target", target, "reason", reason)
			return
		}
	}
}

// newSpaceWaiter makes a full volume delay component, as a slow disk does, until ctx ends.
func (n *Node) newSpaceWaiter(ctx context.Context, component string) func() bool {
	warnings := rate.Sometimes{Interval: time.Minute}
	return func() bool {
		warnings.Do(func() { n.config.Logger.Error("the " + component + " waits for disk space; grow the data volume") })
		return timeutil.Sleep(ctx, reportInterval)
	}
}
