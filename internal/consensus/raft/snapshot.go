package raft

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/platform/mutation"
)

// maxApplyLag is the lag at which a follower that is not gaining skips entries. It exceeds the usual
// age of a checkpoint plus the duration of a transfer, below which a snapshot would increase the lag.
const maxApplyLag = 30 * time.Second

var (
	// ErrSnapshotTooOld is wrapped when the log no longer holds the entries that follow a snapshot.
	ErrSnapshotTooOld = errors.New("the snapshot is older than the log")
	// ErrForeignSnapshot is wrapped when a snapshot comes from another history than the log.
	ErrForeignSnapshot = errors.New("the snapshot belongs to another cluster")
)

// SnapshotNeed asks the node to fetch a snapshot and pass it to InstallSnapshot.
type SnapshotNeed struct {
	// MinIndex is the lowest useful snapshot index.
	MinIndex Index
	// Sources are peer addresses in order of preference. The leader's is last.
	Sources []string
}

// SnapshotNeed returns the snapshot that the leader requests, or that an unusable or slow database requires.
func (c *Core) SnapshotNeed() (SnapshotNeed, bool) {
	if need := c.follower.snapshotNeed; need.MinIndex > c.log.commit {
		return need, true
	}
	need, leader := SnapshotNeed{}, c.follower.leader
	switch {
	case !c.isDatabaseUsable:
		need.MinIndex = max(c.log.base.Index, c.getLastUnreadableIndex(), 1)
	case c.isApplyTooSlow():
		// A periodic checkpoint usually covers half of the backlog, so the source need not force one.
		need.MinIndex = c.log.commit - (c.log.commit-c.log.applied)/2
	default:
		return need, false
	}
	for _, member := range c.log.latestView().Members {
		if member.Role == membership.RoleVoter && member.NodeID != c.self.NodeID && (leader == nil || member.NodeID != leader.NodeID) {
			need.Sources = append(need.Sources, member.Addresses.Peer)
		}
	}
	if leader != nil {
		need.Sources = append(need.Sources, leader.Addresses.Peer)
	}
	return need, true
}

// isApplyTooSlow reports whether a follower's backlog of committed entries is long, old and growing.
func (c *Core) isApplyTooSlow() bool {
	return c.follower.applyTrend.isGapGrowing && c.log.applied+c.config.SnapshotLag < c.log.commit && c.lag.isOverdue(c.now, maxApplyLag)
}

// listSnapshotSources puts the newest checkpoint first, because it leaves the fewest entries to replay.
func (c *Core) listSnapshotSources(minIndex Index) []string {
	followers := slices.Clone(c.leadership.peers[1:])
	slices.SortStableFunc(followers, func(a, b *progress) int { return cmp.Compare(b.checkpointIndex, a.checkpointIndex) })
	var sources []string
	for _, peer := range followers {
		if peer.isReplicated && peer.applied >= minIndex && c.isCaughtUp(peer) {
			sources = append(sources, peer.process.Addresses.Peer)
		}
	}
	return append(sources, c.self.Addresses.Peer)
}

func (c *Core) decodeSnapshotView(base Base) (*membership.View, error) {
	if base.Index < c.log.base.Index {
		return nil, fmt.Errorf("%w: its index is %d and the log starts after %d", ErrSnapshotTooOld, base.Index, c.log.base.Index)
	}
	view, err := membership.DecodeView(base.View)
	switch {
	case err != nil:
		return nil, fmt.Errorf("snapshot at index %d: %w", base.Index, err)
	case Index(view.Index) > base.Index || view.Index == 0:
		return nil, fmt.Errorf("snapshot at index %d: %w: it names index %d", base.Index, membership.ErrInvalidView, view.Index)
	case c.isForeignCluster(view.ClusterID):
		return nil, fmt.Errorf("%w: its cluster ID is %s, expected %s", ErrForeignSnapshot, view.ClusterID, c.hardState.ClusterID)
	case base.Index <= c.log.commit && c.log.getPosition(base.Index).Term != base.Term:
		return nil, fmt.Errorf("%w: its term at committed index %d is %d, expected %d",
			ErrForeignSnapshot, base.Index, base.Term, c.log.getPosition(base.Index).Term)
	}
	return view, c.config.validateAgainstView(view)
}

