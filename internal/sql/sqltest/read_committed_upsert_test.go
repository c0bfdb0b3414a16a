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

func TestUpsertLocksTheRowThatItsConditionRejects(t *testing.T) {
	t.Parallel()
	const release, acquire = "UPDATE lease SET holder = NULL", "INSERT INTO lease VALUES ('a', 2) ON CONFLICT (name) DO UPDATE SET holder = 2 WHERE lease.holder IS NULL RETURNING holder"
	for _, test := range []struct{ first, second, expectedHolder string }{{release, acquire, "2"}, {acquire, "UPDATE lease SET holder = 3", "3"}} {
		for _, isRequest := range []bool{false, true} {
			node := newTestNode(t)
			d := node.CreateDatabase("shop", "CREATE TABLE lease (name text PRIMARY KEY, holder int)", "INSERT INTO lease VALUES ('a', 1)")
			first, second := node.beginReadCommitted(), node.beginReadCommitted()
			first.runPostgres(d, test.first)
			isWaiting, getResult := node.startCall(func() string {
				if isRequest {
					return d.MustRun(test.second)
				}
				return second.runPostgres(d, test.second)
			})
			first.mustCommit()
			getResult()
			second.mustCommit()
			if holder := d.MustRun("SELECT holder FROM lease"); !isWaiting || holder != test.expectedHolder {
				t.Errorf("%+v, isRequest %t: isWaiting = %t, holder = %s", test, isRequest, isWaiting, holder)
			}
		}
	}
}
