package raft

import (
	"encoding/binary"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// Old images on every host look like a power failure, so no rule can refuse all of them. Two rules bound the harm. A cold
// start from old logs waits for evidence or an operator. And each cold start begins a timeline, so that a disk from the
// abandoned one cannot displace what has been written since.

// HistoryFields are what a probe reply says about its sender's log. Releases before 0.6.0 ignore them and send zeros.
type HistoryFields struct {
	// Timeline is that of the last entry that the sender knows to be committed. The wire format omits its ForkIndex.
	Timeline membership.Timeline
	// Age is a LogAge.
	Age uint64
}

// LogAge says whether a log could come from an old disk image. The constants are part of the wire format.
type LogAge uint64

// The log ages.
const (
	// LogAgeUnknown neither asks for a confirmation nor gives one. It is that of an empty log, and of one without time records.
	LogAgeUnknown LogAge = iota
	// LogAgeOld makes a cold start by this process wait until some process answers with LogAgeConfirmed.
	LogAgeOld
	// LogAgeConfirmed says that the log is recent, that RequireCommit has the archive's end, or that an operator has accepted the age.
	LogAgeConfirmed
)

type historyState struct {
	usesTimelines, hasReachedLeader bool
	age                             LogAge
	// confirmedRound is the last probe that a process answered with LogAgeConfirmed.
	confirmedRound Round
}

// EnableTimelines states that every member reads views with timelines, which cluster version 6 guarantees.
func (c *Core) EnableTimelines() { c.safeguards.history.usesTimelines = true }

// SetLogAge states what the node knows about the log with which it started.
func (c *Core) SetLogAge(age LogAge) { c.safeguards.history.age = age }

// observeLeaderCommit notes whether the log has everything that the leader, which may be this process, has committed.
func (c *Core) observeLeaderCommit(leaderCommit Index) {
	if c.role == roleLeader || 0 < leaderCommit && leaderCommit <= c.log.commit || mutation.IsEnabled(mutation.ConfirmAgeWhileBehind) {
		c.safeguards.history.hasReachedLeader = true
	}
}

// getLogAge does not doubt a log that has caught up with a leader. One that has not could object to no old image.
func (c *Core) getLogAge() LogAge {
	if c.safeguards.history.hasReachedLeader {
		return LogAgeConfirmed
	}
	return c.safeguards.history.age
}

// AwaitsAgeConfirmation reports whether the age of the log keeps this process from a cold start.
func (c *Core) AwaitsAgeConfirmation() bool {
	return c.getLogAge() == LogAgeOld && c.safeguards.history.confirmedRound != c.round && !mutation.IsEnabled(mutation.ColdStartFromOldLogs)
}

func (c *Core) describeHistory() HistoryFields {
	return HistoryFields{Timeline: c.log.committedView().GetTimeline(), Age: uint64(c.getLogAge())}
}

// reviewHistory turns reply, which answers the current probe, into an objection if its sender has committed a timeline that
// this log lacks. Within the fault budget, the order of the logs already gives that objection.
func (c *Core) reviewHistory(reply *Message) {
	if LogAge(reply.History.Age) == LogAgeConfirmed {
		c.safeguards.history.confirmedRound = c.round
	}
	if reply.IsGranted && c.log.latestView().LacksTimeline(reply.History.Timeline) && !mutation.IsEnabled(mutation.IgnoreTimelines) {
		reply.IsGranted, reply.MemberStatus = false, MemberStatusDiverged
	}
}

// assignTimelines completes view, which is about to be appended. A view that reverts a cold start stays on its timeline,
// because a follower may know the reverted one as committed.
func (c *Core) assignTimelines(view *membership.View) {
	latest := c.log.latestView()
	view.Timelines = latest.Timelines
	isFirstBinding := view.Reason == ReasonColdStart && view.IsJoint() && Index(latest.GetTimeline().StartIndex) < c.leadership.termStart
	if isFirstBinding && (c.safeguards.history.usesTimelines || latest.NeedsRelease060()) {
		view.BeginTimeline(membership.Timeline{ID: c.config.Random.Uint64(), StartIndex: view.Index, ForkIndex: uint64(c.leadership.termStart)})
	}
}

// ProposeTimeRecord appends a no-op that holds the wall time, if c is a serving leader.
func (c *Core) ProposeTimeRecord() {
	if c.isServing() {
		c.appendEntry(EntryNoOp, binary.AppendVarint(nil, c.wallTime.UnixMilli()))
	}
}

// ParseTimeRecord returns the time in an entry of ProposeTimeRecord.
func (e *Entry) ParseTimeRecord() (_ time.Time, isRecord bool) {
	unixMilliseconds, byteCount := binary.Varint(e.Data)
	return time.UnixMilli(unixMilliseconds), e.Kind == EntryNoOp && byteCount > 0
}
