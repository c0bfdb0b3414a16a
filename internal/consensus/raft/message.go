package raft

import (
	"time"

	"quorate/internal/consensus/membership"
)

// MessageKind says which fields of a Message are set. The constants are part of the wire format.
type MessageKind uint8

// The message kinds.
const (
	// MessageProbe announces a process that has no leader and asks for a pre-vote.
	MessageProbe MessageKind = iota
	MessageProbeReply
	MessageVote
	MessageVoteReply
	// MessageAppend carries entries. Without entries it tests whether the log contains Previous.
	MessageAppend
	// MessageHeartbeat starts a round.
	MessageHeartbeat
	// MessageAcknowledge answers an append or a heartbeat with the follower's progress.
	MessageAcknowledge
	// MessageReject refuses the append at Previous.
	MessageReject
	// MessageTransfer tells the recipient to start an election at once, unless it is an invitation.
	MessageTransfer
	// MessageFetch asks a process that cannot lead for its entries after Previous.Index.
	MessageFetch
	MessageFetchReply
	// MessageDeparture announces a graceful stop and asks for the recipient's witness ID.
	MessageDeparture
	MessageDepartureReply
	// MessageRedeem asks for the grant of a shutdown record whose log ends at Last.
	MessageRedeem
	MessageRedeemReply
	// MessageReadRequest asks the leader for a read index.
	MessageReadRequest
	MessageReadReply
	// MessageTermRequest asks a voter for its term on behalf of a read request. Release 0.4.0 added it.
	MessageTermRequest
	MessageTermReply
	// MessageHealth asks for an immediate reply with its Round, and describes its sender. It needs cluster version 6.
	MessageHealth
	MessageHealthReply
	// MessageFence tells a member that an operator has replaced its cluster. Release 0.6.0 added it.
	MessageFence
	messageKindCount
)

// IsHealth reports whether messages of kind k have Message.Health.
func (k MessageKind) IsHealth() bool { return k == MessageHealth || k == MessageHealthReply }

// IsEscrow reports whether messages of kind k have Message.Escrow.
func (k MessageKind) IsEscrow() bool { return k >= MessageDeparture && k <= MessageRedeemReply }

// isForAnyIncarnation reports whether messages of kind k go to whichever process has an address.
func (k MessageKind) isForAnyIncarnation() bool {
	return k == MessageProbe || k == MessageVote || k == MessageDeparture || k == MessageRedeem
}

// MemberStatus is the leader's classification of the recipient of a heartbeat.
type MemberStatus uint8

// The member statuses. The constants are part of the wire format.
const (
	MemberStatusJoining   MemberStatus = iota // No row names the process yet.
	MemberStatusListed                        // A row names the process.
	MemberStatusDuplicate                     // Another live process holds the row of its node ID.
	MemberStatusRemoved                       // Its node ID was removed.
	MemberStatusDiverged                      // Its log belongs to a diverged copy of the cluster. Only a sender of ViewDigest gets it.
)

// IsExcluded reports whether the process can neither vote nor serve until an operator acts.
func (s MemberStatus) IsExcluded() bool { return s >= MemberStatusDuplicate }

// Round numbers the heartbeats and probes of one process.
type Round uint64

// ReadNumber numbers the read requests of one process.
type ReadNumber uint64

// Position identifies a log entry.
type Position struct {
	Index Index
	Term  Term
}

// IsNewerThan reports whether a log that ends at p is more up to date than one that ends at other.
func (p Position) IsNewerThan(other Position) bool {
	return p.Term > other.Term || p.Term == other.Term && p.Index > other.Index
}

