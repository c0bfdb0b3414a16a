package pgwire

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// formatRebuildSteps returns steps that try to replace the typed table invoices with an unmarked table that has columns.
func formatRebuildSteps(columns string) string {
	return `
		pg: CREATE TABLE invoices (net NUMERIC, due DATE)
		pg: INSERT INTO invoices VALUES (50, '2026-03-01')
		libsql: CREATE TABLE rebuilt (` + columns + `)
		libsql: INSERT INTO rebuilt (net, due) SELECT net, due FROM invoices
		pg: BEGIN
		pg: DROP TABLE invoices
		pg: ALTER TABLE rebuilt RENAME TO invoices
		pg: COMMIT => error: the rebuild would make the typed table "invoices" untyped`
}

func TestRebuiltTableAcceptsWrites(t *testing.T) {
	for name, columns := range map[string]string{
		"DateAsNumeric":   "`net` numeric, `due` numeric",
		"InexactCheck":    "`net` numeric, `due` text, CHECK (net = round(net, 2))",
		"GeneratedColumn": "`net` numeric, `due` text, `vat` numeric AS (round(net * 0.19, 2))",
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runSteps(t, formatRebuildSteps(columns)+`
				libsql: INSERT INTO invoices (net, due) VALUES (7, '2026-03-01')
				libsql: SELECT count(*) FROM invoices WHERE due = '2026-03-01' => 2`))
		})
	}
}

func TestRebuildWithoutMarkerKeepsTyping(t *testing.T) {
	require.NoError(t, runSteps(t, formatRebuildSteps("`net` numeric, `due` text")+`
		libsql: SELECT net * 19 / 100 FROM invoices => 9.5`))
}

func TestKnownBugRebuildInSeveralTransactionsLosesTyping(t *testing.T) {
	require.KnownBug(t, "leads10-4", runSteps(t, `
		pg: CREATE TABLE invoices (net NUMERIC)
		pg: INSERT INTO invoices VALUES (50)
		libsql: CREATE TABLE rebuilt (net NUMERIC)
		libsql: INSERT INTO rebuilt SELECT net FROM invoices
		libsql: DROP TABLE invoices
		libsql: ALTER TABLE rebuilt RENAME TO invoices
		libsql: SELECT net * 19 / 100 FROM invoices => 9.5`))
}

func TestRebuildAcceptsUntypedComment(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE invoices (net NUMERIC)
		pg: INSERT INTO invoices VALUES (50)
		pg: BEGIN
		pg: CREATE TABLE rebuilt (/* quorate_untyped */ net NUMERIC)
		pg: INSERT INTO rebuilt SELECT * FROM invoices
		pg: DROP TABLE invoices
		pg: ALTER TABLE rebuilt RENAME TO invoices
		pg: COMMIT
		libsql: SELECT net * 19 / 100 FROM invoices => 9`))
}

// formatRetiredKeySteps returns steps that delete key 3 of t, commit transactionSQL and expect expectedKey as the next key.
func formatRetiredKeySteps(transactionSQL, expectedKey string) string {
	return `
		pg: ` + createKeyedTableSQL + `
		pg: INSERT INTO t (net) VALUES (10), (20), (30)
		pg: DELETE FROM t WHERE id = 3
		pg: BEGIN
		pg: ` + strings.ReplaceAll(transactionSQL, ";", "\npg:") + `
		pg: COMMIT
		pg: INSERT INTO t (net) VALUES (40) RETURNING id => ` + expectedKey
}

const (
	createKeyedTableSQL = "CREATE TABLE t (id INTEGER PRIMARY KEY, net NUMERIC)"
	archiveTableSQL     = "CREATE TABLE archive (id INTEGER, net NUMERIC); INSERT INTO archive SELECT * FROM t; DROP TABLE t; " + createKeyedTableSQL
)

func TestRebuildWithBackupKeepsTheRetiredKey(t *testing.T) {
	require.NoError(t, runSteps(t, formatRetiredKeySteps("ALTER TABLE t RENAME TO archive; "+createKeyedTableSQL+"; INSERT INTO t SELECT * FROM archive", "4")))
}

func TestArchivedTableRestartsItsKeys(t *testing.T) {
	require.NoError(t, runSteps(t, formatRetiredKeySteps(archiveTableSQL, "1")))
}

func TestKnownBugRebuildWithTwoCopiesLosesTheRetiredKey(t *testing.T) {
	require.KnownBug(t, "orms15-1", runSteps(t, formatRetiredKeySteps(archiveTableSQL+"; INSERT INTO t SELECT * FROM archive", "4")))
}

func TestKnownBugRebuildThatGeneratesKeysConflictsWithItself(t *testing.T) {
	const createSQL = "CREATE TABLE t (id INTEGER PRIMARY KEY, net NUMERIC)"
	_, url := startServer(t, newTestNode(t), Options{})
	connection := connectClient(t, url)
	for _, sql := range []string{
		createSQL, "INSERT INTO t (net) VALUES (10), (20), (30)", "DELETE FROM t WHERE id = 3", "BEGIN", "ALTER TABLE t RENAME TO old",
		createSQL, "INSERT INTO t (net) SELECT net FROM old", "INSERT INTO t (net) VALUES (40) RETURNING id", "DROP TABLE old",
	} {
		executeSQL(t, connection, sql)
	}
	_, violation := connection.Exec(t.Context(), "COMMIT")
	if violation != nil {
		requireCode(t, violation, "40001")
	}
	require.KnownBug(t, "orms16-1", violation)
}
