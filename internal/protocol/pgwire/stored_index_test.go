package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestIndexOnTimeCastOfRelease040StaysValid(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)
		raw: CREATE INDEX i ON t (pg_fit(pg_to_time(v), 'time(0)'))
		pg: INSERT INTO t VALUES (1, '23:59:59.7')
		libsql: PRAGMA integrity_check => ok
		pg: SELECT CAST(v AS TIME(0)) FROM t => error: rounds to 24:00:00
		pg: SELECT CAST(v AS TIME(1)) FROM t => 23:59:59.7
		pg: DELETE FROM t WHERE id = 1 RETURNING id => 1`))
}
