package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"quorate/internal/harness/require"
)

func TestDoubleQuotedNameIsNeverAString(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (status TEXT, \"a`\"\"b\" TEXT); INSERT INTO \"t\" VALUES ('active', '\"x\"')")
	requireCode(t, getStatementError(t, client, `DELETE FROM t WHERE "state" <> 'active'`), "42703")
	var actual string
	require.NoError(t, client.QueryRow(t.Context(), "SELECT \"a`\"\"b\" FROM t WHERE \"t\".\"status\" = $1", "active").Scan(&actual))
	if actual != `"x"` {
		t.Errorf("value %q, expected %q", actual, `"x"`)
	}
	executeSQL(t, client, "BEGIN")
	requireCode(t, getStatementError(t, client, `CREATE TABLE copied AS SELECT "state" FROM t`), "42703")
}

func TestDateAndTimestampParametersTakeTheFormOfTheirColumn(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (due DATE, paid TIMESTAMP); INSERT INTO t VALUES ('2026-01-02', '2026-01-02 00:00:00')")
	for _, test := range []struct {
		sql, parameter string
		oid            uint32
	}{
		{"SELECT due FROM t WHERE due >= $1", "2026-01-02 00:00:00", pgtype.TimestampOID},
		{"SELECT due FROM t WHERE $1 = due", "2026-01-02 01:00:00+01", pgtype.TimestamptzOID},
		{"SELECT due FROM t WHERE due < $1", "2026-01-02 00:00:01", pgtype.TimestampOID},
		{"SELECT due FROM t WHERE paid <= $1", "2026-01-02", pgtype.DateOID},
		{"SELECT due FROM t WHERE paid = $1 AND due = date($1)", "2026-01-02", pgtype.DateOID},
		{"SELECT due FROM t WHERE paid < $1 AND due < $1", "2026-01-02 00:00:01", pgtype.TimestampOID},
		{"SELECT due FROM t WHERE due = $1 AND paid = $1", "2026-01-02", 0},
		{"SELECT due FROM t WHERE due = $1 AND paid = $1", "2026-01-02", pgtype.TimestamptzOID},
		{"UPDATE t SET paid = $1 RETURNING due", "2026-01-03", pgtype.DateOID},
		{"SELECT due FROM t WHERE paid = $1", "2026-01-03 00:00:00", pgtype.TimestampOID},
	} {
		result := client.PgConn().ExecParams(t.Context(), test.sql, [][]byte{[]byte(test.parameter)}, []uint32{test.oid}, nil, nil).Read()
		if result.Err != nil || len(result.Rows) != 1 {
			t.Errorf("%s with %q: %d rows and error %v, expected 1 row", test.sql, test.parameter, len(result.Rows), result.Err)
		}
	}
}
