package sqltest

import "testing"

// FOR UPDATE needs the row's unique values, so a retained lock of one would deadlock with a holder of the row.
func TestInsertThatHasWaitedReleasesTheValueThatItDoesNotInsert(t *testing.T) {
	t.Parallel()
	const insert = "INSERT INTO customer (email) VALUES ('c')"
	for _, action := range []string{"NOTHING", "UPDATE SET balance = 7"} {
		node := newTestNode(t, shopSchema)
		inserter, waiter, other := node.beginReadCommitted(), node.beginReadCommitted(), node.beginReadCommitted()
		inserter.runSQL(insert)
		getResult := waiter.requireWait(insert + " ON CONFLICT DO " + action)
		inserter.mustCommit()
		getResult()
		requireEqual(t, other.runSQL("SELECT email FROM customer WHERE email = 'c' FOR KEY SHARE NOWAIT"), "c")
		waiter.mustCommit()
		other.mustCommit()
	}
}
