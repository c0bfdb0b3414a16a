package node

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/dump"
)

// fts4Script is the form in which sqlite3 dumps an FTS4 table.
const fts4Script = `PRAGMA writable_schema=ON;
INSERT INTO sqlite_schema VALUES('table','notes','notes',0,'CREATE VIRTUAL TABLE notes USING fts4(c)');
CREATE TABLE notes_content(docid INTEGER PRIMARY KEY, 'c0c');
INSERT INTO notes_content VALUES(1,'dry cargo');
CREATE TABLE notes_segments(blockid INTEGER PRIMARY KEY, block BLOB);
CREATE TABLE notes_archive(note);
PRAGMA writable_schema=OFF;`

func (n *testNode) restoreScript(script string) (warnings []string) {
	n.t.Helper()
	warnings, err := n.Restore(n.t.Context(), strings.NewReader(script), true)
	require.NoError(n.t, err)
	return warnings
}

func (n *testNode) dumpScript(tableNames ...string) string {
	n.t.Helper()
	var script strings.Builder
	require.NoError(n.t, dump.Write(n.t.Context(), n, tableNames, &script))
	return script.String()
}

func (n *testNode) expectStatementError(sql, expected string) {
	n.t.Helper()
	var results query.Collector
	_, err := n.Execute(n.t.Context(), newRequest(sql), &results)
	require.NoError(n.t, err)
	if actual := results.Results[0].Error; actual == nil || !strings.Contains(actual.Message, expected) {
		n.t.Errorf("%.200s: error = %v, expected one with %q", sql, actual, expected)
	}
}

func TestDoubleQuotedStringInARestoredSchemaDoesNotBlockMigrations(t *testing.T) {
	n := startStandalone(t)
	for _, migration := range []string{"RENAME TO renamed", "RENAME COLUMN p TO r", "DROP COLUMN p", "ADD COLUMN r CHECK (r > 0)"} {
		n.restoreScript(`CREATE TABLE u(s TEXT CHECK (s IN ("a", "b")), label AS (s || "x")); CREATE TABLE other(p, q);
			CREATE INDEX open_rows ON other(q) WHERE q = "open"`)
		n.executeSQL("ALTER TABLE other " + migration)
		n.executeSQL("INSERT INTO u VALUES ('a')")
		n.expectStatementError("INSERT INTO u VALUES ('c')", "CHECK constraint failed")
	}
}

func TestRestoreWarnsOfWhatWillNotWork(t *testing.T) {
	n := startStandalone(t)
	for script, expected := range map[string]string{
		"CREATE TABLE t(x); INSERT INTO t VALUES('S\xe3o'); INSERT INTO t VALUES('\xe3')":                   "not valid UTF-8",
		"CREATE TABLE p(id INTEGER PRIMARY KEY); CREATE TABLE c(id REFERENCES p); INSERT INTO c VALUES (1)": "violate a foreign key",
		"CREATE TABLE t(x); CREATE TEMP TABLE u(x)":                                                         "is temporary",
		"CREATE VIEW v AS SELECT custom(1)":                                                                 "no such function: custom",
		fts4Script:                                                                                          "no such module: fts4",
	} {
		if warnings := n.restoreScript(script); len(warnings) != 1 || !strings.Contains(warnings[0], expected) {
			t.Errorf("script %q: warnings %q, expected one with %q", script, warnings, expected)
		}
	}
}

func TestRestoreRefusesABackupWithAChangedByte(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL("INSERT INTO items (content) VALUES ('amount 100')")
	image, err := n.OpenBackup(t.Context())
	require.NoError(t, err)
	content, err := io.ReadAll(image)
	require.NoError(t, errors.Join(err, image.Close()))
	for _, offset := range []int{bytes.Index(content, []byte("amount 100")), 18, 27, 31, 95, len(content) - 1} {
		damaged := bytes.Clone(content)
		damaged[offset] ^= 3
		if _, err := n.Restore(t.Context(), bytes.NewReader(damaged), true); err == nil || !strings.Contains(err.Error(), "checksum") {
			t.Errorf("changed byte %d: error = %v, expected one about the checksum", offset, err)
		}
	}
	if warnings := n.restoreScript(string(content)); len(warnings) > 0 {
		t.Errorf("warnings %q, expected none", warnings)
	}
	content[27], content[95] = 1, 1 // SQLite counts its own commits in these fields.
	n.restoreScript(string(content))
	n.expectItemCount(1)
}

func TestDefinitionsFollowTheRulesForDoubleQuotes(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL(`CREATE TABLE u(s TEXT DEFAULT "a" CHECK (s IN ("a", "b")), d, year AS (strftime("%Y", d)))`)
	n.executeSQL(`CREATE UNIQUE INDEX one_a ON u("s") WHERE s = "a"; INSERT INTO u(s) VALUES ('a'), ('b'), ('b')`)
	n.expectStatementError("INSERT INTO u DEFAULT VALUES", "UNIQUE constraint failed")
	for _, definition := range []string{
		`CREATE UNIQUE INDEX i ON u("missing")`, `CREATE INDEX i ON u(s) WHERE "missing" = 1`, `CREATE INDEX i ON u(lower("missing"))`,
		`CREATE TABLE v(a CHECK ("missing" > 0))`, `CREATE TABLE v(a, b AS ("missing"))`, `CREATE TABLE v("a" CHECK ("a" < "missing"))`,
		`ALTER TABLE u ADD COLUMN e CHECK ("missing" > 0)`,
	} {
		n.expectStatementError(definition, "no such column: missing")
	}
}

