package archive_test

import (
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

// startWithAgeLimit creates a cluster with `quorate init`, because --bootstrap-expect exempts it from the limit.
func startWithAgeLimit(t *testing.T, environment ...string) *fixture {
	options := localcluster.Options{NodeCount: 3, ServeArguments: []string{"--bootstrap-expect=0"}}
	f := newFixture(t, options, append(environment, "QUORATE_MAX_COLD_START_AGE=1s")...)
	require.NoError(t, f.StartNodes())
	f.runCommand(true, "", "init")
	f.startCluster()
	f.executeSQL(createNotes)
	return f
}

func (f *fixture) interruptPowerBeyondAgeLimit() {
	f.powerOffNodes()
	time.Sleep(1100 * time.Millisecond)
}

func TestColdStartFromOldLogsWaitsForOneCommand(t *testing.T) {
	t.Parallel()
	f := startWithAgeLimit(t)
	f.KillNodes() // A restart of the processes is no cold start.
	time.Sleep(1100 * time.Millisecond)
	f.startCluster()

	f.interruptPowerBeyondAgeLimit()
	require.NoError(t, f.StartNodes())
	status := f.waitForStatus(func(status api.Status) bool { return status.UptimeSeconds > 3 || status.Leader != "" })
	if status.Leader != "" || !strings.Contains(status.Reason, "`quorate resume`") {
		t.Fatalf("leader = %q with the reason %q, expected a wait for `quorate resume`", status.Leader, status.Reason)
	}
	f.runCommand(true, "has a leader", "resume", "--url", f.Nodes()[2].URL(), "--retry-timeout=3m")
	f.expectNotes("<first>")
}

func TestIdleLeaderKeepsTheLogRecent(t *testing.T) {
	t.Parallel()
	f := startWithAgeLimit(t)
	firstIndex := f.waitForStatus(func(api.Status) bool { return true }).LastLogIndex
	f.waitForStatus(func(status api.Status) bool { return status.CommitIndex > firstIndex+10 })
	f.waitForStatus(func(status api.Status) bool { return status.UptimeSeconds > 15 })
	f.powerOffNodes()
	f.environment = []string{"QUORATE_MAX_COLD_START_AGE=12s"} // That is less than the age of the last write.
	f.startCluster()
}

func TestArchiveConfirmsOldLogs(t *testing.T) {
	t.Parallel()
	f := startWithAgeLimit(t, selectDirectory(t.TempDir()))
	f.waitForArchive()
	f.interruptPowerBeyondAgeLimit()
	f.startCluster()
	f.expectNotes("<first>")
	if output := f.runCommand(true, "", "archive", "list", "--all"); strings.Count(output, "--index") > 6 {
		t.Errorf("the time records appear as changes:\n%s", output)
	}
}
