package simulator

import (
	"fmt"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
)

// expectKnownBug fails the test if scripted passes, or ends in another kind of violation than expected.
func expectKnownBug(t *testing.T, expected ViolationKind, scripted scenario) {
	t.Helper()
	var err error
	if violation := runScenario(scripted, 0); violation != nil {
		if violation.Kind != expected {
			t.Fatalf("violation = %s, expected %s", violation, expected)
		}
		err = fmt.Errorf("%s", violation)
	}
	require.KnownBug(t, scripted.name, err)
}

// No elector has received a counter from c since the snapshot. To b and c, this equals a pause of c.
func TestCommitSurvivesAMemorySnapshotAndALeaderFailure(t *testing.T) {
	expectKnownBug(t, ViolationLostCommit, scenario{"core-3", 3, func(s *script, a, b, c *host) {
		image, memory, before := c.takeImage(), c.tmpfs.Clone(), c.process
		s.connectOnly(a, c)
		s.commitWrites(1)
		a.killProcess()
		c.killProcess()
		s.hasMemorySnapshot, before.record.persistCount, c.tmpfs = true, 0, memory
		c.restoreImage(image)
		s.connectOnly(b, c)
		s.expectNoService(b, c)
	}})
}

// To the members, the replacement equals a time in which nothing happens.
func TestReplacedClusterThatIsCutOffServesNothing(t *testing.T) {
	expectKnownBug(t, violationExpectation, scenario{"unreachable-fence", 3, func(s *script, a, _, _ *host) {
		successor := &script{s.addCluster("successor", 3, true)}
		successor.config.MaxClusterVersion, successor.fencing.DiscardedIDs = 6, []membership.ClusterID{a.process.state.ClusterID}
		successor.restoreFullStrength()
		successor.commitWrites(1)
		s.runFor(10 * time.Second)
		s.expectNoService(s.members...)
	}})
}

func TestMajorityServesAfterARestartWithDamageInItsNewestSegments(t *testing.T) {
	expectKnownBug(t, violationExpectation, scenario{"newest-segment-damage", 3, func(s *script, _, b, c *host) {
		s.commitWrites(1)
		s.runFor(time.Second)
		for _, member := range []*host{b, c} {
			paths := member.listSegmentPaths()
			require.NoError(t, member.volume.files.FlipByte(paths[len(paths)-1], 200))
		}
		s.restartProcesses()
		s.expectTrue(s.runUntil(30*time.Second, func() bool { return s.findLeader() != nil }), "a leader")
	}})
}

// The command line, the disks and the tmpfs equal those of a first start.
func TestReimagedHostsWithBootstrapExpectServeNothing(t *testing.T) {
	expectKnownBug(t, violationExpectation, scenario{"core-4", 3, func(s *script, _, _, _ *host) {
		s.reimageHosts(len(s.members))
		s.expectNoService(s.members...)
	}})
}
