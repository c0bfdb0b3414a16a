package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

var definitionChangeScripts = map[string]string{
	"RenamedColumnOfAJoinedTable": `
		pg: CREATE TABLE customers (id INTEGER PRIMARY KEY, name TEXT)
		pg: CREATE TABLE invoices (id INTEGER PRIMARY KEY, customer_id BIGINT)
		pg: CREATE VIEW billing AS SELECT i.id, c.name FROM invoices i JOIN customers c ON i.customer_id = c.id
		pg: ALTER TABLE customers RENAME COLUMN id TO customer_id
		pg: SELECT count(*) FROM billing => 0`,
	"RebuildAfterARenameElsewhere": `
		pg: CREATE TABLE invoices (id INTEGER PRIMARY KEY, amount INTEGER)
		pg: CREATE TABLE payments (id INTEGER PRIMARY KEY, amount INTEGER)
		pg: CREATE VIEW halves AS SELECT i.amount / 2 AS half, p.amount AS paid FROM invoices i JOIN payments p ON p.id = i.id
		pg: ALTER TABLE payments RENAME COLUMN amount TO paid_amount
		pg: DROP TABLE invoices
		pg: CREATE TABLE invoices (id INTEGER PRIMARY KEY, amount NUMERIC(10,2))
		pg: SELECT half FROM halves => error: 0A000`,
	"PaddedColumnInTrigger": `
		pg: CREATE TABLE orders (currency VARCHAR(20))
		pg: CREATE TABLE ledger (currency CHAR(3))
		pg: CREATE TRIGGER post AFTER INSERT ON orders BEGIN INSERT INTO ledger (currency) VALUES (new.currency); END
		pg: INSERT INTO orders VALUES ('EUR') RETURNING currency => EUR
		pg: CREATE TRIGGER copy AFTER INSERT ON orders BEGIN INSERT INTO ledger SELECT currency FROM orders; END
		pg: INSERT INTO orders VALUES ('USD')
		pg: INSERT INTO orders VALUES ('EURO') => error: 22001`,
	"ParameterBesideDateAndTimestamp": `
		pg: CREATE TABLE orders (id INTEGER PRIMARY KEY, created_at TIMESTAMP, billed_on DATE)
		pg: INSERT INTO orders VALUES (1, '2026-01-01 10:00', '2026-04-01')
		pg: UPDATE orders SET billed_on = $1 WHERE created_at <= $1 RETURNING id @@ 2026-03-01 => 1`,
	"BooleanCastInTrigger": `
		pg: CREATE TABLE invoices (id INTEGER PRIMARY KEY, is_paid BOOLEAN)
		pg: CREATE TABLE changes (new_value TEXT)
		pg: CREATE TRIGGER record AFTER INSERT ON invoices BEGIN INSERT INTO changes VALUES (CAST(new.is_paid AS INTEGER)); END
		pg: INSERT INTO invoices VALUES (1, true) RETURNING id => 1`,
	"RenamedColumnOfTriggerTarget": `
		pg: CREATE TABLE a (id INTEGER PRIMARY KEY, amount NUMERIC(12,2))
		pg: CREATE TABLE b (id INTEGER PRIMARY KEY, a_id BIGINT, amount NUMERIC(12,2))
		pg: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b (id, a_id, amount) VALUES (new.id + 1000, new.id, new.amount * 2); END
		pg: ALTER TABLE a RENAME COLUMN id TO a_id
		pg: ALTER TABLE b RENAME COLUMN amount TO old_amount
		pg: ALTER TABLE b ADD COLUMN amount NUMERIC(14,4)
		pg: INSERT INTO a VALUES (1, 1.25)
		pg: SELECT id, old_amount FROM b => 1001|2.50`,
	"TableWithNameOfColumn": `
		pg: CREATE TABLE rate (n INTEGER)
		pg: CREATE TABLE b (rate INTEGER)
		pg: CREATE VIEW v AS SELECT r.n / 2 AS half FROM rate r, b WHERE b.rate > 0
		pg: ALTER TABLE rate RENAME TO rates
		pg: CREATE TABLE rate (n DATE)
		pg: SELECT count(*) FROM v => 0
		pg: DROP TABLE rates
		pg: CREATE TABLE rates (n NUMERIC(9,2))
		pg: SELECT count(*) FROM v => error: column "n" of table "rates"`,
	"GeneratedColumnInTriggerTarget": `
		pg: CREATE TABLE a (n INTEGER)
		pg: CREATE TABLE b (n INTEGER)
		pg: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b VALUES (new.n); END
		pg: ALTER TABLE b ADD COLUMN is_large BOOLEAN AS (n > 9)
		pg: INSERT INTO a VALUES (10)
		pg: SELECT * FROM b => 10|t`,
	"ViewInOldTrigger": `
		pg: CREATE TABLE t (n INTEGER)
		pg: CREATE TABLE ledger (n INTEGER)
		libsql: CREATE VIEW v AS SELECT 121 AS n FROM t
		raw: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT n FROM (SELECT 119 AS n FROM main.t) AS v; END
		pg: INSERT INTO t VALUES (1) => error: 0A000`,
	"ReplacedViewInOldTrigger": `
		pg: CREATE TABLE t (n INTEGER)
		pg: CREATE TABLE ledger (n INTEGER)
		libsql: CREATE VIEW v AS SELECT n FROM t
		libsql: CREATE VIEW similar AS SELECT n FROM t WHERE n > 0
		raw: ` + "CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT n FROM (SELECT n AS `n` FROM main.t) AS p; END" + `
		libsql: DROP VIEW similar
		libsql: DROP VIEW v
		libsql: CREATE VIEW v AS SELECT n FROM t
		pg: INSERT INTO t VALUES (1)
		libsql: DROP VIEW v
		libsql: CREATE VIEW v AS SELECT n FROM t WHERE n > 5
		libsql: INSERT INTO t VALUES (1) => error: earlier definition of view "v"`,
	"RenameUnderCopiedView": `
		pg: CREATE TABLE t (n INTEGER)
		pg: CREATE TABLE ledger (n INTEGER)
		libsql: CREATE VIEW v AS SELECT n * 2 AS gross FROM t
		pg: CREATE TRIGGER r AFTER INSERT ON t BEGIN INSERT INTO ledger SELECT gross FROM v; END
		libsql: ALTER TABLE t RENAME TO u
		pg: ALTER TABLE u RENAME COLUMN n TO net
		pg: INSERT INTO u VALUES (4)
		pg: SELECT n FROM ledger => 8
		libsql: DROP VIEW v
		libsql: CREATE VIEW v AS SELECT net * 3 AS gross FROM u
		pg: ALTER TABLE u RENAME TO t
		pg: INSERT INTO t VALUES (4) => error: earlier definition of view "v"`,
	"DroppedNotNullUnderOldView": `
		pg: CREATE TABLE t (id INTEGER, eta INTEGER NOT NULL)
		raw: CREATE VIEW v AS /* quorate column types 1: stored integer */ SELECT id AS id FROM t ORDER BY eta LIMIT 1
		pg: ALTER TABLE t ALTER COLUMN eta DROP NOT NULL
		pg: SELECT * FROM v => error: earlier definition of column "eta"`,
	"ReplacedViewUnderOldView": `
		pg: CREATE TABLE t (n NUMERIC(9,2))
		pg: CREATE VIEW v AS SELECT n + 1 AS total FROM t
		raw: CREATE VIEW w AS /* quorate column types 1: canonical boolean */ SELECT coalesce(total, '0') > '100' AS is_large FROM v
		pg: DROP VIEW v
		pg: CREATE VIEW v AS SELECT n + 2 AS total, n FROM t
		pg: SELECT count(*) FROM w => 0
		pg: DROP VIEW v
		pg: CREATE VIEW v AS SELECT n AS total FROM t
		pg: SELECT count(*) FROM w => error: earlier definition of view "v"`,
	"RebuildUnderOldTrigger": `
		pg: CREATE TABLE a (id INTEGER, at TIMESTAMP)
		pg: CREATE TABLE b (id INTEGER, at DATE)
		raw: CREATE TRIGGER r AFTER INSERT ON a BEGIN INSERT INTO b VALUES (new.id, pg_to_date(new.at)); END
		pg: DROP TABLE b
		pg: CREATE TABLE b (id NUMERIC(20), at DATE)
		pg: INSERT INTO a VALUES (1, '2026-03-01 10:00')
		pg: DROP TABLE b
		pg: CREATE TABLE b (id INTEGER, at TIMESTAMP)
		pg: INSERT INTO a VALUES (1, '2026-03-01 10:00') => error: earlier definition of column "at"`,
	"LongerVarchar": `
		pg: CREATE TABLE a (name VARCHAR(2))
		pg: CREATE TABLE b (name VARCHAR(2))
		pg: CREATE VIEW v AS SELECT name FROM a
		pg: CREATE TRIGGER r AFTER DELETE ON b BEGIN INSERT INTO b (name) SELECT name FROM v; END
		pg: DROP TABLE a
		pg: CREATE TABLE a (name VARCHAR(9))
		pg: INSERT INTO a VALUES ('Acme')
		pg: SELECT name FROM v => Acme
		pg: DELETE FROM b => error: 0A000`,
	"PrefixOfMixedPaddedText": `
		pg: CREATE TABLE t (a CHAR(3), b CHAR(5))
		pg: INSERT INTO t VALUES ('a', 'b')
		pg: SELECT greatest(a, b) LIKE 'b%', least(a, b) ILIKE '%B%' FROM t => t|f
		pg: SELECT greatest(a, b) LIKE 'b_%' FROM t => error: 0A000
		pg: SELECT greatest(a, b) LIKE 'b\%' FROM t => error: 0A000`,
	"ReturningWithOwnSetNull": `
		pg: CREATE TABLE t (id INTEGER PRIMARY KEY, manager INTEGER REFERENCES t ON DELETE SET NULL ON UPDATE CASCADE)
		pg: INSERT INTO t VALUES (1, NULL), (2, 1), (3, 2), (4, 3)
		pg: DELETE FROM t WHERE manager > 0 RETURNING manager => error: 0A000
		pg: UPDATE t SET id = id + 10 RETURNING id => error: 0A000
		pg: DELETE FROM t WHERE manager > 0 RETURNING id => 2|3|4`,
	"NestedLockOutsideTransaction": `
		pg: CREATE TABLE t (n INTEGER)
		pg: INSERT INTO t SELECT n FROM t FOR SHARE
		pg: SELECT EXISTS (SELECT 1 FROM t FOR UPDATE) => f
		pg: SELECT EXISTS (SELECT 1 FROM t FOR UPDATE SKIP LOCKED) => error: 0A000
		pg: BEGIN
		pg: SELECT EXISTS (SELECT 1 FROM t FOR UPDATE) => error: 0A000
		pg: ROLLBACK
		pg: BEGIN
		pg: INSERT INTO t SELECT n FROM t FOR SHARE => error: 0A000`,
	"RenamedTargetOfUpsertInTrigger": `
		libsql: CREATE TABLE sales (n INTEGER)
		libsql: CREATE TABLE totals (k INTEGER UNIQUE, n INTEGER)
		libsql: CREATE TRIGGER r AFTER INSERT ON sales BEGIN INSERT INTO totals VALUES (1, new.n) ON CONFLICT (k) DO UPDATE SET n = totals.n + excluded.n WHERE "EXCLUDED".n > 0; END
		libsql: ALTER TABLE totals RENAME TO sums
		pg: ALTER TABLE main.sums RENAME COLUMN n TO amount
		pg: ALTER TABLE main.sums RENAME TO balances
		libsql: INSERT INTO sales VALUES (100), (5), (-1)
		pg: SELECT amount FROM balances => 105`,
	"DumpedViewWithSum": `
		pg: CREATE TABLE t (k INTEGER, n NUMERIC(9,2))
		pg: INSERT INTO t VALUES (1, 2.5), (1, 0.25)
		pg: CREATE VIEW v AS /* quorate column types 1: canonical numeric */ SELECT CAST(pg_numeric_sum(n) AS TEXT) COLLATE pg_numeric AS total FROM t GROUP BY k
		pg: SELECT total + 1 FROM v => 3.75`,
	"WiderIntegerUnderOldSum": `
		pg: CREATE TABLE t (n INTEGER)
		raw: CREATE VIEW v AS /* quorate column types 1: canonical bigint */ SELECT sum(n) / 2 AS half FROM t
		pg: DROP TABLE t
		pg: CREATE TABLE t (n BIGINT)
		pg: SELECT half FROM v => error: earlier definition of column "n"`,
	"ParameterInClauseOrder": `
		pg: CREATE TABLE t (d DATE, s TIMESTAMP, z TIMESTAMPTZ, n NUMERIC(9,2), r FLOAT8)
		pg: INSERT INTO t VALUES ('2026-03-02', '2026-03-01 09:00', '2026-03-01 09:00Z', 0.29, 200)
		pg: SELECT count(*) FILTER (WHERE s < $1) FROM t WHERE d >= $1 @@ 2026-03-01 10:00 => 1
		pg: SELECT 1 FROM t WHERE d >= $1 UNION ALL SELECT 2 FROM t WHERE s >= $1 @@ 2026-03-01 10:00 => 1|2
		pg: SELECT floor(n * $1) FROM t WHERE r >= $1 @@ 100 => 29
		pg: UPDATE t SET s = $1 WHERE z <= $1 RETURNING s @@ 2026-03-01 12:00+02 => 2026-03-01 10:00:00
		pg: SELECT (SELECT floor(n * $1) FROM t WHERE r >= $1) @@ 100 => error: 42P08`,
}

func TestDefinitionsAndParametersStayUsable(t *testing.T) {
	for name, script := range definitionChangeScripts {
		t.Run(name, func(t *testing.T) { require.NoError(t, runSteps(t, script)) })
	}
}
