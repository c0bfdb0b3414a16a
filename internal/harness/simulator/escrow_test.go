package simulator

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/identity"
	"quorate/internal/consensus/raft"
	"quorate/internal/storage/filesystem"
	"quorate/internal/storage/filesystem/memoryfs"
)

// withLostZone returns a scenario of five voters in which n4 and n5 have been killed.
func withLostZone(name string, run func(s *script, a, b, c *host)) scenario {
	return scenario{name, 5, func(s *script, a, b, c *host) {
		s.killHosts(s.members[3:]...)
		run(s, a, b, c)
		s.runFor(time.Second)
	}}
}

// The checker fails these scenarios if an incarnation runs twice or continues on a disk that lost a write.
var escrowScenarios = []scenario{
	withLostZone("crash while sealing", runCrashWhileSealing),
	withLostZone("clone, then restart in place", runCloneThenRestart),
	withLostZone("later image on the former host", runLaterImageOnFormerHost),
	withLostZone("seal beside an earlier log", runSealBesideEarlierLog),
	withLostZone("unused seal restored in place", runUnusedSealRestoredInPlace),
	withLostZone("image during a redemption", runImageDuringRedemption),
	withLostZone("earlier seal of the same state", runEarlierSealOfSameState),
	withLostZone("replayed grants", runReplayedGrants),
	withLostZone("concurrent clones", runConcurrentClones),
	withLostZone("rebooted witnesses", newSecondRedemption(func(witness *host, _ volume) { witness.rebootHost() })),
	withLostZone("restored witnesses", newSecondRedemption((*host).restoreImage)),
	withLostZone("superseded seals", runSupersededSeals),
	withLostZone("witness without a verdict", runWitnessWithoutVerdict),
	withLostZone("slow restart in place", runSlowRestartInPlace),
	withLostZone("degraded power-down", runDegradedPowerDown),
	withLostZone("silent witness and a leader", runSilentWitnessWithLeader),
	withLostZone("removed witness", runRemovedWitness),
	withLostZone("lost witnesses need a cold start", runLostWitnesses),
	{"healthy power-down", 5, runHealthyPowerDown},
	{"zone drained long before", 5, runDrainedZone},
	{"a standby is no witness", 3, runReschedulingWithStandby},
}

func TestEscrow(t *testing.T) { runScenarios(t, escrowScenarios) }

func TestReschedulingWithDeadHostsNeedsNoOperator(t *testing.T) {
	orders := map[string]func(s *script, moved []*host){
		"rolling": func(s *script, moved []*host) {
			for _, member := range moved {
				s.stopHosts(member)
				s.startOnNewHosts(member)
			}
		},
		"sequential": func(s *script, moved []*host) {
			s.stopHostsInTurn(moved...)
			s.startOnNewHosts(moved...)
		},
		"simultaneous": func(s *script, moved []*host) {
			s.stopHosts(moved...)
			s.startOnNewHosts(moved...)
		},
	}
	for _, size := range []struct{ voterCount, deadCount, movedCount int }{{3, 1, 1}, {4, 1, 1}, {5, 2, 1}, {5, 1, 2}, {7, 3, 1}, {7, 2, 2}} {
		for order, moveHosts := range orders {
			runScenarios(t, []scenario{{fmt.Sprint(size, order), size.voterCount, func(s *script, _, _, _ *host) {
				for _, dead := range s.members[size.voterCount-size.deadCount:] {
					dead.cutPower()
				}
				moveHosts(s, s.members[:size.movedCount])
				s.expectWriteStall(time.Second)
			}}})
		}
	}
}

func TestInterruptedEscrowWritesAreSafeAndRecover(t *testing.T) {
	for writeNumber := range 2 {
		for operationNumber := 1; operationNumber <= 6; operationNumber++ {
			for _, isOnDisk := range []bool{false, true} {
				name := fmt.Sprintf("write %d, operation %d, disk %t", writeNumber, operationNumber, isOnDisk)
				runScenarios(t, []scenario{withLostZone(name, func(s *script, _, _, c *host) {
					writeCount := 0
					s.beforeEscrowWrite = func(*host) {
						if writeCount == writeNumber {
							map[bool]*memoryfs.FileSystem{true: c.volume.files, false: c.tmpfs}[isOnDisk].FailFrom(operationNumber, errInjected)
						}
						writeCount++
					}
					s.stopHosts(c)
					stopped := c.takeImage()
					c.startProcess()
					s.expectWriteStall(time.Second)
					s.runClone(c, stopped)
				})})
			}
		}
	}
}

func (s *script) killHosts(hosts ...*host) {
	for _, member := range hosts {
		member.killProcess()
	}
}

