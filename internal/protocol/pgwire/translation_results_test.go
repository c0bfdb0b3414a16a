package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
)

// runSteps runs lines of the form "client: SQL [@@ parameter] [=> expected]" on a new database, and returns
// the first mismatch. The client "raw" bypasses translation. "error: text" matches a part of a message.
func runSteps(t *testing.T, script string) error {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	f := protocolFixture{t, node, connectClient(t, url), startOtherProtocols(t, node)["libSQL"]}
	for line := range strings.Lines(strings.TrimSpace(script)) {
		step, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		actual := f.runStep(step)
		fragment, expectsError := strings.CutPrefix(expected, "error: ")
		if expected == "" && actual != "" {
			t.Fatalf("%s: %s", step, actual)
		}
		if actual != expected && (!expectsError || !strings.HasPrefix(actual, "error: ") || !strings.Contains(actual, fragment)) {
			return fmt.Errorf("%s: result %q, expected %q", step, actual, expected)
		}
	}
	return nil
}

// runStep returns the values of all rows, separated by "|".
func (f protocolFixture) runStep(step string) string {
	client, statement, _ := strings.Cut(step, ": ")
	parts := strings.Split(statement, " @@ ")
	var values []string
	var arguments []any
	var parameters [][]byte
	for _, text := range parts[1:] {
		arguments, parameters = append(arguments, text), append(parameters, []byte(text))
	}
	switch client {
	case "raw":
		f.executeUntranslated(statement)
	case "simple":
		if err := f.postgres.PgConn().Exec(f.Context(), statement).Close(); err != nil {
			return "error: " + err.Error()
		}
	case "pg":
		result := f.postgres.PgConn().ExecParams(f.Context(), parts[0], parameters, nil, nil, nil).Read()
		if result.Err != nil {
			return "error: " + result.Err.Error()
		}
		for _, row := range result.Rows {
			for _, value := range row {
				values = append(values, string(value))
			}
		}
	default:
		result := f.send(parts[0], arguments...)
		if result.Error != "" {
			return result.String()
		}
		for _, row := range result.Values {
			for _, value := range row {
				values = append(values, fmt.Sprint(value))
			}
		}
	}
	return strings.Join(values, "|")
}

