package raft

import (
	"encoding/binary"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// contactFailure is a period in which this process is repeatedly told that a leader exists with which
// it cannot exchange messages: by peers that follow it, or by the leader, which receives no answer.
type contactFailure struct{ firstReportAt, lastReportAt time.Duration }

func (c *Core) recordContactFailure() {
	failure := &c.contactFailure
	if c.now-failure.lastReportAt > c.config.lagLimit() {
		failure.firstReportAt = c.now
	}
	failure.lastReportAt = c.now
}

// observeOwnSilence takes the time for which the leader has had no answer from this process.
func (c *Core) observeOwnSilence(silence time.Duration) {
	if silence > c.config.quorumTimeout() {
		c.recordContactFailure()
	} else {
		c.contactFailure = contactFailure{}
	}
}

func (c *Core) isLeaderUnreachable() bool {
	failure := &c.contactFailure
	return failure.lastReportAt-failure.firstReportAt >= c.config.contactTimeout() &&
		c.now-failure.lastReportAt <= c.config.lagLimit() && c.role != roleLeader
}

// reportedLeader is the leader of term according to a probe reply.
type reportedLeader struct {
	process    *membership.Process
	term       Term
	reportedAt time.Duration
}

// encodeTrustedLeader returns the value of Message.LeaderIncarnation.
func (c *Core) encodeTrustedLeader() [2]uint64 {
	leader := c.findTrustedLeader()
	if leader == nil {
		return [2]uint64{}
	}
	return encodeIncarnation(leader.Incarnation())
}

func decodeIncarnation(halves [2]uint64) (incarnation membership.Incarnation) {
	binary.BigEndian.PutUint64(incarnation[:8], halves[0])
	binary.BigEndian.PutUint64(incarnation[8:], halves[1])
	return incarnation
}

func encodeIncarnation(incarnation membership.Incarnation) [2]uint64 {
	return [2]uint64{binary.BigEndian.Uint64(incarnation[:8]), binary.BigEndian.Uint64(incarnation[8:])}
}

// recordReportedLeader takes a probe reply with HasLeader, whose referral is the leader's address. The
// local view may be too old to name that leader.
func (c *Core) recordReportedLeader(reply *Message) {
	incarnation := decodeIncarnation(reply.LeaderIncarnation)
	if len(reply.Referrals) != 1 || reply.Term != c.hardState.Term || reply.Referrals[0] == c.self.Addresses.Peer {
		return
	}
	row := c.log.latestView().Members.FindIncarnation(incarnation)
	if row == nil || row.Addresses.Peer != reply.Referrals[0] {
		row = &membership.Member{Incarnation: incarnation, Addresses: membership.Addresses{Peer: reply.Referrals[0]}}
	}
	reported := &c.reportedLeader
	if known := reported.process; known == nil || known.Incarnation() != incarnation || known.Addresses != row.Addresses {
		reported.process = newRowProcess(row)
	}
	reported.term, reported.reportedAt = reply.Term, c.now
}

func (c *Core) findForwardingTarget() *membership.Process {
	leader, reported := c.findLeader(), &c.reportedLeader
	if leader == nil && reported.term == c.hardState.Term && c.now-reported.reportedAt <= c.config.lagLimit() &&
		!mutation.IsEnabled(mutation.IgnoreReportedLeader) {
		return reported.process
	}
	return leader
}

// newRowProcess returns the process that member names.
func newRowProcess(member *membership.Member) *membership.Process {
	return &membership.Process{NodeID: member.NodeID, Lineage: membership.Lineage{member.Incarnation}, Addresses: member.Addresses}
}
