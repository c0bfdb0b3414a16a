package node

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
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

// Dirty pages count against the headroom at their uncompressed size, and their log is on the disk too. They may
// therefore take only one part in dirtyHeadroomDivisor of it, or minDirtyLimitBytes.
const dirtyHeadroomDivisor, minDirtyLimitBytes = 3, 512 << 20

// unknownSurplusBytes exceeds any volume, so that every refusal for lack of space is retryable.
const unknownSurplusBytes = 1 << 60

var fullDiskWarnings = rate.Sometimes{Interval: time.Minute}

// diskMonitor watches the data volume. It limits the growth of the database and the log, and moves the leadership
// away from a volume that is full.
type diskMonitor struct {
	*subsystems
	status       atomic.Pointer[api.Disk]
	growthBudget diskspace.GrowthBudget
}

func (d *diskMonitor) run(ctx context.Context) error {
	return runTasks(ctx, d.monitorDiskSpace, d.monitorDatabaseWrites, d.maintainLog)
}

// monitorDiskSpace keeps the disk status and the growth budget current.
func (d *diskMonitor) monitorDiskSpace(ctx context.Context) {
	for timeutil.Sleep(ctx, reportInterval) {
		if err := d.measureDiskSpace(); err != nil {
			d.config.Logger.Warn("measuring the data volume failed", "error", err)
		}
	}
}

// measureDiskSpace updates the disk status, and the limits and the growth budget that follow from it.
func (d *diskMonitor) measureDiskSpace() error {
	usage, err := diskspace.MeasureUsage(d.config.DataDirectory)
	if err != nil {
		return err
	}
	store := d.machine.Store.Statistics()
	descriptor.SetStorageFileCount(store.DiskBytes / bytesPerStorageFile)
	disk := &api.Disk{
		TotalBytes: usage.TotalBytes, FreeBytes: usage.FreeBytes, ReserveBytes: usage.ReserveBytes,
		HeadroomBytes: usage.HeadroomBytes() - store.DirtyBytes, TemporaryBytes: diskspace.GetTemporaryBytes(),
	}
	d.status.Store(disk)
	if disk.HeadroomBytes <= 0 {
		fullDiskWarnings.Do(func() {
			d.config.Logger.Warn("the data volume has reached its reserve; grow it",
				"free_bytes", disk.FreeBytes, "reserve_bytes", disk.ReserveBytes)
		})
	}
	// Reclaiming starts before the first refusal, so that garbage alone causes none.
	isSpaceLow := disk.HeadroomBytes < disk.ReserveBytes
	d.machine.Store.SetSpaceLow(isSpaceLow)
	d.machine.Store.LimitDirtyBytes(max(usage.HeadroomBytes()/dirtyHeadroomDivisor, minDirtyLimitBytes))
	d.identity.SetSpaceLow(isSpaceLow)
	d.machine.LimitLog(max(disk.ReserveBytes/8, (d.identity.RetainedBytes()+disk.HeadroomBytes)/2))

	d.limitGrowth(disk)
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
func (d *diskMonitor) limitGrowth(own *api.Disk) {
	status, marginBytes := d.replicator.GetStatus(), computeSpaceMargin(own)
	// This precedes listVoterDisks, which then sees every report that it has seen.
	isAwaitingVoters := d.memberReports.isAwaitingVoters(&status, d.self.Incarnation())
	limiting, disks := voterDisk{nodeID: d.self.NodeID, Disk: own}, d.listVoterDisks(&status, own)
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
	needsTransfer := d.growthBudget.Reset(string(limiting.nodeID), limiting.HeadroomBytes, limiting.ReserveBytes, surplusBytes)
	// The temporary files and the pages of a running write would fill the successor's volume in the same way.
	isNearlyFull := own.HeadroomBytes+own.TemporaryBytes < marginBytes && d.machine.Writer.GetLongWrite() == "" &&
		hasQuorum && quorumDisk.HeadroomBytes > own.HeadroomBytes+own.TemporaryBytes+marginBytes
	if hasSuccessor && (needsTransfer || isNearlyFull) {
		var targets []membership.NodeID
		for _, disk := range disks {
			if disk.HeadroomBytes > own.HeadroomBytes+marginBytes {
				targets = append(targets, disk.nodeID)
			}
		}
		d.transferForDisk(d.replicator.TransferLeadership, targets, "the data volume is nearly full")
	}
}

// listVoterDisks returns the volumes of the voters that this leader reaches, by descending headroom.
// A voter that has not reported yet counts as equal to own.
func (d *diskMonitor) listVoterDisks(status *replica.Status, own *api.Disk) (disks []voterDisk) {
	for _, member := range status.Members {
		if status.IsLeader && member.Role == membership.RoleVoter && member.IsReachable {
			disks = append(disks, voterDisk{member.NodeID, member.Incarnation, cmp.Or(d.memberReports.getReport(member.Incarnation).Disk, own)})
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
func (d *diskMonitor) transferForDisk(startTransfer func(membership.NodeID) error, targets []membership.NodeID, reason string) {
	for _, target := range targets {
		if startTransfer(target) == nil {
			d.config.Logger.Warn("transferring the leadership", "target", target, "reason", reason)
			return
		}
	}
}

// newSpaceWaiter makes a full volume delay component, as a slow disk does, until ctx ends.
func (d *diskMonitor) newSpaceWaiter(ctx context.Context, component string) func() bool {
	warnings := rate.Sometimes{Interval: time.Minute}
	return func() bool {
		warnings.Do(func() { d.config.Logger.Error("the " + component + " waits for disk space; grow the data volume") })
		return timeutil.Sleep(ctx, reportInterval)
	}
}
