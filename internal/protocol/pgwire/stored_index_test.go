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

func TestUpsertMatchesIndexOnTimeCast(t *testing.T) {
	for name, indexStep := range map[string]string{
		"Release040": "raw: CREATE UNIQUE INDEX i ON t (pg_fit(pg_to_time(v), 'time(0)'))",
		"Current":    "pg: CREATE UNIQUE INDEX i ON t ((v::time(0)))",
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runSteps(t, `
				pg: CREATE TABLE t (v TEXT)
				`+indexStep+`
				pg: INSERT INTO t VALUES ('10:00:00.1'), ('10:00:00.2') ON CONFLICT ((v::time(0))) DO NOTHING
				pg: INSERT INTO t VALUES ('10:00:00.3') ON CONFLICT ((v::time(0))) DO UPDATE SET v = excluded.v
				pg: SELECT v FROM t => 10:00:00.3`))
		})
	}
}

func TestKnownBugUpsertInQueryThatCreatesItsIndex(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	connection := connectClient(t, url).PgConn()
	require.NoError(t, connection.Exec(t.Context(), "CREATE TABLE t (n INTEGER)").Close())
	require.KnownBug(t, "sql12-5", connection.Exec(t.Context(),
		"CREATE UNIQUE INDEX i ON t (coalesce(n, 0)); INSERT INTO t VALUES (5) ON CONFLICT (coalesce(n, 0)) DO NOTHING").Close())
}

func TestKnownBugTriggerOfRelease040MatchesNoNewIndexOnTimeCast(t *testing.T) {
	const steps = `
		pg: CREATE TABLE t (v TEXT)
		pg: CREATE TABLE source (v TEXT)
		raw: CREATE UNIQUE INDEX i ON t (pg_fit(pg_to_time(v), 'time(0)'))
		raw: CREATE TRIGGER g AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.v) ON CONFLICT (pg_fit(pg_to_time(v), 'time(0)')) DO NOTHING; END
		pg: INSERT INTO source VALUES ('10:00:00')`
	require.NoError(t, runSteps(t, steps))
	require.KnownBug(t, "final13-1", runSteps(t, steps+`
		pg: DROP INDEX i
		pg: CREATE UNIQUE INDEX i ON t ((v::time(0)))
		pg: INSERT INTO source VALUES ('11:00:00') RETURNING v => 11:00:00`))
}