// CheckSnapshot returns the error that InstallSnapshot would return for base. Unless the leader has chosen the sources, it also
// refuses another timeline than the log's: any disk can be at the address of a voter.
func (c *Core) CheckSnapshot(base Base) error {
	view, err := c.decodeSnapshotView(base)
	if err != nil || c.follower.snapshotNeed.MinIndex > c.log.commit || mutation.IsEnabled(mutation.RepairFromAnyTimeline) {
		return err
	}
	ownView := c.log.committedView()
	own, offered := ownView.GetTimeline(), view.GetTimeline()
	if Index(own.StartIndex) <= base.Index && view.LacksTimeline(own) || Index(offered.StartIndex) <= c.log.commit && ownView.LacksTimeline(offered) {
		return fmt.Errorf("%w: it comes from a diverged copy with timeline %x, and the log has timeline %x", ErrForeignSnapshot, offered.ID, own.ID)
	}
	return nil
}

// BeginSnapshot tells c that the snapshot being received will be at base, and returns the error that
// InstallSnapshot would return. A learner that lacks base restarts its log after it, so that it receives
// entries during the transfer and needs no second snapshot, however short the leader's log is. Its
// database is then unusable. A voter keeps its log and database, with which it may have to lead.
func (c *Core) BeginSnapshot(base Base) error {
	view, err := c.decodeSnapshotView(base)
	if err != nil || base.Index <= c.log.last.Index || c.follower.leader == nil {
		return err
	}
	for member := range view.AllRows {
		if member.Role == membership.RoleVoter && c.self.IsIntact(member) {
			return nil
		}
	}
	c.SetDatabaseUsable(false)
	return c.InstallSnapshot(base)
}

// InstallSnapshot tells c that the database now holds the committed state at base. The log is kept
// if it contains that entry, and otherwise restarts after it. TakeCommitted continues after base.
func (c *Core) InstallSnapshot(base Base) error {
	view, err := c.decodeSnapshotView(base)
	if err != nil {
		return err
	}
	// The snapshot discards the uncommitted changes on which this term's next ones would have to build.
	if c.role == roleLeader && c.log.getPosition(c.log.applied).Term == c.hardState.Term {
		c.resignLeadership()
	}
	position := Position{Index: base.Index, Term: base.Term}
	if !c.log.containsPosition(position) || c.log.latestView().ClusterID != view.ClusterID {
		if c.role != roleFollower {
			c.becomeFollower()
		}
		// The leader of the current term may hold an acknowledgement of a discarded entry after base.
		if base.Term > c.hardState.Term || c.log.last.Index > base.Index {
			c.enterTerm(max(base.Term, c.hardState.Term+1))
		}
		c.log.resetToBase(base, view)
	}
	c.adoptClusterID(view.ClusterID)
	c.commitThrough(base.Index)
	c.log.delivered, c.log.applied, c.checkpointIndex = base.Index, base.Index, base.Index
	c.follower.applyTrend = trendTracker{}
	c.follower.isAcknowledgementDue = c.follower.leader != nil
	return nil
}

// Compact discards the log up to at most index, which a durable checkpoint must cover. Unless
// force is set, it keeps the entries that any member still needs, reachable or not.
func (c *Core) Compact(index Index, force bool) {
	if c.role == roleLeader {
		c.retainIndex = c.computeRetainIndex()
	}
	if !force {
		index = min(index, c.retainIndex)
	}
	if index = min(index, c.log.applied, c.log.writes.durableIndex); index > c.log.base.Index {
		c.log.compactThrough(index)
	}
}

func (c *Core) computeRetainIndex() Index {
	index := c.log.commit
	for _, peer := range c.leadership.peers {
		if peer.isReplicated {
			index = min(index, peer.match)
		}
	}
	return index
}
