package raft

import (
	"slices"
	"time"

	"quorate/internal/consensus/membership"
)

// maxInflightCount bounds the unacknowledged appends to one peer.
const maxInflightCount = 512

type replicationMode uint8

const (
	// modeSearch sends appends without entries until one finds the end of the common prefix.
	modeSearch replicationMode = iota
	// modeStream pipelines entries.
	modeStream
	// modeSnapshot waits for the peer to install a snapshot.
	modeSnapshot
)

// progress is what a leader knows about one incarnation during its term.
type progress struct {
	process     *membership.Process
	incarnation membership.Incarnation
	// isReplicated is set for the rows of the view and the roster. Other peers get only heartbeats.
	isReplicated bool
	// isVoter is set if either half of the view has the incarnation as a voter.
	isVoter bool

	// isUnconfirmed is set from the probe that introduced the peer until it answers a heartbeat sent
	// since then. The probe and any other reply may be late messages of a stopped process.
	isUnconfirmed bool
	hasAnswered   bool
	// isDiverged says that the last acknowledgement described a log that differs from the leader's, and was ignored.
	isDiverged bool
	// answeredAt is when the newest answered heartbeat was sent, so a late reply proves nothing
	// about the present. Until hasAnswered it is when the leader began to track the peer.
	answeredAt, disconnectedAt time.Duration
	round                      Round
	isDatabaseUnusable         bool
	checkpointIndex            Index
	readRequests               []readRequest

	mode replicationMode
	// Invariant: match < next.
	match, next, received, applied Index
	// advancedAt is the last time at which no append was known to be missing or overdue.
	advancedAt    time.Duration
	inflight      []inflightAppend
	inflightBytes int
	// hasSkippedLog limits a peer to one optional snapshot until it has caught up.
	hasSkippedLog bool
	replay        replayPlan

	lag   lagTracker
	trend trendTracker
	// delivery runs while the peer answers heartbeats but receives none of the entries that it lacks.
	delivery stallTimer
	// storage runs while the peer answers heartbeats but stores none of the entries that it lacks.
	storage stallTimer
	// behindAt is the last time at which the peer was not caught up.
	behindAt time.Duration
}

type inflightAppend struct {
	lastIndex Index
	byteCount int
}

func (p *progress) enterMode(mode replicationMode, next Index) {
	p.mode, p.next = mode, max(next, p.match+1)
	p.received = min(p.received, p.next-1)
	p.inflight, p.inflightBytes, p.replay = p.inflight[:0], 0, replayPlan{}
}

// releaseInflight forgets the appends that match covers.
func (p *progress) releaseInflight() {
	releasedCount := 0
	for ; releasedCount < len(p.inflight) && p.inflight[releasedCount].lastIndex <= p.match; releasedCount++ {
		p.inflightBytes -= p.inflight[releasedCount].byteCount
	}
	p.inflight = slices.Delete(p.inflight, 0, releasedCount)
}

// Peer is a leader's observation of one incarnation, which may be the leader's own.
type Peer struct {
	Process *membership.Process
	// IsResponsive says that the process answered a recent heartbeat and is still connected.
	IsResponsive bool
	// IsDisconnected says that it has answered no heartbeat since its connection was reset.
	IsDisconnected bool
	// IsCaughtUp says that it stores and applies entries within half an election timeout.
	IsCaughtUp bool
	// HasDatabase says that its database is usable and that the leader's log suffices to update it.
	HasDatabase                    bool
	NeedsSnapshot, IsFallingBehind bool
	Match, Applied                 Index
	Silence, Lag, CaughtUpFor      time.Duration
	// Absence is Silence, but for a standby it includes the silence toward earlier leaders.
	Absence time.Duration
	// IsStalled says that it answers, but has stored none of its missing entries for the stall timeout.
	IsStalled bool
}

// AppendPeers appends the leader's observations to buffer, its own first. A follower has none.
func (c *Core) AppendPeers(buffer []Peer) []Peer {
	for _, peer := range c.leadership.peers {
		buffer = append(buffer, Peer{
			Process: peer.process, IsResponsive: c.isResponsive(peer), IsDisconnected: peer.disconnectedAt >= peer.answeredAt,
			IsCaughtUp: c.isCaughtUp(peer), NeedsSnapshot: peer.mode == modeSnapshot, IsFallingBehind: peer.trend.isFallingBehind,
			HasDatabase: !peer.isDatabaseUnusable && peer.mode != modeSnapshot, Match: peer.match, Applied: peer.applied,
			Silence: c.now - peer.answeredAt, Lag: peer.lag.computeLag(c.now), CaughtUpFor: c.now - peer.behindAt,
			Absence: c.computeAbsence(peer), IsStalled: peer.storage.elapsed > c.config.stallTimeout(),
		})
	}
	return buffer
}

func (c *Core) isResponsive(peer *progress) bool {
	return peer.hasAnswered && !peer.isUnconfirmed &&
		peer.answeredAt > peer.disconnectedAt && c.now-peer.answeredAt <= c.config.lagLimit()
}

func (c *Core) isCaughtUp(peer *progress) bool {
	return peer == c.leadership.self || peer.mode == modeStream && !peer.isDatabaseUnusable &&
		c.isResponsive(peer) && peer.lag.isWithin(c.now, c.config.lagLimit())
}
