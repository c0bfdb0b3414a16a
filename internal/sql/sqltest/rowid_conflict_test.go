package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestInsertsIntoAnAutoincrementTableDoNotConflict(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT)")
	older, newer := node.beginTransaction(), node.beginTransaction()
	requireEqual(t, newer.runSQL(insertItemSQL)+node.executeAtomic(insertItemSQL), "12")
	require.NoError(t, newer.commitToNode())
	key := older.runSQL(insertItemSQL)
	require.NoError(t, older.commitToNode())
	requireEqual(t, node.querySQL("SELECT id FROM item"), "1; 2; "+key)
}

func TestRolledBackWriteDoesNotMakeAnInsertConflict(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE item (id INTEGER PRIMARY KEY); INSERT INTO item VALUES (1)")
	open := node.beginTransaction()
	requireEqual(t, node.executeAtomic(insertItemSQL), "2")
	requireContains(t, node.executeAtomic("DELETE FROM item", insertItemSQL, "INSERT INTO item VALUES (1)"), "UNIQUE")
	requireEqual(t, open.runSQL(insertItemSQL), "3")
	require.NoError(t, open.commitToNode())
}
