package raft

import (
	"maps"
	"time"

	"quorate/internal/consensus/membership"
)

// A standby expires after a silence that may outlast many leaders, and every process that was running when
// it began. Each heartbeat therefore reports on one standby, and the next leader continues from those reports.

// StandbyReport is a leader's Peer.Absence of one incarnation.
type StandbyReport struct {
	// Incarnation is two big-endian halves, or zero if the view has no standby.
	Incarnation         [2]uint64
	AbsenceMilliseconds uint64
}

// absenceState outlives a leader change.
type absenceState struct {
	// startedAt has the standbys that a leader reported as absent, with the time of their last answer.
	startedAt map[membership.Incarnation]time.Duration
	// report goes into this leader's heartbeats. It describes the row at rowOffset.
	report    StandbyReport
	rowOffset int
}

func (c *Core) computeAbsence(peer *progress) time.Duration {
	if !peer.hasAnswered {
		if startedAt, isReported := c.absences.startedAt[peer.incarnation]; isReported {
			return c.now - startedAt
		}
	}
	return c.now - peer.answeredAt
}

// advanceStandbyReport selects the next standby in the order of the rows.
func (c *Core) advanceStandbyReport() {
	state, members := &c.absences, c.log.latestView().Members
	state.report = StandbyReport{}
	for range members {
		state.rowOffset = (state.rowOffset + 1) % len(members)
		if member := &members[state.rowOffset]; !member.HasSlot {
			absence := c.computeAbsence(c.leadership.findPeer(member.Incarnation))
			state.report = StandbyReport{encodeIncarnation(member.Incarnation), uint64(absence.Milliseconds())}
			c.recordStandbyReport(state.report)
			return
		}
	}
}

func (c *Core) recordStandbyReport(report StandbyReport) {
	startedAt, incarnation := c.absences.startedAt, decodeIncarnation(report.Incarnation)
	absence := time.Duration(report.AbsenceMilliseconds) * time.Millisecond
	if absence <= c.config.contactTimeout() {
		delete(startedAt, incarnation)
		return
	}
	if len(startedAt) > 2*membership.MaxMemberCount {
		maps.DeleteFunc(startedAt, func(listed membership.Incarnation, _ time.Duration) bool {
			return !c.log.latestView().HasIncarnation(listed)
		})
	}
	startedAt[incarnation] = c.now - absence
}
