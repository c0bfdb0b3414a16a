package sqltest

import (
	"fmt"
	"testing"
)

// The locks of a row are hashes, so the test uses enough rows to get them in each order.
func TestLaterIncrementsDoNotOvertakeAWaitingLock(t *testing.T) {
	t.Parallel()
	const rowCount = 8
	node := newTestNode(t, "CREATE TABLE counter (id INTEGER PRIMARY KEY, name TEXT UNIQUE, total)",
		fmt.Sprintf("INSERT INTO counter SELECT value, 'name ' || value, 0 FROM generate_series(1, %d)", rowCount))
	for id := 1; id <= rowCount; id++ {
		increment := fmt.Sprint("UPDATE counter SET total = total + 1 WHERE id = ", id)
		earlier, locker, later := node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()
		earlier.runSQL(increment)
		getLockedTotal := locker.requireWait(fmt.Sprintf("SELECT total FROM counter WHERE id = %d FOR UPDATE", id))
		finishIncrement := later.requireWait(increment)
		earlier.mustCommit()
		requireEqual(t, getLockedTotal(), "1")
		locker.mustCommit()
		finishIncrement()
		later.mustCommit()
	}
	requireEqual(t, node.querySQL("SELECT DISTINCT total FROM counter"), "2")
}
