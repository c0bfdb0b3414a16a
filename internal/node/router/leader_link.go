package router

import (
	"sync/atomic"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/peer/forward"
	"quorate/internal/query"
)

var errLeaderUnreachable = query.NewError(query.ClassUnavailable, "not executed: this node cannot reach the leader; use another node")

// leaderLink forwards requests to one process. It is closed when another process leads.
type leaderLink struct {
	leader *membership.Process
	client *forward.Client
	health linkHealth
}

func (l *leaderLink) leadsTo(process *membership.Process) bool {
	return l != nil && process != nil && l.leader.Incarnation() == process.Incarnation() && l.leader.Addresses == process.Addresses
}

// ForwardsTo reports whether the last call of SetLeader named process.
func (r *Router) ForwardsTo(process *membership.Process) bool {
	return r.leaderLink.Load().leadsTo(process)
}

// ReportDisconnect states that process has probably ended.
func (r *Router) ReportDisconnect(process *membership.Process) {
	if link := r.leaderLink.Load(); link.leadsTo(process) {
		link.client.ReportServerEnd()
	}
}

// SetLeader makes client carry the requests for leader, and closes the previous client. Both are nil
// while no other process leads.
func (r *Router) SetLeader(leader *membership.Process, client *forward.Client) {
	var link *leaderLink
	if leader != nil {
		link = &leaderLink{leader: leader, client: client}
	}
	if previous := r.leaderLink.Swap(link); previous != nil {
		previous.client.Close()
	}
}

// SendReport calls send with the leader's client, and takes its result as evidence for IsForwardingFailed.
// Only one goroutine may call it.
func (r *Router) SendReport(send func(leader *forward.Client) error) error {
	link, requestedAt := r.leaderLink.Load(), time.Now()
	if link == nil {
		return errNoLeader
	}
	err := send(link.client)
	link.health.observeReport(requestedAt, err != nil && r.Replicator.State().IsMember, r.ReportLifetime)
	return err
}

// linkHealth detects forwarding connections that fail while the leader's heartbeats still arrive.
type linkHealth struct {
	isFailed atomic.Bool
	// failingSince is the start of the first report that failed after the last success, or zero. Only
	// SendReport uses it.
	failingSince time.Time
}

// observeReport takes the result of a report that started at requestedAt. One failure proves nothing,
// because this process may have been paused.
func (h *linkHealth) observeReport(requestedAt time.Time, hasFailed bool, timeout time.Duration) {
	switch {
	case !hasFailed:
		h.failingSince = time.Time{}
		h.isFailed.Store(false)
	case h.failingSince.IsZero():
		h.failingSince = requestedAt
	default:
		h.isFailed.Store(time.Since(h.failingSince) >= timeout)
	}
}

// IsForwardingFailed reports whether no report has reached the current leader for Config.ReportLifetime.
func (r *Router) IsForwardingFailed() bool {
	link := r.leaderLink.Load()
	return link != nil && link.health.isFailed.Load()
}
