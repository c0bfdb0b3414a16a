package simulator

import (
	"testing"
	"time"

	"quorate/internal/consensus/autopilot"
)

var missingDatabaseScenarios = []scenario{
	{"cold start during two snapshots", 5, runColdStartDuringSnapshots},
	{"cold start that needs a learner", 3, runColdStartThatNeedsLearner},
	{"cold start with a damaged database", 3, runColdStartWithDamagedDatabase},
	{"two voters with damaged databases", 5, func(s *script, a, b, _ *host) {
		s.compactLogAndSlowSnapshots()
		for _, damaged := range s.members[3:] {
			damaged.process.damageDatabase()
		}
		s.runFor(200 * time.Millisecond)
		s.expectNoSpareVoter(a, b)
	}},
	{"two voters behind the compacted log", 5, func(s *script, a, b, _ *host) {
		s.connectOnly(s.members[:3]...)
		s.compactLogAndSlowSnapshots()
		s.healNetwork()
		s.runFor(time.Second)
		s.expectNoSpareVoter(a, b)
	}},
}

func TestMissingDatabases(t *testing.T) { runScenarios(t, missingDatabaseScenarios) }

// compactLogAndSlowSnapshots makes an empty node need a snapshot, which takes 8 to 16 s.
func (s *script) compactLogAndSlowSnapshots() {
	s.checkpointRate, s.forcedCompactionRate, s.snapshotDelay = 1, 1, 16*time.Second
	s.runLoad(time.Second)
	s.checkpointRate = 0
}

func (s *script) expectNoSpareVoter(leader, follower *host) {
	s.makeLeader(leader)
	tolerance := leader.process.replica.Status().FailureTolerance
	s.expectTrue(tolerance == 0, "a failure tolerance of 0, not %d", tolerance)
	s.expectTrue(s.finishRequest(requestRemoval(follower)).Outcome == autopilot.OutcomeRefused, "the refusal to remove %s", follower)
	s.restoreFullStrength()
}

func (s *script) expectLearner(subject *host) {
	s.expectTrue(!s.checker.view.Members.HasVoter(subject.process.self.Incarnation()), "%s to be a learner", subject)
}

func runColdStartDuringSnapshots(s *script, a, b, c *host) {
	s.compactLogAndSlowSnapshots()
	for _, wiped := range s.members[3:] {
		wiped.wipeDisk()
		s.waitUntilAdmitted(wiped)
	}
	s.runFor(200 * time.Millisecond)
	c.rebootHost()
	s.waitUntilReady(c)
	s.expectLearner(s.members[3])
	s.expectLearner(s.members[4])
	s.expectNoSpareVoter(a, b)
}

// runColdStartThatNeedsLearner leaves one database, so service must wait for the snapshot of b.
func runColdStartThatNeedsLearner(s *script, _, b, c *host) {
	s.compactLogAndSlowSnapshots()
	b.wipeDisk()
	s.waitUntilAdmitted(b)
	s.runFor(200 * time.Millisecond)
	c.wipeDisk()
	s.runFor(time.Second)
	s.expectNoService(s.members...)
	s.restoreFullStrength()
}

func runColdStartWithDamagedDatabase(s *script, _, _, c *host) {
	s.compactLogAndSlowSnapshots()
	c.process.damageDatabase()
	s.rebootAll()
	s.waitForLeader()
	s.expectLearner(c)
	s.restoreFullStrength()
}