func TestVirtualTableWithoutItsModuleCanBeDumpedAndDropped(t *testing.T) {
	n := startStandalone(t)
	n.restoreScript(fts4Script)
	tableScript := n.dumpScript("notes")
	n.restoreScript(n.dumpScript())
	n.expectStatementError("DROP TABLE notes; DROP TABLE missing", "no such table: missing")
	n.expectInteger("SELECT count(*) FROM sqlite_schema, notes_content", 4)
	n.executeSQL(`DROP TABLE IF EXISTS main."Notes"; CREATE VIRTUAL TABLE notes USING fts5(c); DROP TABLE notes`)
	n.expectInteger("SELECT group_concat(name) = 'notes_archive' FROM sqlite_schema", 1)
	n.expectInteger("SELECT integrity_check = 'ok' FROM pragma_integrity_check", 1)
	n.restoreScript(tableScript)
	n.expectInteger("SELECT count(*) FROM sqlite_schema, notes_content", 3)
}

func TestDumpKeepsVirtualTablesStatisticsAndVersions(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL(`CREATE TABLE ports(name TEXT UNIQUE); INSERT INTO ports(rowid, name) VALUES (7, 'Oslo'), (40, 'Bergen');
		CREATE VIRTUAL TABLE search USING fts5(name, content=ports); INSERT INTO search(search) VALUES ('rebuild');
		CREATE VIRTUAL TABLE areas USING rtree(id, x0, x1); INSERT INTO areas VALUES (5, 1, 2);
		ANALYZE ports; PRAGMA user_version = 12; PRAGMA application_id = -3`)
	script, tableScript := n.dumpScript(), n.dumpScript("areas")
	n.restoreScript(script)
	n.expectInteger("SELECT name = 'Bergen' FROM search('bergen')", 1)
	n.expectInteger("SELECT count(*) FROM sqlite_stat1 WHERE tbl = 'ports'", 1)
	n.expectInteger("SELECT user_version * application_id FROM pragma_user_version, pragma_application_id", -36)
	if actual := n.dumpScript(); actual != script {
		t.Errorf("second dump:\n%s\nexpected:\n%s", actual, script)
	}
	n.restoreScript(tableScript)
	n.expectInteger("SELECT id FROM areas WHERE x0 > 0", 5)
}

func TestDumpOfAnyRestoredDatabaseCanBeRestored(t *testing.T) {
	n := startStandalone(t)
	n.restoreScript("PRAGMA ignore_check_constraints=ON; CREATE TABLE t(a CHECK (a > 0)); INSERT INTO t VALUES (-1)")
	n.executeSQL("CREATE TABLE u(a -- first\r, b\n)")
	n.restoreScript(n.dumpScript())
	n.expectInteger("SELECT sum(a) FROM t, pragma_table_info('u')", -1)
}

func TestForeignKeyWithoutAParentKeyDoesNotBlockMigrations(t *testing.T) {
	n := startStandalone(t)
	n.restoreScript(`CREATE TABLE p(code); CREATE TABLE c(code REFERENCES p(code));
		CREATE TABLE q(code UNIQUE); CREATE TABLE d(code REFERENCES q(code)); INSERT INTO q VALUES (1); INSERT INTO d VALUES (1)`)
	const rebuild = "CREATE TABLE new_q(code %s); INSERT INTO new_q SELECT * FROM q; DROP TABLE q; ALTER TABLE new_q RENAME TO q"
	n.executeSQL(fmt.Sprintf(rebuild, "UNIQUE"))
	n.expectStatementError(fmt.Sprintf(rebuild, ""), `foreign key mismatch - "d"`)
	n.expectStatementError("DROP TABLE q", "BEGIN ... COMMIT")
	n.executeSQL("DROP TABLE p")
	n.executeSQL("DROP TABLE c")
}

func TestParametersPastTheLimitAreRefusedBeforeCompilation(t *testing.T) {
	n := startStandalone(t)
	formatPlaceholders := func(format string, count int) string {
		var list strings.Builder
		for number := 1; number <= count; number++ {
			fmt.Fprintf(&list, format, number)
		}
		return "DELETE FROM items WHERE id IN (" + list.String() + "0)"
	}
	for format, count := range map[string]int{"$%d,": 32767, ":p%d,": 65535, ":p%d,?,": 16384, "?%d,?%[1]d,": 16384} {
		n.expectStatementError(formatPlaceholders(format, count), "the limit is 32766")
	}
	n.expectStatementError(formatPlaceholders("$%d,", 32766), "no value for parameter 1")
	n.expectStatementError("SELECT 1 IN ("+strings.Repeat("$1,", 40000)+"0)", "no value for parameter 1")

	request := newRequest(strings.Replace(formatPlaceholders(":p%d,?,", 300), "DELETE FROM items WHERE id", "SELECT 0", 1) + ", :p300, ?")
	for value := range int64(601) {
		request.Statements[0].Parameters = append(request.Statements[0].Parameters, query.NewInteger(value))
	}
	var results query.Collector
	require.NoError(t, n.Query(t.Context(), request, &results))
	if result := results.Results[0]; result.Error != nil || result.Rows[0][1].Integer() != 598 || result.Rows[0][2].Integer() != 600 {
		t.Errorf("mixed placeholders: rows %v and error %v, expected 598 and 600", result.Rows, result.Error)
	}
}

func TestRandomBlobHasTheLimitOfOtherValues(t *testing.T) {
	startStandalone(t).expectInteger("SELECT length(randomblob(67108864 + 60000))", query.MaxValueBytes+60000)
}
