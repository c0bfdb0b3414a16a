package sqltest

import (
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
)

// stopWriterAtPhase calls trigger, and ends the epoch when a job enters phase, as if that job killed the leader.
func (n *jobNode) stopWriterAtPhase(phase string, trigger func()) {
	isStopped, previousCount := make(chan struct{}), n.countPhase(phase)
	n.runAtPhase(phase, func(api.Job) { <-isStopped })
	defer close(isStopped)
	trigger()
	require.WaitUntil(n.t, time.Minute, "the phase "+phase, func() bool { return n.countPhase(phase) > previousCount })
	n.StopWriter()
	require.NoError(n.t, n.Writer.LoadKeys(true))
}

func TestCleanupIsSuspendedOnceThreeLeadersHaveStoppedAtTheSamePages(t *testing.T) {
	for phase, sql := range map[string]string{"freeing pages": "DROP TABLE t", "merging": "UPDATE t SET id = -id"} {
		t.Run(phase, func(t *testing.T) {
			t.Parallel()
			setup := []string{
				"CREATE TABLE t AS SELECT value AS id, zeroblob(3000) AS body FROM generate_series(1, 1500)", "CREATE TABLE other AS SELECT * FROM t",
			}
			node, serial := newJobNode(t, setup...), newSerialNode(t, append(setup, sql, "UPDATE other SET id = -id")...)
			node.stopWriterAtPhase(phase, func() { node.mustExecute(sql) })
			for range 2 {
				node.stopWriterAtPhase(phase, node.StartWriter)
			}
			node.StartWriter()
			requireContains(t, node.Jobs.WaitForCleanup(t.Context()), "VACUUM resumes it")
			requireEqual(t, node.countPhase(phase), 3)
			requireEqual(t, node.countPhase("suspended for 10s"), 1)
			node.mustExecute("UPDATE other SET id = -id")
			node.mustExecute("VACUUM")
			node.requireIntegrity()
			requireSameContent(t, node.testNode, serial)
		})
	}
}

func TestSuspendedCleanupResumesWithoutVacuumAfterGrowingDelays(t *testing.T) {
	t.Parallel()
	node := newJobNode(t, "CREATE TABLE t AS SELECT value AS id, zeroblob(3000) AS body FROM generate_series(1, 1500)")
	node.Jobs.FirstSuspensionDuration = 50 * time.Millisecond
	node.stopWriterAtPhase("merging", func() { node.mustExecute("UPDATE t SET id = -id") })
	for range 4 {
		node.stopWriterAtPhase("merging", node.StartWriter)
	}
	node.StartWriter()
	require.WaitUntil(t, time.Minute, "the end of the cleanup", func() bool { return len(node.listJobs()) == 0 })
	for _, duration := range []string{"50ms", "100ms", "200ms"} {
		requireEqual(t, node.countPhase("suspended for "+duration), 1)
	}
	node.requireIntegrity()
}
