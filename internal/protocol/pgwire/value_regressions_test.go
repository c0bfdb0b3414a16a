package pgwire

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/dump"
	"quorate/internal/sql/syntax"
)

var valueScripts = map[string]string{
	"DistinctBeforeConversion": `
		pg: CREATE TABLE t (c CHAR(3), s TEXT, n BIGINT)
		pg: INSERT INTO t VALUES ('x', 'a', 9007199254740992), ('y', 'a ', 9007199254740993), ('z', 'a', 9007199254740993)
		pg: SELECT c FROM t UNION ALL SELECT DISTINCT s FROM t ORDER BY 1 => a|a|x|y|z
		libsql: SELECT c FROM t UNION ALL SELECT DISTINCT s FROM t ORDER BY c => a|a|x|y|z
		pg: SELECT c FROM t UNION SELECT DISTINCT s FROM t ORDER BY 1 => a|x|y|z
		pg: CREATE VIEW v AS SELECT DISTINCT n, 'a' AS part FROM t UNION ALL SELECT 1::float8, 'b'
		pg: SELECT count(*) FROM v => 3`,
	"DeferredUniqueKey": `
		pg: CREATE TABLE p (id INTEGER PRIMARY KEY NOT DEFERRABLE)
		pg: CREATE TABLE c (p INTEGER REFERENCES p, n INTEGER UNIQUE DEFERRABLE INITIALLY DEFERRED) => error: only for a foreign key
		pg: CREATE TABLE c (p INTEGER REFERENCES p DEFERRABLE INITIALLY DEFERRED, n INTEGER UNIQUE NOT DEFERRABLE) => error: only for a foreign key
		pg: CREATE TABLE c (p INTEGER UNIQUE REFERENCES p NOT NULL DEFERRABLE INITIALLY DEFERRED)`,
	"DateReferencesTimestamp": `
		pg: CREATE TABLE p (at TIMESTAMP PRIMARY KEY, day DATE, UNIQUE (at, day))
		pg: CREATE TABLE c (day DATE REFERENCES p) => error: cannot refer to a key of type timestamp
		pg: CREATE TABLE c (a TIMESTAMP, b TIMESTAMP, FOREIGN KEY (a, b) REFERENCES p (at, day)) => error: cannot refer to a key of type date
		pg: CREATE TABLE c (day DATE, at TIMESTAMPTZ REFERENCES p, FOREIGN KEY (at, day) REFERENCES p (at, day))`,
	"UniqueIndexOnExistingDocuments": `
		pg: CREATE TABLE t (n INTEGER, j JSONB)
		pg: INSERT INTO t VALUES (1, '[1.0]'), (2, '1.5'), (3, '10'), (4, NULL)
		pg: CREATE UNIQUE INDEX k ON t (j) => error: trailing zeros
		libsql: CREATE UNIQUE INDEX k ON t (n, j) => error: trailing zeros
		pg: UPDATE t SET j = '[1]' WHERE n = 1
		pg: CREATE UNIQUE INDEX k ON t (j)
		pg: INSERT INTO t VALUES (5, '[1]') => error: 23505`,
	"RowCountOfCascade": `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE)
		pg: INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, NULL), (5, 4), (6, 5), (7, NULL), (8, 7), (9, 7)
		pg: WITH bound AS (SELECT $1::bigint AS id) DELETE FROM t AS d WHERE d.id <= (SELECT id FROM bound) @@ 2
		pg: SELECT changes(), count(*) FROM t => 2|6
		libsql: DELETE FROM t WHERE id <= ? @@ 5
		pg: DELETE FROM t
		pg: SELECT changes() => 3`,
	"RowCountWithCommonTableOfTheSameName": `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t ON DELETE CASCADE)
		pg: INSERT INTO t VALUES (1, NULL), (2, NULL), (3, 2)
		pg: WITH t (id) AS (VALUES (1), (8), (9)) DELETE FROM t WHERE id IN (SELECT id FROM t)
		pg: SELECT changes() => 1
		pg: DELETE FROM main.t
		pg: SELECT changes() => 2`,
	"PartialUniqueIndexOnExistingDocuments": `
		pg: CREATE TABLE t (n INTEGER, j JSONB)
		pg: INSERT INTO t VALUES (1, '[1.50]'), (2, '[1.5]')
		pg: CREATE UNIQUE INDEX k ON t (j) WHERE n < 2 => error: trailing zeros
		pg: CREATE UNIQUE INDEX k ON t (j) WHERE t.n >= 2`,
	"UnionRoundsToFloat4BeforeFloat8": `
		pg: SELECT 0.1 AS x UNION ALL SELECT 0.5::float4 UNION ALL SELECT 0.7::float8 ORDER BY x => 0.10000000149011612|0.5|0.7
		pg: SELECT 0.1 UNION ALL SELECT 0.7::float8 UNION ALL SELECT 0.5::float4 => 0.1|0.7|0.5`,
	"ParameterBetweenDateAndTimestamp": `
		pg: CREATE TABLE t (d DATE, at TIMESTAMP)
		pg: INSERT INTO t VALUES ('2026-01-01', '2026-01-02 09:00')
		pg: SELECT $1 BETWEEN d AND at, $2 BETWEEN d AND at FROM t @@ 2026-01-02 @@ 2026-01-03 => t|f`,
}

