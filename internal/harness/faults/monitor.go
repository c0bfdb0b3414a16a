package faults

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/harness/localcluster"
)

const (
	viewSampleInterval    = 25 * time.Millisecond
	administrationTimeout = 10 * time.Second
)

// callAnyNode calls action with a client, which does not retry, of a random running process.
func (t *trial) callAnyNode(ctx context.Context, action func(context.Context, *client.Client) error) error {
	nodes := t.listRunningNodes()
	target, err := newSession(nodes[rand.IntN(len(nodes))], t.cluster.GetClientOptions())
	if err != nil {
		return err
	}
	defer target.closeConnections()
	ctx, cancel := context.WithTimeout(ctx, administrationTimeout)
	defer cancel()
	return action(ctx, target.http)
}

// sampleViews alternates between reading the view and making an identified process serve a read. Failed
// calls prove nothing and are skipped.
func (t *trial) sampleViews(ctx context.Context) error {
	var previous api.Members
	for ; ctx.Err() == nil && !t.isStopping.Load(); time.Sleep(viewSampleInterval) {
		var server *api.Status
		var current api.Members
		sampleContext, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		_ = t.callAnyNode(sampleContext, func(ctx context.Context, nodeClient *client.Client) (err error) {
			server, err = identifyServingProcess(ctx, nodeClient)
			return err
		})
		err := t.callAnyNode(sampleContext, func(ctx context.Context, nodeClient *client.Client) (err error) {
			current, err = nodeClient.GetMembers(ctx)
			return err
		})
		if cancel(); err != nil {
			continue
		}
		if err = history.CheckView(previous, current); err == nil && server != nil {
			err = t.checkServingProcess(ctx, previous, current, *server)
		}
		if err != nil {
			return err
		}
		previous = current
		t.counters.addCount("checks/views", 1)
	}
	return nil
}

// identifyServingProcess returns the status of the process that served a read, or nil.
func identifyServingProcess(ctx context.Context, nodeClient *client.Client) (*api.Status, error) {
	before, err := nodeClient.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := nodeClient.Query(ctx, "SELECT count(*) FROM accounts"); err != nil {
		return nil, err
	}
	after, err := nodeClient.GetStatus(ctx)
	if err != nil || after.Incarnation != before.Incarnation {
		return nil, err
	}
	return &after, nil
}

// checkServingProcess is history.CheckServingProcess, but lets a follower receive its leader's next report. If the process
// ends or changes its leader before that, the sample proves nothing.
func (t *trial) checkServingProcess(ctx context.Context, before, after api.Members, server api.Status) error {
	violation := history.CheckServingProcess(before, after, server)
	if violation == nil || !history.MayAwaitOwnRow(after, server) {
		return violation
	}
	for deadline := time.Now().Add(administrationTimeout); time.Now().Before(deadline); time.Sleep(viewSampleInterval) {
		isStillUnlisted := slices.ContainsFunc(t.listRunningNodes(), func(node *localcluster.Node) bool {
			status, err := node.GetStatus(ctx)
			return err == nil && status.Incarnation == server.Incarnation && status.Leader == server.Leader &&
				history.CheckServingProcess(before, after, status) != nil
		})
		if !isStillUnlisted {
			return nil
		}
	}
	return violation
}

// retryAdministration repeats action on random nodes until it succeeds or the recovery timeout expires.
func (t *trial) retryAdministration(ctx context.Context, action func(context.Context, *client.Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, t.options.RecoveryTimeout)
	defer cancel()
	return localcluster.WaitUntil(ctx, t.cluster.Nodes(), func() error { return t.callAnyNode(ctx, action) })
}

// verifyReplicas waits until every member reports a digest. Two different digests are never retried.
func (t *trial) verifyReplicas(ctx context.Context) error {
	var divergence error
	err := t.retryAdministration(ctx, func(ctx context.Context, nodeClient *client.Client) error {
		verification, err := nodeClient.VerifyReplicas(ctx)
		digests := map[string]bool{}
		for _, replica := range verification.Replicas {
			digests[replica.Digest] = true
		}
		isComplete := verification.Consistent && !digests[""] && len(verification.Replicas) >= len(t.voters)
		if delete(digests, ""); len(digests) > 1 {
			divergence = fmt.Errorf("%w: replicas diverged: %+v", history.ErrViolation, verification)
		} else if err == nil && !isComplete {
			return fmt.Errorf("incomplete result %+v", verification)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("verify replicas: %w", err)
	}
	t.counters.addCount("checks/replica-verifications", 1)
	return divergence
}

// waitForVoters waits for full strength and returns the leader and the incarnation of each node ID.
func (t *trial) waitForVoters(ctx context.Context) (leader *localcluster.Node, incarnations map[string]string, err error) {
	ctx, cancel := context.WithTimeout(ctx, t.options.RecoveryTimeout)
	defer cancel()
	if leader, _, err = t.cluster.FindVoters(ctx); err != nil {
		return nil, nil, fmt.Errorf("wait for full strength: %w", err)
	}
	status, err := leader.WaitForStatus(ctx, func(api.Status) bool { return true })
	incarnations = map[string]string{}
	for _, member := range status.Members {
		incarnations[member.NodeID] = member.Incarnation
	}
	return leader, incarnations, err
}