// Message is one peer message. Its slices are immutable.
type Message struct {
	// From is not encoded. The transport sets it from the connection's handshake.
	From *membership.Process
	// To is the only incarnation that may act on the message. It is zero if any may.
	To membership.Incarnation
	// ClusterID is that of the sender's log, or zero. It is tentative unless IsClusterCommitted.
	ClusterID membership.ClusterID
	Term      Term

	// Round and SentAt, a reading of the requester's clock, are echoed by replies.
	Round  Round
	SentAt time.Duration
	// ReadNumber identifies a read request. Its reply echoes it, and has ReadIndex if IsGranted.
	ReadNumber ReadNumber
	ReadIndex  Index
	// QuorumViewIndex, in a read request, names a view whose quorum the sender asks for its term. A reply
	// that echoes it is valid only with the answers of that quorum.
	QuorumViewIndex Index

	// Previous is the entry before the sent, requested or rejected entries, and Last the end of the sender's log.
	Previous, Last Position
	// Acknowledged, in a heartbeat, is the last entry that the recipient acknowledged.
	Acknowledged Position
	// Retry, in a rejection, is the newest entry that may match.
	Retry   Position
	Entries []Entry
	Commit  Index
	// Retain, in a heartbeat, is the index after which some member still needs the log.
	Retain Index
	// Received, Match, Applied and Checkpoint say how much of the leader's log the sender of an
	// acknowledgement has in memory, on disk, in its database and in its checkpoint.
	Received, Match, Applied, Checkpoint Index

	// MinSnapshotIndex, in a heartbeat, asks the recipient to install a snapshot from one of SnapshotSources.
	MinSnapshotIndex Index
	SnapshotSources  []string
	// StalledLeaders, in a transfer, are the peer addresses of the leaders that recently resigned for a
	// stall. ResignationCount counts the resignations since a leader last committed at normal speed.
	StalledLeaders   []string
	ResignationCount uint64
	// Referrals are further peer addresses that the recipient of a reply should ask.
	Referrals []string
	// LeaderIncarnation, in a probe reply with HasLeader, is that leader's incarnation as two big-endian halves.
	LeaderIncarnation [2]uint64
	// Route is the address to which a probe was sent. The reply echoes it.
	Route string
	// BootstrapDigest, in a probe reply, identifies the bootstrap list of an empty process.
	BootstrapDigest uint64
	// SilenceMilliseconds, in a heartbeat, is the age of the newest heartbeat that the recipient answered.
	SilenceMilliseconds uint64
	// Standby, in a heartbeat, describes one standby. Releases before 0.5.0 ignore it and send zero.
	Standby StandbyReport
	// MaxClusterVersion, in a vote reply, is Config.MaxClusterVersion. Releases before 0.5.0 ignore it and send 0.
	MaxClusterVersion uint64
	// ViewDigest identifies the sender's view: at the higher of Received and Commit in an acknowledgement, and at
	// Previous in a fetch reply or a probe, whose Previous is the last committed entry. Releases before 0.5.0 ignore it and send 0.
	ViewDigest uint64
	Escrow     *EscrowFields
	Health     *HealthFields
	Fence      *membership.Fence
	History    HistoryFields
	// Counter is set in a health message and an append, and Echo in the kinds that carriesEcho selects.
	Counter, Echo PairCounter

	Kind               MessageKind
	MemberStatus       MemberStatus
	IsClusterCommitted bool
	// IsGranted grants a pre-vote, a vote or a read.
	IsGranted bool
	// CannotLead says that no process should wait for the sender of a probe or probe reply to campaign.
	CannotLead bool
	// HasLeader says that the sender of a probe reply leads, or follows a leader that it does not suspect.
	HasLeader bool
	// IsDatabaseUnusable describes the sender of an acknowledgement.
	IsDatabaseUnusable bool
	// IsInvitation, in an append or a transfer, invites the recipient to probe, so that the leader is
	// replaced only if a quorum can do without it.
	IsInvitation bool
	// TestsBulkChannel sends a probe the way that the sender's appends would go. It is not encoded.
	TestsBulkChannel bool
	// IsLeaderImpaired, in a transfer, asks the recipient to check first that it reaches a quorum without
	// the sender. Release 0.3.0 ignores it.
	IsLeaderImpaired bool
	// IsEstablished says that the sender leads, and that an exact quorum holds a commit of its term.
	IsEstablished bool
	// HasResolvedStalls, in a heartbeat, says that the leader has committed at normal speed after
	// earlier leaders stalled.
	HasResolvedStalls bool
}

// IsBulk reports whether m travels on the bulk channel. An append without entries does too, because
// it must not overtake the appends whose arrival it tests. A health message measures the channel.
func (m *Message) IsBulk() bool {
	return m.Kind == MessageAppend || m.Kind == MessageFetchReply || m.TestsBulkChannel || m.Kind.IsHealth()
}

// Envelope is an outgoing message and the peer address of its recipient.
type Envelope struct {
	Address string
	Message Message
}
