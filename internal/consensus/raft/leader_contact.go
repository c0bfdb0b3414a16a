package raft

import "time"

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
