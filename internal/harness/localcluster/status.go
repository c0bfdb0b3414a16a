package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"quorate/api"
	"quorate/internal/platform/timeutil"
)

const (
	pollInterval  = 25 * time.Millisecond
	statusTimeout = 5 * time.Second
)

// GetStatus returns the node's own account of its state.
func (n *Node) GetStatus(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var status api.Status
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+"/status", nil)
	if err != nil {
		return status, err
	}
	if n.cluster.password != "" {
		request.SetBasicAuth(api.DefaultUser, n.cluster.password)
	}
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return status, fmt.Errorf("get status of node %s: HTTP status %s", n.ID, response.Status)
	}
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

// WaitForStatus waits until the node's status satisfies condition, and returns that status.
func (n *Node) WaitForStatus(ctx context.Context, condition func(api.Status) bool) (api.Status, error) {
	var status api.Status
	err := WaitUntil(ctx, []*Node{n}, func() (err error) {
		status, err = n.checkStatus(ctx, condition)
		return err
	})
	return status, err
}

// WaitUntilReady waits until the node is a committed, caught-up voter in contact with a leader.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	_, err := n.WaitForStatus(ctx, func(status api.Status) bool { return status.Ready })
	return err
}

func (n *Node) checkStatus(ctx context.Context, condition func(api.Status) bool) (api.Status, error) {
	status, err := n.GetStatus(ctx)
	if err == nil && !condition(status) {
		err = fmt.Errorf("node %s is in state %s: %s", n.ID, status.State, status.Reason)
	}
	return status, err
}

// FindLeader waits until a running node that is not paused is a ready leader. If several are, it
// returns the one with the highest term.
func (c *Cluster) FindLeader(ctx context.Context) (*Node, error) {
	var leader *Node
	err := WaitUntil(ctx, nil, func() (err error) {
		leader, _, err = c.getLeader(ctx)
		return err
	})
	return leader, err
}

// getLeader returns the leader, and the status of each running node that is not paused and answers.
func (c *Cluster) getLeader(ctx context.Context) (*Node, map[*Node]api.Status, error) {
	var leader *Node
	statuses := map[*Node]api.Status{}
	failures := []error{errors.New("no node is a ready leader")}
	for _, node := range c.Nodes() {
		if !node.IsRunning() || node.IsPaused() {
			failures = append(failures, node.CheckUnexpectedExit())
			continue
		}
		status, err := node.checkStatus(ctx, func(status api.Status) bool { return status.Ready && status.State == api.StateLeader })
		statuses[node] = status
		failures = append(failures, err)
		if err == nil && status.Term >= statuses[leader].Term {
			leader = node
		}
	}
	if leader == nil {
		return nil, nil, errors.Join(failures...)
	}
	return leader, statuses, nil
}

// WaitForFullStrength waits until the leader's view has its target number of voters, and each of
// them is the incarnation of a running, ready process. It fails at once if a node exits unexpectedly.
func (c *Cluster) WaitForFullStrength(ctx context.Context) error {
	_, _, err := c.FindVoters(ctx)
	return err
}

// FindVoters is WaitForFullStrength, and returns the leader and the other voters.
func (c *Cluster) FindVoters(ctx context.Context) (leader *Node, followers []*Node, err error) {
	err = WaitUntil(ctx, c.Nodes(), func() (err error) {
		var statuses map[*Node]api.Status
		if leader, statuses, err = c.getLeader(ctx); err == nil {
			followers, err = c.listReadyFollowers(leader, statuses)
		}
		return err
	})
	return leader, followers, err
}

// listReadyFollowers returns an error unless the cluster is at full strength.
func (c *Cluster) listReadyFollowers(leader *Node, statuses map[*Node]api.Status) (followers []*Node, err error) {
	for _, node := range c.Nodes() {
		status := statuses[node]
		isVoter := slices.ContainsFunc(statuses[leader].Members, func(member api.MemberStatus) bool {
			return member.Role == api.MemberVoter && member.Incarnation == status.Incarnation
		})
		if !isVoter || !status.Ready {
			err = errors.Join(err, fmt.Errorf("node %s is in state %s: %s", node.ID, cmp.Or(status.State, "unreachable"), status.Reason))
		} else if node != leader {
			followers = append(followers, node)
		}
	}
	if expected := statuses[leader].TargetVoterCount; len(followers)+1 < expected {
		return nil, errors.Join(fmt.Errorf("%d of %d voters are ready", len(followers)+1, expected), err)
	}
	return followers, nil
}

// WaitUntil polls until check returns nil, one of requiredNodes exits unexpectedly or ctx ends.
func WaitUntil(ctx context.Context, requiredNodes []*Node, check func() error) error {
	var lastFailure error
	for {
		failure := check()
		if failure == nil {
			return nil
		}
		if lastFailure == nil || ctx.Err() == nil {
			lastFailure = failure
		}
		for _, node := range requiredNodes {
			if err := node.CheckUnexpectedExit(); err != nil {
				return err
			}
		}
		if !timeutil.Sleep(ctx, pollInterval) {
			return fmt.Errorf("%w: %w", ctx.Err(), lastFailure)
		}
	}
}
