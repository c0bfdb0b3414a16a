package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
)

// dependencyScripts change a table under a view or trigger.
var dependencyScripts = map[string]string{
	"RebuiltTriggerTarget": `
		pg: CREATE TABLE a (n NUMERIC(12,4))
		pg: CREATE TABLE b (n NUMERIC(12,2))
		pg: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b VALUES (new.n); END
		pg: DROP TABLE b
		pg: CREATE TABLE b (n NUMERIC(12,4))
		pg: INSERT INTO a VALUES (0.0049) => error: earlier definition of column "n" of table "b"
		libsql: INSERT INTO a VALUES (0.0049) => error: earlier definition
		pg: DROP TRIGGER r
		pg: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b VALUES (new.n); END
		pg: INSERT INTO a VALUES (0.0049)
		pg: SELECT n FROM b => 0.0049`,
	"RebuiltAfterRename": `
		pg: CREATE TABLE a (n NUMERIC(12,2), note TEXT)
		pg: CREATE VIEW v AS SELECT n, n / 4 AS part FROM a
		pg: ALTER TABLE a RENAME COLUMN n TO net
		pg: ALTER TABLE a ADD COLUMN n TEXT
		pg: ALTER TABLE a DROP COLUMN note
		pg: ALTER TABLE a RENAME TO b
		pg: CREATE TABLE a (n DATE, net DATE)
		pg: INSERT INTO b (net) VALUES (2)
		pg: SELECT n FROM v => 2.00
		pg: DROP TABLE b
		pg: CREATE TABLE b (other INTEGER, net NUMERIC(12,2))
		pg: SELECT count(*) FROM v => 0
		pg: DROP TABLE b
		pg: CREATE TABLE b (net NUMERIC(12,4))
		pg: SELECT count(*) FROM v => error: earlier definition of column "net"`,
	"DroppedNotNull": `
		pg: CREATE TABLE t (id INTEGER NOT NULL, eta INTEGER NOT NULL)
		pg: CREATE VIEW v AS SELECT id FROM t ORDER BY eta LIMIT 1
		pg: CREATE VIEW w AS SELECT id FROM (SELECT * FROM t) s ORDER BY eta LIMIT 1
		pg: ALTER TABLE t ALTER COLUMN id DROP NOT NULL
		pg: INSERT INTO t VALUES (1, 5)
		pg: SELECT * FROM v => 1
		pg: ALTER TABLE t ALTER COLUMN eta DROP NOT NULL
		pg: INSERT INTO t VALUES (2, NULL)
		pg: SELECT * FROM w => 1
		pg: SELECT * FROM v => error: earlier definition of column "eta"`,
	"DroppedPrimaryKey": `
		pg: CREATE TABLE a (k INTEGER)
		pg: CREATE TABLE b (k INTEGER PRIMARY KEY, n INTEGER)
		pg: CREATE VIEW v AS SELECT (SELECT n FROM b WHERE b.k = a.k) AS n FROM a
		pg: DROP TABLE b
		pg: CREATE TABLE b (k INTEGER, n INTEGER)
		pg: SELECT * FROM v => error: earlier definition of column "k"`,
	"StarInTrigger": `
		pg: CREATE TABLE a (n INTEGER)
		pg: CREATE TABLE history (n INTEGER)
		libsql: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO history SELECT * FROM a; END
		pg: ALTER TABLE a ADD COLUMN note TEXT
		pg: ALTER TABLE history ADD COLUMN note TEXT
		pg: INSERT INTO a VALUES (1, 'x')
		pg: ALTER TABLE a DROP COLUMN n
		pg: ALTER TABLE history DROP COLUMN n
		libsql: INSERT INTO a VALUES ('y')
		pg: SELECT * FROM history => x|x|y`,
	"StarInTriggerWithOtherTypes": `
		pg: CREATE TABLE a (id INTEGER)
		pg: CREATE TABLE history (id INTEGER)
		pg: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO history SELECT * FROM a; END
		pg: ALTER TABLE a ADD COLUMN is_paid BOOLEAN
		pg: ALTER TABLE history ADD COLUMN is_paid TEXT
		pg: INSERT INTO a VALUES (1, true) => error: earlier definition of table "history"`,
	"RebuiltTargetOfOldTrigger": `
		pg: CREATE TABLE a (n NUMERIC(12,4))
		pg: CREATE TABLE b (n NUMERIC(12,2))
		raw: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b (n) VALUES (pg_store(pg_numeric_pad(new.n, 4), 'numeric(12,2)')); END
		pg: INSERT INTO a VALUES (0.0049)
		pg: DROP TABLE b
		pg: CREATE TABLE b (n NUMERIC(12,4))
		pg: INSERT INTO a VALUES (0.0049) => error: earlier definition of column "n"
		raw: DROP TRIGGER r; CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b (n) VALUES (pg_store(pg_numeric_pad(new.n, 4), 'numeric(12,2)')); END
		pg: INSERT INTO a VALUES (0.0049) => error: an earlier type of column "n"`,
	"DroppedFormIndex": `
		pg: CREATE TABLE t (id UUID PRIMARY KEY, n NUMERIC(8,2), CONSTRAINT quorate_typed CHECK (true))
		pg: ALTER TABLE t DROP CONSTRAINT quorate_typed
		pg: INSERT INTO t VALUES (gen_random_uuid(), 0.1)
		pg: DROP INDEX quorate_form_t_id
		libsql: SELECT n + 0.2 > 0.3 FROM t => 0
		libsql: UPDATE t SET n = 0.125 => error: no typing marker
		libsql: ALTER TABLE t ADD CONSTRAINT quorate_untyped CHECK (1)
		libsql: SELECT n + 0.2 > 0.3 FROM t => 1`,
	"ChangedEvidenceOfTyping": "raw: CREATE TABLE t (flag BOOLEAN, due DATE); CREATE TABLE u (`due` DATE)" + `
		libsql: ALTER TABLE t DROP COLUMN due
		libsql: INSERT INTO t VALUES ('maybe') => error: no typing marker
		libsql: ALTER TABLE u RENAME COLUMN due TO deadline
		libsql: INSERT INTO u VALUES ('soon') RETURNING deadline => soon`,
}

