package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/api"
)

const sequenceSchema = retiringSchema + ";" + bulkInsertSQL + `; CREATE TABLE event (id INTEGER PRIMARY KEY AUTOINCREMENT);
	CREATE TABLE entry (id INTEGER PRIMARY KEY AUTOINCREMENT, n); CREATE TABLE deleted (n); CREATE TABLE copy (name, seq);
	CREATE TRIGGER keep_row AFTER DELETE ON bulk BEGIN INSERT INTO deleted VALUES (old.n); END`

// compareWithSerialOrder runs concurrentSQL after longSQL has executed, and returns whether that executed again.
func compareWithSerialOrder(t *testing.T, setupSQL, longSQL, concurrentSQL string) (hasRestarted bool) {
	node, serial := newJobNode(t, sequenceSchema, setupSQL), newSerialNode(t, sequenceSchema, setupSQL, concurrentSQL, longSQL)
	_, finish := node.pauseAtPhase("staging", newRequest(true, longSQL))
	node.mustExecute(concurrentSQL)
	node.runAtPhase("executing", func(api.Job) { hasRestarted = true })
	requireContains(t, finish(), "changed")
	const readSQL = `SELECT name, seq FROM sqlite_sequence UNION ALL SELECT 'copy of ' || name, seq FROM copy
		UNION ALL SELECT 'entries', count(*) FROM entry UNION ALL SELECT 'deleted', count(*) FROM deleted ORDER BY 1, 2`
	requireEqual(t, node.querySQL(readSQL), serial.querySQL(readSQL))
	node.requireIntegrity()
	return hasRestarted
}

const (
	insertEventSQL   = "INSERT INTO event DEFAULT VALUES"
	insertEntriesSQL = "INSERT INTO entry (n) SELECT value FROM generate_series(1, 20000)"
)

func TestLongDeleteIgnoresInsertIntoAutoincrementTable(t *testing.T) {
	requireEqual(t, compareWithSerialOrder(t, "", "DELETE FROM bulk WHERE n % 2 = 0", insertEventSQL), false)
}

func TestLongInsertIntoAutoincrementTableIgnoresOtherSequences(t *testing.T) {
	const concurrentSQL = "INSERT INTO queue DEFAULT VALUES; DELETE FROM queue; " + insertEventSQL
	requireEqual(t, compareWithSerialOrder(t, "INSERT INTO entry DEFAULT VALUES", insertEntriesSQL, concurrentSQL), false)
	requireEqual(t, compareWithSerialOrder(t, "INSERT INTO entry DEFAULT VALUES", insertEntriesSQL+"; ALTER TABLE copy ADD unused; SAVEPOINT s", concurrentSQL), false)
}

func TestLongWriteConflictsOnItsOwnSequence(t *testing.T) {
	requireEqual(t, compareWithSerialOrder(t, "", insertEntriesSQL, "INSERT INTO sqlite_sequence VALUES ('entry', 70000)"), true)
}

func TestLongWriteThatReadsSequenceTableIsSerializable(t *testing.T) {
	const triggerSQL = "CREATE TRIGGER copy_keys AFTER INSERT ON deleted BEGIN INSERT INTO copy SELECT * FROM SQLITE_SEQUENCE; END"
	const insertSQL = "INSERT INTO queue (n) SELECT value FROM generate_series(1, 20000); "
	requireEqual(t, compareWithSerialOrder(t, insertEventSQL, insertSQL+"INSERT INTO copy SELECT * FROM sqlite_sequence", insertEventSQL), true)
	requireEqual(t, compareWithSerialOrder(t, triggerSQL, insertSQL+"INSERT INTO deleted VALUES (1)", insertEventSQL), true)
}

func TestLongWriteThatSplitsSequenceTableKeepsOtherRows(t *testing.T) {
	var setupSQL, longSQL strings.Builder
	for index := range 8 {
		name := fmt.Sprint(strings.Repeat("t", 900), index)
		fmt.Fprintf(&setupSQL, "CREATE TABLE %s (id INTEGER PRIMARY KEY AUTOINCREMENT);", name)
		fmt.Fprintf(&longSQL, "INSERT INTO %s DEFAULT VALUES;", name)
	}
	requireEqual(t, compareWithSerialOrder(t, setupSQL.String(), longSQL.String()+insertEntriesSQL, insertEventSQL), false)
}

func TestLongWriteThatRenamesATableTakesItsNewSequenceRow(t *testing.T) {
	requireEqual(t, compareWithSerialOrder(t, "", insertEntriesSQL+"; ALTER TABLE event RENAME TO renamed; SAVEPOINT s", insertEventSQL), true)
}
