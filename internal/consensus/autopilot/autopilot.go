// Package autopilot is the membership policy: given a leader's observations, it says which view
// comes next. It is pure, and safety never depends on it.
package autopilot

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/platform/mutation"
)

// Policy holds the timeouts of automatic changes. They can be shorter than the heartbeat interval, so a process that is
// still responsive loses its row or slot only after a reset, or to a claimant at its address.
type Policy struct {
	// StabilizationPeriod is how long a learner must stay caught up before its promotion.
	StabilizationPeriod time.Duration
	// ReplaceTimeout is the silence after which a claimant of the same node ID replaces a process.
	// An eighth of it suffices if the connection was reset or the claimant has the same address.
	ReplaceTimeout time.Duration
	// StandbyTimeout is the silence after which a caught-up standby takes a slot.
	StandbyTimeout time.Duration
	// StandbyExpiry is the silence after which a standby's row is deleted. It may join again.
	StandbyExpiry time.Duration
}

// WithDefaults returns p with each zero field set to its default: 500 ms, 1 s, 3 s and 10 min.
func (p Policy) WithDefaults() Policy {
	return Policy{
		StabilizationPeriod: cmp.Or(p.StabilizationPeriod, 500*time.Millisecond),
		ReplaceTimeout:      cmp.Or(p.ReplaceTimeout, time.Second),
		StandbyTimeout:      cmp.Or(p.StandbyTimeout, 3*time.Second),
		StandbyExpiry:       cmp.Or(p.StandbyExpiry, 10*time.Minute),
	}
}

// Cluster is the input of every decision.
type Cluster struct {
	Policy Policy
	// View is committed and not joint.
	View *membership.View
	// Peers covers every incarnation in View and every claimant. The leader is first.
	Peers []raft.Peer
	// FormerNodeID, unless it is empty, is known to have had a row. An operator may remove or replace it
	// after that row has expired.
	FormerNodeID membership.NodeID
}

// PlanChange returns the view that the next automatic change leads to, or nil.
func (c *Cluster) PlanChange() *membership.View {
	planners := [...]func(*Cluster, *membership.Member) *membership.View{
		(*Cluster).planReplacement, (*Cluster).planPromotion, (*Cluster).planTakeover,
		(*Cluster).planAddressChange, (*Cluster).planExpiry, (*Cluster).planSpread,
	}
	if c.countSpareVoters(c.View.Members) < 0 {
		return nil
	}
	for _, planRow := range planners {
		for offset := range c.View.Members {
			if next := planRow(c, &c.View.Members[offset]); next != nil && c.countSpareVoters(next.Members) >= 0 {
				return next
			}
		}
	}
	return c.planAdmission()
}

// FindPeer returns the observation of the incarnation in the row member.
func (c *Cluster) FindPeer(member *membership.Member) *raft.Peer {
	for offset := range c.Peers {
		if c.Peers[offset].Process.Incarnation() == member.Incarnation {
			return &c.Peers[offset]
		}
	}
	panic(fmt.Sprintf("find peer: node %q with incarnation %s is not observed", member.NodeID, member.Incarnation))
}

// countSpareVoters returns the number of responsive voters in members beyond a quorum.
func (c *Cluster) countSpareVoters(members membership.Members) int {
	spareCount := -members.QuorumSize()
	for offset := range members {
		if c.isResponsiveVoter(&members[offset]) {
			spareCount++
		}
	}
	return spareCount
}

// ComputeFailureTolerance returns the number of responsive voters with a database in members beyond a
// quorum. A voter without one can acknowledge entries, but the data does not survive on it alone.
// A stalled voter does not count either.
func (c *Cluster) ComputeFailureTolerance(members membership.Members) int {
	return c.countDatabases(members) - members.QuorumSize()
}

func (c *Cluster) countDatabases(members membership.Members) (databaseCount int) {
	for offset := range members {
		if member := &members[offset]; c.isResponsiveVoter(member) && !c.FindPeer(member).IsStalled &&
			(c.FindPeer(member).HasDatabase || mutation.IsEnabled(mutation.CountVotersWithoutDatabase)) {
			databaseCount++
		}
	}
	return databaseCount
}

func (c *Cluster) isResponsiveVoter(member *membership.Member) bool {
	return member.Role == membership.RoleVoter && c.FindPeer(member).IsResponsive
}

// deriveView returns the view with rows set and with the formatted reason.
func (c *Cluster) deriveView(rows membership.Members, format string, arguments ...any) *membership.View {
	next := c.View.CloneFinal()
	next.Reason = fmt.Sprintf(format, arguments...)
	for _, row := range rows {
		next.SetMember(row)
	}
	return next
}

func (c *Cluster) isLeader(peer *raft.Peer) bool { return peer == &c.Peers[0] }

// isPromotable also requires the current view, because lag says nothing while commits are stalled.
func (c *Cluster) isPromotable(peer *raft.Peer) bool {
	isStable := peer.IsCaughtUp && peer.CaughtUpFor >= c.Policy.StabilizationPeriod
	return c.isLeader(peer) || isStable && peer.Match >= raft.Index(c.View.Index) ||
		mutation.IsEnabled(mutation.PromoteWithoutCatchUp)
}

