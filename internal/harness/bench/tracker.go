package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"quorate/api"
	"quorate/client"
)

const (
	statusPollInterval = 20 * time.Millisecond
	statusTimeout      = 5 * time.Second
)

// leaderTracker polls each member's status separately, so that a silent member delays no other
// poll, and routes the generator's connections accordingly.
type leaderTracker struct {
	ctx           context.Context
	cancel        context.CancelFunc
	clientOptions client.Options
	routers       map[string]*routers
	routing       string
	pollers       sync.WaitGroup
	foundLeader   chan struct{}

	mutex sync.Mutex
	// statuses has one entry for each polled address. It is zero while that address does not answer.
	statuses map[string]api.Status
	// isSilent holds the addresses whose current poll is overdue.
	isSilent map[string]bool
	// leaderStatus is the latest status of the newest leader, which may have failed since.
	leaderStatus api.Status
	hasLeader    bool
	lastFailure  error
}

func startLeaderTracker(
	ctx context.Context, options client.Options, routers map[string]*routers, routing string,
) *leaderTracker {
	t := &leaderTracker{
		clientOptions: options, routers: routers, routing: routing,
		foundLeader: make(chan struct{}), statuses: map[string]api.Status{}, isSilent: map[string]bool{},
	}
	t.ctx, t.cancel = context.WithCancel(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, url := range options.URLs {
		url = strings.TrimSuffix(url, "/")
		t.startPollerLocked(url[strings.LastIndex(url, "/")+1:])
	}
	return t
}

func (t *leaderTracker) stop() {
	t.cancel()
	t.pollers.Wait()
}

func (t *leaderTracker) waitForFirstLeader(timeout time.Duration) error {
	select {
	case <-t.foundLeader:
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	case <-time.After(timeout):
		t.mutex.Lock()
		defer t.mutex.Unlock()
		return fmt.Errorf("found no leader within %s: %w", timeout, t.lastFailure)
	}
}

func (t *leaderTracker) getLeaderStatus() api.Status {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.leaderStatus
}

func (t *leaderTracker) startPollerLocked(address string) {
	if _, isPolled := t.statuses[address]; isPolled {
		return
	}
	options := t.clientOptions
	options.URLs, options.DisableRetries, options.DisableLeaderTracking = []string{address}, true, true
	nodeClient, err := client.New(options)
	if err != nil {
		t.lastFailure = err
		return
	}
	t.statuses[address] = api.Status{}
	t.pollers.Go(func() {
		defer nodeClient.Close()
		var timer probeTimer
		for t.ctx.Err() == nil && t.pollStatus(address, nodeClient, &timer) {
			time.Sleep(statusPollInterval)
		}
	})
}

// pollStatus returns false once address neither answers nor belongs to a member.
func (t *leaderTracker) pollStatus(address string, nodeClient *client.Client, timer *probeTimer) bool {
	status, err := t.probeStatus(address, nodeClient, timer)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.statuses[address], t.lastFailure = status, err
	delete(t.isSilent, address)
	members := t.leaderStatus.Members
	if err == nil {
		t.lastFailure = fmt.Errorf("node %s is in state %s: %s", status.NodeID, status.State, status.Reason)
	} else if len(members) > 0 && !slices.ContainsFunc(members, func(member api.MemberStatus) bool {
		return member.HTTPAddress == address
	}) {
		delete(t.statuses, address)
		return false
	}
	for _, member := range status.Members {
		t.startPollerLocked(member.HTTPAddress)
	}
	t.updateRoutesLocked()
	return true
}

// probeStatus marks address as silent while its answer is later than the timer allows.
func (t *leaderTracker) probeStatus(address string, nodeClient *client.Client, timer *probeTimer) (api.Status, error) {
	ctx, cancel := context.WithTimeout(t.ctx, statusTimeout)
	defer cancel()
	defer time.AfterFunc(timer.getTimeout(), func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if ctx.Err() == nil {
			t.isSilent[address] = true
			t.updateRoutesLocked()
		}
	}).Stop()
	start := time.Now()
	status, err := nodeClient.GetStatus(ctx)
	if err == nil {
		timer.addRoundTrip(time.Since(start))
	}
	return status, err
}

func (t *leaderTracker) updateRoutesLocked() {
	hadLeader := t.leaderStatus.State == api.StateLeader
	t.hasLeader = false
	for _, status := range t.statuses {
		if status.State == api.StateLeader && status.Term >= t.leaderStatus.Term {
			t.leaderStatus, t.hasLeader = status, true
		}
	}
	for protocol, routers := range t.routers {
		routers.selected.SetRoute(t.buildRouteLocked(t.routing, protocol))
		routers.leader.SetRoute(t.buildRouteLocked(RoutingLeader, protocol))
	}
	if t.hasLeader && !hadLeader {
		close(t.foundLeader)
	}
}

// listReadyVoters returns the members that answer as ready voters.
func (t *leaderTracker) listReadyVoters() (voters []api.MemberStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, member := range t.leaderStatus.Members {
		// A silent node keeps its last status, so the leader's account of it decides.
		if t.isReadyVoterLocked(member) && (member.Reachable || !t.isSilent[member.HTTPAddress]) {
			voters = append(voters, member)
		}
	}
	return voters
}

func (t *leaderTracker) isAtFullStrength() bool {
	return len(t.listReadyVoters()) >= t.getLeaderStatus().TargetVoterCount
}
