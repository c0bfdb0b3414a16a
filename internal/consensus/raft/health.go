package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/codec"
)

// This file is the Core's interface to package placement. Nothing in it affects which answers count.

// HealthFields are the further fields of MessageHealth and MessageHealthReply.
type HealthFields struct {
	// Report is the sender's encoded placement.Report. It is empty in a reply.
	Report []byte
}

func appendHealthFields(buffer []byte, fields *HealthFields) []byte {
	return codec.AppendBytes(buffer, fields.Report)
}

func readHealthFields(reader *codec.Reader) *HealthFields {
	return &HealthFields{Report: slices.Clone(reader.ReadBytes())}
}

// SetSuccessionOrder ranks the voters for the next election or transfer, best first. Those that order
// omits are slow, and follow in the order of their rows. The Core keeps the slice.
func (c *Core) SetSuccessionOrder(order []membership.Incarnation) { c.successionOrder = order }

// findSuccessionRank returns a lower value for a better successor. Unranked voters share one value.
func (c *Core) findSuccessionRank(incarnation membership.Incarnation) int {
	if rank := slices.Index(c.successionOrder, incarnation); rank >= 0 {
		return rank
	}
	return len(c.successionOrder)
}

// countEarlierSuccessors returns the number of voters other than leader that campaign before this process.
func (c *Core) countEarlierSuccessors(leader *membership.Process) (count int) {
	ownRank, isAfterOwnRow := c.findSuccessionRank(c.incarnation), false
	for _, member := range c.log.latestView().Members {
		if member.Role != membership.RoleVoter || member.NodeID == leader.NodeID {
			continue
		}
		isAfterOwnRow = isAfterOwnRow || member.Incarnation == c.incarnation
		if rank := c.findSuccessionRank(member.Incarnation); rank < ownRank || rank == ownRank && !isAfterOwnRow {
			count++
		}
	}
	return count
}

// computeSlowVoterDelay returns the time that this process leaves a faster voter to reach it with a probe.
// Otherwise the lower node ID would win, whatever its speed.
func (c *Core) computeSlowVoterDelay() time.Duration {
	if len(c.successionOrder) == 0 || slices.Contains(c.successionOrder, c.incarnation) {
		return 0
	}
	return min(2*c.reads.pathRoundTrip+2*c.config.rankDelay(), c.config.probeWindow())
}

// SetLeaderBusy states whether an election would discard long work. The process then suspects a silent
// leader later. A reset connection still counts at once.
func (c *Core) SetLeaderBusy(isBusy bool) { c.detector.isLeaderBusy = isBusy }

// TakeSuspectedLeader returns the last leader since the previous call that was silent, disconnected or impaired, or "".
func (c *Core) TakeSuspectedLeader() (nodeID membership.NodeID) {
	nodeID, c.detector.lastSuspectID = c.detector.lastSuspectID, ""
	return nodeID
}

// GetApplyLag returns for how long the database has lacked an entry that the leader had announced as
// committed. It is 0 below the lag at which a follower forwards its reads.
func (c *Core) GetApplyLag() time.Duration {
	if !c.reads.isTargetOverdue || c.follower.leader == nil {
		return 0
	}
	return c.now - c.reads.applyTargetAt
}
