package raft

import (
	"errors"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// A read is linearizable on any database that has applied its read index: the leader's commit index
// at a time after the read arrived, confirmed by a round that started after that time. The leader's
// own reads wait for it too, because a follower may apply an entry, and reveal it, first.
// This file has the side of the process that executes the read; read_confirmation.go has the leader's.

// ErrLagging says that the database applies entries too late to execute reads.
var ErrLagging = errors.New("the database lags behind the leader")

// ReadResult is the outcome of one RequestRead.
type ReadResult struct {
	// Index is the read index. The database has applied it if Err is nil.
	Index Index
	Err   error
}

type pendingRead struct {
	term Term
	// round confirms the read on a leader, and the request with number does on a follower.
	round       Round
	number      ReadNumber
	requestedAt time.Duration
	// index is 0 on a follower until the leader has answered, at answeredAt.
	index      Index
	answeredAt time.Duration
	// unconfirmedView is set while that answer needs the terms of a quorum of the view.
	unconfirmedView *membership.View
	isRefused       bool
}

// isConfirmed applies to a read on a follower.
func (r *pendingRead) isConfirmed() bool { return r.index > 0 && r.unconfirmedView == nil }

// readState outlives a leader change.
type readState struct {
	pending []pendingRead
	// lastRequest numbers the newest MessageReadRequest. It starts at a random value, so that a reply to
	// an earlier run of the same incarnation matches no request.
	lastRequest   ReadNumber
	lastRequestAt time.Duration
	isRequestDue  bool
	quorum        quorumReads
	pathRoundTrip time.Duration

	// applyTarget was the leader's commit index at applyTargetAt. isLagging lasts from the time at which
	// a target is overdue until the database reaches a later one on time.
	applyTarget                Index
	applyTargetAt              time.Duration
	isTargetOverdue, isLagging bool
}

func newReadState(config *Config) readState {
	if mutation.IsEnabled(mutation.ReuseReadRequestNumbers) {
		return readState{}
	}
	return readState{lastRequest: ReadNumber(config.Random.Uint64() >> 1)}
}

// RequestRead starts the confirmation of a linearizable read on this process, which must be the serving
// leader, an exact voter or a replica. Each successful call yields one result from TakeReadResult, in order. All
// calls before the next TakeMessages share one round or request.
func (c *Core) RequestRead() error {
	if err := c.checkReadEligibility(); err != nil {
		return err
	}
	read := pendingRead{term: c.hardState.Term, requestedAt: c.now}
	switch {
	case c.role != roleLeader:
		read.number, c.reads.isRequestDue = c.reads.lastRequest+1, true
	case c.isServing():
		read.round, read.index = c.scheduleReadRound(mutation.ReadWithOldRound), c.log.commit
	default:
		return ErrNotServing
	}
	c.reads.pending = append(c.reads.pending, read)
	return nil
}

// IsReadWindowFull reports whether the caller should collect arriving reads for a later RequestRead.
func (c *Core) IsReadWindowFull() bool {
	if c.role == roleLeader {
		return c.isRoundWindowFull()
	}
	pending, size := c.reads.pending, c.GetReadWindow().Size
	return len(pending) >= size && pending[len(pending)-size].index == 0
}

// TakeReadResult returns the result of the oldest pending RequestRead, if it has one.
func (c *Core) TakeReadResult() (result ReadResult, isFinished bool) {
	if len(c.reads.pending) == 0 {
		return ReadResult{}, false
	}
	read := &c.reads.pending[0]
	result = ReadResult{Index: read.index, Err: c.checkPendingRead(read)}
	if result.Err == nil && !c.canExecuteRead(read) {
		return ReadResult{}, false
	}
	c.reads.pending = slices.Delete(c.reads.pending, 0, 1)
	return result, true
}

func (c *Core) checkReadEligibility() error {
	switch {
	case c.err != nil || c.isWithdrawn || c.isLeaderUnreachable(),
		c.findLeader() == nil && !mutation.IsEnabled(mutation.HoldReadsWithoutLeader),
		!c.isDatabaseUsable && !mutation.IsEnabled(mutation.ReadUnusableDatabase):
		return ErrNotServing
	case c.role == roleLeader:
		return nil
	case !c.log.latestView().PermitsReads(c.incarnation) && !mutation.IsEnabled(mutation.ReadOnNonVoter):
		return ErrNotServing
	case c.reads.isLagging && !mutation.IsEnabled(mutation.HoldReadsWhileLagging):
		return ErrLagging
	}
	return nil
}

func (c *Core) checkPendingRead(read *pendingRead) error {
	isExpired := c.now-read.requestedAt >= c.config.quorumTimeout()
	if read.isRefused || isExpired || read.term != c.hardState.Term {
		return ErrNotServing
	}
	return c.checkReadEligibility()
}

func (c *Core) canExecuteRead(read *pendingRead) bool {
	isApplied := c.log.applied >= read.index
	if c.role == roleLeader {
		return c.leadership.confirmedRound >= read.round && (isApplied || mutation.IsEnabled(mutation.ReadOnLeaderBeforeApply))
	}
	return read.isConfirmed() && (isApplied || mutation.IsEnabled(mutation.ReadOnFollowerBeforeApply))
}

// flushReadRequest sends a request for new reads, or because the last request or its reply may be lost.
func (c *Core) flushReadRequest() {
	state := &c.reads
	if len(state.pending) == 0 || c.follower.leader == nil {
		return
	}
	isOverdue := c.now-state.lastRequestAt >= c.config.HeartbeatInterval &&
		slices.ContainsFunc(state.pending, func(read pendingRead) bool { return !read.isConfirmed() })
	if state.isRequestDue || isOverdue {
		state.lastRequest++
		state.lastRequestAt, state.isRequestDue = c.now, false
		c.sendTo(c.follower.leader, Message{Kind: MessageReadRequest, ReadNumber: state.lastRequest, QuorumViewIndex: c.startQuorumRead()})
	}
}

// handleReadReply answers the reads that arrived before the request of message was sent.
func (c *Core) handleReadReply(message *Message) {
	var view *membership.View
	if message.QuorumViewIndex != 0 {
		if view = c.log.views[c.log.findViewOffset(message.QuorumViewIndex)]; Index(view.Index) != message.QuorumViewIndex {
			return // The view was compacted, so the request is repeated.
		}
	}
	for offset := range c.reads.pending {
		read := &c.reads.pending[offset]
		isAnswered := read.number <= message.ReadNumber && message.ReadNumber <= c.reads.lastRequest
		switch {
		case !isAnswered && !mutation.IsEnabled(mutation.AcceptAnyReadReply):
		case read.index == 0, !read.isConfirmed() && view != read.unconfirmedView:
			read.index, read.isRefused, read.answeredAt, read.unconfirmedView = message.ReadIndex, !message.IsGranted, c.now, view
		}
	}
	c.confirmQuorumReads()
}

// observeApplyLag runs at each tick.
func (c *Core) observeApplyLag() {
	switch state := &c.reads; {
	case c.log.applied >= state.applyTarget:
		state.isLagging, state.isTargetOverdue = state.isTargetOverdue, false
		state.applyTarget, state.applyTargetAt = c.follower.leaderCommit, c.now
	case c.now-state.applyTargetAt >= c.config.readLagLimit():
		state.isLagging, state.isTargetOverdue = true, true
	}
}
