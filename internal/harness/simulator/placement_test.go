package simulator

import (
	"slices"
	"testing"
	"time"

	"quorate/internal/consensus/placement"
	"quorate/internal/consensus/raft"
)

const (
	// reactionTime is the time within which the work must have left a slow member.
	reactionTime = 5 * time.Second
	// retransmissionDelay is what a lost packet costs a connection with little traffic.
	retransmissionDelay = 100 * time.Millisecond
)

// machine describes the speed of one host.
type machine struct {
	zone      int
	sendDelay time.Duration
	lossRate  float64
	// getConditions stands for the sensors of a node. It may be nil.
	getConditions func() placement.Conditions
}

// fleet runs a script with the placement policy, under a light write load.
type fleet struct {
	*script
	machines map[*host]*machine
	// zoneDelays has the one-way delay between each two zones.
	zoneDelays [3][3]time.Duration
	// maxSheddingCount is the highest number of members that have shed clients at one time.
	maxSheddingCount int
}

func startFleet(s *script) *fleet {
	f := &fleet{script: s, machines: map[*host]*machine{}}
	for _, member := range s.members {
		f.machines[member] = &machine{}
	}
	// A script starts its processes first, so they restart here with a precise clock.
	s.config.ReadClock = func() time.Duration { return s.now }
	for _, member := range s.members {
		member.killProcess()
	}
	s.restoreFullStrength()
	s.makeLeader(s.members[0])
	s.interceptPacket = f.delayPacket
	f.sampleConditions()
	s.runFor(3 * time.Second)
	return f
}

func (f *fleet) getDelay(source, destination *host) time.Duration {
	return f.networkDelay + f.machines[source].sendDelay + f.zoneDelays[f.machines[source].zone][f.machines[destination].zone]
}

// delayPacket retransmits only health messages late, because further packets soon reveal the other losses.
func (f *fleet) delayPacket(sent *packet) bool {
	delay := f.getDelay(sent.source, f.findHost(sent.Address))
	if sent.Message.Kind.IsHealth() && f.drawChance(f.machines[sent.source].lossRate) {
		delay += retransmissionDelay
	}
	f.schedulePacket(delay, sent.source, &sent.Envelope)
	return true
}

func (f *fleet) sampleConditions() {
	f.scheduleEvent(placement.Interval, nil, f.sampleConditions)
	for _, member := range f.members {
		conditions := placement.Conditions{ProcessorCount: 8, UtilizationPercent: 30}
		if getConditions := f.machines[member].getConditions; getConditions != nil && member.process != nil {
			conditions = getConditions()
		}
		if member.process != nil {
			member.process.replica.Placement.SetConditions(conditions)
		}
	}
	if leader := f.findLeader(); leader != nil && !leader.isPaused() {
		leader.submitWrites(1)
	}
	f.maxSheddingCount = max(f.maxSheddingCount, len(f.listShedding()))
}

func getClientShare(member *host) float64 {
	if member.process == nil || member.process.replica.Placement.GetAssessment().Self == nil {
		return 1
	}
	return member.process.replica.Placement.GetAssessment().Self.ClientShare
}

func isLeading(member *host) bool { return member.process != nil && member.process.state.IsLeader }

func (f *fleet) listShedding() []*host {
	return slices.DeleteFunc(slices.Clone(f.members), func(member *host) bool { return getClientShare(member) > 0 })
}

// countTerms runs for duration and returns the number of terms that began.
func (f *fleet) countTerms(duration time.Duration) int {
	term := f.waitForLeader().state.Term
	f.runFor(duration)
	return int(f.waitForLeader().state.Term - term)
}

func (f *fleet) expectWithin(timeout time.Duration, description string, isDone func() bool) {
	f.expectTrue(f.runUntil(timeout, isDone), "%s within %s", description, timeout)
}

func (f *fleet) expectQuiet(duration time.Duration) {
	termCount := f.countTerms(duration)
	f.expectTrue(termCount == 0 && f.maxSheddingCount == 0, "no move, but %d terms began and %d members shed", termCount, f.maxSheddingCount)
}

func buildConditions(utilizationPercent uint64, queueDelay time.Duration) placement.Conditions {
	return placement.Conditions{ProcessorCount: 8, UtilizationPercent: utilizationPercent, QueueDelay: queueDelay}
}

func withFleet(name string, voterCount int, run func(f *fleet, a, b, c *host)) scenario {
	return scenario{name, voterCount, func(s *script, a, b, c *host) { run(startFleet(s), a, b, c) }}
}

