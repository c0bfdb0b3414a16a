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
	withLostZone("crash while writing the shutdown record", runCrashDuringShutdownRecord),
	withLostZone("clone, then restart in place", runCloneThenRestart),
	withLostZone("later image on the former host", runLaterImageOnFormerHost),
	withLostZone("shutdown record beside an earlier log", runShutdownRecordBesideEarlierLog),
	withLostZone("unused shutdown record restored in place", runUnusedShutdownRecordRestoredInPlace),
	withLostZone("image during a redemption", runImageDuringRedemption),
	withLostZone("earlier shutdown record of the same state", runEarlierShutdownRecordOfSameState),
	withLostZone("replayed grants", runReplayedGrants),
	withLostZone("concurrent clones", runConcurrentClones),
	withLostZone("rebooted witnesses", newSecondRedemption(func(witness *host, _ volume) { witness.rebootHost() })),
	withLostZone("restored witnesses", newSecondRedemption((*host).restoreImage)),
	withLostZone("superseded shutdown records", runSupersededShutdownRecords),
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

func (s *script) takeEscrowedImage(escrowed *host) volume {
	shutdownRecordCount := s.statistics.ShutdownRecordCount
	s.stopHosts(escrowed)
	s.expectTrue(s.statistics.ShutdownRecordCount == shutdownRecordCount+1, "%s to write a shutdown record", escrowed)
	return escrowed.takeImage()
}

func (s *script) runClone(original *host, disk volume) *host {
	clone := original.startClone(disk)
	s.startHosts(clone)
	return clone
}

func (s *script) expectContinuity(subject *host, expected identity.ContinuityResult) {
	s.expectTrue(subject.process != nil && subject.process.store.Continuity == expected, "%s to run with the verdict %s", subject, expected)
}

// refuseShutdownRecord starts an escrowed host under a new incarnation, and leaves its shutdown record unused.
func (s *script) refuseShutdownRecord(escrowed *host) {
	escrowed.startProcess()
	escrowed.process.finishRedemption(false)
	s.startHosts(escrowed)
	s.expectContinuity(escrowed, identity.ContinuityExtended)
}

func runCrashDuringShutdownRecord(s *script, _, _, c *host) {
	s.beforeEscrowWrite = func(*host) { c.tmpfs.FailFrom(1, errInjected) }
	stopped := s.takeEscrowedImage(c)
	s.beforeEscrowWrite = nil
	s.runClone(c, stopped)
	s.startHosts(c)
	s.expectContinuity(c, identity.ContinuityContinued)
}

func runCloneThenRestart(s *script, _, _, c *host) {
	s.expectContinuity(s.runClone(c, s.takeEscrowedImage(c)), identity.ContinuityContinued)
	s.startHosts(c)
	s.expectContinuity(c, identity.ContinuityEscrowed)
}

func runLaterImageOnFormerHost(s *script, _, _, c *host) {
	s.takeEscrowedImage(c)
	s.startOnNewHosts(c)
	s.commitWrites(1)
	later := c.takeImage()
	s.commitWrites(1)
	c.killProcess()
	c.changeTmpfs(c.formerTmpfs[0])
	c.restoreImage(later)
	s.expectContinuity(c, identity.ContinuityExtended)
}

func runShutdownRecordBesideEarlierLog(s *script, _, _, c *host) {
	const shutdownRecordPath = dataDirectory + "/seal"
	earlier := c.takeImage()
	s.commitWrites(1)
	shutdown, err := filesystem.ReadFile(s.takeEscrowedImage(c).files, shutdownRecordPath)
	s.expectTrue(err == nil && filesystem.ReplaceFile(earlier.files, shutdownRecordPath, shutdown) == nil, "a copy of the shutdown record")
	s.expectContinuity(s.runClone(c, earlier), identity.ContinuityExtended)
}

func runUnusedShutdownRecordRestoredInPlace(s *script, _, _, c *host) {
	escrowed := s.takeEscrowedImage(c)
	s.refuseShutdownRecord(c)
	s.restoreFullStrength()
	c.restoreImage(escrowed)
	s.expectContinuity(c, identity.ContinuityErased)
}

func runImageDuringRedemption(s *script, _, _, c *host) {
	s.takeEscrowedImage(c)
	c.startProcess()
	s.runClone(c, c.takeImage())
}

func runEarlierShutdownRecordOfSameState(s *script, _, _, c *host) {
	first := s.takeEscrowedImage(c)
	s.startHosts(c)
	second := s.takeEscrowedImage(c)
	s.expectTrue(first.persistCount == second.persistCount, "no write between the shutdown records")
	s.runClone(c, second)
	c.restoreImage(first)
}

