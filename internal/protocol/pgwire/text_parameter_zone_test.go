package pgwire

import (
	"testing"

	"github.com/jackc/pgx/v5/pgtype"

	"quorate/internal/harness/require"
)

func TestTextParameterForTimestamptzNeedsAnOffsetOutsideUTC(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url+jdbcParameters)
	executeSQL(t, client, "CREATE TABLE t (at TIMESTAMPTZ, plain TIMESTAMP, note TEXT)")
	for _, format := range []int16{pgtype.TextFormatCode, pgtype.BinaryFormatCode} {
		executeWithVarchar := func(sql, value string) error {
			return client.PgConn().ExecParams(t.Context(), sql, [][]byte{[]byte(value)}, []uint32{pgtype.VarcharOID}, []int16{format}, nil).Read().Err
		}
		for _, sql := range []string{
			"SELECT 1 FROM t WHERE at >= $1::timestamptz", "INSERT INTO t (at) VALUES (CAST($1 AS timestamptz))",
			"SELECT 1 FROM t WHERE at < $1", "UPDATE t SET at = $1", "UPDATE t SET note = $1, at = $1::timestamptz",
			"SELECT coalesce(at, $1) FROM t", "INSERT INTO t (at) VALUES ($1)",
		} {
			require.NoError(t, executeWithVarchar(sql, "2026-03-01 00:00+01"))
			requireCode(t, executeWithVarchar(sql, "2026-03-01 00:00"), "0A000")
		}
		for _, sql := range []string{"UPDATE t SET plain = $1::timestamp", "UPDATE t SET note = $1", "SELECT date($1)", "SELECT $1::date"} {
			require.NoError(t, executeWithVarchar(sql, "2026-03-01 00:00"))
		}
	}
}