// runFleetScenarios uses fewer seeds than runScenarios, because each covers minutes.
func runFleetScenarios(t *testing.T, scenarios ...scenario) {
	for _, scripted := range scenarios {
		t.Run(scripted.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				if violation := runScenario(scripted, seed); violation != nil {
					t.Fatalf("seed %d: %s", seed, violation)
				}
			}
		})
	}
}

func TestWorkLeavesSlowMember(t *testing.T) {
	for name, fault := range map[string]machine{
		"delay":     {sendDelay: 20 * time.Millisecond},
		"loss":      {lossRate: 0.05},
		"processor": {getConditions: func() placement.Conditions { return buildConditions(25, 30*time.Millisecond) }},
	} {
		for size, voterCount := range map[string]int{"three": 3, "five": 5} {
			timeout := reactionTime
			if fault.lossRate > 0 && voterCount == 3 { // Half as many messages cross the faulty host.
				timeout *= 2
			}
			runFleetScenarios(t,
				withFleet(name+" on the leader of "+size, voterCount, func(f *fleet, a, _, _ *host) {
					*f.machines[a] = fault
					f.expectWithin(timeout, "another leader, and no clients on the former", func() bool { return !isLeading(a) && getClientShare(a) == 0 })
					f.expectTrue(f.countTerms(20*time.Second) == 0 && f.maxSheddingCount == 1, "no further move")
				}),
				withFleet(name+" on a follower of "+size, voterCount, func(f *fleet, _, b, _ *host) {
					*f.machines[b] = fault
					f.expectWithin(timeout, "no clients on the follower", func() bool { return getClientShare(b) == 0 })
					f.expectTrue(f.countTerms(10*time.Second) == 0 && f.maxSheddingCount == 1 && b.process.state.IsReady, "no other move")
					*f.machines[b] = machine{}
					f.expectWithin(15*time.Second, "some clients after the fault", func() bool { return getClientShare(b) > 0 })
					f.runFor(10 * time.Second)
					f.expectTrue(getClientShare(b) > 0.4 && getClientShare(b) < 0.6, "half of the clients after 10 s, not %g", getClientShare(b))
				}))
		}
	}
}

func TestLeadershipFollowsSpeed(t *testing.T) {
	runFleetScenarios(t,
		withFleet("gradual onset", 5, func(f *fleet, a, _, _ *host) {
			for ; isLeading(a); f.runFor(time.Second) {
				f.machines[a].sendDelay += time.Millisecond
				f.expectTrue(f.machines[a].sendDelay < 15*time.Millisecond, "a transfer")
			}
		}),
		withFleet("a near voter succeeds a killed leader", 5, func(f *fleet, a, b, c *host) {
			f.machines[b].zone, f.machines[c].zone = 1, 1
			f.machines[b].sendDelay = 10 * time.Millisecond
			f.zoneDelays[0][1], f.zoneDelays[1][0] = 3*time.Millisecond, 3*time.Millisecond
			f.runFor(3 * time.Second)
			a.killProcess()
			successor := f.waitForLeader().host
			f.expectTrue(successor != b && successor != c, "a leader in the first zone")
		}),
		withFleet("consecutive faults", 5, func(f *fleet, _, _, _ *host) {
			for range 3 {
				leader := f.waitForLeader().host
				f.machines[leader].sendDelay = 20 * time.Millisecond
				f.expectWithin(reactionTime, "another leader", func() bool { return !isLeading(leader) })
				f.machines[leader].sendDelay = 0
				f.runFor(12 * time.Second)
			}
		}),
		withFleet("a slow disk, once the probes show it", 5, func(f *fleet, a, _, _ *host) {
			ownProbeTime := 20 * time.Millisecond
			for _, member := range f.members {
				f.machines[member].getConditions = func() placement.Conditions {
					if member == a {
						return placement.Conditions{DiskWait: 50 * time.Millisecond, DiskProbeTime: ownProbeTime, HasRunningJob: true}
					}
					return placement.Conditions{DiskProbeTime: 10 * time.Millisecond}
				}
			}
			f.expectQuiet(10 * time.Second)
			ownProbeTime = 125 * time.Millisecond
			f.expectWithin(500*time.Millisecond, "another leader", func() bool { return !isLeading(a) })
		}),
		withFleet("a job postpones the transfer", 3, func(f *fleet, a, _, _ *host) {
			*f.machines[a] = machine{sendDelay: 10 * time.Millisecond, getConditions: func() placement.Conditions { return placement.Conditions{HasRunningJob: true} }}
			f.expectQuiet(10 * time.Second)
			f.machines[a].getConditions = nil
			f.expectWithin(time.Second, "another leader", func() bool { return !isLeading(a) })
		}),
		withFleet("a job outlasts a pause of its leader, but not its death", 5, func(f *fleet, a, _, _ *host) {
			f.machines[a].getConditions = func() placement.Conditions { return placement.Conditions{HasRunningJob: true} }
			f.runFor(time.Second)
			a.process.pausedUntil = f.now + 300*time.Millisecond
			f.expectQuiet(5 * time.Second)
			a.killProcess()
			f.expectWithin(50*time.Millisecond, "another leader", func() bool { return f.findLeader() != nil })
		}),
		withFleet("a voter that cannot lead is passed over", 3, func(f *fleet, a, b, c *host) {
			f.machines[b].getConditions = func() placement.Conditions { return placement.Conditions{CannotLead: true} }
			f.machines[a].sendDelay = 10 * time.Millisecond
			f.expectWithin(reactionTime, "the third voter to lead", func() bool { return isLeading(c) })
		}),
		withFleet("the preferred zone breaks only ties", 5, func(f *fleet, _, _, c *host) {
			*f.machines[c] = machine{sendDelay: 4 * time.Millisecond, getConditions: func() placement.Conditions { return placement.Conditions{IsInPreferredZone: true} }}
			f.runFor(2 * time.Second)
			f.expectQuiet(10 * time.Second)
			f.machines[c].sendDelay = 0
			f.expectWithin(reactionTime, "the preferred voter to lead", func() bool { return isLeading(c) })
		}))
}

