package simulator

import (
	"io"
	"runtime/debug"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
)

const (
	faultPhaseDuration     = 13 * time.Second
	recoveryTimeout        = 60 * time.Second
	maxRecoveryChangeCount = 50
	// stablePeriod exceeds the election and replacement timeouts, so it exposes a loop of either.
	stablePeriod = 1200 * time.Millisecond
	pollInterval = 100 * time.Millisecond
	// One seed in counterSeedInterval has health messages, and so the pair counters and the policy for slow members.
	counterSeedInterval = 4
)

// randomRun is one seed: a phase of random faults under load, a phase of required recovery, and a
// phase of required progress with a faulty minority.
// Each seed draws its own subset of faults and its own rates, which reaches rarer states than one
// fixed mix does.
type randomRun struct {
	*cluster
	budget    faultBudget
	neighbour *cluster
	faults    []fault
	images    map[membership.NodeID][]image
	// fixedHost, if it is not nil, keeps its address, so that one join address stays valid.
	fixedHost    *host
	isRecovering bool
	hasRegions   bool
}

// RunSeed runs the simulation that seed determines. It describes each step on trace unless that is nil.
func RunSeed(seed uint64, trace io.Writer) (result Result) {
	s := newSimulation(seed, trace)
	defer func() {
		if value := recover(); value != nil {
			s.reportViolation(ViolationInternalError, "panic: %v\n%s", value, debug.Stack())
		}
		s.statistics.SimulatedTime = s.now
		result = Result{Seed: seed, Statistics: s.statistics, Violation: s.violation}
	}()
	run := newRandomRun(s)
	if run.hasRegions = seed%regionSeedInterval == regionSeedInterval-1 && run.budget.minSlotCount == 3; run.hasRegions {
		run.addReplicas(3 + s.random.IntN(2))
		run.repeatAction(time.Second, func() {
			if !run.isRecovering {
				run.changeMembership(run.drawHost())
			}
		})
	}
	run.exchangesCounters = seed%counterSeedInterval == counterSeedInterval-2
	run.runFaultPhase()
	run.runRecoveryPhase()
	if s.violation == nil && !run.budget.isExceeded {
		run.runDegradedPhase()
	}
	return result
}

func newRandomRun(s *simulation) *randomRun {
	voterCount, usesDNS := drawElement(s, 3, 3, 3, 4, 5, 5), s.drawChance(0.5)
	run := &randomRun{cluster: s.addCluster("main", voterCount, usesDNS), images: map[membership.NodeID][]image{}}
	run.budget = faultBudget{cluster: run.cluster, minSlotCount: drawElement(s, 3, voterCount, voterCount), isUnlimited: s.drawChance(0.15)}
	if !usesDNS {
		run.fixedHost = run.members[0]
	}
	for range drawElement(s, 0, 0, 1, 2) {
		run.addNode()
	}
	if s.drawChance(0.1) {
		run.neighbour = s.addCluster("neighbour", 3, true)
	}
	run.config.MaxAppendBytes, run.config.MaxInflightBytes = drawElement(s, 1, 200, 0), drawElement(s, 1000, 0)
	run.config.MaxTailBytes = drawElement(s, 100, 2000, 2000, 0, 0)
	run.config.SnapshotLag, run.config.EmptySnapshotLag = drawElement[raft.Index](s, 20, 0), drawElement[raft.Index](s, 5, 0)
	run.config.Policy.StandbyTimeout = drawElement(s, time.Second, 0)
	run.config.Policy.StandbyExpiry = drawElement(s, 4*time.Second, 0)
	run.checkpointRate, run.forcedCompactionRate = drawElement(s, 0, 0.03, 0.3), drawElement(s, 0, 0.1, 0.9)
	run.quorumReadRate = drawElement(s, 0, 0.5, 1, 1, 1)
	run.usesTimelines = s.drawChance(0.8)
	run.faults = drawFaults(s)
	return run
}

func drawConditions(s *simulation) conditions {
	const millisecond = time.Millisecond
	return conditions{
		tickInterval:  drawElement(s, 13*millisecond, 25*millisecond, 50*millisecond, 50*millisecond),
		networkDelay:  drawElement(s, millisecond/10, 2*millisecond, 15*millisecond),
		networkJitter: drawElement(s, 0, millisecond, 40*millisecond),
		diskDelay:     drawElement(s, millisecond, 10*millisecond, 60*millisecond), applyDelay: drawElement(s, millisecond, 50*millisecond),
		snapshotDelay: drawElement(s, 10*millisecond, 1000*millisecond),
		lossRate:      drawElement(s, 0, 0, 0.02, 0.2), duplicationRate: drawElement(s, 0, 0.01, 0.1),
		lateRate: drawElement(s, 0, 0.01, 0.1), diskStallRate: drawElement(s, 0, 0, 0.02),
	}
}

