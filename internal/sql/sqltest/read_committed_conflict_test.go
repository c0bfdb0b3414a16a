package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestKnownBugRepeatedStatementConflictsAtReadCommitted(t *testing.T) {
	t.Parallel()
	for _, sql := range []string{
		"DO $$ BEGIN CREATE TABLE audit (id int); INSERT INTO child SELECT count(*), NULL FROM source; END $$",
		"INSERT INTO child SELECT count(*), 7 FROM source",
	} {
		node := newTestNode(t)
		d := node.CreateDatabase("shop", "CREATE TABLE source (id int)", "CREATE TABLE parent (id int PRIMARY KEY)",
			"CREATE TABLE child (total bigint, parent int REFERENCES parent DEFERRABLE INITIALLY DEFERRED)")
		transaction := node.beginReadCommitted()
		transaction.runPostgres(d, sql)
		transaction.runPostgres(d, "INSERT INTO parent VALUES (7)")
		d.MustRun("INSERT INTO source VALUES (1)")
		violation := transaction.commitToNode()
		if violation == nil {
			requireEqual(t, d.MustRun("SELECT total FROM child"), "0")
		} else {
			requireEqual(t, query.GetClass(violation), query.ClassConflict)
		}
		require.KnownBug(t, "read-committed-5", violation)
	}
}