func TestPlacementNeitherFlapsNorCascades(t *testing.T) {
	runFleetScenarios(t,
		withFleet("equal machines in three zones, with loss", 5, func(f *fleet, _, _, _ *host) {
			for offset, member := range f.members {
				*f.machines[member] = machine{zone: offset % 3, lossRate: 0.02}
			}
			const delay = 10 * time.Millisecond
			f.zoneDelays = [3][3]time.Duration{{0, delay, delay}, {delay, 0, delay}, {delay, delay, 0}}
			f.expectQuiet(time.Minute)
		}),
		withFleet("single pauses of a follower", 5, func(f *fleet, _, b, _ *host) {
			for _, pause := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
				b.process.pausedUntil = f.now + pause
				f.expectQuiet(pause + 6*time.Second)
			}
		}),
		withFleet("a general overload", 5, func(f *fleet, _, _, _ *host) {
			for offset, member := range f.members {
				f.machines[member].getConditions = func() placement.Conditions {
					if isLeading(member) {
						return buildConditions(100, 400*time.Millisecond)
					}
					return buildConditions(90, time.Duration(offset*offset)*10*time.Millisecond)
				}
			}
			f.expectQuiet(30 * time.Second)
		}),
		withFleet("an overload that begins while a member sheds", 5, func(f *fleet, _, b, _ *host) {
			f.machines[b].sendDelay = 20 * time.Millisecond
			f.expectWithin(reactionTime, "no clients on the follower", func() bool { return getClientShare(b) == 0 })
			for _, member := range f.members {
				f.machines[member].getConditions = func() placement.Conditions { return buildConditions(98, time.Millisecond) }
			}
			f.expectWithin(time.Second, "clients on the follower", func() bool { return getClientShare(b) > 0 })
			f.expectTrue(!f.runUntil(20*time.Second, func() bool { return getClientShare(b) == 0 }), "no shedding in the overload")
		}),
		withFleet("three slow followers of five", 5, func(f *fleet, _, _, _ *host) {
			for offset, member := range f.members[2:] {
				f.machines[member].getConditions = func() placement.Conditions {
					return placement.Conditions{DiskWait: 20 * time.Millisecond << (2 * offset)}
				}
			}
			f.runFor(15 * time.Second)
			f.expectTrue(f.maxSheddingCount == 2 && getClientShare(f.members[2]) == 1, "only the two slowest to shed, not %v", f.listShedding())
		}),
		withFleet("a load that makes any leader slow", 5, func(f *fleet, _, _, _ *host) {
			for _, member := range f.members {
				f.machines[member].getConditions = func() placement.Conditions {
					return buildConditions(30, map[bool]time.Duration{true: 50 * time.Millisecond}[isLeading(member)])
				}
			}
			termCount := f.countTerms(4 * time.Minute)
			f.expectTrue(termCount <= 3, "at most 3 transfers, not %d", termCount)
		}),
		withFleet("a bulk load that queues the leader's messages", 3, func(f *fleet, a, _, _ *host) {
			f.machines[a].getConditions = func() placement.Conditions {
				// Only the size of these entries matters, so they bypass the simulated log.
				a.process.replica.Placement.BeginSync([]raft.Write{{Entries: []raft.Entry{{Data: make([]byte, 1<<20)}}}})
				a.process.replica.Placement.EndSync()
				return buildConditions(30, 0)
			}
			f.machines[a].lossRate = 0.2
			f.expectQuiet(15 * time.Second)
			f.machines[a].sendDelay = 15 * time.Millisecond
			f.machines[a].lossRate = 0.02
			f.expectWithin(3*reactionTime, "a transfer for a longer path", func() bool { return !isLeading(a) })
		}),
		withFleet("a follower that is slow only with clients", 5, func(f *fleet, _, b, _ *host) {
			f.machines[b].getConditions = func() placement.Conditions {
				return buildConditions(25, map[bool]time.Duration{true: 50 * time.Millisecond}[getClientShare(b) > 0.3])
			}
			shedCount := 0
			for deadline := f.now + 3*time.Minute; f.runUntil(deadline-f.now, func() bool { return getClientShare(b) == 0 }); shedCount++ {
				f.runUntil(deadline-f.now, func() bool { return getClientShare(b) > 0 })
				if f.now >= deadline {
					break
				}
			}
			f.expectTrue(shedCount >= 2 && shedCount <= 5, "2 to 5 returns of the clients, not %d", shedCount)
		}),
		withFleet("a preferred voter that is slow only as the leader", 3, func(f *fleet, _, b, _ *host) {
			f.machines[b].getConditions = func() placement.Conditions {
				return placement.Conditions{IsInPreferredZone: true, QueueDelay: map[bool]time.Duration{true: 50 * time.Millisecond}[isLeading(b)]}
			}
			termCount := f.countTerms(4 * time.Minute)
			f.expectTrue(termCount >= 2 && termCount <= 8, "2 to 8 transfers, not %d", termCount)
		}))
}