// stopHosts stops hosts gracefully, all at once.
func (s *script) stopHosts(hosts ...*host) {
	runningCount := len(hosts)
	for _, member := range hosts {
		member.stopGracefully(func() { runningCount-- })
	}
	s.waitUntil("a graceful stop", func() bool { return runningCount == 0 })
}

func (s *script) stopHostsInTurn(hosts ...*host) {
	for _, member := range hosts {
		s.stopHosts(member)
	}
}

// startHosts leaves enough time for a redemption.
func (s *script) startHosts(hosts ...*host) {
	for _, member := range hosts {
		member.startProcess()
	}
	s.runFor(100 * time.Millisecond)
}

func (s *script) startOnNewHosts(hosts ...*host) {
	for _, member := range hosts {
		member.changeTmpfs(memoryfs.NewTmpfs())
		member.address += "-moved"
	}
	s.startHosts(hosts...)
}

func (s *script) takeSealedImage(sealed *host) volume {
	sealCount := s.statistics.SealCount
	s.stopHosts(sealed)
	s.expectTrue(s.statistics.SealCount == sealCount+1, "%s to seal its disk", sealed)
	return sealed.takeImage()
}

func (s *script) runClone(original *host, disk volume) *host {
	clone := original.startClone(disk)
	s.startHosts(clone)
	return clone
}

func (s *script) expectContinuity(subject *host, expected identity.ContinuityResult) {
	s.expectTrue(subject.process != nil && subject.process.store.Continuity == expected, "%s to run with the verdict %s", subject, expected)
}

// refuseSeal starts a sealed host under a new incarnation, and leaves its seal unused.
func (s *script) refuseSeal(sealed *host) {
	sealed.startProcess()
	sealed.process.finishRedemption(false)
	s.startHosts(sealed)
	s.expectContinuity(sealed, identity.ContinuityExtended)
}

func runCrashWhileSealing(s *script, _, _, c *host) {
	s.beforeEscrowWrite = func(*host) { c.tmpfs.FailFrom(1, errInjected) }
	stopped := s.takeSealedImage(c)
	s.beforeEscrowWrite = nil
	s.runClone(c, stopped)
	s.startHosts(c)
	s.expectContinuity(c, identity.ContinuityContinued)
}

func runCloneThenRestart(s *script, _, _, c *host) {
	s.expectContinuity(s.runClone(c, s.takeSealedImage(c)), identity.ContinuityContinued)
	s.startHosts(c)
	s.expectContinuity(c, identity.ContinuitySealed)
}

func runLaterImageOnFormerHost(s *script, _, _, c *host) {
	s.takeSealedImage(c)
	s.startOnNewHosts(c)
	s.commitWrites(1)
	later := c.takeImage()
	s.commitWrites(1)
	c.killProcess()
	c.changeTmpfs(c.formerTmpfs[0])
	c.restoreImage(later)
	s.expectContinuity(c, identity.ContinuityExtended)
}

func runSealBesideEarlierLog(s *script, _, _, c *host) {
	const sealPath = dataDirectory + "/seal"
	earlier := c.takeImage()
	s.commitWrites(1)
	seal, err := filesystem.ReadFile(s.takeSealedImage(c).files, sealPath)
	s.expectTrue(err == nil && filesystem.ReplaceFile(earlier.files, sealPath, seal) == nil, "a copy of the seal")
	s.expectContinuity(s.runClone(c, earlier), identity.ContinuityExtended)
}

func runUnusedSealRestoredInPlace(s *script, _, _, c *host) {
	sealed := s.takeSealedImage(c)
	s.refuseSeal(c)
	c.restoreImage(sealed)
	s.expectContinuity(c, identity.ContinuityErased)
}

func runImageDuringRedemption(s *script, _, _, c *host) {
	s.takeSealedImage(c)
	c.startProcess()
	s.runClone(c, c.takeImage())
}

func runEarlierSealOfSameState(s *script, _, _, c *host) {
	first := s.takeSealedImage(c)
	s.startHosts(c)
	second := s.takeSealedImage(c)
	s.expectTrue(first.persistCount == second.persistCount, "no write between the seals")
	s.runClone(c, second)
	c.restoreImage(first)
}

func runReplayedGrants(s *script, _, _, c *host) {
	sealed := s.takeSealedImage(c)
	grants := s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageRedeemReply })
	clone := s.runClone(c, sealed)
	s.interceptPacket = nil
	s.startHosts(c)
	s.expectContinuity(clone, identity.ContinuityContinued)
	for _, grant := range *grants {
		c.process.replica.Step(&grant.Message)
	}
}

func runConcurrentClones(s *script, _, _, c *host) {
	sealed := s.takeSealedImage(c)
	s.networkJitter = 20 * time.Millisecond
	c.startClone(sealed)
	c.startClone(sealed)
	c.startProcess()
}

