package sqltest

import "testing"

func TestBatchedStatementVisitsARowThatATriggerReplacesAfterManyDeletions(t *testing.T) {
	for name, test := range map[string]struct{ lockedName, deletedRowids string }{
		"pending row":                     {"k1", "BETWEEN 5 AND 25"},
		"visited row with a reused rowid": {"k500", "> 596"},
	} {
		t.Run(name, func(t *testing.T) {
			node := newJobNode(t, `CREATE TABLE t (name TEXT PRIMARY KEY, n); INSERT INTO t SELECT 'k' || value, 0 FROM generate_series(1, 600);
				CREATE TABLE events (name);
				CREATE TRIGGER rewrite AFTER INSERT ON events BEGIN
					DELETE FROM t WHERE rowid `+test.deletedRowids+`; REPLACE INTO t SELECT * FROM t WHERE name = new.name; END`)
			holder := node.beginTransaction()
			holder.runSQL("SELECT n FROM t WHERE name = '" + test.lockedName + "' FOR UPDATE")
			_, finish := node.pauseAtPhase("waiting for a row lock", newBatchedRequest("UPDATE t SET n = n + 1"))
			node.mustExecute("INSERT INTO events VALUES ('k2')")
			holder.Rollback()
			requireContains(t, finish(), "changed ")
			requireEqual(t, node.querySQL("SELECT n FROM t WHERE name = 'k2'"), "1")
		})
	}
}
