package autopilot

import (
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// DecideSwitchover moves all slots to region in one change, once its responsive members have caught up. The other members
// become replicas.
func (c *Cluster) DecideSwitchover(region string) Decision {
	next := c.deriveView(nil, "operator switched to region %s", region)
	var candidates []*raft.Peer
	for offset := range c.View.Members {
		member := &c.View.Members[offset]
		switch peer := c.FindPeer(member); {
		case member.Addresses.GetRegion() != region:
			next.Members[offset].Role, next.Members[offset].HasSlot = membership.RoleLearner, false
		case !member.HasSlot && peer.IsResponsive && peer.Process.Addresses == member.Addresses:
			candidates = append(candidates, peer)
		}
	}
	if slices.Equal(next.Members, c.View.Members) {
		return newDecision(OutcomeDone, "")
	}
	if nodeCount := next.Members.CountSlots() + len(candidates); nodeCount < MinTargetVoterCount {
		return newDecision(OutcomeRefused, "region %q has %d reachable members, and a switchover needs %d", region, nodeCount, MinTargetVoterCount)
	}
	for len(candidates) > 0 && next.Members.CountSlots() < next.TargetVoterCount {
		selected := slices.MinFunc(candidates, func(a, b *raft.Peer) int {
			return c.countZoneVoters(next.Members, a) - c.countZoneVoters(next.Members, b)
		})
		if !c.isPromotable(selected) {
			return c.reportCatchUp(selected)
		}
		next.SetMember(membership.NewVoter(selected.Process))
		candidates = slices.DeleteFunc(candidates, func(candidate *raft.Peer) bool { return candidate == selected })
	}
	return c.decideChange(next)
}
