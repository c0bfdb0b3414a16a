package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/client"
	"quorate/internal/cli/migration"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/require"
)

const typedSchema = `
CREATE TABLE Customers (id INTEGER PRIMARY KEY, "Name" VARCHAR(40) NOT NULL, email TEXT UNIQUE, code CHAR(3), active BOOLEAN DEFAULT TRUE,
	created TIMESTAMPTZ NOT NULL DEFAULT now(), seen TIMESTAMP(0) DEFAULT current_timestamp, token UUID DEFAULT gen_random_uuid(),
	profile JSONB DEFAULT '{"tier":1}', weight FLOAT4, rating SMALLINT CHECK (rating BETWEEN 1 AND 5), "order" INT4 DEFAULT -1,
	CONSTRAINT contact CHECK (length("Name") > 0 AND email LIKE '%@%'), CHECK (CASE WHEN active = TRUE THEN email IS NOT NULL ELSE TRUE END));
CREATE TABLE invoices (id INTEGER PRIMARY KEY, customer_id INTEGER NOT NULL REFERENCES customers (ID) ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
	net NUMERIC(12,2) DEFAULT 0.5 CHECK (net >= 0), tax NUMERIC(12,2), total NUMERIC(12,2) GENERATED ALWAYS AS (net + tax) STORED, rate NUMERIC,
	due DATE DEFAULT current_date, status TEXT DEFAULT 'open' CHECK (status IN ('open', 'paid')), reminder TIMESTAMPTZ DEFAULT now() + interval '1 day',
	CHECK (tax * 2 <= net / 2 + 1000));
CREATE TABLE scans (token UUID, taken TIME, image BYTEA DEFAULT '\xcafe', note JSON, ratio DOUBLE PRECISION, invoice_id BIGINT,
	PRIMARY KEY (taken, token), CONSTRAINT of_invoice FOREIGN KEY (invoice_id) REFERENCES invoices ON DELETE SET NULL) WITHOUT ROWID;
CREATE UNIQUE INDEX by_email ON customers (lower(email));
CREATE INDEX by_tier ON customers ((profile->>'tier')) WHERE active;
CREATE INDEX open_invoices ON invoices (due DESC, id) WHERE status = 'open';
INSERT INTO customers ("Name", email, code, weight, created) VALUES ('Ü "q" \ {x}', 'a@b', 'AB', 0.1, '2026-03-01 10:20:30.4+02'), ('NULL', 'c@d', NULL, NULL, now());
INSERT INTO invoices (customer_id, net, tax, rate) SELECT 1, value, 0.19, 0.125 FROM generate_series(1, 300);
DELETE FROM invoices WHERE id > 290;
INSERT INTO scans SELECT gen_random_uuid(), '10:20:30.5', '\x', '{"a":  1}', 1e-300, value FROM generate_series(1, 100)`

// untypedSchema has what ORMs create through libSQL.
const untypedSchema = "CREATE TABLE `Notes` (`id` integer PRIMARY KEY AUTOINCREMENT, `done` boolean DEFAULT 0 CHECK (`done` IN (0, 1)), body, amount, " +
	`kind TEXT DEFAULT "memo" CHECK (kind NOT LIKE 'x%'), at DATETIME DEFAULT CURRENT_TIMESTAMP, label TEXT DEFAULT CURRENT_TIMESTAMP);
	CREATE TABLE tags (rowid TEXT, count INTEGER);
	INSERT INTO Notes (body, amount, at) VALUES ('a', 1, '2026-03-01T09:00:00Z'), (NULL, 0.30000000000000004, '2026-03-01 09:00:00');
	INSERT INTO tags VALUES ('same', 1), ('same', 1), (NULL, 9223372036854775807)`

func (f fixture) runPostgres(database, sql string) (text string, _ error) {
	connection, err := pgconn.Connect(f.ctx, "postgres://quorate@"+f.Nodes()[0].PostgresAddress()+"/"+database+"?sslmode=disable")
	require.NoError(f.t, err)
	defer connection.Close(f.ctx)
	results, err := connection.Exec(f.ctx, sql).ReadAll()
	if err == nil {
		text = fmt.Sprintf("%s", results[len(results)-1].Rows)
	}
	return text, err
}

