package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestRebuiltTableKeepsItsRetiredKey(t *testing.T) {
	for keyColumn, expectedKey := range map[string]string{
		"/* quorate_typed */ id INTEGER PRIMARY KEY":               "4",
		"/* quorate_typed */ id INTEGER PRIMARY KEY AUTOINCREMENT": "4",
		"id INTEGER PRIMARY KEY":                                   "4",
		"id INTEGER PRIMARY KEY AUTOINCREMENT":                     "3", // As in SQLite.
	} {
		t.Run(keyColumn, func(t *testing.T) {
			columns := "(" + keyColumn + ", n INTEGER)"
			node := newTestNode(t, "CREATE TABLE bulk "+columns, "INSERT INTO bulk (n) VALUES (1), (2), (3)",
				"/* quorate_retires_keys */ DELETE FROM bulk WHERE id = 3")
			rebuild := []string{"CREATE TABLE copied " + columns, "INSERT INTO copied SELECT id, n FROM bulk", "DROP TABLE BULK", "ALTER TABLE main.copied RENAME TO `bulk`"}
			node.mustExecute(strings.Join(rebuild, "; ") + "; -- comment")
			transaction := node.beginTransaction()
			transaction.runSQL(rebuild...)
			requireEqual(t, transaction.runSQL(nextKeySQL), expectedKey)
			require.NoError(t, transaction.commitToNode())
			requireEqual(t, node.querySQL("SELECT max(id) FROM bulk"), expectedKey)
			requireEqual(t, node.querySQL("SELECT name FROM sqlite_sequence"), "bulk")
			node.mustExecute("DROP TABLE bulk; CREATE TABLE bulk " + columns + "; ALTER TABLE bulk RENAME n TO bulk")
			requireEqual(t, node.executeAtomic(nextKeySQL), "1")
		})
	}
}

func TestLongRebuildKeepsTheRetiredKey(t *testing.T) {
	node := newJobNode(t, retiringSchema, bulkInsertSQL, "DELETE FROM bulk WHERE id = 50000")
	node.mustExecute("INSERT INTO queue SELECT id, n FROM bulk; DROP TABLE bulk; ALTER TABLE queue RENAME TO bulk")
	requireEqual(t, node.executeAtomic(nextKeySQL), "50001")
	node.requireIntegrity()
}

func TestRebuildWithoutInsertKeepsTheRetiredKey(t *testing.T) {
	const columns = "(/* quorate_typed */ id INTEGER PRIMARY KEY AUTOINCREMENT, n INTEGER)"
	node := newTestNode(t, "CREATE TABLE bulk "+columns, "INSERT INTO bulk (n) VALUES (1), (2)", "DELETE FROM bulk")
	node.mustExecute("CREATE TABLE copied " + columns + "; DROP TABLE bulk; ALTER TABLE copied RENAME TO bulk")
	requireEqual(t, node.executeAtomic(nextKeySQL), "3")
}

func TestRebuildThatRenamesFirstKeepsTheRetiredKey(t *testing.T) {
	for _, keyword := range []string{"", "AUTOINCREMENT"} {
		columns := "(/* quorate_typed */ id INTEGER PRIMARY KEY " + keyword + ", n INTEGER);"
		rename := "ALTER TABLE bulk RENAME TO old;"
		for rebuild, expectedKey := range map[string]string{
			rename + "CREATE TABLE bulk " + columns + "INSERT INTO bulk SELECT * FROM old; DROP TABLE OLD":                        "4",
			rename + "CREATE TABLE copied " + columns + "INSERT INTO copied SELECT * FROM old; ALTER TABLE copied RENAME TO bulk": "4",
			rename + "ALTER TABLE old RENAME TO bulk":               "4",
			rename + "CREATE TABLE bulk " + columns:                 "1",
			rename + "DROP TABLE old; CREATE TABLE bulk " + columns: "1",
		} {
			node := newTestNode(t, "CREATE TABLE bulk "+columns, "INSERT INTO bulk (n) VALUES (1), (2), (3)", "DELETE FROM bulk WHERE id = 3")
			node.mustExecute(rebuild)
			requireEqual(t, rebuild+node.executeAtomic(nextKeySQL), rebuild+expectedKey)
		}
	}
}

func TestKnownBugRebuildInSeveralTransactionsLosesTheRetiredKey(t *testing.T) {
	const columns = "(/* quorate_typed */ id INTEGER PRIMARY KEY, n INTEGER)"
	node := newTestNode(t, "CREATE TABLE bulk "+columns, "INSERT INTO bulk (n) VALUES (1), (2), (3)", "DELETE FROM bulk WHERE id = 3")
	node.mustExecute("CREATE TABLE copied " + columns + "; INSERT INTO copied SELECT * FROM bulk; DROP TABLE bulk")
	node.mustExecute("ALTER TABLE copied RENAME TO bulk")
	var violation error
	if key := node.executeAtomic(nextKeySQL); key != "4" {
		violation = fmt.Errorf("generated key = %s, expected 4", key)
	}
	require.KnownBug(t, "rebuild-1", violation)
}

func TestCopyFromRenamedTableKeepsTheRetiredKey(t *testing.T) {
	const copyRows = "INSERT INTO bulk SELECT * FROM OLD;"
	for _, keyword := range []string{"", "AUTOINCREMENT"} {
		columns := "(/* quorate_typed */ id INTEGER PRIMARY KEY " + keyword + ", n INTEGER);"
		for steps, expectedKeys := range map[string]string{
			copyRows: "1 2 4",
			copyRows + "INSERT INTO bulk (n) VALUES (7); DROP TABLE old":              "1 2 4 5",
			copyRows + "ALTER TABLE old RENAME TO older; DROP TABLE older":            "1 2 4",
			"INSERT INTO bulk (n) SELECT n FROM old":                                  "1 2 4",
			"INSERT INTO bulk SELECT id + 10, n FROM old RETURNING id":                "11 12 13",
			"SAVEPOINT s;" + copyRows + "ROLLBACK TO s; RELEASE s":                    "1",
			"INSERT INTO bulk (n) VALUES (7); INSERT INTO old (n) SELECT n FROM bulk": "1 2",
		} {
			node := newTestNode(t, "CREATE TABLE bulk "+columns, "INSERT INTO bulk (n) VALUES (1), (2), (3)", "DELETE FROM bulk WHERE id = 3")
			node.mustExecute("ALTER TABLE bulk RENAME TO old; CREATE TABLE bulk " + columns + steps)
			node.mustExecute(nextKeySQL)
			requireEqual(t, steps+node.querySQL("SELECT group_concat(id, ' ') FROM bulk"), steps+expectedKeys)
		}
	}
}

func TestLongCopyFromRenamedTableKeepsTheRetiredKey(t *testing.T) {
	node := newJobNode(t, retiringSchema, bulkInsertSQL, "DELETE FROM bulk WHERE id = 50000")
	node.mustExecute("ALTER TABLE bulk RENAME TO old; CREATE TABLE bulk (/* quorate_typed */ id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO bulk SELECT id, n FROM old")
	requireEqual(t, node.executeAtomic(nextKeySQL), "50001")
	node.requireIntegrity()
}