// storedValueScripts move a value between tables, files and expressions.
var storedValueScripts = map[string]string{
	"DumpOfOtherForms": `
		libsql: CREATE TABLE t (n INTEGER, day DATE, net NUMERIC(9,2), at TIMESTAMP, CONSTRAINT quorate_typed CHECK (1))
		libsql: INSERT INTO "t" VALUES(1.998999999999999844e+01,NULL,NULL,NULL) => error: quorate restore
		libsql: INSERT INTO "t" VALUES(1,'2026-03-01 10:00:00',NULL,NULL) => error: quorate restore
		libsql: INSERT INTO "t" VALUES(1,NULL,-1.000500000000000078e+01,NULL) => error: quorate restore
		libsql: INSERT INTO "t"(rowid,"n","day","net","at") VALUES(1,1,NULL,NULL,'2026-03-01 23:30:00-05:00') => error: quorate restore
		libsql: INSERT INTO "t" VALUES(-1,'2026-03-01',1.998999999999999844e+01,'2026-03-01T10:00:00')
		libsql: INSERT INTO "t" VALUES (19.99, NULL, 10.005, NULL)
		pg: SELECT n, net FROM t => -1|19.99|20|10.01`,
	"OldDumpThroughPostgreSQL": `
		pg: CREATE TABLE t (r FLOAT4)
		pg: INSERT INTO "t" VALUES(1.234567890120000033e+00) => error: 42804
		pg: INSERT INTO "t" VALUES(1.000000000000000056e-01)
		pg: SELECT r FROM t => 0.1`,
	"CopyInTrigger": `
		libsql: CREATE TABLE a (n NUMERIC(9,2))
		pg: CREATE TABLE b (n NUMERIC(9,2))
		libsql: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b VALUES (new.n); END
		libsql: INSERT INTO a VALUES (19.99)
		libsql: INSERT INTO a VALUES (10.005) => error: would change it`,
	"CastInUntranslatedDefinition": `
		raw: CREATE TABLE t (n NUMERIC(9,3), whole INTEGER AS (CAST(n AS INTEGER)) STORED)
		pg: INSERT INTO t (n) VALUES (2.675) => error: 0A000
		raw: CREATE TABLE u (n NUMERIC(9,2), label TEXT AS (n || ' EUR') STORED)
		pg: INSERT INTO u (n) VALUES (50) => error: 0A000
		raw: CREATE TABLE w (n NUMERIC(9,0), whole INTEGER AS (CAST(n AS INTEGER)) STORED, label TEXT AS (n || ' EUR') STORED)
		pg: INSERT INTO w (n) VALUES (50) RETURNING whole, label => 50|50 EUR
		pg: CREATE TABLE x (n NUMERIC(9,3), b BOOLEAN, whole INTEGER AS (CAST(n AS INTEGER)), label TEXT AS (concat(n, b) || n || b))
		pg: INSERT INTO x (n, b) VALUES (2.5, true) RETURNING whole, label => 3|2.500t2.500true`,
	"WholeNumericInUntypedTable": `
		pg: CREATE TABLE t (n INTEGER)
		pg: INSERT INTO t VALUES (8), (10)
		libsql: CREATE TABLE u AS SELECT avg(n) AS mean, CAST(9007199254740993 AS NUMERIC) + min(n) AS large FROM t
		libsql: INSERT INTO u SELECT avg(n), NULL FROM t
		libsql: SELECT mean / 2, large FROM u => 4.5|9007199254741001|4.5|<nil>
		libsql: SELECT printf('%.2f', max(n)) / 4 FROM t => 2.5`,
	"EqualJSONBKeys": `
		pg: CREATE TABLE t (j JSONB UNIQUE, other JSONB)
		pg: INSERT INTO t VALUES ('[1]', '[1.0]'), ('["1.0", 1.5]', NULL)
		pg: INSERT INTO t (j) VALUES ('[1.0]') => error: trailing zeros
		libsql: UPDATE t SET j = other WHERE other IS NOT NULL => error: trailing zeros
		pg: CREATE UNIQUE INDEX k ON t (CAST(other AS JSONB))
		pg: INSERT INTO t (other) VALUES ('[1.00]') => error: 23505`,
	"OverflowFromUntypedTable": `
		pg: CREATE TABLE totals (n INTEGER)
		libsql: CREATE TABLE events (n INTEGER, small NUMERIC(2,1))
		raw: INSERT INTO totals VALUES (1); CREATE TRIGGER r AFTER INSERT ON events BEGIN UPDATE totals SET n = n * 4611686018427387904; END
		libsql: INSERT INTO events VALUES (1, 500)
		libsql: INSERT INTO events VALUES (1, 0) => error: out of range
		pg: SELECT n FROM totals => 4611686018427387904`,
	"NegativeZeroSum": `
		pg: SELECT sum(column1), avg(column1), sum(column1 + 0) FROM (VALUES (0::float8 * -1), (0::float8 * -1)) v => -0|0|0`,
	"ExactViewOfUntypedTable": `
		libsql: CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, price NUMERIC(12,2))
		libsql: INSERT INTO t VALUES (1, 'Keep', 10), (2, NULL, 2.5)
		pg: CREATE VIEW v AS SELECT id, name, price, price * 5 AS total FROM t
		libsql: SELECT id FROM v WHERE name LIKE 'keep%' => 1
		libsql: SELECT id FROM v ORDER BY name => 2|1
		libsql: SELECT id, max(price), price / 4 FROM v => 1|10|2
		libsql: SELECT id FROM v WHERE coalesce(total, 0) > 20 => 1`,
	"MisspelledNameInResultExpression": `
		libsql: CREATE TABLE t (a INTEGER)
		libsql: CREATE VIEW v AS SELECT max("misspelled") FROM t => error: no such column
		libsql: CREATE TABLE u AS SELECT "misspelled" + 1 FROM t => error: no such column
		libsql: CREATE VIEW v AS SELECT max("a") FROM t
		libsql: CREATE VIEW w AS SELECT max("a") FROM later`,
	"ClockInAssignedCondition": `
		raw: CREATE TABLE t (state TEXT, deadline TIMESTAMP); INSERT INTO t VALUES ('open', '2026-03-01 10:00:00')
		pg: UPDATE t SET state = CASE WHEN coalesce($1, CURRENT_TIMESTAMP) > deadline THEN 'late' ELSE 'on time' END RETURNING state @@ 2026-03-01 11:00:00+02 => on time`,
	"ClockTextFromQuery": `
		raw: CREATE TABLE t (at TEXT)
		pg: INSERT INTO t VALUES (NULL)
		pg: UPDATE t SET at = (SELECT CURRENT_TIMESTAMP)
		pg: INSERT INTO t SELECT CASE WHEN at IS NOT NULL THEN CURRENT_TIMESTAMP END FROM t
		pg: INSERT INTO t SELECT CURRENT_TIMESTAMP UNION ALL VALUES (CURRENT_TIMESTAMP)
		libsql: SELECT count(datetime(at)) FROM t => 4`,
	"LateFloatInValues": `
		pg: SELECT 9007199254740993 EXCEPT SELECT 9007199254740992 UNION ALL VALUES (1), (0.5::float8) => 9.007199254740992e+15|1|0.5
		pg: SELECT 0.1::float4 EXCEPT SELECT 0.1 UNION ALL SELECT 0.5::float8 => 0.5
		pg: SELECT 1.5 AS n UNION SELECT 2 UNION SELECT 0.5::float8 ORDER BY n => 0.5|1.5|2
		pg: SELECT 1 UNION SELECT 2 INTERSECT SELECT 2::float8 => error: 0A000
		pg: SELECT 0.1::float4 EXCEPT SELECT 0.1 UNION ALL SELECT 0.5::float4 => 0.5`,
	"DistinctJSON": `
		pg: SELECT '1'::json IS DISTINCT FROM ('1'::json -> 'a') => error: 42883
		pg: SELECT '1'::json IS DISTINCT FROM NULL => t`,
	"DayCountInCompound": `
		pg: CREATE TABLE t (a TIMESTAMP, b TIMESTAMP)
		pg: INSERT INTO t VALUES ('2026-03-01', '2026-03-03 18:00')
		libsql: SELECT CAST(d AS INTEGER) FROM (SELECT julianday(b) - julianday(a) AS d FROM t UNION ALL SELECT 1) => 2|1`,
	"ParameterInSeveralClauses": `
		pg: CREATE TABLE t (net NUMERIC(12,2), percent NUMERIC(5,2), due DATE, at TIMESTAMPTZ)
		pg: INSERT INTO t VALUES (200, 20, '2026-03-01', '2026-03-01 12:00Z')
		pg: SELECT count(*) FILTER (WHERE due >= $1) FROM t WHERE at >= $1 @@ 2026-03-01 10:00Z => 1
		pg: SELECT $1 / 2 FROM t WHERE net > $1 @@ 3 => 1
		pg: UPDATE t SET net = net * ($1 / 100) WHERE percent >= $1 RETURNING net @@ 15 => 30.00
		pg: UPDATE t SET at = $1 WHERE due = $1 RETURNING at @@ 2026-03-01 10:00Z => 2026-03-01 00:00:00+00`,
}