// makeLeadersSlow gives each voter conditions once it has led for delay.
func (f *fleet) makeLeadersSlow(delay time.Duration, conditions placement.Conditions) {
	for _, member := range f.members {
		var followedAt time.Duration
		f.machines[member].getConditions = func() placement.Conditions {
			if !isLeading(member) {
				followedAt = f.now
			} else if f.now-followedAt > delay {
				return conditions
			}
			return placement.Conditions{DiskProbeTime: 10 * time.Millisecond}
		}
	}
}

func TestLeadershipBacksOffFromRecurringCauses(t *testing.T) {
	expectFewTerms := func(f *fleet, duration time.Duration, maxCount int) {
		termCount := f.countTerms(duration)
		f.expectTrue(termCount >= 2 && termCount <= maxCount, "2 to %d terms in %s, not %d", maxCount, duration, termCount)
	}
	scenarios := []scenario{
		withFleet("a load that makes any leader's disk slow", 3, func(f *fleet, _, _, _ *host) {
			f.makeLeadersSlow(time.Second, placement.Conditions{DiskWait: 50 * time.Millisecond, DiskProbeTime: 125 * time.Millisecond, HasRunningJob: true})
			expectFewTerms(f, time.Minute, 2)
		}),
		withFleet("a shared cause that sets in late", 3, func(f *fleet, _, _, _ *host) {
			f.makeLeadersSlow(8*time.Second, buildConditions(30, 50*time.Millisecond))
			expectFewTerms(f, 4*time.Minute, 8)
		}),
	}
	for name, injectFault := range map[string]func(*fleet, *host){
		"crashes": func(_ *fleet, target *host) { target.killProcess(); target.scheduleStart(time.Second) },
		"loses its link": func(f *fleet, target *host) {
			target.links = links{}
			f.scheduleEvent(2*time.Second, nil, f.healNetwork)
		},
		"has a disk that hangs": func(_ *fleet, target *host) { target.hangDisk(2 * time.Second) },
	} {
		scenarios = append(scenarios, withFleet("a preferred voter that "+name+" every 10 s", 3, func(f *fleet, _, b, _ *host) {
			f.machines[b].getConditions = func() placement.Conditions { return placement.Conditions{IsInPreferredZone: true} }
			for number := range 12 {
				f.scheduleEvent(time.Duration(number)*10*time.Second, nil, func() { injectFault(f, b) })
			}
			expectFewTerms(f, 2*time.Minute, 8)
		}))
	}
	runFleetScenarios(t, scenarios...)
}

