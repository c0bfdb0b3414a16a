package node

import (
	"context"

	"quorate/internal/consensus/membership"
)

// newDatabaseSpaceWaiter also transfers the leadership, because limitGrowth sees neither a quota nor a lack of inodes.
func (d *diskMonitor) newDatabaseSpaceWaiter(ctx context.Context) func() bool {
	waitForSpace := d.newSpaceWaiter(ctx, "database")
	return func() bool {
		var targets []membership.NodeID
		for _, disk := range d.listVoterDisks(new(d.replicator.GetStatus()), d.status.Load()) {
			if disk.nodeID != d.self.NodeID && disk.HeadroomBytes > computeSpaceMargin(disk.Disk) {
				targets = append(targets, disk.nodeID)
			}
		}
		d.transferForDisk(d.replicator.TransferImpairedLeadership, targets, "the database cannot be written for lack of disk space")
		return waitForSpace()
	}
}
