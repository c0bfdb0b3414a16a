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
	require.NoError(t, runSteps(t, setup+`pg: UPDATE t SET n = $1 WHERE r = $1 RETURNING n @@ 0.1 => 0.10
		pg: UPDATE t SET n = $1 WHERE r < $1 RETURNING n @@ 32345.67 => 32345.67
		pg: SELECT r = $1, $1 = r, r IN ($1, $2), r = coalesce($1, r) FROM t WHERE r BETWEEN $1 AND $1 @@ 0.1 @@ 5 => t|t|t|t
		pg: SELECT n > $1, r = $1 FROM t @@ 0.1 => t|f`))
}

func TestColumnInAListDoesNotDetermineTheTypeOfADate(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (d DATE, at TIMESTAMP, z TIMESTAMPTZ)
		pg: INSERT INTO t VALUES ('2026-01-01', '2026-01-01 23:00', '2026-03-01')
		pg: SELECT d IN ($1, z), at IN ('2026-01-01 23:00-05', z), z IN ('2026-03-01 01:00', d) FROM t @@ 2026-01-01T23:00-05 => t|t|f
		pg: SELECT d IN ('2026-01-01 23:00', '2020-01-01'::timestamp, z), d IN (NULL, z) IS NULL FROM t => f|t`))
}

func TestFirstComparisonDeterminesThePaddingOfAParameter(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (c CHAR(3), s TEXT)
		pg: INSERT INTO t VALUES ('b', 'a')
		pg: SELECT count(*) FROM t WHERE s = $1 OR c = $1 AND $2 @@ b  @@ true => 0
		pg: SELECT count(*) FROM t WHERE c = $1 OR s = $1 AND $2 @@ a  @@ true => 1
		pg: SELECT c = $1 FROM t WHERE s <> $1 AND $2 @@ b  @@ true => t
		pg: SELECT count(*) FROM t WHERE $1::varchar IS NULL OR c = $1 AND $2 @@ b  @@ true => 1
		pg: UPDATE t SET c = $1 WHERE c = $1 AND $2 RETURNING s @@ b  @@ true => a`))
}

func TestLiteralsBeforeAPaddedPartKeepTheirSpaces(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: SELECT count(*) FROM (SELECT 'a ' UNION SELECT 'a ' UNION SELECT 'a'::char(3)) AS u => 2
		pg: SELECT count(*) FROM (VALUES ('a ') UNION SELECT 'a'::char(3)) AS u => 2
		pg: SELECT count(*) FROM (SELECT 'a ' UNION SELECT 'a'::char(3) UNION SELECT 'a ') AS u => 1`))
}

// PostgreSQL rounds or trims the parameter for the column of its first use, and passes that value to the others.
func TestKnownBugReusedParameterKeepsItsValueForOtherTypes(t *testing.T) {
	for _, step := range []string{
		"pg: SELECT r = $1, d = $1 FROM t @@ 0.1 => t|f",
		"pg: UPDATE t SET s = $1 WHERE c = $1 AND $2 RETURNING length(s) @@ b  @@ true => 1",
	} {
		require.KnownBug(t, "sql7-2", runSteps(t, `
			pg: CREATE TABLE t (r FLOAT4, d FLOAT8, c CHAR(3), s TEXT)
			pg: INSERT INTO t VALUES (0.1, 0.1, 'b', 'a')
			`+step))
	}
}
