package node

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/node/archiver"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
)

// insertAndDamageRow stops the nodes, and corrupts the row with id 1 of the table large on each of damaged. It returns a query
// that needs the row, and counts 1.
func (c testCluster) insertAndDamageRow(damaged testCluster) (sql string) {
	content := make([]byte, 12000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	c[0].executeSQL("CREATE TABLE large (id INTEGER PRIMARY KEY, content)")
	index := c[0].executeSQL(fmt.Sprintf("INSERT INTO large VALUES (1, x'%x')", content))
	for _, n := range c {
		require.WaitUntil(n.t, testTimeout, "the row is in a checkpoint and any archive", func() bool {
			status := n.GetStatus()
			return status.CheckpointIndex >= index && (status.Archive == nil || status.Archive.ArchivedIndex >= index)
		})
	}
	for _, n := range c {
		n.stop()
	}
	for _, n := range damaged {
		n.corruptContent(content[6000:6032])
	}
	return fmt.Sprintf("SELECT count(*) FROM large WHERE content = x'%x'", content)
}

func (c testCluster) startNodes() {
	for _, n := range c {
		n.start()
	}
}

func (n *testNode) trySQL(sql string) error {
	var results query.Collector
	err := retryUnavailable(n.t, func() (err error) {
		if results = (query.Collector{}); strings.HasPrefix(sql, "SELECT") {
			return n.Query(n.t.Context(), newRequest(sql), &results)
		}
		_, err = n.Execute(n.t.Context(), newRequest(sql), &results)
		return err
	})
	if err == nil && results.Results[0].Error != nil {
		return results.Results[0].Error
	}
	return err
}

func (n *testNode) expectLostPage(sql string) {
	n.t.Helper()
	err := n.trySQL(sql)
	if err == nil || sqlstate.ConvertError(err).Code != sqlstate.DataCorrupted || !strings.Contains(fmt.Sprint(err), "no reachable member has an intact copy") {
		n.t.Fatalf("error of %.40s = %v, expected a lost page", sql, err)
	}
}

// waitForRepairs expects sql to succeed on every node as soon as the first is in service again.
func (c testCluster) waitForRepairs(sql string) {
	require.WaitUntil(c[0].t, testTimeout, "a node is repaired", func() bool {
		return slices.ContainsFunc(c, func(n *testNode) bool { return n.GetStatus().SnapshotCount > 0 })
	})
	for _, n := range c {
		n.expectInteger(sql, 1)
	}
	for _, n := range c {
		require.WaitUntil(n.t, testTimeout, "the node is repaired", func() bool { return n.GetStatus().SnapshotCount > 0 })
		n.expectInteger(sql, 1)
	}
}

func TestPageDamagedEverywhereFailsOnlyItsStatements(t *testing.T) {
	cluster := startCluster(t)
	sql := cluster.insertAndDamageRow(cluster)
	cluster.startNodes()
	leader, _ := cluster.waitUntilReady()
	term := leader.GetStatus().Term
	for _, n := range cluster {
		n.expectLostPage("INSERT INTO items SELECT NULL, hex(content) FROM large")
		n.expectLostPage("DELETE FROM large")
		n.expectLostPage(sql)
		n.executeSQL("INSERT INTO items DEFAULT VALUES")
	}
	time.Sleep(2 * lostPageCheckInterval)
	leader.expectItemCount(3)
	if status := leader.GetStatus(); !status.Ready || status.Term != term || !strings.Contains(status.Reason, "can repair: 1.") {
		t.Errorf("status = %+v, expected a ready leader of term %d with one lost page", status, term)
	}

	leader.restoreOneItem()
	require.WaitUntil(t, testTimeout, "the restore has removed the page", func() bool { return len(leader.lostPages.listLostPages()) == 0 })
	cluster.expectConsistency()
}

// The lost page is the first of two overflow pages, so nothing that can be read refers to the second.
func TestDroppingTheDamagedTableRemovesItsLostPage(t *testing.T) {
	cluster := startCluster(t)
	cluster.insertAndDamageRow(cluster)
	cluster.startNodes()
	leader, followers := cluster.waitUntilReady()
	leader.executeSQL("INSERT INTO items DEFAULT VALUES")
	followers[0].executeSQL("DROP TABLE large")
	leader.executeSQL("VACUUM")
	leader.expectInteger("SELECT integrity_check = 'ok' FROM pragma_integrity_check", 1)
	leader.expectInteger("SELECT page_count - (SELECT max(rootpage) FROM sqlite_schema) FROM pragma_page_count", 0)
	for _, n := range cluster {
		require.WaitUntil(t, testTimeout, "the node has no lost page", func() bool { return len(n.lostPages.listLostPages()) == 0 })
		backup, err := n.OpenBackup(t.Context())
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, backup)
		require.NoError(t, errors.Join(err, backup.Close()))
	}
	leader.expectItemCount(1)
	cluster.expectConsistency()
}

func TestCleanupKeepsThePagesBelowTheLostPageOfAnotherTable(t *testing.T) {
	cluster := startCluster(t)
	damaged := cluster[:2]
	content := make([]byte, 12000)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(content)
	cluster[0].executeSQL(fmt.Sprintf("CREATE TABLE dropped AS SELECT x'%x' AS content", content))
	sql := cluster.insertAndDamageRow(damaged)
	for _, n := range damaged {
		n.corruptContent(content[6000:6032])
	}
	damaged.startNodes()
	damaged[0].executeSQL("DROP TABLE dropped")
	for _, n := range damaged {
		require.NoError(t, n.machine.Jobs.WaitForCleanup(t.Context()))
	}
	cluster[2].start()
	require.WaitUntil(t, testTimeout, "the holder has supplied the page", func() bool { return damaged[0].trySQL(sql) == nil })
	damaged[0].expectInteger(sql, 1)
}

func TestPageIsRepairedOnceItsOnlyHolderReturns(t *testing.T) {
	cluster := startCluster(t)
	damaged := cluster[:2]
	sql := cluster.insertAndDamageRow(damaged)
	damaged.startNodes()
	damaged[0].expectLostPage(sql)
	cluster[2].start()
	damaged.waitForRepairs(sql)
	cluster.expectConsistency()
}

func TestPageDamagedEverywhereIsFetchedFromTheArchive(t *testing.T) {
	cluster := startCluster(t)
	store, err := objectstore.Open("file://" + t.TempDir())
	require.NoError(t, err)
	for _, n := range cluster {
		n.stop()
		n.settings.Archive = archiver.Options{
			Archive: archive.New(store, nil), Retention: time.Hour, CheckpointInterval: time.Hour,
			LogInterval: 100 * time.Millisecond, BytesPerSecond: 1 << 30,
		}
		n.start()
		cluster.waitUntilReady()
	}
	t.Cleanup(func() { // Before the archive's directory is deleted.
		for _, n := range cluster {
			n.stop()
		}
	})
	sql := cluster.insertAndDamageRow(cluster)
	cluster.startNodes()
	_, followers := cluster.waitUntilReady()
	_ = followers[0].trySQL(sql)
	cluster.waitForRepairs(sql)
	cluster.expectConsistency()
}

func TestStandaloneNodeSurvivesAWriteThatNeedsALostPage(t *testing.T) {
	nodes := testCluster{startStandalone(t)}
	nodes.insertAndDamageRow(nodes)
	nodes.startNodes()
	nodes[0].expectLostPage("DELETE FROM large")
	nodes[0].executeSQL("INSERT INTO large VALUES (2, NULL)")
}
