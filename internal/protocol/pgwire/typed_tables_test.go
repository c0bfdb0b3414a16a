package pgwire

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

const (
	invoiceColumns = "(id INTEGER PRIMARY KEY, net NUMERIC(12,2), rate NUMERIC(5,2), tax NUMERIC(12,2), due DATE, code VARCHAR(5))"
	lowerCaseUUID  = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
)

// executeUntranslated stores a definition as a restore or release 0.3.0 does.
func (f protocolFixture) executeUntranslated(sql string) {
	f.Helper()
	var collector query.Collector
	_, err := f.node.Execute(f.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}}}, &collector)
	require.NoError(f, err)
	if failure := collector.Results[0].Error; failure != nil {
		f.Fatalf("%s: %v", sql, failure)
	}
}

func TestTypedTableGivesTypedResultsThroughOtherProtocols(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE invoices "+invoiceColumns+"; CREATE TABLE events (id UUID PRIMARY KEY, at TIMESTAMPTZ)")
		f.execute("INSERT INTO invoices VALUES (1, 50.00, 19.00, NULL, CURRENT_DATE, 'a'), (2, ?, 1.10, 10.005, '2026-3-1', 'b')", 10.005)
		f.expectResult(`[[10.01,10.01,"'2026-03-01'"]]`, "SELECT net, tax, quote(due) FROM invoices WHERE id = 2")
		f.expectResult("[[9.5]]", "UPDATE invoices SET tax = net * rate / 100 WHERE id = 1 RETURNING tax")
		f.expectResult("[[0]]", "UPDATE invoices SET rate = rate - ? - ? WHERE id = 2 RETURNING rate", 1.0, 0.1)
		f.execute("DELETE FROM invoices WHERE id = 1 AND due + ? < CURRENT_DATE RETURNING id", 90.0)
		f.expectResult(`[[60.01,"60010000000000000.01","2 days"]]`,
			"SELECT sum(net), sum(net) * 1000000000000000 + 0.01, count(*) * INTERVAL '1 day' FROM invoices")
		f.expectResult("[]", "SELECT id FROM invoices WHERE due = CAST('2026-03-01 22:00' AS TIMESTAMP)")
		f.expectResult("error: too long", "UPDATE invoices SET code = ?", "abcdef")
		f.expectResult("error: division by zero", "SELECT id / 0 FROM invoices")
		f.expectResult("error: misspelled", `DELETE FROM invoices WHERE code <> "misspelled"`)

		f.execute("INSERT INTO events VALUES (?, ?)", lowerCaseUUID, "2026-03-01T10:00:00.000+01:00")
		f.expectResult("error: UNIQUE", "INSERT INTO events VALUES (upper(?), NULL)", lowerCaseUUID)
		f.expectResult("error: NULL", "INSERT INTO events VALUES (NULL, NULL)")
		f.expectResult("error: parameter 1", "UPDATE events SET at = ?", 1772355600000.0)
		f.expectResult(`[["2026-03-01 09:00:00"]]`, "SELECT at FROM events WHERE at >= ? AND at < ?", "2026-03-01T00:00:00Z", "2026-03-02T00:00:00Z")
	})
}

func TestTypedTableKeepsTheConventionsOfSQLiteClients(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE invoices "+invoiceColumns+"; INSERT INTO invoices (id, net, code) VALUES (5, 50, '42')")
		for range 3 { // The second run enters the statement cache.
			f.expectResult("[[2]]", "SELECT id / ? FROM invoices", 2)
			f.expectResult("[[12.5]]", "SELECT id / ? FROM invoices", 0.4)
			f.expectResult("[[null]]", "SELECT id / ? FROM invoices", nil)
			f.expectResult(`[[7,"x"]]`, "SELECT ?, ? FROM invoices WHERE code = ? AND id = ? LIMIT ?", 7, "x", 42, 5.0, 1.0)
		}
		f.expectResult("[]", "SELECT id FROM invoices WHERE id = ?", 5.4)
		f.expectResult("[[2,1,2,3]]", "SELECT ?2, ?1, ?2, ? FROM invoices", 1, 2, 3)
		f.expectResult(`[["integer","'42'",5]]`, "SELECT typeof(net), quote(code), rowid FROM [invoices] WHERE `code` == '42';")
		expected := []string{"count(*)", "sum(net) + ?", "code"}
		if actual := f.send("SELECT count(*), sum(net) + ?, code FROM invoices GROUP BY code", 1).Columns; !slices.Equal(actual, expected) {
			f.Errorf("columns = %q, expected %q", actual, expected)
		}
	})
}

