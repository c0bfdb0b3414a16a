package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/query"
)

func TestDialectFeatures(t *testing.T) {
	node := newTestNode(t,
		`CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE, count INT DEFAULT 1, doubled INT AS (2 * count)) STRICT`,
		`CREATE VIEW ranked AS SELECT name, rank() OVER (ORDER BY count DESC) FROM item`,
		`CREATE VIRTUAL TABLE search USING fts5(name)`,
		`CREATE VIRTUAL TABLE area USING rtree(id, low, high)`,
		`CREATE TRIGGER index_item AFTER INSERT ON item BEGIN INSERT INTO search VALUES (new.name); END`)
	for _, step := range []struct{ sql, expected string }{
		{`INSERT INTO item (name) VALUES ("steel pipe"), ('oak beam')`, "changed 2, id 2"},
		{`INSERT INTO item (name) VALUES ('oak beam') ON CONFLICT DO UPDATE SET count = count + 1 RETURNING id, doubled`, "2,4"},
		{`SELECT * FROM ranked`, "oak beam,1; steel pipe,2"},
		{`SELECT name FROM search('pipe')`, "steel pipe"},
		{`INSERT INTO area VALUES (7, 1, 3); SELECT id FROM area WHERE high > 2`, "7"},
		{`SELECT value ->> 'a' FROM json_each('[{"a": 1.5}]'); -- comment`, "1.5"},
		{`SELECT datetime('now', 'subsec'), time('now', 'localtime'), CURRENT_DATE`, "2025-03-09 08:30:00.250,08:30:00,2025-03-09"},
		{`PRAGMA user_version = 12; PRAGMA user_version`, "12"},
		{`BEGIN; SAVEPOINT s; DELETE FROM item; ROLLBACK TO s; COMMIT; SELECT count(*) FROM item`, "2"},
		{`ALTER TABLE item RENAME COLUMN name TO title; ANALYZE; SELECT name FROM pragma_table_info('item') WHERE cid = 1`, "title"},
		{` -- nothing`, "changed 0, id 0"},
	} {
		requireEqual(t, node.executeAtomic(step.sql), step.expected)
	}
	requireEqual(t, node.querySQL("SELECT name FROM search('oak')", "PRAGMA user_version"), "oak beam | 12")
	node.mustExecute("INSERT INTO item (title) VALUES ('oak plank')")
	requireEqual(t, node.querySQL("SELECT count(*) FROM search('oak')"), "2")
}

func TestStatementsThatReachOutsideTheDatabaseAreRefused(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	expectedDigest := node.computeDigest()
	for sql, expected := range map[string]string{
		"ATTACH 'other.db' AS other":                                  "ATTACH",
		"SELECT 1; VACUUM":                                            "cannot VACUUM",
		"VACUUM INTO 'copy.db'":                                       "cannot VACUUM",
		"CREATE TEMP TABLE x (a)":                                     "temporary",
		"CREATE TABLE temp.x (a)":                                     "temporary",
		"CREATE VIRTUAL TABLE temp.x USING fts5(a)":                   "temporary",
		"CREATE TEMP TRIGGER x AFTER INSERT ON t BEGIN SELECT 1; END": "temporary",
		"PRAGMA journal_mode = WAL":                                   "PRAGMA journal_mode",
		"PRAGMA writable_schema = ON":                                 "PRAGMA writable_schema",
		"PRAGMA recursive_triggers = ''":                              "PRAGMA recursive_triggers",
		"EXPLAIN PRAGMA reverse_unordered_selects = ON":               "PRAGMA reverse_unordered_selects",
		"PRAGMA main.data_version":                                    "PRAGMA data_version",
		"SELECT * FROM Pragma_Data_Version":                           "PRAGMA data_version",
		"SELECT * FROM pragma_cache_size":                             "PRAGMA cache_size",
		"PRAGMA foreign_keys = OFF":                                   "lasts for one transaction",
		"UPDATE sqlite_schema SET sql = ''":                           "may not be modified",
		"SELECT load_extension('x')":                                  "no such function",
		"SELECT decimal_mul('1e9', '1e9')":                            "no such function",
		"BEGIN":                                                       "must be paired",
		"INSERT INTO t VALUES (1); COMMIT":                            "must be paired",
		"BEGIN; INSERT INTO t VALUES (1)":                             "must be paired",
		"ROLLBACK":                                                    "ROLLBACK",
		"INSERT INTO t VALUES (1)\x00, (2)":                           "NUL",
	} {
		t.Run(sql, func(t *testing.T) {
			result := node.executeAtomic(sql)
			requireContains(t, result, "error: ")
			requireContains(t, result, expected)
			requireContains(t, node.querySQL(sql), "error: ")
		})
	}
	requireEqual(t, node.computeDigest(), expectedDigest)
}

