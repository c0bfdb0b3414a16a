package autopilot

import (
	"cmp"
	"slices"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

// countZoneVoters returns the number of responsive voters of members in the zone of peer. A peer
// without a zone may share one with any voter, so it gets the largest count.
func (c *Cluster) countZoneVoters(members membership.Members, peer *raft.Peer) (voterCount int) {
	zone := peer.Process.Addresses.Zone
	if zone == "" {
		return membership.MaxSlotCount
	}
	for offset := range members {
		if member := &members[offset]; member.Addresses.Zone == zone && c.isResponsiveVoter(member) {
			voterCount++
		}
	}
	return voterCount
}

// selectStandby returns a promotable standby of members whose zone has the fewest voters, or nil. It waits
// for a caught-up standby in a better zone, because a new leader starts to observe each at another time.
func (c *Cluster) selectStandby(members membership.Members) *raft.Peer {
	standbys := slices.DeleteFunc(c.listStandbys(members), func(standby *raft.Peer) bool {
		return !standby.IsCaughtUp && !c.isPromotable(standby)
	})
	compareZones := func(a, b *raft.Peer) int {
		return cmp.Compare(c.countZoneVoters(members, a), c.countZoneVoters(members, b))
	}
	slices.SortStableFunc(standbys, compareZones)
	for _, standby := range standbys {
		if compareZones(standby, standbys[0]) == 0 && c.isPromotable(standby) {
			return standby
		}
	}
	return nil
}

// planSpread moves a slot out of a zone whose loss would cost the quorum, to a standby in a zone with at
// least two voters fewer. It acts only at full strength, and undoes the takeovers of a zone outage.
func (c *Cluster) planSpread(member *membership.Member) *membership.View {
	members, holder := c.View.Members, c.FindPeer(member)
	if member.Addresses.Zone == "" || member.Role != membership.RoleVoter || c.isLeader(holder) {
		return nil
	}
	spareCount, zoneVoterCount := c.ComputeFailureTolerance(members), c.countZoneVoters(members, holder)
	if spareCount+members.QuorumSize() < members.CountSlots() || zoneVoterCount <= spareCount {
		return nil
	}
	standby := c.selectStandby(members)
	if standby == nil || standby.CaughtUpFor < c.Policy.StandbyTimeout || c.countZoneVoters(members, standby)+2 > zoneVoterCount {
		return nil
	}
	return c.deriveView(membership.Members{membership.NewVoter(standby.Process), membership.NewLearner(holder.Process, false)},
		"standby %s took the slot of %s to spread the voters over the zones", standby.Process.NodeID, member.NodeID)
}
