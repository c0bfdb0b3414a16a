// Package archive_test tests continuous backup and point-in-time recovery on real processes.
package archive_test

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"quorate/api"
	"quorate/client"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// fixture is a cluster with an archive, and a client of it.
type fixture struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Client
	// environment is added to that of each command, and of each node at its next start.
	environment []string
}

// newFixture does not start the nodes.
func newFixture(t *testing.T, options localcluster.Options, environment ...string) *fixture {
	f := &fixture{t: t, environment: environment}
	options.ChooseEnvironment = func(string) []string { return f.environment }
	f.Cluster = clustertest.New(t, options)
	return f
}

func startFixture(t *testing.T, nodeCount int, environment ...string) *fixture {
	f := newFixture(t, localcluster.Options{NodeCount: nodeCount}, environment...)
	f.startCluster()
	return f
}

func (f *fixture) newContext() context.Context { return clustertest.NewContext(f.t) }

func (f *fixture) startCluster() {
	f.t.Helper()
	require.NoError(f.t, f.StartNodes())
	require.NoError(f.t, f.WaitForFullStrength(f.newContext()))
	f.client = clustertest.NewClient(f.t, f.Cluster)
}

// destroyNodes leaves nothing of the cluster but its archive.
func (f *fixture) destroyNodes() {
	f.KillNodes()
	for _, node := range f.Nodes() {
		require.NoError(f.t, node.PowerOff())
		require.NoError(f.t, node.Wipe())
	}
}

func (f *fixture) replaceNode(node *localcluster.Node) {
	f.t.Helper()
	node.Kill()
	require.NoError(f.t, node.Wipe())
	require.NoError(f.t, node.Start())
	require.NoError(f.t, f.WaitForFullStrength(f.newContext()))
}

func (f *fixture) executeSQL(sql string) {
	f.t.Helper()
	_, err := f.client.Execute(f.newContext(), sql)
	require.NoError(f.t, err)
}

func (f *fixture) waitForStatus(condition func(api.Status) bool) api.Status {
	f.t.Helper()
	status, err := f.Nodes()[0].WaitForStatus(f.newContext(), condition)
	require.NoError(f.t, err)
	return status
}

// waitForArchive returns once the archive holds every write acknowledged before the call.
func (f *fixture) waitForArchive() api.Status {
	f.t.Helper()
	now := time.Now()
	return f.waitForStatus(func(status api.Status) bool { return status.Archive.CompleteUntil.After(now) })
}

// formatNow returns a value for --time that separates earlier writes from later ones.
func formatNow() string {
	time.Sleep(time.Millisecond) // The archive counts whole milliseconds.
	return time.Now().Format(time.RFC3339Nano)
}

// formatArchivedTime is formatNow for a time that the archive covers. A history begins only with its first checkpoint.
func (f *fixture) formatArchivedTime() string {
	f.t.Helper()
	f.waitForArchive()
	now := formatNow()
	f.waitForArchive()
	return now
}

// runCommand runs the quorate binary and returns its output.
func (f *fixture) runCommand(expectSuccess bool, expectedText string, arguments ...string) string {
	f.t.Helper()
	command := exec.CommandContext(f.newContext(), clustertest.BuildBinary(f.t), arguments...)
	command.Env = append([]string{"QUORATE_URL=" + strings.Join(f.URLs(), ",")}, f.environment...)
	output, err := command.CombinedOutput()
	if (err == nil) != expectSuccess || !strings.Contains(string(output), expectedText) {
		f.t.Fatalf("quorate %v: error = %v with expectSuccess = %t; expected %q in:\n%s", arguments, err, expectSuccess, expectedText, output)
	}
	return string(output)
}

// expectRestoredText restores into a SQLite file, checks its integrity, and compares the result of sql.
func (f *fixture) expectRestoredText(sql, expected string, arguments ...string) {
	f.t.Helper()
	path := filepath.Join(f.t.TempDir(), "restored.db")
	f.runCommand(true, "Restored history", append([]string{"restore", "--output", path}, arguments...)...)
	database, err := sqlite3.Open(path)
	require.NoError(f.t, err)
	defer database.Close()
	statement, _, err := database.Prepare("SELECT (" + sql + "), integrity_check FROM pragma_integrity_check")
	require.NoError(f.t, err)
	defer statement.Close()
	if !statement.Step() || statement.ColumnText(0) != expected || statement.ColumnText(1) != "ok" {
		f.t.Fatalf("restore %v: %s = %q, expected %q; integrity %q, error %v",
			arguments, sql, statement.ColumnText(0), expected, statement.ColumnText(1), statement.Err())
	}
}

func (f *fixture) expectIntactHistories(expectedCount int) {
	f.t.Helper()
	if output := f.runCommand(true, "Intact", "archive", "verify"); strings.Count(output, "Intact") != expectedCount {
		f.t.Fatalf("expected %d histories in:\n%s", expectedCount, output)
	}
}
