package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"quorate/internal/harness/require"
)

func formatKeyedResults(results []*pgconn.Result, err error) string {
	if err != nil {
		return err.Error()
	}
	var text strings.Builder
	for _, result := range results {
		fmt.Fprintf(&text, "%s %q;", result.CommandTag, result.Rows)
	}
	return text.String()
}

func TestKeyedRetryThatCannotBePlannedReturnsItsFirstResult(t *testing.T) {
	const addColumn, renameColumn = "ALTER TABLE invoices ADD COLUMN note TEXT", "ALTER TABLE invoices RENAME COLUMN due TO due_date"
	_, url := startServer(t, newTestNode(t), Options{})
	connection := connectClient(t, url)
	for index, test := range []struct{ sql, schemaChange, expectedError string }{
		{"INSERT INTO invoices VALUES (2, 50, NULL)", addColumn, ""},
		{"INSERT INTO invoices VALUES (2, 0.5, '2025-03-09') RETURNING id, cents, due", addColumn, ""},
		{"SELECT 1 > 0; UPDATE invoices SET cents = cents + 1 WHERE due IS NULL", renameColumn, ""},
		{"UPDATE invoices SET cents = cents + 1 WHERE due IS NULL; ALTER TABLE invoices DROP COLUMN due", "SELECT 1", ""},
		{"INSERT INTO invoices VALUES (2, 50, NULL) RETURNING cents > 0", addColumn, "23Q01"},
	} {
		executeSQL(t, connection, "DROP TABLE IF EXISTS invoices")
		executeSQL(t, connection, "CREATE TABLE invoices (id INTEGER PRIMARY KEY, cents NUMERIC(10, 2), due DATE)")
		executeSQL(t, connection, "INSERT INTO invoices VALUES (1, 100, NULL)")
		sendRequest := func(key, suffix string) string {
			return formatKeyedResults(connection.PgConn().Exec(t.Context(),
				fmt.Sprintf("SET quorate.idempotency_key = '%s%d'; %s%s", key, index, test.sql, suffix)).ReadAll())
		}
		first := sendRequest("key", "")
		executeSQL(t, connection, test.schemaChange)
		retry := sendRequest("key", "")
		if strings.Contains(first, "SQLSTATE") || (retry == first) != (test.expectedError == "") || !strings.Contains(retry, test.expectedError) {
			t.Errorf("%s: first result %s, retry %s", test.sql, first, retry)
		}
		if actual := sendRequest("key", "; SELECT 2"); !strings.Contains(actual, "23Q01") {
			t.Errorf("%s: other statements gave %s, expected 23Q01", test.sql, actual)
		}
		if actual := sendRequest("unused", ""); !strings.Contains(actual, "SQLSTATE 42") {
			t.Errorf("%s: an unused key gave %s, expected a planning error", test.sql, actual)
		}
	}
}

func TestKeyedRetryOfAPreparedStatementThatCannotBePlannedReturnsItsFirstResult(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	connection := connectClient(t, url)
	executeSQL(t, connection, "CREATE TABLE invoices (id INTEGER PRIMARY KEY, cents NUMERIC(10, 2))")
	for index := range 2 {
		var statements pgx.Batch
		statements.Queue("SELECT set_config('quorate.idempotency_key', $1, true)", "key")
		statements.Queue("INSERT INTO invoices VALUES ($1, $2)", 1, "2.50")
		require.NoError(t, connection.SendBatch(t.Context(), &statements).Close())
		executeSQL(t, connection, fmt.Sprintf("ALTER TABLE invoices ADD COLUMN note%d TEXT", index))
	}
}
