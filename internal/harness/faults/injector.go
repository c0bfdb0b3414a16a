package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/harness/localcluster"
)

// faultScope says how a fault is charged to the fault budget.
type faultScope int

const (
	// scopeProcess loses no state, so it is unlimited.
	scopeProcess faultScope = iota
	// scopeDisk damages one node ID. A round damages at most a minority.
	scopeDisk
	// scopeMembership changes the views or needs a serving cluster, so it has a round without damage to itself.
	scopeMembership
	// scopePartial leaves a process running but impaired. It has a round to itself, in which writes must continue.
	scopePartial
)

type fault struct {
	name   string
	scope  faultScope
	weight int
	// inject may leave nodes stopped, paused or cut off. The end of the round undoes that.
	inject func(*injector, context.Context, *localcluster.Node) error
}

var faults = []fault{
	{"kill", scopeProcess, 3, (*injector).killNode},
	{"terminate", scopeProcess, 2, (*injector).terminateNode},
	{"pause", scopeProcess, 3, (*injector).pauseNode},
	{"reboot", scopeProcess, 2, (*injector).powerOffNode},
	{"reschedule", scopeProcess, 2, (*injector).rescheduleLastVoter},
	{"kill-all", scopeProcess, 1, (*injector).killAllNodes},
	{"power-failure", scopeProcess, 2, (*injector).powerOffAllNodes},
	{"partition", scopeProcess, 6, (*injector).partitionNetwork},
	{"transfer", scopeProcess, 1, (*injector).transferLeadership},
	{"torn-tail", scopeProcess, 1, (*injector).tearLogTail},
	{"full-disk", scopeProcess, 1, (*injector).failWrites},
	{"wipe", scopeDisk, 8, (*injector).wipeDisk},
	{"live-wipe", scopeDisk, 1, (*injector).wipeRunningNode},
	{"restore", scopeDisk, 5, (*injector).restoreInPlace},
	{"restore-elsewhere", scopeDisk, 4, (*injector).restoreElsewhere},
	{"new-address", scopeDisk, 3, (*injector).changeAddress},
	{"clone", scopeDisk, 2, (*injector).startClone},
	{"corrupt-log", scopeDisk, 2, (*injector).corruptLog},
	{"corrupt-database", scopeDisk, 2, (*injector).corruptDatabase},
	{"missing-file", scopeDisk, 2, (*injector).removeFile},
	{"outdated-file", scopeDisk, 2, (*injector).restoreFile},
	{"slow-disk", scopePartial, 1, (*injector).slowDisk},
	{"hung-disk", scopePartial, 2, (*injector).hangDisk},
	{"blocked-appends", scopePartial, 2, (*injector).blockAppends},
	{"blocked-connection", scopePartial, 2, (*injector).blockRandomConnections},
	{"remove-readmit", scopeMembership, 2, (*injector).removeAndReadmit},
	{"replace", scopeMembership, 2, (*injector).replaceAndRevert},
	{"interrupt-job", scopeMembership, 2, (*injector).interruptJob},
	{"switchover", scopeMembership, 1, (*injector).switchAndRevert},
	{"resize", scopeMembership, 1, (*injector).resizeAndRevert},
}

// ListFaults returns the names that Options.Faults accepts.
func ListFaults() (names []string) {
	for _, listed := range faults {
		names = append(names, listed.name)
	}
	return names
}

// injector runs rounds. Each starts at full strength, injects overlapping faults, ends them, and requires
// full strength and equal replicas without operator action.
type injector struct {
	*trial
	random *rand.Rand
	// weighted holds each enabled fault as often as its weight.
	weighted map[faultScope][]fault
	images   map[*localcluster.Node]*localcluster.Image
	// extraNodes, by node ID, are clones and additional members. They are wiped between rounds.
	extraNodes map[string]*localcluster.Node
	// mayHaveLatentDamage lists this round's nodes whose damage may go unnoticed until a later round.
	mayHaveLatentDamage []*localcluster.Node
	// tracers delay the disks in this round, and those of hungNodes until its end.
	tracers   []*localcluster.Process
	hungNodes []*localcluster.Node

	interruptedJobCount uint64
}

func newInjector(t *trial) *injector {
	created := &injector{
		trial: t, weighted: map[faultScope][]fault{},
		images: map[*localcluster.Node]*localcluster.Image{}, extraNodes: map[string]*localcluster.Node{},
	}
	for _, listed := range faults {
		if len(t.options.Faults) == 0 || slices.Contains(t.options.Faults, listed.name) {
			created.weighted[listed.scope] = append(created.weighted[listed.scope], slices.Repeat([]fault{listed}, listed.weight)...)
		}
	}
	return created
}

func (i *injector) runRounds(ctx context.Context) error {
	for round := 1; ; round++ {
		replacementCount, err := i.runRound(ctx, round)
		if err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		i.counters.addCount("rounds", 1)
		total, options := i.counters.addCount(ReplacementCounter, replacementCount), i.options
		options.Logger.Info("round passed", "seed", i.seed, "round", round, "total_replacements", total)
		if round == options.RoundCount || (options.ReplacementCount > 0 && total >= options.ReplacementCount) ||
			(options.Duration > 0 && time.Since(i.startTime) >= options.Duration) {
			return nil
		}
	}
}

