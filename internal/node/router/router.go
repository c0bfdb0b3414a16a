// Package router takes SQL requests and administrative calls to the node that executes them, and holds
// them through an election.
package router

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/node/statemachine"
	"quorate/internal/node/traffic"
	"quorate/internal/node/users"
	"quorate/internal/peer/forward"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
)

const (
	// ConnectionCount is the number of streams on which a node forwards small requests.
	ConnectionCount = 2
	// holdElectionTimeouts is how long a request waits for a serving leader, in election timeouts.
	holdElectionTimeouts = 6
	// MaxUnknownOutcomeCount allows for the failure of every connection to one leader. A request
	// whose own result is an unknown outcome ends after as many attempts.
	MaxUnknownOutcomeCount = ConnectionCount + 2
)

// The refusals of a request that was not executed.
var (
	errNoLeader  = query.NewError(query.ClassUnavailable, "not executed: the node has no contact with a leader; `quorate status` says why")
	ErrNotMember = query.NewError(query.ClassUnavailable,
		"not executed: this process is not a caught-up member of the cluster; use another node")
	ErrNeedsLogin = query.NewError(query.ClassUnavailable, "not executed: the users changed while the request waited; connect again")
	errTimedOut   = query.NewError(query.ClassCanceled, "statement canceled: its timeout expired while it waited for a leader")
	ErrStopped    = query.NewError(query.ClassUnavailable, "not executed: the node has stopped; use another node")
)

// Config holds the parts of a node that a Router uses.
type Config struct {
	Self       membership.Incarnation
	Replicator *replicator.Replicator
	Machine    *statemachine.Machine
	Users      *users.Store
	Traffic    *traffic.Meter
	// HasCurrentUsers reports whether the node may act for the clients that it has authenticated.
	HasCurrentUsers func(*replicator.State) bool
	IsStandalone    bool
	// ReportLifetime is the time without a report to the leader after which forwarding counts as failed.
	ElectionTimeout, ReportLifetime time.Duration
}

// member is the state that the routers of one node share.
type member struct {
	Config
	// BeginLockedWrite must be set before the node runs. See checkAdvisoryLocks.
	BeginLockedWrite func(holderID uint64) (endWrite func(), err error)

	handlers   map[string]callHandler
	isStopped  atomic.Bool
	leaderLink atomic.Pointer[leaderLink]
	// sampledCommit is a committed log index.
	sampledCommit atomic.Uint64
	contacts      contactHistory

	heldRequests heldRequests
	heldLocks    heldLockSet

	callResolveCommit LeaderCall[unconfirmedCommit, bool]
	callFindCommit    LeaderCall[unconfirmedCommit, commitStatus]
}

// Router is the service.Database that takes each request to the node that executes it.
type Router struct {
	*member
	// origin is the peer that forwarded the requests, or nil for this node's own clients. A
	// forwarded request is never forwarded again.
	origin *membership.Process
}

// New returns the Router of a node's own clients.
func New(config Config) *Router {
	r := &Router{member: &member{Config: config, handlers: map[string]callHandler{}}}
	r.callResolveCommit = RegisterLeaderMethod(r, "resolve-commit", Idempotent, r.resolveCommitLocally)
	r.callFindCommit = RegisterLeaderMethod(r, "find-commit-v1", Idempotent, r.findCommit)
	return r
}

// RetryHeldRequests must follow each change of the consensus state, and any SetLeader that it causes.
func (r *Router) RetryHeldRequests() {
	r.contacts.recordTerm(r.Replicator.State().Term)
	r.heldRequests.releaseAll()
}

// Stop makes every later request fail with ErrStopped.
func (r *Router) Stop() { r.isStopped.Store(true) }

// IsStopped reports whether Stop has been called.
func (r *Router) IsStopped() bool { return r.isStopped.Load() }

// attempt runs a request once: leader is nil if this node leads. It reports whether the request may run
// again after an error that says that it was not executed.
type attempt func(state *replicator.State, leader *forward.Client) (isRetryable bool, err error)

// route is retryAttempt for a request that only the leader executes.
func (r *Router) route(ctx context.Context, run attempt) error {
	return r.routeWhile(ctx, isUnavailable, run)
}

func (r *Router) routeWhile(ctx context.Context, shouldRetry func(error) bool, run attempt) error {
	return r.retryWhile(ctx, shouldRetry, func(state *replicator.State, leader *forward.Client) (bool, error) {
		if leader != nil && r.IsForwardingFailed() {
			return false, errLeaderUnreachable
		}
		return run(state, leader)
	})
}

// retryAttempt repeats run until it has an answer, and thereby holds the request through an election.
func (r *Router) retryAttempt(ctx context.Context, run attempt) error {
	return r.retryWhile(ctx, isUnavailable, run)
}

