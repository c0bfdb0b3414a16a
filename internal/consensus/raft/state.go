package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// State summarizes a Core. It is comparable, and computing it does not allocate.
type State struct {
	// ClusterID is zero until the process knows that the first view has committed.
	ClusterID membership.ClusterID
	Term      Term
	// Leader is nil without leader contact, and the process itself if IsLeader.
	Leader   *membership.Process
	IsLeader bool
	// IsLeaderSuspected says that the process would help to replace Leader.
	IsLeaderSuspected bool
	// ForwardingTarget is Leader or, without leader contact, the leader that peers have just reported.
	// If LatestView lacks that process, it has only its incarnation and its peer address.
	ForwardingTarget *membership.Process
	// IsServing says that the process leads and accepts writes and reads.
	IsServing bool
	// IsMember says that the latest view names this incarnation and no leader has said otherwise.
	IsMember bool
	// IsCaughtUp says that the database was up to date within the last two election timeouts.
	IsCaughtUp bool
	// IsReady says that the process is a committed, caught-up voter in contact with an established
	// leader, so that another node can be wiped.
	IsReady bool
	// IsLeaderUnreachable says that a leader exists, but that messages to or from it have been lost for
	// several election timeouts. No election will end that, so a request should not wait for one.
	IsLeaderUnreachable bool
	// ShouldThrottle says that no voter is spare and a learner with a slot cannot gain on the log,
	// or that a majority of the voters applies it too late.
	ShouldThrottle bool
	MemberStatus   MemberStatus
	// Stall is what keeps the process from progress now, and ResignedFor the stall for which it offered
	// the leadership to others within the last ten election timeouts. Either makes IsReady false.
	Stall, ResignedFor Stall
	// TermCommitIndex is the first index of the leader's term once it has committed, and else 0.
	TermCommitIndex                    Index
	Commit, Applied                    Index
	BaseIndex, DurableIndex, LastIndex Index
	// LastTerm is the term of the entry at LastIndex.
	LastTerm Term
	// The views are never nil.
	CommittedView, LatestView *membership.View
}

// HasAppliedEarlierTerms reports whether the process is a serving leader that has applied the first
// entry of its term.
func (s *State) HasAppliedEarlierTerms() bool {
	return s.IsServing && s.TermCommitIndex > 0 && s.Applied >= s.TermCommitIndex
}

// State returns the current summary of c.
func (c *Core) State() State {
	state := State{
		ClusterID: c.hardState.ClusterID, Term: c.hardState.Term, Leader: c.findLeader(), ForwardingTarget: c.findForwardingTarget(),
		IsLeader: c.role == roleLeader, IsServing: c.isServing(), ShouldThrottle: c.shouldThrottle(), MemberStatus: c.memberStatus,
		Stall: c.findStall(), ResignedFor: c.stalls.resignedFor, Commit: c.log.commit, Applied: c.log.applied,
		BaseIndex: c.log.base.Index, DurableIndex: c.log.writes.durableIndex, LastIndex: c.log.last.Index, LastTerm: c.log.last.Term,
		CommittedView: c.log.committedView(), LatestView: c.log.latestView(), IsLeaderUnreachable: c.isLeaderUnreachable(),
		IsLeaderSuspected: c.follower.isSuspected,
	}
	isRefused := c.memberStatus.IsExcluded() || c.memberStatus == MemberStatusJoining && c.follower.round > 0
	state.IsMember = c.err == nil && !isRefused && state.LatestView.Members.FindIncarnation(c.incarnation) != nil
	if c.hasCommittedInTerm() {
		state.TermCommitIndex = c.leadership.termStart
		state.IsCaughtUp = c.log.applied >= state.TermCommitIndex
	}
	state.IsCaughtUp = c.isDatabaseUsable && (state.IsCaughtUp || c.lag.isWithin(c.now, 2*c.config.ElectionTimeout))
	state.IsReady = state.IsMember && state.IsCaughtUp && (c.isEstablished() || c.follower.isLeaderEstablished) && !state.IsLeaderUnreachable &&
		state.CommittedView.PermitsReads(c.incarnation) && state.LatestView.PermitsReads(c.incarnation) && !c.isImpaired()
	return state
}

