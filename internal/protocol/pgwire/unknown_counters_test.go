package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestUnknownCounterFailsWhereItIsEvaluated(t *testing.T) {
	const ignoredInsert = "INSERT INTO a VALUES (1) ON CONFLICT DO NOTHING; "
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	f, connection := protocolFixture{T: t, send: startOtherProtocols(t, node)["HTTP"]}, connectClient(t, url)
	f.execute(`CREATE TABLE a (id INTEGER PRIMARY KEY); INSERT INTO a VALUES (1);
		CREATE TABLE calls (id DEFAULT (last_insert_rowid()), n);
		CREATE VIEW latest AS SELECT last_insert_rowid() AS id; CREATE VIEW changed AS SELECT changes() AS n;
		CREATE TRIGGER r AFTER DELETE ON a BEGIN INSERT INTO calls VALUES (last_insert_rowid(), 1); END`)
	for _, sql := range []string{
		ignoredInsert + "INSERT INTO calls SELECT last_insert_rowid(), changes();",
		ignoredInsert + "INSERT INTO calls SELECT last_insert_rowid(), changes() = 1",
		"INSERT INTO a VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 1; INSERT INTO calls SELECT last_insert_rowid(), 1 WHERE changes() > 0",
		"INSERT INTO calls (n) VALUES (1)", "DELETE FROM a", "SELECT * FROM latest", "SELECT * FROM changed",
	} {
		f.expectResult("error: is not known", sql)
		executeSQL(t, connection, "BEGIN; INSERT INTO a VALUES (NULL)")
		executeSQL(t, connection, "COMMIT")
		requireCode(t, getStatementError(t, connection, sql), "55000")
	}
	f.expectResult("[[0]]", "SELECT count(*) FROM calls")
	f.expectResult("[[0,0]]", "INSERT INTO a VALUES (0); "+ignoredInsert+"SELECT * FROM latest, changed")

	// A reader must not keep the counters of its last client.
	executeSQL(t, connection, "INSERT INTO a VALUES (70)")
	var rowid string
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT id || '' FROM latest").Scan(&rowid))
	if rowid != "70" {
		t.Errorf("rowid = %s, expected 70", rowid)
	}
	f.expectResult("error: is not known", "SELECT * FROM latest")
}