func TestOnlyMarkedTableChangesLikeAndNullOrder(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE marked "+invoiceColumns)
		f.executeUntranslated("CREATE TABLE inferred " + invoiceColumns)
		for table, expected := range map[string]string{"marked": "[[0],[null]]", "inferred": "[[null],[1]]"} {
			f.expectResult("[[1],[2]]", "INSERT INTO "+table+" (id, code) VALUES (NULL, 'TMP-1'), (?, NULL) RETURNING id", nil)
			f.expectResult(expected, "SELECT code LIKE 'tmp-%' FROM "+table+" ORDER BY code")
			f.expectResult(`[["[2,null]","integer"]]`, "SELECT json_array(id, code), typeof(random()) FROM "+table+" ORDER BY id LIMIT ? OFFSET 1", -1)
			f.expectResult("[[1]]", "SELECT id FROM "+table+" WHERE code IN (SELECT value FROM json_each(?))", `["TMP-1"]`)
			f.expectResult(`[[1,"-1"]]`, "SELECT CAST(julianday('2026-03-02 15:00') - julianday('2026-03-01') AS INTEGER), substr(code, -2) FROM "+table+" WHERE id = 1")
			f.execute("UPDATE "+table+" SET due = ?", "2026-03-01")
		}
	})
}

func TestTableWithoutMarkerGivesSQLiteResultOrNamesTheMarker(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		for _, table := range []string{"inferred", "untyped", "typed"} {
			f.executeUntranslated("CREATE TABLE " + table + " (id INTEGER PRIMARY KEY, n NUMERIC(8,2), r REAL, due DATE, at TIMESTAMP, u UUID, b BOOLEAN);" +
				"INSERT INTO " + table + " VALUES (1, 5, 2.5, '2026-03-01', '2026-03-01 10:00:00', NULL, 1), (2, 2.75, 1, NULL, NULL, NULL, 0)")
		}
		f.execute("ALTER TABLE untyped ADD CONSTRAINT quorate_untyped CHECK (1)")
		f.execute("ALTER TABLE typed ADD CONSTRAINT quorate_typed CHECK (1)")
		getResult := func(table, sql string, arguments []any) string { // A computed numeric can be 10.0 for SQLite's 10.
			return strings.NewReplacer(".0,", ",", ".0]", "]").Replace(f.send(strings.ReplaceAll(sql, "@", table), arguments...).String())
		}
		for sql, arguments := range map[string][]any{
			"SELECT n / ?, id / ?, -n / (1 + 1.0), upper('a') FROM @":                                   {2.5, 2.5},
			"UPDATE @ SET n = n + (SELECT random() % 2) * 0.0 RETURNING n":                              nil,
			"SELECT n / 2.0, n * 1.0 / 4, n * 2 / 1, id / 2, round(n), n + 1 FROM @":                    nil,
			"SELECT sum(n) / count(*), round(avg(n), 1), format('%.2f', sum(n)) FROM @":                 nil,
			"SELECT substr(due, 1, 7), count(*) FROM @ GROUP BY substr(due, 1, 7) ORDER BY 1":           nil,
			"SELECT CAST(n AS INTEGER), n % 2, 'on ' || due FROM @ WHERE at >= ? AND at < '2026-03-02'": {"2026-03-01"},
			"UPDATE @ SET n = n + ? - 0.5, due = due WHERE b = ? AND due = ? RETURNING n":               {0.5, 1.0, "2026-03-01"},
			"UPDATE @ SET u = ?, at = ?, n = ? WHERE id = 1 RETURNING *":                                {lowerCaseUUID, "2026-03-01 10:00:00", "5"},
			"UPDATE @ SET at = CURRENT_TIMESTAMP, due = ? WHERE id = 2 RETURNING length(at), due":       {nil},
		} {
			if actual, expected := getResult("inferred", sql, arguments), getResult("untyped", sql, arguments); actual != expected {
				f.Errorf("%s = %s, expected %s", sql, actual, expected)
			}
		}
		f.expectResult(`[["5.0"],["2.8"]]`, "SELECT format('%.1f', n) FROM typed ORDER BY id")
		for sql, arguments := range map[string][]any{
			"SELECT n / 2 FROM @":                              nil,
			"SELECT n * 19 / ? FROM @":                         {100},
			"SELECT m / 2 FROM (SELECT n + 2 AS m FROM @)":     nil,
			"SELECT a.n / 2 FROM @ a, typed b":                 nil,
			"SELECT upper(?) FROM @":                           {"é"},
			"SELECT n % 0.5 FROM @":                            nil,
			"SELECT n % 2 FROM @":                              nil,
			"SELECT CAST(n AS INTEGER) FROM @":                 nil,
			"SELECT round(r) FROM @":                           nil,
			"SELECT n || ' EUR' FROM @":                        nil,
			"SELECT group_concat(b) FROM @":                    nil,
			"SELECT id FROM @ WHERE at > ?":                    {"2026-03-01T09:00:00Z"},
			"UPDATE @ SET n = n * 1.001":                       nil,
			"UPDATE @ SET due = ?":                             {"2026-03-01T10:00:00.000Z"},
			"UPDATE @ SET due = CURRENT_TIMESTAMP":             nil,
			"UPDATE @ SET at = '2026-03-01T10:00:00Z'":         nil,
			"INSERT INTO @ (at) VALUES (?)":                    {"2026-03-01T10:00:00.000Z"},
			"INSERT INTO @ (n) VALUES (1), (?)":                {10.005},
			"INSERT INTO @ (u) SELECT upper(?) FROM @ LIMIT 1": {lowerCaseUUID},
		} {
			f.expectResult(`error: ALTER TABLE "inferred" ADD CONSTRAINT quorate_untyped CHECK (1)`, strings.ReplaceAll(sql, "@", "inferred"), arguments...)
			if actual := getResult("typed", sql, arguments); strings.HasPrefix(actual, "error") {
				f.Errorf("%s on a marked table: %s", sql, actual)
			}
		}
	})
}

