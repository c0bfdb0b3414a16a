package simulator

import (
	"slices"

	"quorate/internal/consensus/membership"
)

const (
	remoteRegion = "remote"
	// regionSeedInterval selects the seeds with a second region without a random draw, which would change every other seed.
	regionSeedInterval = 8
)

// addReplicas adds nodes in remoteRegion. The other nodes have the region "".
func (c *cluster) addReplicas(count int) (added []*host) {
	for range count {
		c.addNode()
		node := c.members[len(c.members)-1]
		node.zone, added = remoteRegion+membership.RegionSeparator+"a", append(added, node)
	}
	return added
}

// countReplicas returns the number of nodeIDs that view has as replicas.
func countReplicas(view *membership.View, nodeIDs []membership.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(nodeIDs), func(nodeID membership.NodeID) bool {
		member := view.Members.FindMember(nodeID)
		return member == nil || !view.Members.IsReplica(member)
	}))
}
