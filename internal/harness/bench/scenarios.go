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
	// prepare may be nil. It is not measured.
	prepare, inject func(*trialRun, context.Context) error
}

// scenarios run in this order. The last one leaves an extra node in the cluster.
var scenarios = []scenario{
	{name: "kill", inject: func(t *trialRun, _ context.Context) error { t.leader.Kill(); return nil }},
	{name: "terminate", inject: func(t *trialRun, ctx context.Context) error { return t.leader.Terminate(ctx) }},
	{name: "transfer", inject: func(t *trialRun, ctx context.Context) error { return t.client.TransferLeadership(ctx, "") }},
	{name: "pause", inject: (*trialRun).pauseLeader},
	{name: "restart", inject: restartFollowerAfter(func(node *localcluster.Node) error { node.Kill(); return nil })},
	{name: "reboot", inject: restartFollowerAfter((*localcluster.Node).PowerOff)},
	{name: "wipe", inject: restartFollowerAfter((*localcluster.Node).Wipe)},
	{name: promotionScenario, prepare: restartFollowerAfter((*localcluster.Node).Wipe), inject: (*trialRun).killTwoOtherVoters},
	{name: standbyScenario, prepare: (*trialRun).waitForStandby, inject: (*trialRun).killFollowerForStandby},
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
	group.Go(t.leader.Kill)
	group.Go(t.followers[1].Kill)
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
