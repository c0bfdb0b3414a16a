package pgwire

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestCountersBelongToTheConnection(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client, other := connectClient(t, url), connectClient(t, url)
	expectCounters := func(expected string) {
		t.Helper()
		var actual string
		if err := client.QueryRow(t.Context(), "SELECT last_insert_rowid() || ',' || changes()").Scan(&actual); err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("counters = %q, expected %q", actual, expected)
		}
	}
	executeSQL(t, client, "CREATE TABLE t (id INTEGER PRIMARY KEY)")
	executeSQL(t, client, "INSERT INTO t VALUES (6), (7)")
	executeSQL(t, other, "INSERT INTO t VALUES (8)")
	expectCounters("7,2")

	transaction, err := client.Begin(t.Context())
	require.NoError(t, err)
	executeSQL(t, client, "DELETE FROM t")
	expectCounters("7,3")
	executeSQL(t, client, "INSERT INTO t VALUES (9)")
	expectCounters("9,1")
	require.NoError(t, transaction.Commit(t.Context()))
	expectCounters("55000")
	executeSQL(t, client, "INSERT INTO t VALUES (4)")
	expectCounters("4,1")
	_, err = client.PgConn().Exec(t.Context(), "DISCARD ALL").ReadAll()
	require.NoError(t, err)
	require.NoError(t, client.DeallocateAll(t.Context()))
	expectCounters("0,0")
}

func TestHTTPRequestCannotReadCountersThatItHasNotSet(t *testing.T) {
	f := protocolFixture{T: t, send: startOtherProtocols(t, newTestNode(t))["HTTP"]}
	f.execute("CREATE TABLE t (id INTEGER PRIMARY KEY, changes DEFAULT (last_insert_rowid()))")
	f.expectResult("[[7,1]]", "INSERT INTO t VALUES (7, 0); SELECT last_insert_rowid(), changes()")
	f.expectResult("[[8]]", "INSERT INTO t (changes) VALUES (0) RETURNING last_insert_rowid()")
	f.expectResult("error: last_insert_id of the earlier response", "INSERT INTO t (changes) VALUES (last_insert_rowid())")
	f.expectResult("error: rows_affected of the earlier response", "SELECT changes()")
	f.expectResult("error: last_insert_rowid() is not known", "INSERT INTO t (id) VALUES (20)")
	f.expectResult("[[21,1,20]]", "INSERT INTO t VALUES (20, 0); INSERT INTO t (id) VALUES (21); SELECT last_insert_rowid(), changes(), changes FROM t WHERE id = 21")
}
