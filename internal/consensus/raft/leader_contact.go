package raft

import (
	"slices"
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

// recordReportedLeader takes a probe reply with HasLeader, whose referral is the leader's address.
func (c *Core) recordReportedLeader(reply *Message) {
	reported := &c.reportedLeader
	for _, member := range c.log.latestView().Members {
		if !slices.Contains(reply.Referrals, member.Addresses.Peer) || member.NodeID == c.self.NodeID || reply.Term != c.hardState.Term {
			continue
		}
		if known := reported.process; known == nil || known.Incarnation() != member.Incarnation || known.Addresses != member.Addresses {
			reported.process = newRowProcess(&member)
		}
		reported.term, reported.reportedAt = reply.Term, c.now
	}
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