func runReplayedGrants(s *script, _, _, c *host) {
	escrowed := s.takeEscrowedImage(c)
	grants := s.holdPackets(func(sent *packet) bool { return sent.Message.Kind == raft.MessageRedeemReply })
	clone := s.runClone(c, escrowed)
	s.interceptPacket = nil
	s.startHosts(c)
	s.expectContinuity(clone, identity.ContinuityContinued)
	for _, grant := range *grants {
		c.process.replica.Step(&grant.Message)
	}
}

func runConcurrentClones(s *script, _, _, c *host) {
	escrowed := s.takeEscrowedImage(c)
	s.networkJitter = 20 * time.Millisecond
	c.startClone(escrowed)
	c.startClone(escrowed)
	c.startProcess()
}

// newSecondRedemption returns a script that damages both peer witnesses between two starts of one shutdown record.
func newSecondRedemption(damageWitness func(witness *host, earlier volume)) func(s *script, a, b, c *host) {
	return func(s *script, a, b, c *host) {
		escrowed, earlierA, earlierB := s.takeEscrowedImage(c), a.takeImage(), b.takeImage()
		s.expectContinuity(s.runClone(c, escrowed), identity.ContinuityContinued)
		damageWitness(a, earlierA)
		damageWitness(b, earlierB)
		for _, witness := range s.members[:2] {
			_, err := witness.process.store.GetWitnessID()
			s.expectTrue(err == nil, "a witness record, but: %v", err)
		}
		s.runClone(c, escrowed)
	}
}

// runSupersededShutdownRecords exceeds the fault budget: it restores three unused shutdown records after a cold start.
func runSupersededShutdownRecords(s *script, _, _, _ *host) {
	departingHosts, witnesses := s.members[:3], s.members[3:]
	s.restoreFullStrength()
	var images []volume
	for _, departing := range departingHosts {
		s.connectOnly(append([]*host{departing}, witnesses...)...)
		images = append(images, s.takeEscrowedImage(departing))
		s.connectOnly()
		s.refuseShutdownRecord(departing)
	}
	s.restoreFullStrength()
	s.holdPackets(func(sent *packet) bool {
		hasWitness := slices.Contains(witnesses, sent.source) || slices.Contains(witnesses, s.findHost(sent.Address))
		return sent.Message.Escrow == nil || !hasWitness
	})
	for offset, departing := range departingHosts {
		departing.cutPower()
		departing.restoreImage(images[offset])
	}
	s.startHosts(departingHosts...)
	s.interceptPacket = nil
	s.connectOnly(departingHosts...)
	s.expectNoService(departingHosts...)
}

// runWitnessWithoutVerdict makes n3 depend on a grant from n2, whose own witnesses stay silent.
func runWitnessWithoutVerdict(s *script, a, b, c *host) {
	s.takeEscrowedImage(c)
	s.startHosts(s.members[3])
	s.takeEscrowedImage(b)
	s.killHosts(a, s.members[3])
	s.startHosts(b, c)
	s.expectContinuity(b, identity.ContinuityEscrowed)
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
	s.takeEscrowedImage(c)
	b.killProcess()
	s.startHosts(s.members[3:]...)
	s.startOnNewHosts(c)
	s.waitUntilReady(c)
}

func runRemovedWitness(s *script, a, b, c *host) {
	d, e := s.members[3], s.members[4]
	s.takeEscrowedImage(c)
	s.startHosts(d, e)
	s.completeRequest(requestRemoval(b))
	b.destroyHost()
	s.rebootAll()
	s.waitUntilReady(a)
}

// runLostWitnesses shows the cost of a shutdown record: without one, n3, n4 and n5 would serve.
func runLostWitnesses(s *script, a, b, c *host) {
	s.takeEscrowedImage(c)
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
	s.expectTrue(s.statistics.ShutdownRecordCount == 0, "no shutdown record")
}

func runDrainedZone(s *script, _, _, c *host) {
	s.stopHosts(s.members[3:]...)
	s.runFor(61 * time.Second)
	s.takeEscrowedImage(c)
	s.startOnNewHosts(c)
	s.commitWrites(1)
}

func runReschedulingWithStandby(s *script, _, b, c *host) {
	standby := s.startNode()
	s.restoreFullStrength()
	b.cutPower()
	s.takeEscrowedImage(c)
	standby.cutPower()
	s.startOnNewHosts(c)
	s.expectContinuity(c, identity.ContinuityContinued)
	s.commitWrites(1)
}