func TestDefinitionsAndValuesSurviveChanges(t *testing.T) {
	for _, scripts := range []map[string]string{dependencyScripts, storedValueScripts} {
		for name, script := range scripts {
			t.Run(name, func(t *testing.T) { require.NoError(t, runSteps(t, script)) })
		}
	}
}

func TestClockDefaultDependsOnClientTimeZone(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	utcClient, client := connectClient(t, url), connectClient(t, url+jdbcParameters)
	for _, column := range []string{
		"DATE DEFAULT CURRENT_DATE", "TEXT DEFAULT CURRENT_DATE", "VARCHAR(10) DEFAULT (CURRENT_DATE)", "TIMESTAMPTZ DEFAULT CURRENT_DATE",
		"TEXT DEFAULT CURRENT_TIME", "DEFAULT CURRENT_DATE", "INTEGER DEFAULT (CURRENT_DATE - DATE '2000-01-01')",
	} {
		executeSQL(t, utcClient, "DROP TABLE IF EXISTS t; CREATE TABLE t (id INTEGER, c "+column+"); INSERT INTO t (id) VALUES (1)")
		executeSQL(t, client, "INSERT INTO t VALUES (2, NULL)")
		if actual := runGenerated(t, client, "INSERT INTO t (id) VALUES (3)", nil); actual.failure == nil || actual.failure.Code != "0A000" {
			t.Errorf("%s: result %q, expected 0A000", column, actual.text)
		}
	}
}

