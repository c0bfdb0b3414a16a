package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestReusedParameterHasThePrecisionOfItsFirstUse(t *testing.T) {
	for name, script := range map[string]string{
		"Update":      `pg: UPDATE t SET n = $1 WHERE r = $1 RETURNING n @@ 0.1 => 0.10`,
		"Float4First": `pg: SELECT count(coalesce($1, r)) FROM t WHERE f = $1 @@ 0.1 => 0`,
		"Float8First": `pg: SELECT count(coalesce($1, f)) FROM t WHERE r = $1 @@ 0.1 => 0`,
		"Condition":   `pg: SELECT count(*) FROM t WHERE r < $1 OR r = $1 @@ 0.1 => 1`,
		"Upsert": `pg: INSERT INTO t (id, r) VALUES (1, $1) ON CONFLICT (id) DO UPDATE SET f = 2 WHERE t.r <> $1 @@ 0.1
			pg: INSERT INTO t (id, r, f) VALUES (2, $1, $1) ON CONFLICT (id) DO UPDATE SET f = $1 @@ 0.1
			pg: SELECT f FROM t => 0.1|0.1
			pg: UPDATE t SET r = $1, f = $1 RETURNING f @@ 0.3 => 0.3|0.3`,
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runSteps(t, `
				pg: CREATE TABLE t (id INTEGER PRIMARY KEY, r FLOAT4, f FLOAT8, n NUMERIC(10,2))
				pg: INSERT INTO t VALUES (1, 0.1, 0.1, NULL)
				`+script))
		})
	}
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
