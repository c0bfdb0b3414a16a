package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestParameterThatIsReusedBesideAFloat4(t *testing.T) {
	const setup = `
		pg: CREATE TABLE t (r FLOAT4, n NUMERIC(10,2))
		pg: INSERT INTO t VALUES (0.1, NULL)
		`
	require.NoError(t, runSteps(t, setup+`pg: INSERT INTO t (n) SELECT $1 FROM t WHERE r < $1 RETURNING n @@ 32345.67 => 32345.67`))
	require.KnownBug(t, "sql7-2", runSteps(t, setup+`pg: UPDATE t SET n = $1 WHERE r = $1 RETURNING n @@ 0.1 => 0.10`))
}

func TestColumnInAListDoesNotDetermineTheTypeOfADate(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (d DATE, at TIMESTAMP, z TIMESTAMPTZ)
		pg: INSERT INTO t VALUES ('2026-01-01', '2026-01-01 23:00', '2026-03-01')
		pg: SELECT d IN ($1, z), at IN ('2026-01-01 23:00-05', z), z IN ('2026-03-01 01:00', d) FROM t @@ 2026-01-01T23:00-05 => t|t|f
		pg: SELECT d IN ('2026-01-01 23:00', '2020-01-01'::timestamp, z), d IN (NULL, z) IS NULL FROM t => f|t`))
}

func TestKnownBugReusedParameterHasNoPaddedType(t *testing.T) {
	require.KnownBug(t, "sql7-2", runSteps(t, `
		pg: CREATE TABLE t (c CHAR(3), s TEXT)
		pg: INSERT INTO t VALUES ('b', 'a')
		pg: SELECT count(*) FROM t WHERE s = $1 OR c = $1 AND $2 @@ b  @@ true => 0`))
}