var translationScripts = map[string]string{
	"StarOverUsing": `
		pg: CREATE TABLE a (id INTEGER, net NUMERIC(12,2), k INTEGER)
		pg: CREATE TABLE b (k INTEGER, name TEXT)
		raw: INSERT INTO a VALUES (1001, 250, 7); INSERT INTO b VALUES (7, 'x')
		libsql: CREATE VIEW v AS SELECT * FROM a JOIN b USING (k) NATURAL JOIN (SELECT 5 AS extra, 7 AS k)
		libsql: SELECT * FROM v => 1001|250|7|x|5
		pg: SELECT * FROM v => 1001|250.00|7|x|5`,
	"ReplacedViewInTrigger": `
		pg: CREATE TABLE t (net NUMERIC(12,2))
		pg: CREATE TABLE ledger (gross NUMERIC(12,2))
		libsql: CREATE VIEW v AS SELECT net * 1.19 AS gross FROM t
		libsql: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT gross FROM v; END
		pg: DROP VIEW v
		libsql: CREATE VIEW v AS SELECT net * 1.21 AS gross FROM t
		pg: INSERT INTO t VALUES (100) => error: earlier definition
		libsql: INSERT INTO t VALUES (100) => error: earlier definition
		pg: DROP TRIGGER r
		libsql: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT gross FROM v; END
		libsql: INSERT INTO t VALUES (100)
		pg: SELECT * FROM ledger => 121.00`,
	"ReplacedInnerView": `
		pg: CREATE TABLE t (net NUMERIC(12,2))
		pg: CREATE VIEW v AS SELECT net + 1 AS total FROM t
		pg: CREATE VIEW w AS SELECT count(*) AS n FROM v WHERE coalesce(total, 0) > 100
		pg: SELECT * FROM w => 0
		pg: DROP VIEW v
		pg: CREATE VIEW v AS SELECT net AS total FROM t
		pg: SELECT * FROM w => error: earlier definition`,
	"IntervalFactor": `
		pg: SELECT TIMESTAMP '2026-03-01' + $1 * INTERVAL '1 hour' @@ 2 => 2026-03-01 02:00:00
		pg: SELECT INTERVAL '1 hour' * $1 @@ 1.5 => error: whole number`,
	"ReusedParameter": `
		pg: CREATE TABLE t (d DATE, s TIMESTAMP, z TIMESTAMPTZ, n NUMERIC(9,2), r FLOAT8)
		pg: INSERT INTO t (d, z) VALUES (date($1), $1) RETURNING d, z @@ 2026-03-31 22:30-05 => 2026-04-01|2026-04-01 03:30:00+00
		libsql: INSERT INTO t (s, d) VALUES (:now, date(:now)) RETURNING s, d @@ 2026-03-31 10:30:00 => 2026-03-31 10:30:00|2026-03-31
		pg: UPDATE t SET d = $1 WHERE z <= $1 RETURNING d @@ 2026-04-01 23:30 => 2026-04-01
		pg: INSERT INTO t (s, z) VALUES ($1, $1) @@ 2026-03-31 10:30+02 => error: 42P08
		pg: UPDATE t SET n = 0.29, r = 100
		pg: SELECT floor(n * $1) FROM t WHERE r >= $1 @@ 100 => 29|29
		pg: SELECT count(*) FROM t WHERE d = $1::date AND z >= $1::date @@ 2026-04-01 => 1`,
	"CopyFromUntypedTable": `
		libsql: CREATE TABLE a (n NUMERIC(9,2))
		libsql: INSERT INTO a VALUES (10.005)
		pg: CREATE TABLE b (n NUMERIC(9,2))
		libsql: INSERT INTO b SELECT * FROM a => error: would change it`,
	"AuditOfCoalesce": `
		raw: CREATE TABLE t (n NUMERIC(12,2), part NUMERIC(12,2) AS (round(coalesce(n, 0) / 4, 2)) STORED)
		pg: INSERT INTO t (n) VALUES (50) => error: 0A000`,
	"DateAndComputedTimestamp": `
		pg: CREATE TABLE t (due DATE)
		libsql: CREATE TABLE u (at TIMESTAMP)
		raw: INSERT INTO t VALUES ('2026-03-31'); INSERT INTO u VALUES ('2026-03-31 18:00:00')
		libsql: SELECT due < datetime('2026-03-31 12:00'), at > due, due = date('2026-03-30', '+1 day') FROM t, u => 1|1|1
		libsql: SELECT coalesce(at, due) FROM t, u => error: would change it`,
	"InsertIntoComputedViewColumn": `
		pg: CREATE TABLE t (net NUMERIC(12,2), is_large BOOLEAN)
		pg: CREATE VIEW v AS SELECT net * 1.19 AS gross FROM t
		pg: CREATE TRIGGER r INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (new.gross / 1.19, new.gross > 1000); END
		pg: INSERT INTO v VALUES (11900), (238)
		pg: SELECT * FROM t => 10000.00|t|200.00|f`,
	"JSONNumberInUnmarkedTable": `
		raw: CREATE TABLE t (j JSONB); INSERT INTO t VALUES ('{"n": 10, "s": "7"}'), ('{"n": 4}')
		libsql: SELECT max(j ->> 'n') FROM t => error: no typing marker
		libsql: SELECT max(j ->> 's') FROM t => 7`,
	"EndOfDay": `
		pg: SELECT $1::date @@ 2026-03-31 23:59:59.999999999Z => 2026-03-31
		pg: SELECT '23:59:59.999'::time(0) => error: 22008`,
	"DayCountCast": `
		pg: CREATE TABLE t (a TIMESTAMP, b TIMESTAMP)
		pg: INSERT INTO t VALUES ('2026-03-01', '2026-03-08 18:00')
		libsql: SELECT CAST(d AS INTEGER), CAST(d + 1 AS INTEGER) FROM (SELECT julianday(b) - julianday(a) AS d FROM t) => 7|8
		libsql: CREATE VIEW v AS SELECT CAST(julianday(b) - julianday(a) AS INTEGER) AS d FROM t
		pg: SELECT d FROM v => 7`,
	"OtherFormInViewComparison": `
		raw: CREATE TABLE t (due DATE, at TIMESTAMPTZ); INSERT INTO t VALUES ('2026-03-02', '2026-03-01T23:30:00-05:00')
		pg: CREATE VIEW v AS SELECT 1 AS one FROM t WHERE due < at
		pg: SELECT * FROM v => error: 42804`,
	"SubsecondEpoch": `
		pg: CREATE TABLE t (at TIMESTAMP, epoch BIGINT)
		pg: INSERT INTO t VALUES ('2026-03-01 10:00:00.25', NULL)
		libsql: UPDATE t SET epoch = CAST(unixepoch(at, 'subsec') AS INTEGER) RETURNING epoch => 1772359200`,
	"ParenthesizedSubquery": `
		pg: SELECT 1 NOT IN ((SELECT 1 WHERE false)), 2 IN (((SELECT 1 UNION SELECT 2))) => t|t`,
	"TranslatedViewOfUntypedTable": `
		raw: CREATE TABLE t (cents INTEGER); INSERT INTO t VALUES (500), (50000)
		pg: CREATE VIEW v AS SELECT cents, cents / 100.0 AS euros FROM t
		libsql: SELECT cents FROM v WHERE coalesce(euros, 0) > 100 => 50000`,
	"ClockText": `
		pg: CREATE TABLE u (at TEXT DEFAULT CURRENT_TIMESTAMP)
		pg: INSERT INTO u DEFAULT VALUES
		libsql: CREATE VIEW v AS SELECT julianday(at) AS d FROM u
		pg: SELECT count(d) FROM v => 1`,
	"RecursionFromDynamicValue": `
		pg: WITH RECURSIVE r (n, x) AS (SELECT 0, json_extract('[5]', '$[0]') UNION ALL SELECT n + 1, x - 2.5 FROM r WHERE x > 0 AND n < 9) SELECT max(n) FROM r => error: 42804`,
	"DroppedMarkerColumn": `
		libsql: CREATE TABLE t (id INTEGER PRIMARY KEY)
		libsql: ALTER TABLE t ADD COLUMN due DATE
		libsql: ALTER TABLE t ADD COLUMN price NUMERIC(5,2)
		libsql: ALTER TABLE t DROP COLUMN due
		libsql: INSERT INTO t VALUES (1, 1.005) RETURNING price => 1.005`,
	"SortByDerivedName": `
		raw: CREATE TABLE t (id INTEGER PRIMARY KEY, due DATE); INSERT INTO t (id) VALUES (9), (10)
		libsql: SELECT CAST(id AS TEXT) FROM t ORDER BY id DESC LIMIT 1 => 10`,
	"RenamedSortColumn": `
		pg: CREATE TABLE t (a INTEGER, b INTEGER)
		pg: INSERT INTO t VALUES (1, 2), (2, 1)
		pg: CREATE VIEW v AS SELECT a AS total FROM t ORDER BY b LIMIT 1
		pg: ALTER TABLE t RENAME COLUMN b TO total
		pg: SELECT * FROM v => 2`,
	"UpsertWithoutSingleTarget": `
		pg: CREATE TABLE t (k INTEGER UNIQUE, n INTEGER)
		pg: INSERT INTO t VALUES (1, 0), (1, 0) ON CONFLICT DO UPDATE SET n = n + 1 => error: one ON CONFLICT
		libsql: INSERT INTO t VALUES (1, 0), (1, 0) ON CONFLICT (k) DO UPDATE SET n = n + 1 ON CONFLICT DO NOTHING => error: one ON CONFLICT
		libsql: INSERT INTO t VALUES (1, 0) ON CONFLICT DO UPDATE SET n = n + 1`,
	"DistinctJSONNumbers": `
		pg: SELECT json_group_array(DISTINCT column1 * 2) FROM (VALUES (1.25), (1.25)) v => [2.5]`,
	"LateFloatInCompound": `
		pg: SELECT 9007199254740993 EXCEPT SELECT 9007199254740992 UNION ALL SELECT 0.5::float8 => 9.007199254740992e+15|0.5`,
	"LongSourceList": "pg: CREATE TABLE t (n INTEGER)\npg: SELECT 1 FROM t" + strings.Repeat(", t", 200) + " => error: limit of 200 tables",
}

func TestTranslationKeepsValuesOrRefuses(t *testing.T) {
	for name, script := range translationScripts {
		t.Run(name, func(t *testing.T) { require.NoError(t, runSteps(t, script)) })
	}
}

func TestReorderedStarNamesComputedColumns(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)")
		result := f.send("SELECT * FROM (SELECT n + 1 AS a, n * 7 AS k FROM t) x JOIN (SELECT 7 AS k) y USING (k)")
		if actual := fmt.Sprint(result.Columns, result); actual != "[k a] [[7,2]]" {
			f.Errorf("result %s, expected k = 7 and a = 2", actual)
		}
	})
}

func TestDeclaredParameterKeepsIntegerWidth(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url).PgConn()
	for oid, expected := range map[datatype.OID]string{datatype.Int8: "99.95", datatype.Int4: "99.00"} {
		result := client.ExecParams(t.Context(), "SELECT round(sum(5 * $1) / 100, 2)", [][]byte{[]byte("1999")}, []uint32{uint32(oid)}, nil, nil).Read()
		if require.NoError(t, result.Err); string(result.Rows[0][0]) != expected {
			t.Errorf("OID %d: result %s, expected %s", oid, result.Rows[0][0], expected)
		}
	}
}