// expectPostgresResults takes statements with their rows or a part of their error.
func (f fixture) expectPostgresResults(database string, expectations [][2]string) {
	f.t.Helper()
	for _, expectation := range expectations {
		actual, err := f.runPostgres(database, expectation[0])
		if err != nil && !strings.Contains(err.Error(), expectation[1]) || err == nil && actual != expectation[1] {
			f.t.Errorf("%s = %s with error %v, expected %s", expectation[0], actual, err, expectation[1])
		}
	}
}

func (f fixture) runMigrate(expectSuccess bool, expectedText string, arguments ...string) string {
	f.t.Helper()
	return f.runCommand(expectSuccess, expectedText, append([]string{"migrate", "--url", f.Nodes()[0].URL()}, arguments...)...)
}

func startMigrationSource(t *testing.T, nodeCount int, script string) fixture {
	f := startEmptyFixture(t, localcluster.Options{NodeCount: nodeCount})
	_, err := f.client.Execute(f.ctx, script)
	require.NoError(t, err)
	return f
}

func TestMigrationKeepsValuesDefaultsAndConstraints(t *testing.T) {
	f := startMigrationSource(t, 1, untypedSchema)
	_, err := f.runPostgres("quorate", typedSchema)
	require.NoError(t, err)
	output := f.runMigrate(true, "invoices: 290 rows copied and verified", "billing")
	if !strings.Contains(output, "by_email: lower() and upper() now change only ASCII") {
		t.Errorf("output = %s, expected a note on by_email", output)
	}
	f.expectPostgresResults("billing", [][2]string{
		{`SELECT "Name", code, weight, created, profile, "order" FROM customers WHERE id = 1`, `[[Ü "q" \ {x} AB  0.1 2026-03-01 08:20:30.4+00 {"tier": 1} -1]]`},
		{`SELECT "Name" IS NULL, code IS NULL FROM customers WHERE id = 2`, "[[f t]]"},
		{"SELECT sum(total), max(rate) FROM invoices", "[[42250.10 0.125]]"},
		{"SELECT count(*), min(length(image)), min(note::text), min(ratio) FROM scans", `[[100 0 {"a":  1} 1e-300]]`},
		{`SELECT done, amount, at, kind FROM "Notes" ORDER BY id`, "[[f 1 2026-03-01 09:00:00+00 memo] [f 0.30000000000000004 2026-03-01 09:00:00+00 memo]]"},
		{"SELECT count(*), max(count) FROM tags", "[[3 9223372036854775807]]"},
		{"INSERT INTO invoices (customer_id, tax) VALUES (2, 1) RETURNING id, total, status, due = current_date, reminder - now()", "[[301 1.50 open t 1 day]]"},
		{`INSERT INTO "Notes" DEFAULT VALUES RETURNING id, length(label), at = now()`, "[[3 19 t]]"},
		{`INSERT INTO "Notes" (kind) VALUES ('Xy')`, "23514"},
		{`INSERT INTO customers ("Name", email) VALUES ('n', 'none')`, `"contact"`},
		{`INSERT INTO customers ("Name", email) VALUES ('n', 'A@B')`, `"by_email"`},
		{"INSERT INTO invoices (customer_id, tax) VALUES (2, 501)", "23514"},
		{"UPDATE scans SET invoice_id = 999", `"of_invoice"`},
		{`BEGIN; INSERT INTO invoices (customer_id) VALUES (77); INSERT INTO customers (id, "Name", email) VALUES (77, 'n', 'e@f'); COMMIT`, "[]"},
		{"DELETE FROM customers WHERE id = 1; SELECT (SELECT count(*) FROM invoices), count(invoice_id) FROM scans", "[[2 0]]"},
		{"SELECT string_agg(indexname, ' ' ORDER BY indexname) FROM pg_indexes WHERE tablename = 'invoices'", "[[invoices_pkey open_invoices]]"},
	})
	f.runMigrate(false, "already exists", "billing")
	f.expectPostgresResults("billing", [][2]string{{"SELECT count(*) FROM scans", "[[100]]"}})
	f.expectPostgresResults("quorate", [][2]string{{"SELECT count(*) FROM invoices", "[[290]]"}})
}

