package sqltest

import (
	"errors"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
)

func TestLongDeleteIgnoresInsertIntoAutoincrementTable(t *testing.T) {
	node := newJobNode(t, retiringSchema, bulkInsertSQL, `CREATE TABLE event (id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE deleted (n);
		CREATE TRIGGER keep_row AFTER DELETE ON bulk BEGIN INSERT INTO deleted VALUES (old.n); END`)
	node.waitForCleanup()
	_, finish := node.pauseAtPhase("staging", newRequest(true, "DELETE FROM bulk WHERE n % 2 = 0"))
	node.mustExecute("INSERT INTO event DEFAULT VALUES")
	var violation error
	node.runAtPhase("executing", func(api.Job) {
		violation = errors.New("the long write had a conflict, after which it locks the other table")
	})
	requireContains(t, finish(), "changed 25000")
	require.KnownBug(t, "jobs-6", violation)
}