func TestValuesFollowPostgreSQLOrAreRefused(t *testing.T) {
	for name, script := range valueScripts {
		t.Run(name, func(t *testing.T) { require.NoError(t, runSteps(t, script)) })
	}
}

func TestDumpThatRunsAsStatementsGivesTheSameDump(t *testing.T) {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	f := protocolFixture{t, node, connectClient(t, url), startOtherProtocols(t, node)["HTTP"]}
	executeSQL(t, f.postgres, "CREATE TABLE t (code TEXT, n NUMERIC, j JSONB, k JSON)")
	executeSQL(t, f.postgres, "INSERT INTO t VALUES ('inv-1', 0.1, '1.5', '0.1'), ('b', -19.99, '-10', '7'), ('c', 1e-7, '-0.1', '[1]')")
	f.executeUntranslated("CREATE UNIQUE INDEX k ON t (code) WHERE code LIKE 'INV%'")
	var expected strings.Builder
	require.NoError(t, dump.Write(t.Context(), node, nil, &expected))
	statements := syntax.Split(expected.String())
	for _, client := range []string{"pg", "http"} {
		for _, sql := range append([]string{"DROP TABLE t"}, statements[2:len(statements)-1]...) {
			if result := f.runStep(client + ": " + sql); result != "" {
				t.Fatalf("%s: %s: %s", client, sql, result)
			}
		}
		var actual strings.Builder
		require.NoError(t, dump.Write(t.Context(), node, nil, &actual))
		if actual.String() != expected.String() {
			t.Errorf("%s: dump\n%s\nexpected\n%s", client, &actual, &expected)
		}
		requireCode(t, getStatementError(t, f.postgres, "INSERT INTO t (code) VALUES ('inv-1')"), "23505")
	}
}

func TestStoredDefinitionKeepsItsResultWhenItIsCreatedAgain(t *testing.T) {
	for _, test := range []struct{ object, definition, query, expected string }{
		{"VIEW", "AS SELECT abs(a - b) FROM t", "SELECT * FROM x", "9"},
		{"VIEW", "AS SELECT (a < b)::integer::text, is_paid::integer || 'x' AS y FROM t", "SELECT * FROM x", "1|1x"},
		{"VIEW", "AS SELECT total * 2 FROM totals", "SELECT * FROM x", "10.00"},
		{"TRIGGER", "AFTER INSERT ON t BEGIN INSERT INTO log VALUES (new.is_paid::integer::text); END", "SELECT * FROM log", "1"},
	} {
		node := newTestNode(t)
		_, url := startServer(t, node, Options{})
		f := protocolFixture{t, node, connectClient(t, url), nil}
		executeSQL(t, f.postgres, "CREATE TABLE t (a FLOAT8, b FLOAT8, m NUMERIC(10,2), is_paid BOOLEAN); CREATE TABLE log (v TEXT)")
		executeSQL(t, f.postgres, "CREATE VIEW totals AS SELECT sum(m) AS total FROM t")
		executeSQL(t, f.postgres, "CREATE "+test.object+" x "+test.definition)
		stored := f.runStep("pg: SELECT sql FROM sqlite_schema WHERE name = 'x'")
		for _, sql := range []string{"DROP " + test.object + " x", stored, "INSERT INTO t VALUES (1, 10, 5, true)"} {
			executeSQL(t, f.postgres, sql)
		}
		if actual := f.runStep("pg: " + test.query); actual != test.expected {
			t.Errorf("%s: result %q, expected %q", stored, actual, test.expected)
		}
	}
}

func TestUnsupportedUnitIsRefusedWithoutRows(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (n INTEGER)
		pg: UPDATE t SET n = 1 WHERE (n, n) = (1, extract(week FROM $1::interval)) @@ 1 hour => error: 0A000
		pg: SELECT coalesce(n, extract(dow FROM '1 month'::interval)) FROM t => error: 0A000
		pg: SELECT coalesce(n, extract(hour FROM DATE '2026-03-01')) FROM t => error: 0A000
		pg: SELECT extract(hours FROM '90 minutes'::interval), extract(dow FROM DATE '2026-03-02'), date_part('hour', DATE '2026-03-01') => 1|1|0`))
}

func TestInvalidLiteralInAFilterIsRefusedWithoutRows(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (n INTEGER)
		pg: DELETE FROM t WHERE n > 5 AND 30 NOT BETWEEN CAST('a'::text AS NUMERIC) AND n => error: 22P02
		pg: SELECT count(*) FROM t WHERE n < 1 / 0 => error: 22012
		pg: SELECT count(*) FROM t WHERE n > 5 AND 1 = 0 AND n < 1 / 0 => 0
		pg: SELECT count(*) FROM t WHERE $1 <> 0 AND n < 100 / $1 @@ 0 => 0
		pg: INSERT INTO t VALUES (1)
		pg: SELECT count(*) FROM t WHERE n > 0 AND n = substr('12', 1, 1)::integer => 1
		pg: SELECT count(*) FROM t WHERE n = CASE WHEN n > 0 THEN n ELSE 1 / 0 END => 1`))
}

