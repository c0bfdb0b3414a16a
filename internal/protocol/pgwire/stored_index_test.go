package pgwire

import (
	"strings"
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

func TestUpsertInQueryThatCreatesItsIndex(t *testing.T) {
	for _, target := range []string{"(coalesce(n, 0))", "(coalesce(v, ''))", "(n) WHERE n > 0", "(n) WHERE v <> 'x'", "((v::time(0)))"} {
		for name, separator := range map[string]string{"NewTable": "; ", "ExistingTable": "\nsimple: "} {
			t.Run(name+target, func(t *testing.T) {
				upsert := "; INSERT INTO t VALUES (5, '10:00', 1) ON CONFLICT " + target + " DO UPDATE SET total = t.total + 2"
				require.NoError(t, runSteps(t, "simple: CREATE TABLE t (n INTEGER, v TEXT, total INTEGER)"+separator+
					"CREATE UNIQUE INDEX i ON t "+target+upsert+upsert+"\npg: SELECT total FROM t => 3"))
			})
		}
	}
}

func TestTriggerMatchesNewIndexOnTimeCast(t *testing.T) {
	const (
		triggerPrefix = "CREATE TRIGGER g AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.v) ON CONFLICT "
		oldTrigger    = triggerPrefix + "(pg_fit(pg_to_time(v), 'time(0)')) DO NOTHING; END"
		newTrigger    = triggerPrefix + "((v::time(0))) DO NOTHING; END"
		oldIndex      = "CREATE UNIQUE INDEX i ON t (pg_fit(pg_to_time(v), 'time(0)'))"
		newIndex      = "CREATE UNIQUE INDEX i ON t ((v::time(0)))"
		refusal       = " => error: a trigger has an upsert"
		checkedInsert = "pg: INSERT INTO t VALUES ('23:59:59.7') => error: rounds to 24:00:00"
	)
	for name, steps := range map[string][]string{
		"TriggerOfRelease040": {"raw: " + oldIndex, "raw: " + oldTrigger, "pg: DROP INDEX i", "pg: " + newIndex + refusal, "libsql: " + newIndex + refusal,
			"pg: DROP TRIGGER g", "pg: " + newIndex, "pg: " + newTrigger, checkedInsert},
		"IndexReplacedInQuery":    {"raw: " + oldIndex, "raw: " + oldTrigger, "simple: DROP INDEX i; " + newIndex + refusal},
		"TriggerReplacedFirst":    {"raw: " + oldIndex, "pg: " + newTrigger, "simple: DROP INDEX i; " + newIndex + refusal},
		"IndexExists":             {"raw: " + oldIndex, "raw: " + oldTrigger, "pg: " + strings.Replace(newIndex, "INDEX", "INDEX IF NOT EXISTS", 1)},
		"DumpedIndex":             {"raw: " + oldTrigger, "pg: " + oldIndex},
		"BothDroppedFirst":        {"raw: " + oldIndex, "raw: " + oldTrigger, "simple: DROP TRIGGER g; DROP INDEX i; " + newIndex + "; " + newTrigger, checkedInsert},
		"TriggerAfterReplacement": {"raw: " + oldIndex, "simple: DROP INDEX i; " + newIndex + "; " + newTrigger, checkedInsert},
		"TriggerBeforeIndex":      {"pg: " + newTrigger, "pg: " + newIndex, checkedInsert},
		"BothInOneQuery":          {"simple: " + newIndex + "; " + newTrigger, checkedInsert},
		"TriggerForAnotherTable": {
			"pg: CREATE TABLE t2 (v TEXT)", "raw: " + strings.Replace(oldIndex, "i ON t", "i2 ON t2", 1),
			"raw: " + strings.NewReplacer(" g ", " g2 ", " t ", " t2 ").Replace(oldTrigger), "pg: " + newIndex, "pg: " + newTrigger, checkedInsert,
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, runSteps(t, `
				pg: CREATE TABLE t (v TEXT)
				pg: CREATE TABLE source (v TEXT)
				`+strings.Join(steps, "\n")+`
				pg: INSERT INTO source VALUES ('11:00:00.1'), ('11:00:00.2')
				pg: INSERT INTO t VALUES ('11:00:00.3') ON CONFLICT ((v::time(0))) DO NOTHING
				pg: SELECT v FROM t => 11:00:00.1`))
		})
	}
}

func TestVirtualTimeColumnOfRelease040StaysReadable(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, v TIME, rounded TIME(0))
		pg: INSERT INTO t VALUES (1, '23:59:59.7', NULL)
		raw: ALTER TABLE t ADD COLUMN g TIME(0) GENERATED ALWAYS AS (pg_store(pg_format_time(v), 'time(0)')) VIRTUAL
		pg: SELECT g FROM t => 00:00:00
		pg: CREATE INDEX i ON t (g)
		libsql: PRAGMA integrity_check => ok
		pg: UPDATE t SET rounded = v => error: rounds to 24:00:00
		libsql: UPDATE t SET rounded = v => error: rounds to 24:00:00
		pg: DELETE FROM t WHERE id = 1 RETURNING id => 1
		pg: CREATE TABLE u (v TIME, g TIME(0) GENERATED ALWAYS AS (v) STORED)
		pg: INSERT INTO u (v) VALUES ('23:59:59.7') => error: rounds to 24:00:00
		pg: INSERT INTO u (v) VALUES ('23:59:58.7') RETURNING g => 23:59:59`))
}

func TestUniqueIndexWithThreePreconditions(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (a JSONB, b JSONB, v TEXT)
		pg: INSERT INTO t VALUES ('[1]', '[1.0]', '10:00')
		pg: CREATE UNIQUE INDEX IF NOT EXISTS i ON t (a, b) => error: trailing zero
		pg: CREATE UNIQUE INDEX IF NOT EXISTS i ON t (b, a) => error: trailing zero
		pg: CREATE UNIQUE INDEX IF NOT EXISTS i ON t (a, (v::time(0)))`))
}