// Statistics describe the elections since the process started.
type Statistics struct {
	// ElectionCount counts the elections that this process started, and LeaderChangeCount the terms in
	// which it had a leader.
	ElectionCount, LeaderChangeCount uint64
	// SuspicionTimeout is the silence after which this process would now probe for a new leader.
	SuspicionTimeout time.Duration
}

// Statistics returns the current statistics of c.
func (c *Core) Statistics() Statistics {
	statistics := c.statistics
	statistics.SuspicionTimeout = c.computeSuspicionTimeout()
	return statistics
}

// recordLeader notes that the current term has a leader.
func (c *Core) recordLeader() {
	if c.leaderTerm != c.hardState.Term {
		c.statistics.LeaderChangeCount++
	}
	c.leaderTerm, c.voteCount = c.hardState.Term, 0
}

func (c *Core) findLeader() *membership.Process {
	if c.role == roleLeader {
		return c.self
	}
	return c.follower.leader
}

func (c *Core) isMajorityLagging() bool {
	laggingCount := 0
	for _, peer := range c.leadership.peers {
		if peer.isVoter && peer.lag.isOverdue(c.now, c.config.applyLagLimit()) && c.isResponsive(peer) {
			laggingCount++
		}
	}
	return laggingCount > 0 && laggingCount >= c.log.latestView().Members.QuorumSize()
}

// hasSpareVoter reports whether a quorum of voters would remain after one more failure.
func (c *Core) hasSpareVoter() bool {
	responsiveCount := 0
	for _, peer := range c.leadership.peers {
		if peer.isVoter && (peer == c.leadership.self || c.isResponsive(peer)) {
			responsiveCount++
		}
	}
	return responsiveCount > c.log.latestView().Members.QuorumSize()
}

func (c *Core) shouldThrottle() bool {
	return c.isMajorityLagging() || c.isSlotHolderFallingBehind() && !c.hasSpareVoter()
}

func (c *Core) isSlotHolderFallingBehind() bool {
	return slices.ContainsFunc(c.leadership.peers, func(peer *progress) bool {
		return peer.trend.isFallingBehind && peer.isReplicated && c.log.latestView().HasSlot(peer.process.NodeID)
	})
}

// Diagnosis holds what a process knows about why it has no leader or cannot serve.
type Diagnosis struct {
	IsDatabaseUsable, CanBootstrap, CanInitiateBootstrap, IsLogOld bool
	// Answers are the replies to a recent probe, the process's own first. There are none until the
	// peers have had time to reply.
	Answers []Answer
	// MissingJoinAddresses have not answered as empty processes with the same bootstrap list.
	MissingJoinAddresses []string
	// ForeignProcess is the last peer that had the same cluster name but another cluster ID, or nil.
	ForeignProcess *membership.Process
	// DivergedNodeID is that of the last peer whose log contradicted this one since a leader was established.
	DivergedNodeID membership.NodeID
}

// Diagnosis returns the current diagnosis of c.
func (c *Core) Diagnosis() Diagnosis {
	return Diagnosis{
		IsDatabaseUsable: c.isDatabaseUsable, CanBootstrap: c.canBootstrap(), CanInitiateBootstrap: c.canInitiateBootstrap(),
		Answers: slices.Clone(c.settledAnswers),
		MissingJoinAddresses: slices.DeleteFunc(slices.Clone(c.config.Join), func(address string) bool {
			return c.findJoinProcess(address) != nil
		}),
		ForeignProcess: c.foreignProcess, DivergedNodeID: c.divergedNodeID, IsLogOld: c.getLogAge() == LogAgeOld,
	}
}