// planReplacement gives the row of a silent process to a responsive claimant of its node ID.
func (c *Cluster) planReplacement(member *membership.Member) *membership.View {
	incumbent := c.FindPeer(member)
	for offset := range c.Peers {
		claimant := &c.Peers[offset]
		if claimant == incumbent || !claimant.IsResponsive || claimant.Process.NodeID != member.NodeID {
			continue
		}
		timeout, isAlive := c.Policy.ReplaceTimeout, incumbent.IsResponsive
		if incumbent.IsDisconnected || claimant.Process.Addresses.Peer == incumbent.Process.Addresses.Peer {
			timeout, isAlive = timeout/8, false
		}
		// Subtracting the claimant's silence cancels a delay that affects every peer.
		if (isAlive || incumbent.Silence-claimant.Silence < timeout) && !mutation.IsEnabled(mutation.EvictLiveIncumbent) {
			continue
		}
		cause := "an empty or rolled-back disk"
		if claimant.Process.IsIntact(member) {
			cause = "a rebooted or copied disk"
		}
		return c.deriveView(membership.Members{membership.NewLearner(claimant.Process, member.HasSlot)},
			"%s returned with %s", member.NodeID, cause)
	}
	return nil
}

func (c *Cluster) planPromotion(member *membership.Member) *membership.View {
	if member.Role == membership.RoleVoter || !member.HasSlot && c.View.Members.CountSlots() >= c.View.TargetVoterCount {
		return nil
	}
	peer := c.FindPeer(member)
	if !c.isPromotable(peer) || !member.HasSlot && peer != c.selectStandby(c.View.Members) {
		return nil
	}
	return c.deriveView(membership.Members{membership.NewVoter(peer.Process)}, "%s caught up", member.NodeID)
}

// planTakeover swaps a silent slot holder with a caught-up standby.
func (c *Cluster) planTakeover(member *membership.Member) *membership.View {
	holder := c.FindPeer(member)
	if !member.HasSlot || holder.IsResponsive || holder.Silence < c.Policy.StandbyTimeout {
		return nil
	}
	if standby := c.selectStandby(c.View.Members); standby != nil {
		return c.deriveView(membership.Members{membership.NewVoter(standby.Process), membership.NewLearner(holder.Process, false)},
			"standby %s took the slot of silent %s", standby.Process.NodeID, member.NodeID)
	}
	return nil
}

// listStandbys returns the responsive members without a slot that are no replicas.
func (c *Cluster) listStandbys(members membership.Members) []*raft.Peer {
	var standbys []*raft.Peer
	for offset := range members {
		if peer := c.FindPeer(&members[offset]); !members[offset].HasSlot && peer.IsResponsive && !members.IsReplica(&members[offset]) &&
			peer.Process.Addresses.GetRegion() == members[offset].Addresses.GetRegion() {
			standbys = append(standbys, peer)
		}
	}
	return standbys
}

func (c *Cluster) planAddressChange(member *membership.Member) *membership.View {
	peer := c.FindPeer(member)
	if !peer.IsResponsive || peer.Process.Addresses == member.Addresses {
		return nil
	}
	moved := *member
	moved.Addresses = peer.Process.Addresses
	return c.deriveView(membership.Members{moved}, "%s changed its addresses or its zone", member.NodeID)
}

// planExpiry deletes a silent standby, sooner if another member now answers at its address, or if
// a process waits for a row of a full view.
func (c *Cluster) planExpiry(member *membership.Member) *membership.View {
	if member.HasSlot || c.FindPeer(member).IsResponsive {
		return nil
	}
	timeout := c.Policy.StandbyExpiry
	if slices.ContainsFunc(c.Peers, func(peer raft.Peer) bool {
		return peer.IsResponsive && peer.Process.Addresses.Peer == member.Addresses.Peer
	}) || len(c.View.Members) >= membership.MaxMemberCount && c.findJoiningPeer() != nil {
		timeout = c.Policy.StandbyTimeout
	}
	// The reports of earlier leaders may be outdated, so this one also waits for an answer.
	if peer := c.FindPeer(member); max(peer.Silence, peer.Absence) < timeout || peer.Silence < min(timeout, c.Policy.ReplaceTimeout) {
		return nil
	}
	next := c.deriveView(nil, "standby %s was silent for %s", member.NodeID, timeout)
	next.DeleteMember(member.NodeID)
	return next
}

// planAdmission adds a responsive process with a new node ID as a learner without a slot.
func (c *Cluster) planAdmission() *membership.View {
	peer := c.findJoiningPeer()
	if peer == nil || len(c.View.Members) >= membership.MaxMemberCount {
		return nil
	}
	return c.deriveView(membership.Members{membership.NewLearner(peer.Process, false)}, "%s joined", peer.Process.NodeID)
}

func (c *Cluster) findJoiningPeer() *raft.Peer {
	for offset := range c.Peers {
		peer := &c.Peers[offset]
		if nodeID := peer.Process.NodeID; peer.IsResponsive && c.View.Members.FindMember(nodeID) == nil && !c.View.IsRemoved(nodeID) {
			return peer
		}
	}
	return nil
}