// repeatAction runs action at random intervals that average meanInterval.
func (r *randomRun) repeatAction(meanInterval time.Duration, action func()) {
	var runOnce func()
	runOnce = func() {
		action()
		r.scheduleEvent(r.drawDuration(2*meanInterval), nil, runOnce)
	}
	r.scheduleEvent(r.drawDuration(2*meanInterval), nil, runOnce)
}

func (r *randomRun) runFaultPhase() {
	r.conditions = drawConditions(r.simulation)
	transitionFaultRate := drawElement(r.simulation, 0, 0.1, 0.4)
	r.onTransition = func(subject *host) {
		if subject.cluster == r.cluster && r.drawChance(transitionFaultRate) {
			r.scheduleEvent(r.drawDuration(2*(r.networkDelay+r.diskDelay)), nil, func() {
				r.injectFault(drawElement(r.simulation, subject, r.drawHost()))
			})
		}
	}
	r.beforeEscrowWrite = func(subject *host) {
		if !r.isRecovering && r.drawChance(0.2) {
			subject.injectIOFailure(5)
		}
	}
	for _, started := range r.hosts {
		started.scheduleStart(r.drawDuration(100 * time.Millisecond))
	}
	r.repeatAction(80*time.Millisecond, r.submitRequests)
	r.repeatAction(drawElement(r.simulation, 150*time.Millisecond, 400*time.Millisecond, time.Second),
		func() { r.injectFault(r.drawHost()) })
	r.runFor(faultPhaseDuration)
}

func (r *randomRun) drawHost() *host { return drawElement(r.simulation, r.members...) }

// submitRequests sends reads to every process, and writes to each that believes that it serves.
func (r *randomRun) submitRequests() {
	for _, target := range r.hosts {
		switch running := target.process; {
		case running == nil || running.isPaused():
		case !running.state.IsServing:
			if r.drawChance(0.5) {
				running.submitRead()
			}
		case r.drawChance(0.15):
			running.submitPartialWrite(2+r.random.IntN(4), r.random.IntN(2))
		case r.drawChance(0.5):
			running.submitWrites(1 + r.random.IntN(3))
		default:
			running.submitRead()
		}
	}
}

// runRecoveryPhase stops the faults and requires full strength. Clones keep running in half of the seeds.
func (r *randomRun) runRecoveryPhase() {
	tickInterval := r.tickInterval
	r.isRecovering, r.onTransition, r.conditions, r.forcedCompactionRate = true, nil, healthyConditions, 0
	r.tickInterval = tickInterval
	r.healNetwork()
	for _, member := range r.members {
		member.diskHungUntil, member.diskSlowUntil = 0, 0
	}
	if r.drawChance(0.5) {
		for _, member := range r.members {
			r.destroyClone(member)
		}
	}
	r.startAll()
	if r.budget.isExceeded {
		// Refusal is a correct outcome, so only the safety checks apply.
		r.statistics.BeyondBudgetRunCount++
		r.runFor(3 * time.Second)
		return
	}
	deadline, changeLimit := r.now+recoveryTimeout, r.statistics.ViewChangeCount+maxRecoveryChangeCount
	for ; r.now < deadline && r.statistics.ViewChangeCount < changeLimit && r.violation == nil; r.runFor(pollInterval) {
		if r.isAtFullStrength() && r.staysStable() {
			return
		}
	}
	r.reportViolation(ViolationNoRecovery, "no stable full strength within %s and %d view changes of the last fault:%s",
		recoveryTimeout, maxRecoveryChangeCount, r.describeMembers())
}

// staysStable reports whether the leader and view last for stablePeriod, in which a read is
// confirmed and every member applies a new write.
func (r *randomRun) staysStable() bool {
	leader := r.findLeader()
	before, readCount := leader.state, r.statistics.ReadCount
	if leader.isPaused() {
		return false
	}
	index := leader.submitWrites(1)
	leader.submitRead()
	r.runFor(stablePeriod)
	for _, member := range r.members {
		if running := member.process; running == nil ||
			before.LatestView.HasIncarnation(running.self.Incarnation()) && running.state.Applied < index {
			return false
		}
	}
	return r.findLeader() == leader && leader.state.Term == before.Term && leader.state.LatestView == before.LatestView &&
		r.statistics.ReadCount > readCount && r.isAtFullStrength()
}