func (r *Router) retryWhile(ctx context.Context, shouldRetry func(error) bool, run attempt) error {
	var deadline time.Time
	var heldUsersDigest uint64 // The digest of the users when the first attempt failed.
	var schedule retrySchedule
	for {
		release, state := r.heldRequests.getRelease(), r.Replicator.State()
		leader, isRetryable, err := r.findLeader(state)
		if err == nil {
			// The client may have authenticated against the users of an empty or outdated database.
			if !deadline.IsZero() && heldUsersDigest != r.Users.ComputeDigest() || !r.isLoginCurrent(ctx) {
				return ErrNeedsLogin
			}
			startTime := timeutil.ReadMonotonicClock()
			if isRetryable, err = run(state, leader); err != nil && r.hasMadeProgress(ctx, startTime) {
				deadline, schedule = time.Time{}, retrySchedule{}
			}
		}
		if err == nil || !isRetryable || !shouldRetry(err) || !schedule.recordFailure(err) {
			return err
		}
		if now := time.Now(); deadline.IsZero() {
			deadline, heldUsersDigest = now.Add(holdElectionTimeouts*r.ElectionTimeout), r.Users.ComputeDigest()
		} else if now.After(deadline) {
			return err
		}
		if cause := schedule.waitForRetry(ctx, &r.heldRequests, release); cause != nil {
			if errors.Is(context.Cause(ctx), errTimedOut) {
				return errTimedOut
			}
			return query.NewError(query.ClassUnavailable, "%v (%v)", err, cause)
		}
		if r.Replicator.State() != state {
			schedule.delay = 0 // The new leader's writer follows the state change within moments.
		}
	}
}

// applyStatementTimeout makes the timeout of request's statements also end its waits for a leader, a
// quorum and the writer. A batched statement has that timeout for each batch instead.
// It also applies markResumable, which lifts the other limits on those waits.
func (r *Router) applyStatementTimeout(ctx context.Context, request *query.Request) (context.Context, context.CancelFunc) {
	ctx = markResumable(ctx, request)
	timeout := request.StatementTimeout * time.Duration(len(request.Statements))
	if timeout <= 0 || request.Batched || r.origin != nil {
		return ctx, func() {}
	}
	return scheduler.WithTimeoutCause(ctx, timeout, errTimedOut)
}

// routeIdempotent is route for a request that may also run again after an unknown outcome. Unless
// a later attempt succeeds, the outcome stays unknown.
func (r *Router) routeIdempotent(ctx context.Context, run attempt) error {
	var unknownOutcome error
	unknownCount, restartCount := 0, 0
	shouldRetry := func(err error) bool {
		return isUnavailable(err) || query.GetClass(err) == query.ClassOutcomeUnknown && r.origin == nil && unknownCount < MaxUnknownOutcomeCount
	}
	err := r.routeWhile(ctx, shouldRetry, func(state *replicator.State, leader *forward.Client) (bool, error) {
		startTime := timeutil.ReadMonotonicClock()
		isRetryable, err := run(state, leader)
		if err != nil && r.hasMadeProgress(ctx, startTime) {
			unknownCount = 0
		} else if isRetryable && shouldRetry(err) && timeutil.ReadMonotonicClock()-startTime >= progressElectionTimeouts*r.ElectionTimeout {
			restartCount++
		}
		if err != nil && isRetryable && query.GetClass(err) == query.ClassOutcomeUnknown {
			if unknownOutcome == nil || !query.IsLateRetry(err) { // That refusal would say that no attempt has run.
				unknownOutcome = err
			}
			unknownCount++
		}
		return isRetryable, err
	})
	if err != nil && unknownOutcome != nil {
		err = unknownOutcome
	}
	return explainRestarts(err, restartCount)
}

// findLeader returns the client of a remote leader, or nil if this node leads.
func (r *Router) findLeader(state *replicator.State) (leader *forward.Client, isRetryable bool, err error) {
	switch {
	case r.isStopped.Load():
		return nil, false, ErrStopped
	case r.origin != nil && !state.IsLeader:
		return nil, false, replicator.ErrNotServing
	case r.origin != nil && r.isOriginExcluded(state):
		return nil, false, ErrNotMember
	case state.IsLeader && r.origin == nil && !r.HasCurrentUsers(state):
		return nil, true, replicator.ErrNotServing
	case state.IsLeader:
		return nil, true, nil
	case r.isOriginExcluded(state):
		return nil, false, ErrNotMember
	case !r.mayHoldRequests(state) && (state.Leader == nil || !state.IsMember || !r.HasCurrentUsers(state)):
		return nil, false, ErrNotMember
	case state.IsLeaderUnreachable && (state.ForwardingTarget == nil || r.IsForwardingFailed()):
		return nil, false, errLeaderUnreachable
	case state.ForwardingTarget == nil:
		return nil, true, errNoLeader
	case !state.IsMember || !r.HasCurrentUsers(state):
		return nil, r.Machine.GetSnapshotProgress() == nil, ErrNotMember
	}
	if link := r.leaderLink.Load(); link.leadsTo(state.ForwardingTarget) {
		return link.client, true, nil
	}
	return nil, true, errNoLeader
}

// isOriginExcluded reports whether the process that received the client's request has left the view.
func (r *Router) isOriginExcluded(state *replicator.State) bool {
	if r.origin != nil {
		return !state.LatestView.HasIncarnation(r.origin.Incarnation())
	}
	return state.MemberStatus.IsExcluded()
}

// isLoginCurrent compares the client of ctx with the local users. Those include every acknowledged change only
// on a leader that executes, and after confirmRead.
func (r *Router) isLoginCurrent(ctx context.Context) bool {
	return r.Users.IsLoginCurrent(service.GetClient(ctx))
}

// mayHoldRequests reports whether the node can expect to serve once a leader is elected. Any other
// process refuses at once, or else the connections of a client's pool would accumulate on it.
func (r *Router) mayHoldRequests(state *replicator.State) bool {
	return r.IsStandalone || state.LatestView.Members.HasVoter(r.Self)
}

// checkTerm returns an error unless the node leads term.
func (r *Router) checkTerm(term raft.Term) error {
	if state := r.Replicator.State(); !state.IsLeader || state.Term != term {
		return replicator.ErrNotServing
	}
	return nil
}
