package sqltest

import (
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestFailedStatementHasNoEffectWhenAJobFallsBackToTheWriter(t *testing.T) {
	const journaledCommandCount = 4096 // The writer turns its journal off after this many commands.
	node := newJobNode(t, jobSchema)
	transaction := node.beginTransaction()
	requireContains(t, transaction.runSQL("INSERT INTO other VALUES (1, 'partial'), (1, 'duplicate')"), "UNIQUE")
	requireContains(t, transaction.runSQL("UPDATE big SET n = -n"), "changed 6000")
	requireEqual(t, transaction.runSQL("PRAGMA quick_check"), "ok") // It cannot run on a private version.
	node.runAtPhase("executing on the writer", func(api.Job) {
		for range journaledCommandCount {
			node.executeAtomic("SELECT 1")
		}
	})
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.countPhase("executing on the writer"), 1)
	requireEqual(t, node.querySQL("SELECT count(*) FROM other"), "0")
	node.requireIntegrity()
}

func TestDropIndexJobKeepsATriggerWithTheSameName(t *testing.T) {
	node := newJobNode(t, jobSchema, "CREATE INDEX big_body ON big (body)", "CREATE TRIGGER big_body AFTER DELETE ON other BEGIN SELECT 1; END")
	node.mustExecute("DROP INDEX big_body")
	requireEqual(t, node.countPhase("catching up"), 1)
	requireEqual(t, node.querySQL("SELECT type FROM sqlite_schema WHERE name = 'big_body'"), "trigger")
}

func TestDropTableJobResolvesTheDeferredViolationsOfItsRows(t *testing.T) {
	setup := []string{
		"CREATE TABLE parent (id INTEGER PRIMARY KEY, body); INSERT INTO parent (id) VALUES (1), (2)",
		"CREATE TABLE child (id INTEGER REFERENCES parent DEFERRABLE INITIALLY DEFERRED, body); CREATE INDEX child_id ON child (id)",
		"INSERT INTO child SELECT min(value, 2), zeroblob(2000) FROM generate_series(1, 3000)",
	}
	const sql = "DELETE FROM parent WHERE id = 1; DROP TABLE child"
	node, serial := newJobNode(t, setup...), newSerialNode(t, setup...)
	requireEqual(t, node.executeAtomic(sql), serial.executeAtomic(sql))
	requireEqual(t, node.countPhase("catching up"), 1)
	requireSameContent(t, node.testNode, serial)
	node.requireIntegrity()
}

func TestLongMigrationWithoutConcurrentWritesHasNoConflict(t *testing.T) {
	const treeSchema = `CREATE TABLE tree (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES tree, body); CREATE INDEX tree_parent ON tree (parent);
		INSERT INTO tree SELECT value, NULL, zeroblob(2000) FROM generate_series(1, 3000)`
	for name, statements := range map[string][]string{
		"row count of a drop":   {"DROP TABLE tree"},
		"root page of an index": {"CREATE INDEX tree_length ON tree (length(body))", "SELECT * FROM sqlite_master"},
		"root page of a table":  {"CREATE TABLE copy AS SELECT * FROM tree", "SELECT * FROM sqlite_schema"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newJobNode(t, treeSchema)
			transaction := node.beginTransaction()
			transaction.runSQL(statements...)
			require.NoError(t, transaction.commitToNode())
			serial := newSerialNode(t, treeSchema, statements[0])
			requireEqual(t, node.querySQL("SELECT name FROM sqlite_schema"), serial.querySQL("SELECT name FROM sqlite_schema"))
			node.requireIntegrity()
		})
	}
}

func TestSchemaJobKeepsTheBufferedChangesOfVirtualTables(t *testing.T) {
	for _, sql := range []string{"CREATE INDEX big_body ON big (body)", "REINDEX big", "DROP TABLE big"} {
		node := newJobNode(t, jobSchema, "CREATE VIRTUAL TABLE f USING fts5(t)")
		result := node.executeAtomic("INSERT INTO f VALUES ('apple')", sql, "INSERT INTO f VALUES ('pear')", "SELECT t FROM f('apple OR pear')")
		requireContains(t, result, "| apple; pear")
		requireEqual(t, node.countPhase("catching up"), 1)
		node.requireIntegrity()
	}
}

func TestDropOfAnUnavailableModuleKeepsTheBufferedChangesOfVirtualTables(t *testing.T) {
	node := newTestNode(t)
	require.NoError(t, node.restoreFrom([]byte(`CREATE VIRTUAL TABLE f USING fts5(t); PRAGMA writable_schema = ON;
		INSERT INTO sqlite_schema VALUES ('table', 'old', 'old', 0, 'CREATE VIRTUAL TABLE old USING missing(a)')`), false))
	result := node.executeAtomic("INSERT INTO f VALUES ('apple')", "DROP TABLE old", "INSERT INTO f VALUES ('pear')", "SELECT t FROM f('apple OR pear')")
	requireContains(t, result, "| apple; pear")
	node.requireIntegrity()
}

func TestAddColumnJobChecksNotNull(t *testing.T) {
	node := newJobNode(t, jobSchema, "INSERT INTO big (n) SELECT 0 FROM generate_series(1, 30000)")
	requireContains(t, node.executeAtomic("ALTER TABLE big ADD COLUMN x INT NOT NULL DEFAULT (CAST(NULL AS INT))"), "NOT NULL constraint failed")
	requireEqual(t, node.countPhase("catching up"), 1)
}

func TestTranslatedIndexIsBuiltOnline(t *testing.T) {
	const setup = "CREATE TABLE t (/* quorate_typed */ id INT, n NUMERIC(9, 2)); INSERT INTO t SELECT value, value FROM generate_series(1, 9000)"
	node, serial, request := newJobNode(t, setup), newSerialNode(t, setup), newRequest(true, "CREATE INDEX i ON t (n * 2) WHERE id > 5")
	request.Statements[0].EnforcesTypes = true
	requireEqual(t, node.executeRequest(request), serial.executeRequest(request))
	requireEqual(t, node.countPhase("storing"), 1)
	requireEqual(t, node.countPhase("executing"), 0)
	requireSameContent(t, node.testNode, serial)
	node.requireIntegrity()
}

func TestLongMigrationAfterAFullTextWriteHasNoConflict(t *testing.T) {
	for _, sql := range []string{"CREATE INDEX big_body ON big (body)", "CREATE UNIQUE INDEX big_body ON big (body, id)"} {
		node := newJobNode(t, jobSchema, "CREATE VIRTUAL TABLE f USING fts5(t)")
		transaction := node.beginTransaction()
		transaction.runSQL("INSERT INTO f VALUES ('apple'), ('pear')", sql)
		require.NoError(t, transaction.commitToNode())
		requireEqual(t, node.countPhase("catching up"), 1)
	}
}
