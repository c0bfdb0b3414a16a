package simulator

import (
	"strings"
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replica"
)

var operations = []scenario{
	{"any three serve after every process was killed", 5, runRestartOfThree},
	{"a rollout that waits for readiness wipes every node", 3, runRollingWipe},
	{"an empty process stands in for a dead host", 5, runStandInForDeadHost},
	{"a reboot needs no snapshot", 5, runIntactReboot},
	{"one snapshot suffices across compactions and a leader change", 5, runSlowSnapshot},
	{"a standby takes a dead voter's slot", 3, runStandbyTakeover},
	{"a removal outlasts wipes and compaction until readmission", 5, runRemovalAndReadmission},
	{"resize from three to seven and back", 3, runResize},
	{"a replacement waits for the new node", 3, runDelayedReplacement},
	{"a leader with a damaged database hands over and repairs it", 3, runDamagedLeaderDatabase},
	{"reads do not wait for the disks", 3, runReadsDuringDiskStall},
	{"a learner that cannot gain throttles writes", 3, runLearnerThatCannotGain},
}

func TestOperations(t *testing.T) { runScenarios(t, operations) }

func runRestartOfThree(s *script, _, _, _ *host) {
	s.commitWrites(10)
	for _, member := range s.members {
		member.killProcess()
	}
	for _, offset := range s.random.Perm(5)[:3] {
		s.members[offset].startProcess()
	}
	s.commitWrites(1)
}

func runRollingWipe(s *script, _, _, _ *host) {
	for offset := range 9 {
		target := s.members[offset%3]
		target.wipeDisk()
		s.commitWrites(1)
		s.waitUntilReady(target)
	}
	s.expectTrue(s.statistics.ColdStartCount == 0, "an exact quorum throughout")
}

func runStandInForDeadHost(s *script, a, _, c *host) {
	s.rebootAll()
	c.cutPower()
	s.expectNoService(s.members...)
	s.expectTrue(!s.runUntil(2*time.Second, func() bool {
		return !strings.Contains(a.process.replica.Status().Explanation, "reconnect: n3.")
	}),
		"a status that always names n3 alone")
	s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
	c.wipeDisk()
	s.commitWrites(1)
	s.restoreFullStrength()
}

// runLoad commits a write every 50 ms.
func (s *script) runLoad(duration time.Duration) {
	for deadline := s.now + duration; s.now < deadline; s.runFor(50 * time.Millisecond) {
		s.commitWrites(1)
	}
}

func runIntactReboot(s *script, _, _, c *host) {
	s.checkpointRate = 1
	c.cutPower()
	s.runLoad(5 * time.Second)
	c.startProcess()
	elapsed := s.waitUntilReady(c)
	s.expectTrue(elapsed < time.Second && s.statistics.SnapshotCount == 0, "a voter within 1s and no snapshot, not %s and %d",
		elapsed, s.statistics.SnapshotCount)
}

func runSlowSnapshot(s *script, a, b, c *host) {
	s.checkpointRate, s.snapshotDelay = 1, 6*time.Second
	s.runLoad(time.Second)
	c.wipeDisk()
	s.runLoad(time.Second)
	need, _ := c.process.replica.SnapshotNeed()
	s.expectTrue(len(need.Sources) == 4 && need.Sources[3] == a.address, "the leader as the last of four sources, not %v", need.Sources)
	s.makeLeader(b)
	s.runLoad(7 * time.Second)
	s.expectTrue(c.process.state.IsReady && s.statistics.SnapshotCount == 1, "a voter after 1 snapshot, not %d", s.statistics.SnapshotCount)
	s.expectTrue(a.process.state.LastIndex-a.process.state.BaseIndex < 10, "compaction to resume")
}

func runStandbyTakeover(s *script, _, _, c *host) {
	standby := s.startNode()
	s.restoreFullStrength()
	s.expectPhase(standby, replica.PhaseStandby)
	c.cutPower()
	elapsed := s.waitUntilReady(standby)
	s.expectTrue(elapsed < 3200*time.Millisecond, "a takeover within 3.2s, not %s", elapsed)
	s.restoreFullStrength()
	s.expectPhase(c, replica.PhaseStandby)
}

func runRemovalAndReadmission(s *script, _, _, c *host) {
	s.checkpointRate = 1
	s.completeRequest(requestRemoval(c))
	s.completeRequest(requestRemoval(c))
	s.runLoad(time.Second)
	c.wipeDisk()
	s.rebootAll()
	s.restoreFullStrength()
	s.expectPhase(c, replica.PhaseRemoved)
	s.completeRequest(func(leader *replica.Replica) autopilot.Result { return leader.ReadmitMember(c.nodeID) })
	s.waitUntilReady(c)
}

func runResize(s *script, a, _, _ *host) {
	for range 4 {
		s.waitUntilAdmitted(s.startNode())
	}
	for _, voterCount := range []int{7, 7, 3, 3} {
		s.completeRequest(requestResize(voterCount))
		s.expectTrue(s.checker.view.Members.CountSlots() == voterCount && a.process.replica.Status().FailureTolerance == voterCount/2,
			"%d reachable voters", voterCount)
	}
}

func runDelayedReplacement(s *script, a, _, c *host) {
	added := s.startNode()
	s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, added) })
	s.runFor(3 * time.Second)
	result := requestReplacement(c, added)(a.process.replica)
	s.expectTrue(result.Outcome == autopilot.OutcomePending && strings.Contains(result.Reason, "not caught up"), "a delay, not %+v", result)
	s.interceptPacket = nil
	s.completeRequest(requestReplacement(c, added))
	s.waitUntilReady(added)
}

func runDamagedLeaderDatabase(s *script, a, _, _ *host) {
	view := s.checker.view
	a.process.damageDatabase()
	a.process.collectOutputs()
	s.expectPhase(a, replica.PhaseRepairing)
	s.expectTrue(s.waitForLeader() != a.process && !a.process.state.IsReady, "another leader")
	s.restoreFullStrength()
	s.expectTrue(s.checker.view == view && s.statistics.SnapshotCount == 1, "a repair by one snapshot under the same incarnation")
}

func runReadsDuringDiskStall(s *script, a, _, _ *host) {
	s.diskDelay = time.Hour
	index := a.process.submitWrites(1)
	s.runFor(3 * time.Second)
	s.expectTrue(a.process.submitRead(), "the leader to serve")
	elapsed := s.waitUntil("the read", func() bool { return len(a.process.reads) == 0 })
	s.expectTrue(elapsed == 2*s.networkDelay && a.process.state.Commit < index, "one round trip and no commit, not %s", elapsed)
}

// starveLearner wipes c and delivers its entries more slowly than a appends them, until a throttles.
func (s *script) starveLearner(a, c *host) {
	c.wipeDisk()
	s.waitUntilAdmitted(c)
	s.runFor(100 * time.Millisecond)
	backlog := s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
	s.runLoad(time.Second)
	for offset := 0; offset < 120 && !a.process.state.ShouldThrottle; offset++ {
		s.runLoad(150 * time.Millisecond)
		s.deliverPackets((*backlog)[offset:offset+1], c)
	}
}

func runLearnerThatCannotGain(s *script, a, _, c *host) {
	s.starveLearner(a, c)
	s.expectTrue(a.process.state.ShouldThrottle && a.process.replica.Status().Members[2].IsFallingBehind, "a request to throttle")
	s.expectTrue(c.process.state.MemberStatus == raft.MemberStatusListed && !c.process.state.IsReady, "an unpromoted learner")
	s.restoreFullStrength()
	s.expectTrue(!a.process.state.ShouldThrottle, "the end of the throttling")
}
