package sqltest

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestRollbackToSavepointDiscardsRecreatedFullTextTable(t *testing.T) {
	const (
		createSQL = "CREATE VIRTUAL TABLE notes USING fts5(body)"
		refillSQL = createSQL + "; INSERT INTO notes (rowid, body) VALUES (7, 'undone')"
		checkSQL  = "SELECT group_concat(rowid) FROM notes('kept OR undone')"
	)
	for name, steps := range map[string][]string{
		"drop":             {"SAVEPOINT s", "DROP TABLE notes", refillSQL, "ROLLBACK TO s"},
		"rename":           {"SAVEPOINT s", "ALTER TABLE notes RENAME TO old_notes", refillSQL, "ROLLBACK TO s"},
		"nested savepoint": {"SAVEPOINT s", "DROP TABLE notes", "SAVEPOINT nested", refillSQL, "ROLLBACK TO s"},
		"failed statement": {"INSERT INTO notes (rowid) VALUES (1)", "DROP TABLE notes; " + refillSQL + "; SELECT missing"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, createSQL, "INSERT INTO notes VALUES ('kept')")
			transaction := node.beginTransaction()
			transaction.runSQL(steps...)
			transaction.runSQL("INSERT INTO notes VALUES ('kept too')")
			requireEqual(t, transaction.runSQL(checkSQL), "1,2")
			require.NoError(t, transaction.commitToNode())
			requireEqual(t, node.querySQL(checkSQL, "PRAGMA integrity_check"), node.querySQL("SELECT '1,2'", "SELECT 'ok'"))
			if strings.HasPrefix(steps[0], "SAVEPOINT") {
				node.mustExecute(append(steps, "INSERT INTO notes VALUES ('kept again')")...)
				requireEqual(t, node.querySQL(checkSQL, "PRAGMA integrity_check"), node.querySQL("SELECT '1,2,3'", "SELECT 'ok'"))
			}
		})
	}
}