func TestViewsTriggersAndIndexesOfOtherProtocolsFollowTheTypes(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE invoices "+invoiceColumns)
		f.execute("CREATE TABLE orders (amount NUMERIC(12,2), name TEXT, invoice INTEGER REFERENCES invoices)")
		f.execute("CREATE TRIGGER bill AFTER INSERT ON orders BEGIN INSERT INTO invoices (net, rate) VALUES (new.amount, 19); END")
		f.expectResult("error: would change it", "INSERT INTO orders VALUES (49.996, 'TMP-1', NULL)")
		f.execute("DROP TRIGGER bill")
		f.execute("CREATE TRIGGER bill AFTER INSERT ON orders BEGIN INSERT INTO invoices (net, rate) VALUES (CAST(new.amount AS NUMERIC(12,2)), 19); END")
		f.execute("CREATE VIEW taxes AS SELECT net * rate / 100 AS tax FROM invoices")
		f.execute("INSERT INTO orders VALUES (49.996, 'TMP-1', NULL)")
		f.expectResult("[[9.5,49.996]]", "SELECT tax, amount FROM taxes, orders")
		f.expectResult("[[1]]", "UPDATE orders SET invoice = 1 WHERE name LIKE 'tmp-%' RETURNING invoice")
		f.execute("ALTER TABLE invoices ADD COLUMN fee NUMERIC(4,1) DEFAULT 0.25")
		f.execute("CREATE TABLE copy AS SELECT fee, net * rate / 100 AS tax FROM invoices")
		f.expectResult("[[0.3,9.5]]", "SELECT * FROM copy")
		f.execute("CREATE UNIQUE INDEX by_tax ON invoices (net * rate / 100)")
		f.execute("INSERT INTO invoices (net, rate) VALUES (50, 18)")

		f.executeUntranslated("CREATE TRIGGER old AFTER DELETE ON orders BEGIN UPDATE invoices SET tax = net * rate / 100; END")
		f.expectResult(`error: trigger "old"`, "DELETE FROM orders")
	})
}

func TestDumpOfTypedTableRunsThroughOtherProtocols(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, `CREATE TABLE t (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), n NUMERIC, f REAL, s TEXT);
			CREATE INDEX i ON t (lower(s)); CREATE VIEW v AS SELECT n * 2 AS n FROM t WHERE s LIKE 'a%' ORDER BY f;
			CREATE TRIGGER r AFTER UPDATE OF s ON t WHEN new.s LIKE 'a%' BEGIN UPDATE t SET n = n / 2; END;
			CREATE TRIGGER d AFTER DELETE ON t BEGIN DELETE FROM t WHERE s LIKE 'b%'; END`)
		const definitionQuery = "SELECT group_concat(sql, ';') FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'"
		definitions := f.send(definitionQuery)
		for _, sql := range syntax.Split("DROP VIEW v; DROP TABLE t;" + definitions.Values[0][0].(string)) {
			f.execute(sql)
		}
		f.expectResult(definitions.String(), definitionQuery)
		f.execute("INSERT INTO t (n, f) VALUES (1.010000000000000009e+00, -9.0e+999)")
		f.execute("UPDATE t SET s = 'a'")
		f.expectResult("[[1.01,1]]", "SELECT v.n, f < -1e308 FROM v, t")
	})
}

