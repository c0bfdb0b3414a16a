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
	"quorate/internal/harness/workload/generator"
)

const (
	statusPollInterval = 40 * time.Millisecond
	statusTimeout      = 5 * time.Second
)

// leaderTracker polls each member's status separately, so that a silent member delays no other
// poll, and routes the generator's connections accordingly.
type leaderTracker struct {
	ctx              context.Context
	cancel           context.CancelFunc
	clientOptions    client.Options
	routers          map[string]*generator.Router
	throughFollowers bool
	pollers          sync.WaitGroup
	foundLeader      chan struct{}

	mutex sync.Mutex
	// statuses has one entry for each polled address. It is zero while that address does not answer.
	statuses map[string]api.Status
	// leaderStatus is the latest status of the newest leader, which may have failed since.
	leaderStatus api.Status
	lastFailure  error
}

func startLeaderTracker(
	ctx context.Context, options client.Options, routers map[string]*generator.Router, throughFollowers bool,
) *leaderTracker {
	t := &leaderTracker{
		clientOptions: options, routers: routers, throughFollowers: throughFollowers,
		foundLeader: make(chan struct{}), statuses: map[string]api.Status{},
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
		for t.ctx.Err() == nil && t.pollStatus(address, nodeClient) {
			time.Sleep(statusPollInterval)
		}
	})
}

// pollStatus returns false once address neither answers nor belongs to a member.
func (t *leaderTracker) pollStatus(address string, nodeClient *client.Client) bool {
	ctx, cancel := context.WithTimeout(t.ctx, statusTimeout)
	defer cancel()
	status, err := nodeClient.GetStatus(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.statuses[address], t.lastFailure = status, err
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

func (t *leaderTracker) updateRoutesLocked() {
	hasLeader, hadLeader := false, t.leaderStatus.State == api.StateLeader
	for _, status := range t.statuses {
		if status.State == api.StateLeader && status.Term >= t.leaderStatus.Term {
			t.leaderStatus, hasLeader = status, true
		}
	}
	for protocol, router := range t.routers {
		var leader, followers []string
		for _, member := range t.leaderStatus.Members {
			if member.NodeID == t.leaderStatus.NodeID {
				leader = append(leader, getAddress(member, protocol))
			} else if member.Role == api.MemberVoter {
				followers = append(followers, getAddress(member, protocol))
			}
		}
		preferred := leader
		if !hasLeader {
			preferred = nil
		} else if t.throughFollowers {
			preferred = followers
		}
		router.SetRoute(preferred, slices.Concat(followers, leader))
	}
	if hasLeader && !hadLeader {
		close(t.foundLeader)
	}
}

func getAddress(member api.MemberStatus, protocol string) string {
	if protocol == ProtocolHTTP {
		return member.HTTPAddress
	}
	return member.PostgresAddress
}