func TestColdReplacementGetsClientsOnlyOnceItIsWarm(t *testing.T) {
	runFleetScenarios(t, withFleet("wipe", 5, func(f *fleet, _, b, _ *host) {
		b.killProcess()
		b.wipeDisk()
		b.startProcess()
		f.machines[b].getConditions = func() placement.Conditions { return placement.Conditions{IsCold: true} }
		f.waitUntilReady(b)
		f.expectWithin(time.Second, "no clients on the cold voter", func() bool { return getClientShare(b) == 0 })
		f.runFor(5 * time.Second)
		f.machines[b].getConditions = nil
		f.expectWithin(time.Second, "clients on the warm voter", func() bool { return getClientShare(b) > 0 })
	}))
}

// computeQuorumRoundTrip is the truth that the policy estimates.
func (f *fleet) computeQuorumRoundTrip(leader *host) time.Duration {
	roundTrips := []time.Duration{0}
	for _, member := range f.members {
		if member != leader {
			roundTrips = append(roundTrips, f.getDelay(leader, member)+f.getDelay(member, leader))
		}
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)/2]
}

func (f *fleet) drawTopology() {
	const millisecond = time.Millisecond
	for _, member := range f.members {
		*f.machines[member] = machine{zone: f.random.IntN(3), sendDelay: drawElement(f.simulation, 0, 0, 0, 2*millisecond, 15*millisecond, 40*millisecond)}
	}
	for first := range 3 {
		for second := range first {
			delay := drawElement(f.simulation, 0, millisecond, 10*millisecond, 30*millisecond)
			f.zoneDelays[first][second], f.zoneDelays[second][first] = delay, delay
		}
	}
}

func (f *fleet) expectLatencyNearBest() {
	best := time.Hour
	for _, member := range f.members {
		best = min(best, f.computeQuorumRoundTrip(member))
	}
	const writeCount = 10
	startedAt := f.now
	for range writeCount {
		f.commitWrites(1)
	}
	latency, limit := (f.now-startedAt)/writeCount, (best+f.diskDelay)*4/3+5*time.Millisecond
	f.expectTrue(latency <= limit, "commits within %s, but they took %s under %s", limit, latency, f.waitForLeader().host)
}

// Each seed draws zones and slow hosts, and later kills the leader.
func TestCommitLatencyIsBoundedByBestPossibleLeader(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		violation := runScenario(withFleet("", 3+2*int(seed%2), func(f *fleet, _, _, _ *host) {
			f.drawTopology()
			f.runFor(reactionTime)
			f.expectLatencyNearBest()
			leader := f.waitForLeader().host
			leader.killProcess()
			leader.scheduleStart(time.Second)
			f.runFor(2*time.Second + reactionTime)
			f.expectLatencyNearBest()
			termCount := f.countTerms(5 * time.Second)
			f.expectTrue(termCount == 0 && 2*f.maxSheddingCount < len(f.members), "a stable leader, and shedding by a minority")
		}), seed)
		if violation != nil {
			t.Errorf("seed %d: %s", seed, violation)
		}
	}
}

// The conditions change at random, so that transfers and shedding coincide with every other fault.
func TestRandomSeedsPassWithPlacement(t *testing.T) {
	t.Parallel()
	transferCount := 0
	for seed := range uint64(40) {
		run := newRandomRun(newSimulation(seed, nil))
		run.config.ReadClock = func() time.Duration { return run.now }
		handovers := map[*placement.Handover]bool{}
		run.repeatAction(placement.Interval, func() {
			for _, member := range run.members {
				if member.process == nil {
					continue
				}
				conditions := placement.Conditions{DiskProbeTime: time.Millisecond}
				if !run.isRecovering && isLeading(member) && run.drawChance(0.3) {
					conditions = placement.Conditions{DiskWait: placement.MaxSample, DiskProbeTime: time.Second}
				}
				member.process.replica.Placement.SetConditions(conditions)
				handovers[member.process.replica.Placement.GetAssessment().Handover] = true
			}
		})
		run.runFaultPhase()
		if run.runRecoveryPhase(); run.violation == nil && !run.budget.isExceeded {
			run.runDegradedPhase()
		}
		if run.violation != nil {
			t.Fatalf("seed %d: %s", seed, run.violation)
		}
		transferCount += len(handovers) - 1
	}
	if transferCount < 10 {
		t.Fatalf("the policy started %d transfers, expected at least 10", transferCount)
	}
}
