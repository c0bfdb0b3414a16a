package sqltest

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
)

// listPrograms returns the bytecode of statements that depend on the indexes, foreign keys and statistics of each table.
func (n *testNode) listPrograms(connection *database.Connection) string {
	require.NoError(n.t, connection.Attach(n.Store.Acquire()))
	defer connection.Detach()
	var tables, lines []string
	require.NoError(n.t, connection.Session.ForEachRow("SELECT name FROM sqlite_schema WHERE type = 'table' AND name GLOB 'quorate_pg_[0-9]*'", func(row []query.Value) error {
		tables = append(tables, string(row[0].Bytes()))
		return nil
	}))
	for _, table := range tables {
		for _, sql := range []string{"DELETE FROM %s WHERE c2 = 1 AND c3 = 1", "UPDATE %s SET c1 = 1", "SELECT * FROM %s AS a, %[1]s AS b WHERE a.c2 = b.c3"} {
			require.NoError(n.t, connection.Session.ForEachRow("EXPLAIN "+fmt.Sprintf(sql, table), func(row []query.Value) error {
				if opcode := string(row[1].Bytes()); opcode != "Transaction" && !strings.HasPrefix(opcode, "Function") { // They have a counter or an address.
					lines = append(lines, fmt.Sprint(table, opcode, row[2].Integer(), row[3].Integer(), row[4].Integer(), string(row[5].Bytes())))
				}
				return nil
			}))
		}
	}
	return strings.Join(lines, "\n")
}

func TestUpdatedSchemaEqualsALoadedOne(t *testing.T) {
	t.Parallel()
	const tableCount = 5
	run, transaction := newShop(t, "CREATE TABLE log (id integer, a integer, b integer)")
	transaction.Rollback()
	run.node.DisableKeepers() // New statistics between two listings would change the programs.
	for index := range tableCount {
		run.mustRun(nil, fmt.Sprintf("CREATE TABLE t%d (id integer PRIMARY KEY, a integer REFERENCES t0, b integer)", index))
	}
	newConnection := func() *database.Connection {
		connection := run.node.Database.NewConnection(session.ModeSpeculative, nil, nil)
		connection.ReloadsSchema = true
		t.Cleanup(connection.Close)
		return connection
	}
	updated, random := newConnection(), rand.New(rand.NewPCG(1, 2))
	for step := range 150 {
		sql := fmt.Sprintf([]string{
			"CREATE TABLE t%[1]d (id integer PRIMARY KEY, a integer, b integer UNIQUE)", "CREATE TABLE t%[1]d (id integer PRIMARY KEY, a integer REFERENCES t%[2]d ON DELETE CASCADE, b integer)",
			"ALTER TABLE t%[1]d ADD FOREIGN KEY (b) REFERENCES t%[2]d ON DELETE SET NULL", "ALTER TABLE t%[1]d ADD c%[3]d text", "DROP TABLE t%[1]d CASCADE",
			"CREATE INDEX i%[1]d_%[2]d ON t%[1]d (a)", "CREATE INDEX ON t%[1]d (b)", "DROP INDEX i%[1]d_%[2]d", "ANALYZE t%[1]d", "TRUNCATE t%[1]d CASCADE",
			"INSERT INTO t%[1]d (id) SELECT generate_series(1, %[3]d) ON CONFLICT DO NOTHING",
		}[random.IntN(11)], random.IntN(tableCount), random.IntN(tableCount), step)
		run.runStatement(nil, sql) // Many name a table that does not exist.
		if random.IntN(3) == 0 {
			continue
		}
		loaded := newConnection()
		if actual, expected := run.node.listPrograms(updated), run.node.listPrograms(loaded); actual != expected {
			t.Fatalf("step %d, %s: the programs are\n%s\nexpected\n%s", step, sql, actual, expected)
		}
		loaded.Close()
		transaction := new(run.node.beginReadCommitted()) // Its commit makes the writer update its schema.
		run.mustRun(transaction, "INSERT INTO log VALUES (1)", "COMMIT")
	}
	requireEqual(t, run.node.querySQL("PRAGMA integrity_check"), "ok")
	openedCount := run.node.Writer.Statistics.OpenedSessionCount.Load()
	run.mustRun(nil, "CREATE TABLE added (id integer REFERENCES added (id) PRIMARY KEY)", "CREATE INDEX ON log (id)")
	run.mustRun(new(run.node.beginReadCommitted()), "INSERT INTO added VALUES (1)", "COMMIT")
	requireEqual(t, run.node.Writer.Statistics.OpenedSessionCount.Load(), openedCount)
}