func TestParameterBinding(t *testing.T) {
	node := newTestNode(t)
	one, two, long := query.NewInteger(1), query.NewText("two"), strings.Repeat("x", 40_000)
	for _, test := range []struct {
		statement query.Statement
		expected  string
	}{
		{query.Statement{SQL: "SELECT $2, $1, $2", Parameters: []query.Value{one, two}}, "two,1,two"},
		{query.Statement{SQL: "SELECT ?2", Parameters: []query.Value{one, two}}, "two"},
		{query.Statement{SQL: "SELECT ?; SELECT ?", Parameters: []query.Value{one, two}}, "two"},
		{query.Statement{SQL: "SELECT :b, @a, $b", Parameters: []query.Value{one, two}, Names: []string{"a", "b"}}, "two,1,two"},
		{
			query.Statement{
				SQL: "SELECT ?, ?, ?, typeof(?)", Parameters: []query.Value{{}, query.NewReal(0.5), query.NewBlob(nil), query.NewText("")},
			},
			"NULL,0.5,x'',text",
		},
		{query.Statement{SQL: "SELECT ?, ?", Parameters: []query.Value{query.NewText(long), query.NewText("a\x00b")}}, long + ",a\x00b"},
		{query.Statement{SQL: "SELECT ?, ?", Parameters: []query.Value{one}}, "error: no value for parameter 2: received 1 values"},
		{query.Statement{SQL: "SELECT ?", Parameters: []query.Value{one, two}}, "error: received 2 values for 1 parameters"},
		{
			query.Statement{SQL: "SELECT :b", Parameters: []query.Value{one}, Names: []string{"a"}},
			`error: no value for the parameter named "b"`,
		},
	} {
		for range 3 { // The third run uses the statement cache.
			request := &query.Request{Statements: []query.Statement{test.statement}}
			requireEqual(t, node.queryRequest(request), test.expected)
			requireEqual(t, node.executeRequest(request), test.expected)
		}
	}
}

func TestStatementWithManyParameters(t *testing.T) {
	node := newTestNode(t)
	for _, format := range []string{"($%d)", "(?%d)", "(:name%d)"} {
		var statement query.Statement
		var rows, expected []string
		for number := 1; number <= 1000; number++ {
			statement.Parameters = append(statement.Parameters, query.NewInteger(int64(-number)))
			rows = append(rows, fmt.Sprintf(format, number), fmt.Sprintf(format, 1), "('$1')")
			expected = append(expected, fmt.Sprint(-number), "-1", "$1")
		}
		statement.SQL = "SELECT 0; VALUES " + strings.Join(rows, ", ") + "; -- $2"
		requireEqual(t, node.executeRequest(&query.Request{Statements: []query.Statement{statement}}), strings.Join(expected, "; "))
	}
}

func TestTableRebuildDoesNotCascade(t *testing.T) {
	const rebuild = `CREATE TABLE new_parent (id INTEGER PRIMARY KEY, note); INSERT INTO new_parent (id) SELECT id FROM parent;
		DROP TABLE parent; ALTER TABLE new_parent RENAME TO parent;`
	const violation = "error: FOREIGN KEY constraint failed: rows of child would have no parent; put a table rebuild inside BEGIN ... COMMIT"
	node := newTestNode(t, `CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES Parent ON DELETE CASCADE);
		INSERT INTO parent VALUES (1); INSERT INTO child VALUES (1)`)
	node.mustExecute(rebuild)
	node.mustExecute("PRAGMA defer_foreign_keys = ON", rebuild)
	node.mustExecute("PRAGMA foreign_keys = OFF; BEGIN;" + rebuild + "PRAGMA foreign_key_check; COMMIT; PRAGMA foreign_keys = ON")
	node.mustExecute("PRAGMA foreign_keys = OFF", "DELETE FROM parent", "INSERT INTO parent (id) VALUES (1)")
	requireEqual(t, node.executeAtomic("DROP TABLE parent"), violation)
	requireEqual(t, node.executeAtomic("PRAGMA foreign_keys = OFF; INSERT INTO child VALUES (2)"), violation)
	requireEqual(t, node.executeAtomic("PRAGMA defer_foreign_keys = ON; INSERT INTO child VALUES (2); PRAGMA defer_foreign_keys = OFF"),
		"error: FOREIGN KEY constraint failed")
	requireEqual(t, node.querySQL("SELECT * FROM child"), "1")
	node.mustExecute("DELETE FROM parent")
	requireEqual(t, node.querySQL("SELECT count(*) FROM child"), "0")
}

func TestTypeNamesWithAnotherMeaningInSQLiteAreRefused(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (serial TEXT, date DATE, CHECK (NOT serial = ''))",
		"CREATE TABLE u AS SELECT 1, date serial FROM t",
		"CREATE TABLE v (a); ALTER TABLE v ADD COLUMN serial")
	requireEqual(t, node.querySQL("SELECT CAST((SELECT '7' AS date) AS INTEGER) AS time"), "7")
	for sql, expected := range map[string]string{
		"DELETE FROM t WHERE date > CAST('2030-01-01' AS date)":     "to a number",
		"SELECT cast(max(date) AS timestamp with time zone) FROM t": "to a number",
		"CREATE TABLE w (id SERIAL PRIMARY KEY)":                    "INTEGER PRIMARY KEY",
		`ALTER TABLE t ADD COLUMN "id" bigserial`:                   "INTEGER PRIMARY KEY",
	} {
		requireContains(t, node.executeAtomic(sql), expected)
	}
}
