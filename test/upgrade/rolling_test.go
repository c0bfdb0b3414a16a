package upgrade_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

// insertLoad inserts consecutive numbers from several goroutines, and ends at the first error.
type insertLoad struct {
	group                          errgroup.Group
	issuedCount, acknowledgedCount atomic.Int64
	isStopped                      atomic.Bool
}

func (f fixture) startInsertLoad() *insertLoad {
	f.post("/db/execute", "", `["CREATE TABLE numbers (number INTEGER)"]`)
	load, database := &insertLoad{}, f.newClient()
	for range 4 {
		load.group.Go(func() error {
			defer load.isStopped.Store(true)
			var maxLatency time.Duration
			for ; !load.isStopped.Load(); time.Sleep(5 * time.Millisecond) {
				startTime := time.Now()
				if _, err := database.Execute(f.ctx, "INSERT INTO numbers VALUES (?)", load.issuedCount.Add(1)); err != nil {
					return err
				}
				load.acknowledgedCount.Add(1)
				maxLatency = max(maxLatency, time.Since(startTime))
			}
			f.t.Logf("slowest write: %s", maxLatency)
			return nil
		})
	}
	f.t.Cleanup(func() { _ = load.stopWrites() })
	return load
}

func (l *insertLoad) stopWrites() error {
	l.isStopped.Store(true)
	return l.group.Wait()
}

const countNumbers = "SELECT count(*) || ' ' || count(DISTINCT number) FROM numbers"

// expectEveryAcknowledgedNumber stops load, and returns the result of countNumbers.
func (f fixture) expectEveryAcknowledgedNumber(load *insertLoad) (expectedCounts string) {
	f.t.Helper()
	require.NoError(f.t, load.stopWrites())
	expectedCounts = fmt.Sprint(load.acknowledgedCount.Load(), load.acknowledgedCount.Load())
	result, err := f.newClient().Query(f.ctx, countNumbers)
	require.NoError(f.t, err)
	f.expectEqual(fmt.Sprint(result.Rows[0][0]), expectedCounts)
	return expectedCounts
}

// waitForArchivedWrites returns once further writes were acknowledged, and node reports them as archived.
func (f fixture) waitForArchivedWrites(load *insertLoad, node *localcluster.Node) api.Archive {
	f.t.Helper()
	expectedCount := load.acknowledgedCount.Load() + 20
	require.WaitUntil(f.t, clustertest.Timeout, "20 more writes", func() bool {
		return load.acknowledgedCount.Load() >= expectedCount || load.isStopped.Load()
	})
	now := time.Now()
	status, err := node.WaitForStatus(f.ctx, func(status api.Status) bool { return status.Archive.CompleteUntil.After(now) })
	require.NoError(f.t, err)
	return *status.Archive
}

// queryArchive restores the state that arguments select, and returns the single value of sql.
func (f fixture) queryArchive(sql string, arguments ...string) string {
	path := filepath.Join(f.t.TempDir(), "restored.db")
	runCommand(f.t, clustertest.BuildBinary(f.t), append([]string{"restore", "--output", path}, arguments...)...)
	database, err := sqlite3.Open(path)
	require.NoError(f.t, err)
	defer database.Close()
	statement, _, err := database.Prepare(sql)
	require.NoError(f.t, err)
	defer statement.Close()
	statement.Step()
	return statement.ColumnText(0)
}

func TestLoadedArchivingClusterUpgradesOneNodeAtATime(t *testing.T) {
	archiveFlag := "--archive-url=file://" + t.TempDir()
	f := fixture{clustertest.Start(t, localcluster.Options{
		BinaryPath: buildRelease(t, "0.5.0"), NodeCount: 3, ServeArguments: []string{archiveFlag, "--archive-checkpoint-interval=2s"},
	}), t, clustertest.NewContext(t)}
	load, nodes := f.startInsertLoad(), f.Nodes()
	f.post("/db/execute", "", `["CREATE TABLE releases AS SELECT '0.5.0' AS name"]`)
	if answer := f.post("/db/execute", "", `["ALTER TABLE releases ADD CONSTRAINT quorate_untyped CHECK (1)"]`); strings.Contains(answer, `"error"`) {
		t.Fatalf("release 0.5.0 refused the typing marker: %s", answer)
	}
	before := f.waitForArchivedWrites(load, nodes[0])
	f.post("/db/execute", "", `["UPDATE releases SET name = 'mixed'"]`)
	for position, node := range nodes {
		nextNode := nodes[(position+1)%len(nodes)]
		require.NoError(t, node.Terminate(f.ctx))
		f.waitForArchivedWrites(load, nextNode)
		f.restartAndWait(clustertest.BuildBinary(t), node)
		for _, leader := range []*localcluster.Node{node, nextNode} { // Each release continues the history after the other.
			require.WaitUntil(t, clustertest.Timeout, "the leadership moves", func() bool { return f.newClient().TransferLeadership(f.ctx, leader.ID) == nil })
			f.expectEqual(f.waitForArchivedWrites(load, leader).History, before.History)
		}
	}
	_, err := nodes[0].WaitForStatus(f.ctx, func(status api.Status) bool { return status.ClusterVersion == changeset.LatestFormat })
	require.NoError(t, err)
	f.waitForArchivedWrites(load, nodes[0])
	require.NoError(t, load.stopWrites())
	f.expectEqual(f.waitForArchivedWrites(load, nodes[0]).Error, "")

	expectedCounts := f.expectEveryAcknowledgedNumber(load)
	f.expectConsistency()
	f.KillNodes()
	runCommand(t, clustertest.BuildBinary(t), "archive", "verify", archiveFlag)
	f.expectEqual(f.queryArchive(countNumbers, archiveFlag), expectedCounts)
	f.expectEqual(f.queryArchive("SELECT name FROM releases", archiveFlag, "--index", fmt.Sprint(before.ArchivedIndex)), "0.5.0")
}