func TestAbsoluteValueOfAFloat(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (r FLOAT8)
		pg: INSERT INTO t VALUES (0)
		pg: SELECT abs(r), abs(r - 2) * 2, abs(-3), abs(nullif(r, 0)) IS NULL FROM t => 0|4|3|t
		pg: SELECT abs('-0'::float8), abs(r * -1) FROM t => 0|0`))
}

func TestBodyOfAnExplainedSplitTriggerDoesNotRun(t *testing.T) {
	for _, prefix := range []string{"EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN (COSTS OFF)"} {
		f := newOutcomeFixture(t)
		connection := connectClient(t, f.postgresURL)
		for _, sql := range []string{prefix + " CREATE TRIGGER r AFTER INSERT ON a BEGIN SELECT 1;", "DELETE FROM a;", "END;"} {
			requireCode(t, getStatementError(t, connection, sql), "42601")
		}
		f.expectInteger("SELECT count(*) FROM a", 1)
	}
}

func TestUpsertInATriggerFindsAnIndexOnACastBoolean(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	for _, sql := range []string{
		"CREATE TABLE source (k INTEGER); CREATE TABLE t (k INTEGER, active BOOLEAN)",
		"CREATE UNIQUE INDEX one_active ON t (k) WHERE active::integer = 1",
		"CREATE TRIGGER x AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.k, true) ON CONFLICT (k) WHERE active::integer = 1 DO NOTHING; END",
		"INSERT INTO source VALUES (1), (1)",
	} {
		executeSQL(t, client, sql)
	}
	requireCode(t, getStatementError(t, client, "INSERT INTO t VALUES (1, true)"), "23505")
}

func TestUpsertInATriggerFindsAnIndexOnAConcatenatedBoolean(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE source (k TEXT); CREATE TABLE t (k TEXT, active BOOLEAN)")
	executeSQL(t, client, "CREATE UNIQUE INDEX one_state ON t ((k || active::integer))")
	executeSQL(t, client, "CREATE TRIGGER x AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.k, true) ON CONFLICT ((k || active::integer)) DO NOTHING; END")
	executeSQL(t, client, "INSERT INTO source VALUES ('a'), ('a')")
	requireCode(t, getStatementError(t, client, "INSERT INTO t VALUES ('a', true)"), "23505")
}

// The raw definitions are those that release 0.4.0 stored for active::integer.
func TestDefinitionsUseAnEarlierIndexOnACastBoolean(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE source (k TEXT)
		pg: CREATE TABLE t (k TEXT, active BOOLEAN)
		raw: CREATE UNIQUE INDEX one_state ON t ((CAST(active AS TEXT))); CREATE INDEX first_state ON t (k) WHERE (k || active) = 'a1'
		pg: CREATE TRIGGER x AFTER INSERT ON source BEGIN INSERT INTO t VALUES (new.k, true) ON CONFLICT ((active::integer::text)) DO NOTHING; END
		pg: CREATE VIEW v AS SELECT k || active::integer AS code FROM t INDEXED BY first_state WHERE k || active::integer = 'a1' GROUP BY k, active::integer
		pg: INSERT INTO source VALUES ('a'), ('b')
		pg: SELECT * FROM v => a1
		pg: CREATE INDEX narrow_state ON t (k) WHERE active::int4 = 1
		pg: CREATE VIEW w AS SELECT k FROM t INDEXED BY narrow_state WHERE active::int4 = 1
		pg: SELECT * FROM w UNION ALL SELECT k FROM t INDEXED BY narrow_state WHERE active::int4 = 1 => a|a`))
}

func TestGeneratedColumnConcatenatesACastBoolean(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (k TEXT, active BOOLEAN, g TEXT GENERATED ALWAYS AS (k || coalesce(active::integer, 0)) STORED)
		pg: INSERT INTO t (k, active) VALUES ('a', true) RETURNING g => a1
		pg: CREATE TABLE log (code TEXT)
		raw: CREATE TABLE earlier (/* quorate_typed */ k TEXT, active BOOLEAN, g TEXT AS (k || active) STORED, CHECK ((k || active) <> 'x0'))
		raw: CREATE TRIGGER r AFTER INSERT ON earlier BEGIN INSERT INTO log VALUES (concat(new.k, new.active)); END
		pg: INSERT INTO earlier (k, active) VALUES ('b', true) RETURNING g => b1
		pg: INSERT INTO earlier (k, active) VALUES ('x', false) => error: 23514
		pg: SELECT * FROM log => b1`))
}