func TestDateOfParameterInClientTimeZone(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url+jdbcParameters).PgConn()
	result := client.ExecParams(t.Context(), "SELECT date($1)", [][]byte{[]byte("2026-03-01")}, []uint32{uint32(datatype.Varchar)}, nil, nil).Read()
	if require.NoError(t, result.Err); string(result.Rows[0][0]) != "2026-03-01" {
		t.Errorf("result %s, expected 2026-03-01", result.Rows[0][0])
	}
	// JDBC's setDate declares no type, and appends the offset of the JVM.
	for text, expected := range map[string]string{
		"2026-03-01 +01": "2026-03-01", "2026-03-01 23:30": "2026-03-01", "2026-03-01 22:30Z": "2026-03-01", "2026-07-01 22:30Z": "2026-07-02",
	} {
		for _, declaredTypes := range [][]uint32{nil, {uint32(datatype.Timestamptz)}} {
			result = client.ExecParams(t.Context(), "SELECT date($1)", [][]byte{[]byte(text)}, declaredTypes, nil, nil).Read()
			if require.NoError(t, result.Err); string(result.Rows[0][0]) != expected {
				t.Errorf("date(%q) is %s, expected %s", text, result.Rows[0][0], expected)
			}
		}
	}
	if client.ExecParams(t.Context(), "SELECT date($1), $1", [][]byte{[]byte("2026-03-01 +01")}, nil, nil, nil).Read().Err == nil {
		t.Error("a parameter that is both a local date and an instant was accepted")
	}
}

func TestLiteralInTriggerDependsOnClientTimeZone(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	executeSQL(t, connectClient(t, url), `CREATE TABLE t (at TIMESTAMPTZ);
		CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE t SET at = '2026-03-01'; END; INSERT INTO t VALUES (NULL)`)
	if actual := runGenerated(t, connectClient(t, url+jdbcParameters), "INSERT INTO t VALUES (NULL)", nil); actual.failure == nil || actual.failure.Code != "0A000" {
		t.Errorf("result %q, expected 0A000", actual.text)
	}
}
