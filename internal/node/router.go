package node

import (
	"context"
	"errors"
	"time"

	"quorate/internal/forward"
	"quorate/internal/membership"
	"quorate/internal/query"
	"quorate/internal/raft"
	"quorate/internal/replicator"
)

const (
	// holdElectionTimeouts is how long a request waits for a serving leader, in election timeouts.
	holdElectionTimeouts = 6
	// A held request tries again at each state change, and after a delay that doubles between
	// these bounds for the changes that only the leader sees.
	minRetryDelay = 2 * time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
)

var (
	errNoLeader   = query.NewError(query.ClassUnavailable, "not executed: the node has no contact with a leader; `quorate status` says why")
	errNotMember  = query.NewError(query.ClassUnavailable, "not executed: this process is not a caught-up member of the cluster; use another node")
	errNeedsLogin = query.NewError(query.ClassUnavailable, "not executed: the cluster requires credentials; connect again")
)

// router takes each request to the leader.
type router struct {
	node *Node
	// origin is the peer that forwarded the requests, or nil for this node's own clients. A
	// forwarded request is never forwarded again.
	origin *membership.Process
}

// attempt runs a request once: on this node if leader is nil, and otherwise through leader. It
// reports whether the request may run again after an error of query.ClassUnavailable.
type attempt func(state *replicator.State, leader *forward.Client) (isRetryable bool, err error)

// route repeats run until it has an answer, and thereby holds the request through an election.
func (r *router) route(ctx context.Context, run attempt) error {
	var deadline time.Time
	knewUsers := true
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		state := r.node.replicator.State()
		leader, isRetryable, err := r.findLeader(state)
		if err == nil {
			// An empty node admitted the client before it knew the cluster's users.
			if !knewUsers && r.node.hasUsers() {
				return errNeedsLogin
			}
			isRetryable, err = run(state, leader)
		}
		if err == nil || !isRetryable || query.GetClass(err) != query.ClassUnavailable {
			return err
		}
		if now := time.Now(); deadline.IsZero() {
			deadline, knewUsers = now.Add(holdElectionTimeouts*r.node.config.ElectionTimeout), r.node.hasUsers()
		} else if now.After(deadline) {
			return err
		}
		select {
		case <-ctx.Done():
			return query.NewError(query.ClassUnavailable, "%v (%v)", err, ctx.Err())
		case <-state.Changed:
		case <-time.After(delay):
		}
	}
}

// findLeader returns the client of a remote leader, or nil if this node leads.
func (r *router) findLeader(state *replicator.State) (leader *forward.Client, isRetryable bool, err error) {
	switch {
	case r.origin != nil && !state.IsLeader:
		return nil, false, replicator.ErrNotServing
	case r.origin != nil && !state.LatestView.HasIncarnation(r.origin.Incarnation()):
		return nil, false, errNotMember
	case state.IsLeader:
		return nil, true, nil
	case state.Standing == raft.StandingDuplicate || state.Standing == raft.StandingRemoved:
		return nil, false, errNotMember
	case state.Leader == nil:
		return nil, true, errNoLeader
	case !state.MatchesRow || !state.IsCaughtUp && !state.LatestView.Members.HasVoter(r.node.self.Incarnation()):
		return nil, r.node.machine.GetSnapshotProgress() == nil, errNotMember
	}
	if link := r.node.leaderLink.Load(); link.leadsTo(state.Leader) {
		return link.client, true, nil
	}
	return nil, true, errNoLeader
}

// confirmRead returns nil if the latest version of the database is linearizable for a read that
// arrived before the call. The read need not wait for the commit index to be applied: a write is
// acknowledged, or visible to any read, only after the leader has published it.
func (n *Node) confirmRead(state *replicator.State) error {
	if !state.CanRead || n.machine.GetDamage() != nil {
		return replicator.ErrNotServing
	}
	return n.replicator.ConfirmLeadership(state.Term)
}

// checkTerm must follow the choice of a version to read. A deposed leader applies its successor's
// entries, and must not reveal one that the successor has not yet published.
func (n *Node) checkTerm(term raft.Term) error {
	if state := n.replicator.State(); !state.IsLeader || state.Term != term {
		return replicator.ErrNotServing
	}
	return nil
}

// classifyReadError turns a local failure, such as a corrupt page, into a refusal.
func classifyReadError(err error) error {
	if _, isClassified := errors.AsType[*query.Error](err); err == nil || isClassified {
		return err
	}
	return query.NewError(query.ClassUnavailable, "not executed: %v", err)
}
