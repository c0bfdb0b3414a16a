package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/raft"
)

// slowApplyDelay lets a host apply about half of the entries of runLoad.
const slowApplyDelay = 100 * time.Millisecond

func TestCatchUp(t *testing.T) {
	runScenarios(t, []scenario{
		{"snapshots bound the backlog of one slow voter", 3, runSlowVoter},
		{"a restarted voter that gains needs no snapshot", 3, runLongReplay},
		{"a slow majority throttles writes", 3, runSlowMajority},
		{"a slow learner throttles nothing while a voter is spare", 5, runSlowLearnerWithSpareVoter},
		{"one snapshot suffices although the leader keeps no log", 3, runTransferLongerThanLog},
		{"a failover avoids a slow voter", 5, runFailoverWithSlowVoter},
		{"a killed leader is replaced at a new address without the full timeout", 5, runLeaderAtNewAddress},
		{"the newest checkpoint is the first source", 5, runNewestCheckpointFirst},
	})
}

// restartWithApplyDelay also lowers the host's SnapshotLag to the scale of runLoad.
func (s *script) restartWithApplyDelay(restarted *host, entryApplyDelay time.Duration) {
	restarted.killProcess()
	s.config.SnapshotLag, restarted.entryApplyDelay = 20, entryApplyDelay
	restarted.startProcess()
}

func runSlowVoter(s *script, a, _, c *host) {
	s.restartWithApplyDelay(c, 2*slowApplyDelay)
	before, maxBacklog := a.process.state, raft.Index(0)
	for range 150 {
		s.runLoad(time.Second)
		maxBacklog = max(maxBacklog, c.process.state.Commit-c.process.state.Applied)
		s.expectTrue(!a.process.state.ShouldThrottle, "no throttling")
	}
	s.expectTrue(maxBacklog < 1200, "a backlog below 1200 entries (60s of load), not %d", maxBacklog)
	s.expectTrue(s.statistics.SnapshotCount <= 5, "at most one snapshot per 30s, not %d in 150s", s.statistics.SnapshotCount)
	s.expectTrue(a.process.state.Term == before.Term && a.process.state.LatestView == before.LatestView, "the same term and view")
}

func runLongReplay(s *script, _, _, c *host) {
	for range 10 {
		s.commitWrites(150)
	}
	c.volume.checkpoint = database{}
	s.restartWithApplyDelay(c, 30*time.Millisecond)
	s.runLoad(40 * time.Second)
	s.expectTrue(c.process.state.Applied < 1500, "a replay of more than 40s")
	s.expectTrue(s.statistics.SnapshotCount == 0, "no snapshot, not %d", s.statistics.SnapshotCount)
}

func runSlowMajority(s *script, a, b, c *host) {
	b.entryApplyDelay, c.entryApplyDelay = slowApplyDelay, slowApplyDelay
	for deadline := s.now + 10*time.Second; s.now < deadline && !a.process.state.ShouldThrottle; {
		s.runLoad(50 * time.Millisecond)
	}
	s.expectTrue(a.process.state.ShouldThrottle, "a request to throttle")
	s.waitUntil("the end of the throttling", func() bool { return !a.process.state.ShouldThrottle })
}

func runFailoverWithSlowVoter(s *script, a, b, _ *host) {
	b.entryApplyDelay = slowApplyDelay
	s.runLoad(10 * time.Second)
	a.killProcess()
	s.expectTrue(s.waitForLeader() != b.process, "a leader other than the slow voter")
}

func runLeaderAtNewAddress(s *script, a, _, _ *host) {
	a.killProcess()
	s.waitForLeader()
	successor := s.addHost(a.nodeID)
	successor.startProcess()
	elapsed := s.waitUntil("the replacement", func() bool { return successor.process.state.IsMember })
	s.expectTrue(elapsed < 400*time.Millisecond, "a replacement within 400ms, not %s", elapsed)
}

func runNewestCheckpointFirst(s *script, a, _, c *host) {
	s.checkpointRate, s.snapshotDelay = 1, time.Minute
	s.runLoad(time.Second)
	s.checkpointRate = 0
	s.runLoad(time.Second)
	newest := s.members[3]
	newest.process.replica.ReportCheckpoint(newest.process.state.Applied)
	c.wipeDisk()
	c.process.isFetchingSnapshot = true // The request ends once a transfer begins.
	s.runLoad(time.Second)
	need, _ := c.process.replica.SnapshotNeed()
	s.expectTrue(len(need.Sources) == 4 && need.Sources[0] == newest.address && need.Sources[3] == a.address,
		"%s first and the leader last, not %v", newest.address, need.Sources)
}

func runSlowLearnerWithSpareVoter(s *script, a, _, c *host) {
	s.starveLearner(a, c)
	s.expectTrue(!a.process.state.ShouldThrottle && a.process.replica.Status().Members[2].IsFallingBehind, "a slow learner and no throttling")
}

func runTransferLongerThanLog(s *script, _, _, c *host) {
	s.checkpointRate, s.forcedCompactionRate, s.snapshotDelay = 1, 1, 10*time.Second
	s.runLoad(time.Second)
	c.wipeDisk()
	s.statistics.SnapshotCount, s.forcedCompactionRate = 0, 0
	s.runLoad(2 * time.Second)
	s.forcedCompactionRate = 1
	s.runLoad(20 * time.Second)
	s.expectTrue(c.process.state.IsReady && s.statistics.SnapshotCount == 1, "a voter after one snapshot, not %d", s.statistics.SnapshotCount)
}

func TestLeaderExecutesNothingInItsTermAfterSnapshot(t *testing.T) {
	runScenarios(t, []scenario{{"uncommitted write", 3, func(s *script, a, _, _ *host) {
		a.process.submitWrites(1)
		a.process.installSnapshot(a.process.database)
		a.process.submitWrites(1)
		s.runFor(time.Second)
		s.restoreFullStrength()
	}}})
}

func TestNewLeaderSendsStoredEntriesWithoutWaitingForTicks(t *testing.T) {
	runScenarios(t, []scenario{{"the only other voter lacks 60 entries", 3, func(s *script, a, b, c *host) {
		s.config.MaxAppendBytes, s.config.MaxTailBytes, s.tickInterval = 1, 100, 50*time.Millisecond
		b.killProcess()
		s.restoreFullStrength()
		s.holdPackets(func(sent *packet) bool { return s.isAppendTo(sent, c) })
		s.commitWrites(60)
		a.killProcess()
		s.interceptPacket = nil
		s.waitUntil("n2 to lead", func() bool { return b.process.state.IsLeader })
		elapsed := s.waitUntil("n2 to serve", func() bool { return b.process.state.IsServing })
		s.expectTrue(elapsed < 300*time.Millisecond, "a catch-up within 300ms, not %s", elapsed)
	}}})
}