type plannedFault struct {
	fault
	target *localcluster.Node
}

// planRound makes the leader a target more often than the others.
func (i *injector) planRound(leader *localcluster.Node) (plan []plannedFault) {
	addFaults := func(scope faultScope, count int) {
		for ; count > 0 && len(i.weighted[scope]) > 0; count-- {
			target := chooseElement(i.random, append([]*localcluster.Node{leader, leader}, i.voters...))
			if !slices.ContainsFunc(plan, func(other plannedFault) bool { return other.scope == scope && other.target == target }) {
				plan = append(plan, plannedFault{chooseElement(i.random, i.weighted[scope]), target})
			}
		}
	}
	for len(plan) == 0 {
		if i.random.IntN(12) == 0 {
			addFaults(scopeMembership, 1)
			continue
		}
		if i.random.IntN(6) == 0 {
			addFaults(scopePartial, min(1+i.random.IntN(2), (len(i.voters)-1)/2))
			continue
		}
		addFaults(scopeDisk, (len(i.voters)-1)/2)
		addFaults(scopeProcess, i.random.IntN(3))
	}
	i.random.Shuffle(len(plan), func(a, b int) { plan[a], plan[b] = plan[b], plan[a] })
	return plan
}

func (i *injector) runRound(ctx context.Context, round int) (replacementCount int, err error) {
	leader, before, err := i.waitForVoters(ctx)
	if err != nil {
		return 0, err
	}
	// A generator per round keeps later plans independent of the timing of earlier rounds.
	i.random = rand.New(rand.NewPCG(i.seed, uint64(round)<<32))
	plan := i.planRound(leader)
	i.events.Info("round starts", "round", round, "leader", leader.ID, "incarnations", before)
	if err := i.refreshImages(); err != nil {
		return 0, err
	}
	for _, planned := range plan {
		if err := i.injectFault(ctx, planned); err != nil {
			return 0, fmt.Errorf("%s of node %s: %w", planned.name, planned.target.ID, err)
		}
	}
	if plan[0].scope == scopePartial {
		if err := errors.Join(i.checkProgress(ctx, plan, leader), i.stopTracers(ctx)); err != nil {
			return 0, err
		}
	}
	after, err := i.endFaults(ctx)
	if err != nil {
		return 0, err
	}
	for _, planned := range plan {
		if planned.scope == scopeDisk && before[planned.target.ID] != after[planned.target.ID] {
			replacementCount++
		}
	}
	return replacementCount, errors.Join(i.verifyReplicas(ctx), i.checkPeakMemory())
}

// injectFault sometimes restarts the stopped nodes, so that the next fault strikes during their recovery.
func (i *injector) injectFault(ctx context.Context, planned plannedFault) error {
	i.events.Info("inject "+planned.name, "node", planned.target.ID, "host", planned.target.Host())
	i.counters.addCount("faults/"+planned.name, 1)
	if err := errors.Join(i.checkExits(), planned.inject(i, ctx, planned.target)); err != nil {
		return err
	}
	if planned.scope == scopePartial {
		return nil // A delay would hide part of the stall from checkProgress.
	}
	defer i.sleepUpTo(700 * time.Millisecond)
	if i.random.IntN(2) == 0 {
		return i.startVoters()
	}
	return nil
}

func (i *injector) sleepUpTo(limit time.Duration) { time.Sleep(chooseDuration(i.random, limit)) }

// checkExits must precede any start or kill, which would hide an unexpected exit.
func (i *injector) checkExits() (err error) {
	for _, node := range i.cluster.Nodes() {
		err = errors.Join(err, node.CheckUnexpectedExit())
	}
	return err
}

func (i *injector) startVoters() error {
	i.events.Info("start stopped nodes")
	err := i.checkExits()
	for _, node := range i.voters {
		err = errors.Join(err, node.Start())
	}
	return err
}

// endFaults returns the incarnations at full strength. Damage that a node has not noticed would count
// against the budget of later rounds, so such a node is wiped.
func (i *injector) endFaults(ctx context.Context) (map[string]string, error) {
	i.events.Info("end faults")
	i.network.blockLinks(nil)
	err := i.startVoters()
	for _, node := range i.voters {
		node.Resume()
	}
	for _, node := range i.extraNodes {
		err = errors.Join(err, node.Wipe())
	}
	if err != nil {
		return nil, err
	}
	_, after, err := i.waitForVoters(ctx)
	if err != nil || len(i.mayHaveLatentDamage) == 0 {
		return after, err
	}
	for _, node := range i.mayHaveLatentDamage {
		i.events.Info("wipe latent damage", "node", node.ID)
		if err := node.Wipe(); err != nil {
			return nil, err
		}
	}
	i.mayHaveLatentDamage = nil
	return i.endFaults(ctx)
}

// getExtraNode returns a stopped node with an empty disk on a host of its own.
func (i *injector) getExtraNode(nodeID string) (node *localcluster.Node, err error) {
	if node = i.extraNodes[nodeID]; node == nil {
		if node, err = i.cluster.AddNode(nodeID); err == nil {
			i.extraNodes[nodeID] = node
		}
	}
	return node, err
}