func TestMigrationNamesWhatItCannotConvertAndTakesAnEditedSchema(t *testing.T) {
	f := startMigrationSource(t, 1, `CREATE TABLE rates (id INTEGER PRIMARY KEY, code TEXT COLLATE NOCASE UNIQUE ON CONFLICT REPLACE, price DECIMAL(6,2),
			mixed, half INTEGER CHECK (half / 2 > 0));
		CREATE VIEW cheap AS SELECT id FROM rates
			WHERE price < 5;
		CREATE TRIGGER guard BEFORE DELETE ON rates BEGIN SELECT RAISE(ABORT, 'no'); END;
		CREATE VIRTUAL TABLE search USING fts5(body);
		INSERT INTO rates VALUES (1, 'a', 1.5, 1, 2), (7, 'b', 10.005, 'two', 2)`)
	output := f.runMigrate(false, "--print-schema", "billing")
	for _, expected := range []string{"collation NOCASE", "ON CONFLICT REPLACE", "column mixed", "half / 2", "view cheap", "trigger guard", "table search:"} {
		if !strings.Contains(output, expected) {
			t.Errorf("output = %s, expected it to name %s", output, expected)
		}
	}
	schema, path := f.runMigrate(true, "NOT CONVERTED: view cheap", "--print-schema"), filepath.Join(t.TempDir(), "billing.sql")
	migrateWith := func(expectSuccess bool, expectedText, edited string) {
		t.Helper()
		require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
		f.runMigrate(expectSuccess, expectedText, "billing", "--schema", path)
	}
	migrateWith(false, `row with rowid [7]: column price has the value "10.005"`, schema)
	migrateWith(false, "CREATE VIEW broken", schema+"CREATE VIEW broken AS SELECT absent FROM rates;")
	migrateWith(false, "not UTF-8", "\xff\xfeC\x00")
	migrateWith(false, "0 times", "CREATE TABLE rates (id int)")
	schema = strings.Replace(schema, "numeric(6,2)", "numeric(7,3)", 1)
	migrateWith(false, "in the columns (half)", schema+"UPDATE rates SET half = 3 WHERE id = 7;")
	schema = strings.Replace(schema, "  half bigint,\n", "", 1) + "CREATE VIEW cheap AS SELECT id FROM rates WHERE price < 5"
	migrateWith(true, "rates.half: NOT COPIED", "\uFEFF"+strings.ReplaceAll(schema, "\n", "\r\n"))
	f.expectPostgresResults("billing", [][2]string{{"SELECT price, mixed, (TABLE cheap) FROM rates ORDER BY id", "[[1.500 1 1] [10.005 two 1]]"}})
}

// disturbedCluster calls disturb beside the second INSERT.
type disturbedCluster struct {
	*client.Client
	insertCount atomic.Int32
	disturb     func()
}

func (c *disturbedCluster) Run(ctx context.Context, request client.Request) (client.Response, error) {
	if strings.HasPrefix(request.Statements[0].SQL, "INSERT") && c.insertCount.Add(1) == 2 {
		c.disturb()
	}
	return c.Client.Run(ctx, request)
}

func TestMigrationContinuesThroughALeaderWipeAndNoticesAWriteToTheSource(t *testing.T) {
	f := startMigrationSource(t, 3, "CREATE TABLE events (body TEXT); INSERT INTO events SELECT hex(randomblob(50)) FROM generate_series(1, 20000)")
	migrateWith := func(disturb func()) error {
		schema, err := migration.ConvertSchema(f.ctx, f.client)
		require.NoError(t, err)
		run := migration.Migration{Cluster: &disturbedCluster{Client: f.client, disturb: disturb}, Database: "billing", Schema: schema, Output: io.Discard}
		return run.Run(f.ctx)
	}
	err := migrateWith(func() {
		if _, err := f.client.Execute(f.ctx, "UPDATE events SET body = 'changed' WHERE rowid = 1"); err != nil {
			t.Error(err)
		}
	})
	if err == nil || !strings.Contains(err.Error(), "other values than the source") {
		t.Fatalf("error = %v, expected a difference", err)
	}
	leader, err := f.FindLeader(f.ctx)
	require.NoError(t, err)
	require.NoError(t, migrateWith(func() {
		leader.Kill()
		if err := errors.Join(leader.Wipe(), leader.Start()); err != nil {
			t.Error(err)
		}
	}))
	require.NoError(t, f.WaitForFullStrength(f.ctx))
	f.expectPostgresResults("billing", [][2]string{{"SELECT count(*), count(DISTINCT body) FROM events", "[[20000 20000]]"}})
}
