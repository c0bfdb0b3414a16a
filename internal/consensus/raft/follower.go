package raft

import (
	"fmt"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// followerState is the state of a follower or a prober under one leader. It is zero without a leader.
type followerState struct {
	leader    *membership.Process
	contactAt time.Duration
	// isSuspected lets the process probe and grant pre-votes. The leader's next message clears it,
	// except before invitedUntil.
	isSuspected  bool
	invitedUntil time.Duration
	// chosenAt is when an impaired leader made this process its successor. It is 0 unless isSuspected.
	chosenAt time.Duration
	// verified is the last index at which the log is known to equal the leader's.
	verified             Index
	isAcknowledgementDue bool
	// leaderCommit is the highest commit index that the leader has sent. It can arrive before its entries.
	leaderCommit Index
	// applyTrend compares the applied index with the leader's commit index.
	applyTrend trendTracker

	// The remaining fields come from the newest heartbeat.
	round               Round
	sentAt              time.Duration
	isLeaderEstablished bool
	snapshotNeed        SnapshotNeed
}

func (c *Core) handleLeaderMessage(message *Message) {
	if message.Term < c.hardState.Term {
		// The term of the reply deposes the sender.
		c.sendTo(message.From, Message{Kind: MessageReject})
		return
	}
	if c.follower.leader == nil {
		c.becomeFollower()
		c.follower.leader, c.settledAnswers, c.disconnectedLeader = message.From, nil, membership.Incarnation{}
		c.recordLeader()
	}
	if message.IsClusterCommitted {
		c.adoptClusterID(message.ClusterID)
	}
	if message.IsInvitation {
		c.acceptInvitation()
	}
	c.recordLeaderContact()
	if !c.follower.isSuspected {
		c.follower.chosenAt = 0
	}
	switch message.Kind {
	case MessageAppend:
		c.handleAppend(message)
	case MessageHeartbeat:
		c.handleHeartbeat(message)
	case MessageReadReply:
		c.handleReadReply(message)
	}
	c.follower.leaderCommit = max(c.follower.leaderCommit, message.Commit)
	c.commitThrough(min(c.follower.leaderCommit, c.follower.verified))
	c.observeLeaderCommit(c.follower.leaderCommit)
	c.lag.observeProgress(c.now, min(c.log.applied, c.log.writes.durableIndex), message.Commit)
	if message.Kind == MessageTransfer {
		c.handleTransfer(message)
	}
}

func (c *Core) handleAppend(message *Message) {
	if !c.log.containsPosition(message.Previous) {
		c.sendTo(message.From, Message{Kind: MessageReject, Previous: message.Previous, Retry: c.log.findRetryPosition(message.Previous)})
		return
	}
	if !c.log.mergeEntries(message.Entries) {
		return
	}
	if len(message.Entries) > 0 && message.Entries[0].Kind == EntryCommand {
		c.detector.commandAt = c.now
	}
	lastIndex := message.Previous.Index + Index(len(message.Entries))
	c.follower.verified = max(c.follower.verified, lastIndex)
	// ReportDurable acknowledges new entries.
	if len(message.Entries) == 0 || lastIndex <= c.log.writes.durableIndex {
		c.follower.isAcknowledgementDue = true
	}
}

func (c *Core) handleHeartbeat(message *Message) {
	acknowledged := message.Acknowledged
	if acknowledged.Index > c.log.commit && !c.log.containsPosition(acknowledged) && !mutation.IsEnabled(mutation.SkipRollbackCheck) {
		c.stopWithError(fmt.Errorf("%w: incarnation %s acknowledged index %d of term %d, but the log ends at index %d of term %d",
			ErrRolledBack, c.incarnation, acknowledged.Index, acknowledged.Term, c.log.last.Index, c.log.last.Term))
		return
	}
	state := &c.follower
	state.verified, state.isAcknowledgementDue = max(state.verified, acknowledged.Index), true
	if message.IsEstablished {
		c.divergedNodeID = ""
	}
	if message.HasResolvedStalls && state.invitedUntil == 0 {
		c.stalls.unresolvedCount = 0
	}
	if message.Round >= state.round {
		state.round, state.sentAt, state.isLeaderEstablished = message.Round, message.SentAt, message.IsEstablished
		state.snapshotNeed = SnapshotNeed{MinIndex: message.MinSnapshotIndex, Sources: message.SnapshotSources}
		c.memberStatus, c.retainIndex = message.MemberStatus, message.Retain
		c.recordStandbyReport(message.Standby)
		c.observeOwnSilence(time.Duration(message.SilenceMilliseconds) * time.Millisecond)
		state.applyTrend.observeProgress(c.now, c.log.applied, message.Commit)
	}
}

func (c *Core) flushAcknowledgement() {
	state := &c.follower
	if !state.isAcknowledgementDue || !c.outbox.isHardStateDurable() {
		return
	}
	state.isAcknowledgementDue = false
	match := min(state.verified, c.log.writes.durableIndex)
	if mutation.IsEnabled(mutation.AcknowledgeBeforeSync) {
		match = state.verified
	}
	c.sendTo(state.leader, Message{
		Kind: MessageAcknowledge, Round: state.round, SentAt: state.sentAt, Commit: c.log.commit,
		Received: state.verified, Match: match, Applied: c.log.applied, ViewDigest: c.log.computeViewDigest(max(state.verified, c.log.commit)),
		Checkpoint: c.checkpointIndex, IsDatabaseUnusable: !c.isDatabaseUsable,
	})
}
