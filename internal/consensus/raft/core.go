package raft

import (
	"errors"
	"fmt"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

var (
	// ErrNotServing says that a request was not executed because this process is not a serving leader.
	ErrNotServing = errors.New("this node is not the serving leader")
	// ErrRolledBack says that the log lacks an entry that this incarnation acknowledged.
	ErrRolledBack = errors.New("the log was rolled back")
)

type role uint8

const (
	roleFollower role = iota
	roleProber
	roleCandidate
	roleLeader
)

// Core is the consensus state of one process. One goroutine feeds it ticks, messages and reports,
// and then collects its writes, messages and committed entries.
type Core struct {
	config      Config
	self        *membership.Process
	incarnation membership.Incarnation
	// now is a monotonic clock that stands still while the process is paused. It starts well above
	// zero, so a zero timestamp has always expired.
	now      time.Duration
	wallTime time.Time
	err      error

	hardState        HardState
	log              entryLog
	outbox           outbox
	isDatabaseUsable bool
	// checkpointIndex is the index of the snapshot that this process would send.
	checkpointIndex Index

	role role
	// round only grows. It starts at a random value so that a late reply to an earlier run of the
	// same incarnation matches no probe.
	round Round
	// electionDeadline is when a process without a leader starts its next probe.
	electionDeadline time.Duration
	votedAt          time.Duration
	// voteCount counts the votes that this process has cast since it had a leader, in leaderTerm.
	voteCount  int
	leaderTerm Term
	// roster is fixed for the term by a cold candidate, and nil once exact quorums suffice.
	roster membership.Roster

	follower     followerState
	campaign     campaign
	leadership   leadership
	contacts     contactList
	refusedProbe *refusedProbe
	// Endpoint.Withdraw sets isWithdrawn and isReadOnly.
	isWithdrawn, isReadOnly bool

	// The following fields outlive a leader change.
	memberStatus   MemberStatus
	divergedNodeID membership.NodeID
	lag            lagTracker
	reads          readState
	stalls         stallState
	detector       failureDetector
	absences       absenceState
	statistics     Statistics
	contactFailure contactFailure
	reportedLeader reportedLeader
	// successionOrder is the argument of SetSuccessionOrder.
	successionOrder []membership.Incarnation
	// retainIndex is the last Message.Retain from a leader.
	retainIndex Index
	// settledAnswers are those of the last probe that outlasted its window since there was a leader.
	settledAnswers []Answer
	// disconnectedLeader is the last leader if its connection was reset and none has followed it.
	disconnectedLeader membership.Incarnation
	// foreignProcess is the last sender that belonged to another cluster.
	foreignProcess *membership.Process

	safeguards safeguards

	isBootstrapSuspended bool
	requiredCommit       Position
	// bootstrapDeadline is when the last RequestBootstrap expires.
	bootstrapDeadline time.Duration
}

// NewCore returns the Core of a process that has just started.
func NewCore(config Config) (*Core, error) {
	config.applyDefaults()
	log, err := restoreLog(config.Restored, config.Log, config.MaxTailBytes)
	if err != nil {
		return nil, fmt.Errorf("restore log: %w", err)
	}
	if err := config.validateAgainstView(log.latestView()); err != nil {
		return nil, err
	}
	if mutation.IsEnabled(mutation.ForgetVoteAtStart) {
		config.Restored.HardState.VotedFor = membership.Incarnation{}
	}
	return &Core{
		config: config, self: config.Self, incarnation: config.Self.Incarnation(), now: time.Hour, wallTime: config.Now,
		hardState: config.Restored.HardState, log: log, isDatabaseUsable: true, round: Round(config.Random.Uint32()),
		reads: newReadState(&config), absences: absenceState{startedAt: map[membership.Incarnation]time.Duration{}},
		safeguards: safeguards{counters: loadCounterTable(config.Counters)},
	}, nil
}

// Err returns the error that stopped c, or nil. A stopped Core sends and writes nothing.
func (c *Core) Err() error { return c.err }

func (c *Core) stopWithError(err error) {
	c.err = err
	c.becomeFollower()
}

// Tick advances the clock to now. A gap longer than the heartbeat interval is a local pause, and
// does not count as silence of the peers.
func (c *Core) Tick(now time.Time) {
	elapsed := min(max(now.Sub(c.wallTime), 0), c.config.HeartbeatInterval)
	c.now += elapsed
	c.observeTick(now.Sub(c.wallTime))
	c.wallTime = now
	c.observeLocalStalls()
	c.observeApplyLag()
	c.tickQuorumReads()
	c.monitorLeader()
	switch {
	case c.err != nil || c.isWithdrawn:
	case c.role == roleLeader:
		c.tickLeader()
	case c.findTrustedLeader() == nil:
		c.advanceCampaign(elapsed)
	}
}

// advanceCampaign runs on a process without a trusted leader. elapsed is the advance of its clock.
func (c *Core) advanceCampaign(elapsed time.Duration) {
	c.answerRefusedProbe()
	switch {
	case !c.outbox.isHardStateDurable():
		// No message leaves, so no answer is overdue.
		c.electionDeadline += elapsed
	case c.now >= c.electionDeadline:
		c.startProbe()
	case c.role == roleProber:
		c.evaluateProbe()
	}
}

// Step processes message. It keeps the entries' data, but not message itself.
func (c *Core) Step(message *Message) {
	if c.err != nil || !c.admitMessage(message) {
		return
	}
	if c.isWithdrawn {
		c.addContact(message.From.Addresses.Peer, true)
		return
	}
	if message.Kind == MessageTermReply && mutation.IsEnabled(mutation.IgnoreLaterTermInReply) {
		message.Term = c.hardState.Term
	}
	if message.Term > c.hardState.Term && message.Kind != MessageProbe {
		c.enterTerm(message.Term)
		if message.Kind == MessageVote && c.role == roleProber {
			// The pre-votes so far precede that election, and would depose its winner.
			c.startProbe()
		}
	}
	c.observeSender(message.From)
	if mutation.IsEnabled(mutation.CountVotesByNodeID) && (message.Kind == MessageProbeReply || message.Kind == MessageVoteReply) ||
		mutation.IsEnabled(mutation.CountMatchesByNodeID) && message.Match > 0 {
		c.attributeToRow(message)
	}
	switch message.Kind {
	case MessageProbe:
		c.handleProbe(message)
	case MessageProbeReply:
		c.handleProbeReply(message)
	case MessageVote:
		c.handleVote(message)
	case MessageVoteReply:
		c.handleVoteReply(message)
	case MessageAppend, MessageHeartbeat, MessageTransfer, MessageReadReply:
		c.handleLeaderMessage(message)
	case MessageReadRequest:
		c.handleReadRequest(message)
	case MessageTermRequest:
		c.sendTo(message.From, Message{Kind: MessageTermReply, ReadNumber: message.ReadNumber})
	case MessageTermReply:
		c.handleTermReply(message)
	case MessageAcknowledge, MessageReject:
		c.handleFollowerMessage(message)
	case MessageFetch:
		c.handleFetch(message)
	case MessageFetchReply:
		c.handleFetchReply(message)
	}
}

// attributeToRow credits message to whichever incarnation has the sender's row. Only mutations call it.
func (c *Core) attributeToRow(message *Message) {
	if member := c.log.latestView().Members.FindMember(message.From.NodeID); member != nil {
		message.From = &membership.Process{
			NodeID: member.NodeID, Lineage: membership.Lineage{member.Incarnation}, Addresses: message.From.Addresses,
		}
	}
}

// ReportDisconnect tells c that a connection to process was reset.
func (c *Core) ReportDisconnect(process *membership.Process) {
	if c.isFollowing(process) {
		c.abandonLeader()
		c.disconnectedLeader = process.Incarnation()
		c.advanceCampaign(0)
	}
	if peer := c.leadership.findPeer(process.Incarnation()); peer != nil && peer != c.leadership.self {
		peer.disconnectedAt = c.now
	}
}

// admitMessage reports whether message is meant for this cluster and this incarnation.
func (c *Core) admitMessage(message *Message) bool {
	if c.interceptFence(message) {
		return false
	}
	// A process that holds only an abandoned bootstrap may join and stand in, but not campaign or lead.
	isJoinOrConsent := message.Kind == MessageProbe || message.Kind == MessageProbeReply || message.Kind == MessageVoteReply ||
		message.Kind == MessageRedeemReply
	if c.isForeignCluster(message.ClusterID) && (message.IsClusterCommitted || !isJoinOrConsent) &&
		!mutation.IsEnabled(mutation.SkipClusterCheck) {
		c.foreignProcess = message.From
		if message.Kind == MessageProbe {
			// The sender drops this reply too, but can then report the conflict.
			c.sendTo(message.From, Message{Kind: MessageProbeReply})
		}
		return false
	}
	if message.To != c.incarnation && !message.Kind.isForAnyIncarnation() && !mutation.IsEnabled(mutation.SkipRecipientCheck) &&
		(message.Kind != MessageTermRequest || !mutation.IsEnabled(mutation.CountTermsByNodeID)) {
		// The sender knows an earlier process at this address, so it is worth probing.
		c.addContact(message.From.Addresses.Peer, true)
		return false
	}
	return c.reviewCounters(message)
}

func (c *Core) isClusterCommitted() bool { return c.hardState.ClusterID != membership.ClusterID{} }

func (c *Core) isForeignCluster(clusterID membership.ClusterID) bool {
	return c.isClusterCommitted() && clusterID != c.hardState.ClusterID && clusterID != membership.ClusterID{}
}

// adoptClusterID records that the first view of clusterID has committed.
func (c *Core) adoptClusterID(clusterID membership.ClusterID) {
	if c.isClusterCommitted() {
		return
	}
	if view := c.log.latestView(); view.Index > 0 && view.ClusterID != clusterID {
		// The log holds only an abandoned bootstrap.
		c.log.resetToBase(Base{}, &membership.View{})
	}
	c.hardState.ClusterID = clusterID
	c.persistHardState()
}

func (c *Core) persistHardState() {
	c.outbox.requiredSequence = c.log.writes.addHardState(c.hardState)
}

// enterTerm moves to a higher term. A probe is independent of the term, so it continues.
func (c *Core) enterTerm(term Term) {
	c.hardState.Term, c.hardState.VotedFor = term, membership.Incarnation{}
	c.persistHardState()
	if c.role != roleProber {
		c.becomeFollower()
	}
	c.follower = followerState{}
}

// becomeFollower makes c a follower without a leader.
func (c *Core) becomeFollower() {
	if c.findTrustedLeader() != nil {
		c.resetElectionDeadline()
	}
	c.stopCampaign()
	c.follower, c.leadership = followerState{}, leadership{}
}

func (c *Core) resetElectionDeadline() {
	timeout := c.config.ElectionTimeout
	c.electionDeadline = c.now + timeout + time.Duration(c.config.Random.Int64N(int64(timeout/2)))
}
