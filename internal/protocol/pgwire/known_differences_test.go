package pgwire

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
)

// Each script expects PostgreSQL's result in its last step. A refusal of that step would be a fix too.
func TestKnownTranslationBugs(t *testing.T) {
	for _, test := range []struct{ name, bugName, script string }{
		{"DumpedPartialIndex", "sql-4", `
			libsql: CREATE TABLE t (code TEXT, CONSTRAINT quorate_typed CHECK (1))
			libsql: CREATE UNIQUE INDEX k ON t (code) WHERE code LIKE 'INV%'
			libsql: INSERT INTO t VALUES ('inv-1'), ('inv-1') => error: UNIQUE`},
		{"EqualJSONBKeysInEarlierRows", "inputs-12", `
			pg: CREATE TABLE t (j JSONB)
			pg: INSERT INTO t VALUES ('[1.0]')
			raw: CREATE UNIQUE INDEX k ON t (j)
			pg: INSERT INTO t VALUES ('[1]') => error: 23505`},
		{"RealHasDoublePrecision", "query-2", `
			pg: CREATE TABLE t (r REAL)
			pg: INSERT INTO t VALUES (0.1) RETURNING r = 0.1 => f`},
		{"UnmarkedTableWithCommonTypes", "query-4", `
			raw: CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)
			libsql: INSERT INTO t VALUES (1, 2.5) RETURNING n => 3`},
		{"UnscaledNumericDropsZeros", "query-6", `
			pg: CREATE TABLE t (n NUMERIC)
			pg: INSERT INTO t VALUES (1.50) RETURNING n => 1.50`},
		{"LikeInOldView", "query-7", `
			raw: CREATE VIEW v AS SELECT 'TMP-1' LIKE 'tmp-%' AS matches
			pg: SELECT matches FROM v => f`},
		{"OldPaddedColumn", "query-8", `
			raw: CREATE TABLE t (c CHAR(3) UNIQUE)
			pg: INSERT INTO t VALUES ('a'), ('a ') => error: 23505`},
		{"WideInteger", "query-13", `
			pg: CREATE TABLE t (n INTEGER)
			pg: INSERT INTO t VALUES (4294967296) => error: 22003`},
		{"UpsertInOldTrigger", "query-15", `
			raw: CREATE TABLE t (a INTEGER, b INTEGER); CREATE TABLE totals (k INTEGER UNIQUE, n INTEGER)
			raw: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO totals VALUES (new.a, 1), (new.b, 1) ON CONFLICT (k) DO UPDATE SET n = n + 1; END
			pg: INSERT INTO t VALUES (1, 1) => error: 21000`},
		{"UnusedInvalidConstant", "query-18", `
			pg: CREATE TABLE t (n INTEGER)
			pg: SELECT CASE WHEN n > 0 THEN 1 / 0 END FROM t => error: 22012`},
		{"RowCountOfCascade", "query-20", `
			pg: CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE)
			pg: INSERT INTO t VALUES (1, NULL), (2, 1)
			pg: DELETE FROM t WHERE random() < 2
			pg: SELECT changes() => 2`},
		{"RowCountOfView", "sql7-4", `
			pg: CREATE TABLE t (n INTEGER)
			pg: INSERT INTO t VALUES (1)
			pg: CREATE VIEW v AS SELECT n FROM t
			pg: CREATE TRIGGER r INSTEAD OF DELETE ON v BEGIN DELETE FROM t WHERE n = old.n; END
			pg: DELETE FROM v WHERE random() < 2
			pg: SELECT changes() => 1`},
		{"ForeignKeyCheckedAfterCascades", "query-18", `
			pg: CREATE TABLE parent (id INTEGER PRIMARY KEY)
			pg: CREATE TABLE child (owner INTEGER REFERENCES parent ON DELETE CASCADE, other INTEGER REFERENCES parent)
			pg: INSERT INTO parent VALUES (1), (2)
			pg: INSERT INTO child VALUES (2, 1)
			pg: DELETE FROM parent => error: 23503`},
		{"ViewReplacedBeforeUpgrade", "sql-1", `
			pg: CREATE TABLE t (n INTEGER)
			pg: CREATE TABLE ledger (n INTEGER)
			libsql: CREATE VIEW v AS SELECT n FROM t WHERE n > 5
			raw: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT n FROM (SELECT n AS n FROM main.t) AS v; END
			pg: INSERT INTO t VALUES (1) => error: 0A000`},
		{"DumpedViewIsTranslatedAgain", "sequences-3", `
			pg: CREATE VIEW v AS /* quorate column types 1: canonical text */ SELECT substr('abc', -2, 2) AS x
			pg: SELECT x FROM v => bc`},
		{"RefusedShift", "query-31", `
			pg: SELECT 1 << 40 => 256`},
		{"RefusedChangeOfConflictTarget", "query-31", `
			pg: CREATE TABLE t (k INTEGER UNIQUE)
			pg: INSERT INTO t VALUES (1), (2) ON CONFLICT (k) DO UPDATE SET k = t.k + 10 RETURNING k => 1|2`},
	} {
		t.Run(test.name, func(t *testing.T) { require.KnownBug(t, test.bugName, runSteps(t, test.script)) })
	}
}

// Release 0.3.0 stored this text for both now()::timestamp > '2026-03-01' and now() > '2026-03-01 00:00+00'.
func TestKnownBugOldViewConvertsClockInUTC(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	executeUntranslated(t, node, "CREATE VIEW v AS /* quorate column types 1: canonical boolean */ "+
		"SELECT rtrim(rtrim(strftime('%Y-%m-%d %H:%M:%f', 'now'), '0'), '.') > '2026-03-01 00:00:00' AS `a`")
	var violation error
	if actual := runGenerated(t, connectClient(t, url+jdbcParameters), "SELECT * FROM v", nil); actual.failure == nil {
		violation = fmt.Errorf("result %q in Europe/Berlin, expected 0A000", actual.text)
	}
	require.KnownBug(t, "query-14", violation)
}
