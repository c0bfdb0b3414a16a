package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestUnknownRowidIsAllowedBehindATestOfChanges(t *testing.T) {
	const ignoredInsert = "INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING"
	f := newOutcomeFixture(t)
	connection := connectClient(t, f.postgresURL)
	executeSQL(t, connection, "BEGIN; INSERT INTO a VALUES (80)")
	executeSQL(t, connection, "COMMIT")
	requireCode(t, getStatementError(t, connection, ignoredInsert+"; SELECT last_insert_rowid(), changes()"), "55000")
	executeSQL(t, connection, ignoredInsert+"; INSERT INTO c SELECT last_insert_rowid() WHERE changes() > 0")
	require.NoError(t, f.runSeparately(ignoredInsert, "INSERT INTO c VALUES (iif(changes(), last_insert_rowid(), 7))"))
	f.expectInteger("SELECT sum(id) FROM c", 7)
}