func TestTableOfOtherProtocolKeepsSQLiteTyping(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		const insertion, plainDefinition = "INSERT INTO t (net) VALUES (10.005) RETURNING net", "CREATE TABLE t (id INTEGER PRIMARY KEY)"
		f.execute("CREATE TABLE t " + invoiceColumns)
		for range 3 {
			f.expectResult("[[10.005]]", insertion)
		}
		executeSQL(f, f.postgres, "DROP TABLE t; CREATE TABLE t (first TEXT, net NUMERIC(12,2), last DATETIME)")
		f.expectResult("[[10.01]]", insertion)
		f.execute("ALTER TABLE t DROP COLUMN first")
		f.expectResult("[[10.01]]", insertion)
		f.execute("ALTER TABLE t ADD CONSTRAINT quorate_untyped CHECK (1)")
		f.expectResult("[[10.005]]", insertion)

		f.execute("DROP TABLE t")
		f.execute(plainDefinition)
		f.expectResult(`[["`+plainDefinition+`"]]`, "SELECT sql FROM sqlite_schema WHERE name = 't'")
		f.execute("ALTER TABLE t ADD COLUMN net NUMERIC(12,2)")
		f.expectResult("[[10.005]]", insertion)
		f.execute("ALTER TABLE t ADD CONSTRAINT quorate_typed CHECK (1)")
		f.expectResult("[[10.01]]", insertion)
	})
}

func TestDefinitionWithoutMarkerDecidesWhetherTableIsTyped(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		const typed, untyped = "error: division by zero", "[[null]]"
		for columns, expected := range map[string]string{
			"a NUMERIC(12,2)": typed, "a DATE": typed, "a UUID": typed, "a TIMESTAMP WITH TIME ZONE": typed, "a JSONB": typed,
			"a TEXT CHECK (pg_lower(a) = a)": typed, "a TEXT, b BOOLEAN, c DATETIME": untyped, "a DECIMAL": typed, "`a` numeric": untyped,
			"a DATE, b TEXT PRIMARY KEY": untyped, "a UUID UNIQUE": untyped, "a TIMESTAMPTZ DEFAULT CURRENT_TIMESTAMP": untyped,
			"a NUMERIC, b DATETIME": typed, `"a" DECIMAL`: typed, "a TIMESTAMP": typed, "a FLOAT8": typed,
			// Another protocol can have appended a column.
			"a DATE, b MONEY": typed, "a DATE, `b` TEXT": typed, `a DATE, "b" DATETIME`: typed, "b MONEY, a DATE": untyped,
			// Prisma, TypeORM and SQLAlchemy write these for SQLite.
			`"id" INTEGER NOT NULL PRIMARY KEY, "a" DECIMAL`: untyped, `"a" decimal(10,2), "b" datetime`: untyped,
			"\n\ta NUMERIC(12, 2), \n\tb DATETIME": untyped,
		} {
			f.executeUntranslated("DROP TABLE IF EXISTS t; CREATE TABLE t (n INTEGER, " + columns + "); INSERT INTO t (n) VALUES (1)")
			f.expectResult(expected, "SELECT n / 0 FROM t /* "+columns+" */")
		}
	})
}

