package sqltest

import (
	"fmt"
	"sync"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
)

// probeConnection runs each statement twice, so that the statement cache admits it.
func probeConnection(node *testNode, connection *database.Connection, statements []string) string {
	defer connection.Detach()
	require.NoError(node.t, connection.Attach(node.Store.Acquire()))
	var collector query.Collector
	for _, sql := range statements {
		for range 2 {
			outcome, err := connection.Session.Run(&query.Statement{SQL: sql}, &session.Environment{}, &collector)
			require.NoError(node.t, err)
			require.NoError(node.t, collector.EndStatement(outcome))
		}
	}
	keyColumns, err := connection.Session.GetKeyColumns("t")
	require.NoError(node.t, err)
	return fmt.Sprint(formatResults(collector.Results), collector.Results[0].Columns, keyColumns)
}

func TestReloadedSchemaEqualsThatOfANewConnection(t *testing.T) {
	probes := []string{
		"SELECT * FROM t", "EXPLAIN QUERY PLAN SELECT * FROM t WHERE a = 1 AND b = 2", "SELECT name FROM pragma_index_list('t')",
		"SELECT *, rank FROM search('crate')", "SELECT * FROM area WHERE x0 < 5",
	}
	// The backups have equal schema cookies.
	firstBackup := newTestNode(t, "CREATE TABLE t (a); INSERT INTO t VALUES ('first')").readBackup()
	secondBackup := newTestNode(t, "CREATE TABLE t (b, c); INSERT INTO t VALUES ('second', 2)").readBackup()
	for _, mode := range []session.Mode{session.ModeRead, session.ModeSpeculative} {
		node := newTestNode(t)
		reused := node.Database.NewConnection(mode, nil, nil)
		reused.ReloadsSchema = true
		t.Cleanup(reused.Close)
		previous := probeConnection(node, reused, probes)
		firstSession := reused.Session
		compareConnections := func(change string) {
			fresh := node.Database.NewConnection(mode, nil, nil)
			defer fresh.Close()
			expected := probeConnection(node, fresh, probes)
			requireEqual(t, probeConnection(node, reused, probes), expected)
			if expected == previous || reused.Session != firstSession {
				t.Fatalf("mode %d, %q: expected new probe results on the same session, got %s", mode, change, expected)
			}
			previous = expected
		}
		for _, sql := range []string{
			"CREATE TABLE t (a, b); INSERT INTO t SELECT value, 2 FROM generate_series(1, 20)",
			"CREATE INDEX by_a ON t (a); CREATE INDEX by_b ON t (b)",
			"ANALYZE",
			"UPDATE t SET b = a, a = 1; ANALYZE",
			"UPDATE sqlite_stat1 SET stat = iif(idx = 'by_a', '20 1', '20 20')",
			"DROP INDEX by_a",
			"ALTER TABLE t ADD COLUMN c DEFAULT 3",
			"ALTER TABLE t RENAME COLUMN c TO d",
			"DROP TABLE t; CREATE TABLE t (a, b PRIMARY KEY) WITHOUT ROWID",
			"CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('crate'), ('crates')",
			"DROP TABLE search; CREATE VIRTUAL TABLE search USING fts5(title, body, tokenize = porter); INSERT INTO search VALUES ('a', 'crates')",
			"CREATE VIRTUAL TABLE area USING rtree(id, x0, x1); INSERT INTO area VALUES (1, 2, 3)",
			"DROP TABLE area; CREATE VIRTUAL TABLE area USING rtree(id, y0, y1, x0, x1); INSERT INTO area VALUES (1, 8, 9, 2, 3)",
		} {
			node.mustExecute(sql)
			compareConnections(sql)
		}
		// Two restores in a row return to the same space.
		for _, backups := range [][][]byte{{firstBackup}, {secondBackup}, {secondBackup, firstBackup}} {
			for _, backup := range backups {
				require.NoError(t, node.restoreFrom(backup, true))
			}
			compareConnections("restore")
		}
	}
}

func TestReloadOfTheSchemaLeaksNoMemory(t *testing.T) {
	node := newTestNode(t, "CREATE VIRTUAL TABLE search USING fts5(body); CREATE VIRTUAL TABLE area USING rtree(id, x0, x1)")
	connection := node.Database.NewConnection(session.ModeRead, nil, nil)
	defer connection.Close()
	measureMemoryBytes := func() int {
		for range 200 {
			probeConnection(node, connection, []string{"SELECT * FROM search('crate')", "SELECT * FROM area"})
			require.NoError(t, connection.Attach(node.Store.Acquire()))
			require.NoError(t, connection.Session.ReportFileChange())
			require.NoError(t, connection.Session.ReloadSchema())
			connection.Detach()
		}
		return connection.Session.MemoryBytes()
	}
	expectedBytes := measureMemoryBytes()
	requireEqual(t, measureMemoryBytes(), expectedBytes)
}

func TestBeginDoesNotWaitForTheEndOfAnotherTransaction(t *testing.T) {
	const clientCount = 100
	node := newTestNode(t, accountSchema)
	var begun, clients sync.WaitGroup
	begun.Add(clientCount)
	for range clientCount {
		clients.Go(func() {
			node.beginTransaction().Rollback()
			transaction := node.beginTransaction()
			begun.Done()
			begun.Wait()
			transaction.runSQL("INSERT INTO account (balance) VALUES (0)")
			require.NoError(t, transaction.commitToNode())
		})
	}
	clients.Wait()
	requireEqual(t, node.querySQL("SELECT count(*) FROM account WHERE balance = 0"), fmt.Sprint(clientCount))
}
