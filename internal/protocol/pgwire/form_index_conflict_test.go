package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestReadDoesNotAbortATransactionOnAnotherTable(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	executeUntranslated(t, node, "CREATE TABLE o (id INTEGER PRIMARY KEY, d DATE); CREATE INDEX by_date ON o (d); CREATE TABLE t (v INTEGER)")
	writer := connectClient(t, url)
	executeSQL(t, writer, "BEGIN; INSERT INTO t VALUES (1)")
	executeSQL(t, connectClient(t, url), "SELECT id FROM o WHERE d = '2024-01-01'")
	_, err := writer.Exec(t.Context(), "COMMIT")
	if err != nil {
		requireCode(t, err, "40001")
	}
	require.KnownBug(t, "inputs-17", err)
}
