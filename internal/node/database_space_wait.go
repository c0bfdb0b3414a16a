package node

import (
	"context"

	"quorate/internal/consensus/membership"
)

// newDatabaseSpaceWaiter also transfers the leadership, because limitGrowth sees neither a quota nor a lack of inodes.
func (n *Node) newDatabaseSpaceWaiter(ctx context.Context) func() bool {
	waitForSpace := n.newSpaceWaiter(ctx, "database")
	return func() bool {
		var targets []membership.NodeID
		for _, disk := range n.listVoterDisks(new(n.replicator.GetStatus()), n.disk.Load()) {
			if disk.nodeID != n.self.NodeID && disk.HeadroomBytes > computeSpaceMargin(disk.Disk) {
				targets = append(targets, disk.nodeID)
			}
		}
		n.transferForDisk(n.replicator.TransferImpairedLeadership, targets, "the database cannot be written for lack of disk space")
		return waitForSpace()
	}
}
