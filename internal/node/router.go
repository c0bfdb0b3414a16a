package node

import (
	"context"
	"errors"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

const (
	// holdElectionTimeouts is how long a request waits for a serving leader, in election timeouts.
	holdElectionTimeouts = 6
	// A held request tries again at each state change, and after a delay that doubles between
	// these bounds for the changes that only the leader sees.
	minRetryDelay = time.Millisecond
	maxRetryDelay = 50 * time.Millisecond
	// maxUnknownOutcomeCount allows for the failure of every connection to one leader. A request
	// whose own result is an unknown outcome ends after as many attempts.
	maxUnknownOutcomeCount = forwardConnectionCount + 2
	// maxLostLeaderCount bounds the leaders that may leave one request unanswered, because the request
	// may be what ends their processes.
	maxLostLeaderCount = 2
)

var (
	errNoLeader  = query.NewError(query.ClassUnavailable, "not executed: the node has no contact with a leader; `quorate status` says why")
	errNotMember = query.NewError(query.ClassUnavailable,
		"not executed: this process is not a caught-up member of the cluster; use another node")
	errNeedsLogin = query.NewError(query.ClassUnavailable, "not executed: the users changed while the request waited; connect again")
	errTimedOut   = query.NewError(query.ClassCanceled, "statement canceled: its timeout expired while it waited for a leader")
	errStopped    = query.NewError(query.ClassUnavailable, "not executed: the node has stopped; use another node")
)

// router takes each request to the node that executes it.
type router struct {
	node *Node
	// origin is the peer that forwarded the requests, or nil for this node's own clients. A
	// forwarded request is never forwarded again.
	origin *membership.Process
}

// attempt runs a request once: leader is nil if this node leads. It
// reports whether the request may run again after an error of query.ClassUnavailable.
type attempt func(state *replicator.State, leader *forward.Client) (isRetryable bool, err error)

// route is retryAttempt for a request that only the leader executes.
func (r *router) route(ctx context.Context, run attempt) error {
	return r.retryAttempt(ctx, func(state *replicator.State, leader *forward.Client) (bool, error) {
		if leader != nil && r.node.isForwardingFailed() {
			return false, errLeaderUnreachable
		}
		return run(state, leader)
	})
}

// retryAttempt repeats run until it has an answer, and thereby holds the request through an election.
func (r *router) retryAttempt(ctx context.Context, run attempt) error {
	var deadline time.Time
	var heldUsersDigest uint64 // The digest of the users when the first attempt failed.
	var lostLeader *forward.Client
	lostLeaderCount := 0
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		release, state := r.node.heldRequests.getRelease(), r.node.replicator.State()
		leader, isRetryable, err := r.findLeader(state)
		if err == nil {
			// The client may have authenticated against the users of an empty or outdated database.
			if !deadline.IsZero() && heldUsersDigest != r.node.users.ComputeDigest() {
				return errNeedsLogin
			}
			isRetryable, err = run(state, leader)
		}
		if err == nil || !isRetryable || query.GetClass(err) != query.ClassUnavailable {
			return err
		}
		if _, isUnanswered := errors.AsType[forward.UnansweredError](err); isUnanswered && leader != lostLeader {
			if lostLeader, lostLeaderCount = leader, lostLeaderCount+1; lostLeaderCount == maxLostLeaderCount {
				return err
			}
		}
		if now := time.Now(); deadline.IsZero() {
			deadline, heldUsersDigest = now.Add(holdElectionTimeouts*r.node.config.ElectionTimeout), r.node.users.ComputeDigest()
		} else if now.After(deadline) {
			return err
		}
		if cause := r.node.heldRequests.waitForRelease(ctx, release, delay); cause != nil {
			if errors.Is(context.Cause(ctx), errTimedOut) {
				return errTimedOut
			}
			return query.NewError(query.ClassUnavailable, "%v (%v)", err, cause)
		}
		if r.node.replicator.State() != state {
			delay = minRetryDelay / 2 // The new leader's writer follows the state change within moments.
		}
	}
}

// applyStatementTimeout makes the timeout of request's statements also end its waits for a leader, a
// quorum and the writer. A batched statement has that timeout for each batch instead.
func (r *router) applyStatementTimeout(ctx context.Context, request *query.Request) (context.Context, context.CancelFunc) {
	timeout := request.StatementTimeout * time.Duration(len(request.Statements))
	if timeout <= 0 || request.Batched || r.origin != nil {
		return ctx, func() {}
	}
	return context.WithTimeoutCause(ctx, timeout, errTimedOut)
}

// routeIdempotent is route for a request that may also run again after an unknown outcome. Unless
// a later attempt succeeds, the outcome stays unknown.
func (r *router) routeIdempotent(ctx context.Context, run attempt) error {
	var unknownOutcome error
	unknownCount := 0
	err := r.route(ctx, func(state *replicator.State, leader *forward.Client) (bool, error) {
		isRetryable, err := run(state, leader)
		if err == nil || !isRetryable || query.GetClass(err) != query.ClassOutcomeUnknown {
			return isRetryable, err
		}
		unknownOutcome = err
		unknownCount++
		return r.origin == nil && unknownCount < maxUnknownOutcomeCount, errors.Join(errNoLeader, err)
	})
	if err != nil && unknownOutcome != nil {
		return unknownOutcome
	}
	return err
}

// findLeader returns the client of a remote leader, or nil if this node leads.
func (r *router) findLeader(state *replicator.State) (leader *forward.Client, isRetryable bool, err error) {
	switch {
	case r.node.isStopped.Load():
		return nil, false, errStopped
	case r.origin != nil && !state.IsLeader:
		return nil, false, replicator.ErrNotServing
	case r.origin != nil && !state.LatestView.HasIncarnation(r.origin.Incarnation()):
		return nil, false, errNotMember
	case state.IsLeader && r.origin == nil && !r.node.hasCurrentUsers(state):
		return nil, true, replicator.ErrNotServing
	case state.IsLeader:
		return nil, true, nil
	case state.MemberStatus == raft.MemberStatusDuplicate || state.MemberStatus == raft.MemberStatusRemoved:
		return nil, false, errNotMember
	case !r.node.mayHoldRequests(state) && (state.Leader == nil || !state.IsMember || !r.node.hasCurrentUsers(state)):
		return nil, false, errNotMember
	case state.IsLeaderUnreachable && (state.ForwardingTarget == nil || r.node.isForwardingFailed()):
		return nil, false, errLeaderUnreachable
	case state.ForwardingTarget == nil:
		return nil, true, errNoLeader
	case !state.IsMember || !r.node.hasCurrentUsers(state):
		return nil, r.node.machine.GetSnapshotProgress() == nil, errNotMember
	}
	if link := r.node.leaderLink.Load(); link.leadsTo(state.ForwardingTarget) {
		return link.client, true, nil
	}
	return nil, true, errNoLeader
}

// mayHoldRequests reports whether the node can expect to serve once a leader is elected. Any other
// process refuses at once, or else the connections of a client's pool would accumulate on it.
func (n *Node) mayHoldRequests(state *replicator.State) bool {
	return len(n.config.Join) == 0 || state.LatestView.Members.HasVoter(n.self.Incarnation())
}

// checkTerm returns an error unless the node leads term.
func (n *Node) checkTerm(term raft.Term) error {
	if state := n.replicator.State(); !state.IsLeader || state.Term != term {
		return replicator.ErrNotServing
	}
	return nil
}
