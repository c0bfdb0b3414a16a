package simulator

import (
	"fmt"
	"testing"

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
