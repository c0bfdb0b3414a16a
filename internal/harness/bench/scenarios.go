package bench

import (
	"context"
	"slices"
	"sync"

	"quorate/internal/harness/localcluster"
	"quorate/internal/platform/timeutil"
)

const (
	promotionScenario = "promotion"
	standbyScenario   = "standby"
	standbyNodeID     = "standby"
)

// scenario is one kind of fault. Afterwards, the caller resumes and restarts all nodes.
type scenario struct {
	name string
	// listTargets returns the nodes whose clients the fault affects directly.
	listTargets func(*trialRun) []*localcluster.Node
	// prepare may be nil. It is not measured.
	prepare, inject func(*trialRun, context.Context) error
}

// scenarios run in this order. The last one leaves an extra node in the cluster.
var scenarios = []scenario{
	{name: "kill", listTargets: listLeader, inject: func(t *trialRun, _ context.Context) error { t.leader.Kill(); return nil }},
	{name: "terminate", listTargets: listLeader, inject: func(t *trialRun, ctx context.Context) error { return t.leader.Terminate(ctx) }},
	{name: "transfer", listTargets: listLeader, inject: func(t *trialRun, ctx context.Context) error { return t.client.TransferLeadership(ctx, "") }},
	{name: "pause", listTargets: listLeader, inject: (*trialRun).pauseLeader},
	{name: "restart", listTargets: listFollower, inject: restartFollowerAfter(func(node *localcluster.Node) error { node.Kill(); return nil })},
	{name: "reboot", listTargets: listFollower, inject: restartFollowerAfter((*localcluster.Node).PowerOff)},
	{name: "wipe", listTargets: listFollower, inject: restartFollowerAfter((*localcluster.Node).Wipe)},
	{name: promotionScenario, listTargets: listTwoOtherVoters, prepare: restartFollowerAfter((*localcluster.Node).Wipe), inject: (*trialRun).killTwoOtherVoters},
	{name: standbyScenario, listTargets: listFollower, prepare: (*trialRun).waitForStandby, inject: (*trialRun).killFollowerForStandby},
}

// ListScenarios returns the names that MeasureFailover accepts.
func ListScenarios() (names []string) {
	for _, scenario := range scenarios {
		names = append(names, scenario.name)
	}
	return names
}

// trialRun is one trial in progress.
type trialRun struct {
	*session
	Trial
	leader    *localcluster.Node
	followers []*localcluster.Node // In random order.
	standby   *localcluster.Node
}

func listLeader(t *trialRun) []*localcluster.Node { return []*localcluster.Node{t.leader} }

func listFollower(t *trialRun) []*localcluster.Node { return t.followers[:1] }

func listTwoOtherVoters(t *trialRun) []*localcluster.Node {
	return []*localcluster.Node{t.leader, t.followers[1]}
}

// pauseLeader outlasts the election timeout. Followers treat a shorter pause as stolen processor time,
// and would wait longer in the next trial.
func (t *trialRun) pauseLeader(ctx context.Context) error {
	defer timeutil.Sleep(ctx, silenceDuration)
	return t.leader.Pause()
}

func restartFollowerAfter(injectFault func(*localcluster.Node) error) func(*trialRun, context.Context) error {
	return func(t *trialRun, ctx context.Context) error {
		if err := injectFault(t.followers[0]); err != nil {
			return err
		}
		return t.measureTimeToVoter(ctx, t.followers[0])
	}
}

func (t *trialRun) measureTimeToVoter(ctx context.Context, node *localcluster.Node) (err error) {
	t.SnapshotCount, err = startVoter(ctx, node)
	t.SecondsToVoter = t.load.GetElapsed().Seconds() - t.StartSeconds
	return err
}

// killTwoOtherVoters leaves a majority that needs the node that was just promoted.
func (t *trialRun) killTwoOtherVoters(context.Context) error {
	t.SecondsToVoter, t.SnapshotCount = 0, 0
	var group sync.WaitGroup
	for _, node := range listTwoOtherVoters(t) {
		group.Go(node.Kill)
	}
	group.Wait()
	return nil
}

// waitForStandby adds a node in the first trial. Later, the previous target is the standby.
func (t *trialRun) waitForStandby(ctx context.Context) (err error) {
	if t.cluster.GetNode(standbyNodeID) == nil {
		if _, err := t.cluster.AddNode(standbyNodeID); err != nil {
			return err
		}
	}
	for _, node := range t.cluster.Nodes() {
		if node != t.leader && !slices.Contains(t.followers, node) {
			t.standby = node
		}
	}
	if err = t.standby.Start(); err == nil {
		_, err = t.standby.WaitForStatus(ctx, isStandby)
	}
	return err
}

func (t *trialRun) killFollowerForStandby(ctx context.Context) error {
	status, err := t.standby.GetStatus(ctx)
	if err != nil {
		return err
	}
	t.followers[0].Kill()
	err = t.measureTimeToVoter(ctx, t.standby)
	t.SnapshotCount -= status.SnapshotCount
	return err
}
