package shell

import (
	"context"
	"io"
	"strings"
	"testing"

	"quorate/client"
	"quorate/internal/harness/require"
)

// recordingDatabase keeps the SQL of each request.
type recordingDatabase struct {
	Database
	requests []string
}

func (d *recordingDatabase) Run(_ context.Context, request client.Request) (client.Response, error) {
	var texts []string
	for _, statement := range request.Statements {
		texts = append(texts, statement.SQL)
	}
	d.requests = append(d.requests, strings.Join(texts, "; "))
	return client.Response{}, nil
}

func TestScriptStatementsAreGroupedIntoTransactions(t *testing.T) {
	const off, on = "PRAGMA foreign_keys=OFF; ", "PRAGMA foreign_keys=ON; "
	const rebuild = "CREATE TABLE n(a); INSERT INTO n SELECT a FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t"
	long := "DELETE FROM " + strings.Repeat("t", 400)
	for script, expected := range map[string]string{
		off + "BEGIN; DROP TABLE a; COMMIT; SELECT 1; DROP TABLE b; " + on + "DROP TABLE c": off + "DROP TABLE a | SELECT 1 | " +
			off + "DROP TABLE b | DROP TABLE c",
		off + "DELETE FROM a; SELECT 1; DELETE FROM b; " + on + "DELETE FROM c": off + "DELETE FROM a; SELECT 1; DELETE FROM b | DELETE FROM c",
		"PRAGMA main.foreign_keys(0); DELETE FROM a; DELETE FROM b; PRAGMA foreign_keys = 'on'; DELETE FROM c": "" +
			"PRAGMA main.foreign_keys(0); DELETE FROM a; DELETE FROM b | DELETE FROM c",
		"PRAGMA defer_foreign_keys=ON; " + off + rebuild + "; " + on + "PRAGMA defer_foreign_keys=OFF; DELETE FROM c": "" +
			"PRAGMA defer_foreign_keys=ON; " + off + rebuild + " | DELETE FROM c",
		off + "DROP TABLE t; PRAGMA legacy_alter_table=ON; ALTER TABLE n RENAME TO t; PRAGMA legacy_alter_table=OFF; DELETE FROM a": off +
			"DROP TABLE t; PRAGMA legacy_alter_table=ON; ALTER TABLE n RENAME TO t; PRAGMA legacy_alter_table=OFF; DELETE FROM a",
		off + "BEGIN; COMMIT; DELETE FROM a":                  off + "DELETE FROM a",
		off + "DELETE FROM a; BEGIN; DELETE FROM b; ROLLBACK": off + "DELETE FROM a",
		off + "DELETE FROM a;\n.quit\nDELETE FROM b":          off + "DELETE FROM a",
		off + long + ";" + long:                               off + long + " | " + off + long,
		"CREATE TABLE m(a); " + rebuild + "; DELETE FROM t":   "CREATE TABLE m(a) | " + rebuild + " | DELETE FROM t",
		"CREATE TABLE m(a); INSERT INTO m VALUES (1)":         "CREATE TABLE m(a) | INSERT INTO m VALUES (1)",
	} {
		database := &recordingDatabase{}
		session, err := New(database, Options{Format: "csv", Output: io.Discard, Messages: io.Discard})
		require.NoError(t, err)
		session.maxRequestBytes = 1000
		require.NoError(t, session.RunScript(t.Context(), strings.NewReader(script)))
		if actual := strings.Join(database.requests, " | "); actual != expected {
			t.Errorf("script %q:\nrequests %q\nexpected %q", script, actual, expected)
		}
	}
}

func TestFailedTableRebuildChangesNothing(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE t(a); INSERT INTO t VALUES (NULL)")
	const rebuild = "CREATE TABLE n(a NOT NULL);\nINSERT INTO n SELECT a FROM t;\nDROP TABLE t;\nALTER TABLE n RENAME TO t;"
	for _, script := range []string{
		rebuild, "PRAGMA foreign_keys=OFF;" + rebuild,
		"ALTER TABLE t RENAME TO old; CREATE TABLE t(a NOT NULL);\nINSERT INTO t SELECT a FROM old; DROP TABLE old",
	} {
		database.expectError(t, script, "line 2: ")
		database.expectOutput(t, ".tables", "t\n")
	}
}

func TestCommentThatHidesStatementsIsRefused(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE t(a); INSERT INTO t VALUES (1)")
	for script, expected := range map[string]string{
		"DELETE FROM t -- some\rWHERE a = 2\n;\n":                "CR alone",
		"DELETE FROM t;\r-- rows\rINSERT INTO t VALUES (1);\r\n": "CR alone",
		".tables\rDELETE FROM t;\r":                              "CR alone",
		"DELETE FROM t /* some\nWHERE a = 2;\n":                  "/* comment",
	} {
		database.expectError(t, script, expected)
	}
	database.expectOutput(t, "-- CRLF\r\r\nSELECT a /* --\r */ FROM t WHERE a <> '--\rx' --\r", "a\n1\n")
}