// BenchmarkEnforcedTypes measures the engine alone, with the statements of a libSQL or HTTP client.
func BenchmarkEnforcedTypes(b *testing.B) {
	node := newTestNode(b)
	_, url := startServer(b, node, Options{})
	executeSQL(b, connectClient(b, url), "CREATE TABLE invoices "+invoiceColumns+"; INSERT INTO invoices (id, net, code) VALUES (1, 50, 'a')")
	for _, isCached := range []bool{true, false} {
		for _, enforcesTypes := range []bool{false, true} {
			b.Run(fmt.Sprintf("cached=%t/enforced=%t", isCached, enforcesTypes), func(b *testing.B) {
				const sql = "SELECT net, due, code FROM invoices WHERE id = ?"
				request := query.Request{Statements: []query.Statement{{SQL: sql, Parameters: []query.Value{query.NewInteger(1)}, EnforcesTypes: enforcesTypes}}}
				var results query.Recorder
				for index := 0; b.Loop(); index++ {
					if !isCached {
						request.Statements[0].SQL = fmt.Sprint(sql, " -- ", index)
					}
					results.Buffer = results.Buffer[:0]
					if err := node.leader.Query(b.Context(), &request, &results); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

func TestRealParameterSearchesIndex(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, `CREATE TABLE orders (id INTEGER PRIMARY KEY, customer INTEGER);
			CREATE INDEX orders_by_customer ON orders (customer); INSERT INTO orders VALUES (1, 7), (2, 7)`)
		f.execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, order_id INTEGER, weight REAL UNIQUE)")
		f.execute("INSERT INTO notes VALUES (5, 1, 'unknown'), (6, 2, 0.1)")
		const joinSQL = "SELECT orders.id FROM orders JOIN notes ON order_id = orders.id WHERE "
		for sql, arguments := range map[string][]any{
			joinSQL + "notes.id = ?":                              {6.0},
			joinSQL + "notes.id IN (?, ?)":                        {5.4, 6.0},
			joinSQL + "? = weight":                                {0.1},
			joinSQL + "weight = 0.1":                              nil,
			"SELECT id FROM orders WHERE (customer, id) > (?, ?)": {7.0, 1.6},
		} {
			f.expectResult("[[2]]", sql, arguments...)
			if plan := f.send("EXPLAIN QUERY PLAN "+sql, arguments...).String(); strings.Contains(plan, "SCAN") || !strings.Contains(plan, "SEARCH") {
				f.Errorf("%s: plan = %s, expected only index searches", sql, plan)
			}
		}
	})
}

func TestIntegerCastsThroughOtherProtocols(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE parcels (weight FLOAT8, is_paid BOOLEAN); INSERT INTO parcels VALUES (2.75, true)")
		f.execute("CREATE VIEW rounded AS SELECT CAST(weight AS BIGINT) AS weight FROM parcels")
		f.expectResult("[[3]]", "SELECT weight FROM rounded")
		f.expectResult("[[1]]", "SELECT is_paid::integer FROM parcels")

		f.execute("CREATE TABLE samples (weight REAL)")
		f.execute("INSERT INTO samples VALUES (2.75)")
		f.execute("CREATE VIEW truncated AS SELECT CAST(weight AS INTEGER) AS whole FROM samples")
		f.expectResult("[[3,2]]", "SELECT weight, whole FROM rounded, truncated")
	})
}

func TestIndexedDateEqualsOnlyTheTimestampOfItsMidnight(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (id INTEGER PRIMARY KEY, due DATE); CREATE INDEX by_due ON t (due); INSERT INTO t VALUES (1, '2026-03-01')")
	for _, condition := range []string{"due = $1::timestamp", "$1::timestamp = due", "due IN ($1::timestamp)", "NOT due NOT IN ($1::timestamp)", "(due, id) IN (($1::timestamp, 1))"} {
		for timestamp, expectedCount := range map[string]int{"2026-03-01 00:00": 1, "2026-03-01 22:00": 0} {
			var count int
			if err := client.QueryRow(t.Context(), "SELECT count(*) FROM t WHERE "+condition, timestamp).Scan(&count); err != nil || count != expectedCount {
				t.Errorf("%s with %s: count = %d, error = %v, expected %d", condition, timestamp, count, err, expectedCount)
			}
		}
	}
}

func TestParameterIsConvertedForEachOfItsUses(t *testing.T) {
	runWithEachProtocol(t, func(f protocolFixture) {
		executeSQL(f, f.postgres, "CREATE TABLE t (id INTEGER PRIMARY KEY, a NUMERIC(6,2), b NUMERIC(3,1), c NUMERIC); INSERT INTO t (id) VALUES (1)")
		const sql = "UPDATE t SET a = ?1, b = ?1, c = ?2 WHERE id = ?3 RETURNING a, b, c = ?2 + 0"
		for range 3 { // The second run enters the statement cache.
			f.expectResult("[[1.01,1,1]]", sql, 1.005, 0.1, 1.0)
			f.expectResult("[[2.25,2.3,1]]", sql, 2.25, 7, 1)
			f.expectResult("[[null,null,null]]", sql, nil, nil, "1")
			f.expectResult("[]", sql, 1, 1, 1.5)
			f.expectResult("error: overflow", sql, 99.95, 1, 1)
		}
	})
}