// newSecondRedemption returns a script that damages both peer witnesses between two starts of one seal.
func newSecondRedemption(damageWitness func(witness *host, earlier volume)) func(s *script, a, b, c *host) {
	return func(s *script, a, b, c *host) {
		sealed, earlierA, earlierB := s.takeSealedImage(c), a.takeImage(), b.takeImage()
		s.expectContinuity(s.runClone(c, sealed), identity.ContinuityContinued)
		damageWitness(a, earlierA)
		damageWitness(b, earlierB)
		for _, witness := range s.members[:2] {
			_, err := witness.process.store.GetWitnessID()
			s.expectTrue(err == nil, "a witness record, but: %v", err)
		}
		s.runClone(c, sealed)
	}
}

// runSupersededSeals exceeds the fault budget: it restores three unused seals after a cold start.
func runSupersededSeals(s *script, _, _, _ *host) {
	sealers, witnesses := s.members[:3], s.members[3:]
	s.restoreFullStrength()
	var images []volume
	for _, sealer := range sealers {
		s.connectOnly(append([]*host{sealer}, witnesses...)...)
		images = append(images, s.takeSealedImage(sealer))
		s.connectOnly()
		s.refuseSeal(sealer)
	}
	s.restoreFullStrength()
	s.holdPackets(func(sent *packet) bool {
		hasWitness := slices.Contains(witnesses, sent.source) || slices.Contains(witnesses, s.findHost(sent.Address))
		return sent.Message.Escrow == nil || !hasWitness
	})
	for offset, sealer := range sealers {
		sealer.cutPower()
		sealer.restoreImage(images[offset])
	}
	s.startHosts(sealers...)
	s.interceptPacket = nil
	s.connectOnly(sealers...)
	s.expectNoService(sealers...)
}

// runWitnessWithoutVerdict makes n3 depend on a grant from n2, whose own witnesses stay silent.
func runWitnessWithoutVerdict(s *script, a, b, c *host) {
	s.takeSealedImage(c)
	s.startHosts(s.members[3])
	s.takeSealedImage(b)
	s.killHosts(a, s.members[3])
	s.startHosts(b, c)
	s.expectContinuity(b, identity.ContinuitySealed)
	s.expectContinuity(c, identity.ContinuityContinued)
}

func runSlowRestartInPlace(s *script, a, b, c *host) {
	s.stopHostsInTurn(a, b, c)
	for _, member := range s.members[:3] {
		member.startProcess()
		s.runFor(5 * time.Second)
	}
	s.commitWrites(1)
}

func runDegradedPowerDown(s *script, a, b, c *host) {
	s.stopHostsInTurn(a, b, c)
	s.rebootAll()
	s.commitWrites(1)
}

func runSilentWitnessWithLeader(s *script, _, b, c *host) {
	s.takeSealedImage(c)
	b.killProcess()
	s.startHosts(s.members[3:]...)
	s.startOnNewHosts(c)
	s.waitUntilReady(c)
}

func runRemovedWitness(s *script, a, b, c *host) {
	d, e := s.members[3], s.members[4]
	s.takeSealedImage(c)
	s.startHosts(d, e)
	s.completeRequest(requestRemoval(b))
	b.destroyHost()
	s.rebootAll()
	s.waitUntilReady(a)
}

// runLostWitnesses shows the cost of a seal: without one, n3, n4 and n5 would serve.
func runLostWitnesses(s *script, a, b, c *host) {
	s.takeSealedImage(c)
	a.cutPower()
	b.cutPower()
	s.startHosts(s.members[2:]...)
	s.expectNoService(s.members...)
	s.expectTrue(strings.Contains(c.process.replica.Status().Explanation, "reconnect: n1, n2."), "a status that names n1 and n2")
	a.wipeDisk()
	b.wipeDisk()
	s.restoreFullStrength()
}

func runHealthyPowerDown(s *script, _, _, _ *host) {
	s.stopHostsInTurn(s.members...)
	s.startHosts(s.members[2:]...)
	s.commitWrites(1)
	s.restoreFullStrength()
	s.stopHosts(s.members...)
	s.expectTrue(s.statistics.SealCount == 0, "no seal")
}

func runDrainedZone(s *script, _, _, c *host) {
	s.stopHosts(s.members[3:]...)
	s.runFor(61 * time.Second)
	s.takeSealedImage(c)
	s.startOnNewHosts(c)
	s.commitWrites(1)
}

func runReschedulingWithStandby(s *script, _, b, c *host) {
	standby := s.startNode()
	s.restoreFullStrength()
	b.cutPower()
	s.takeSealedImage(c)
	standby.cutPower()
	s.startOnNewHosts(c)
	s.expectContinuity(c, identity.ContinuityContinued)
	s.commitWrites(1)
}
