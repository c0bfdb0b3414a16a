package sqltest

import (
	"testing"

	"quorate/internal/query"
)

// A libSQL client can commit after a failed statement.
func TestOverflowInUntranslatedTriggerNeverCommits(t *testing.T) {
	node := openTestNode(t, Options{})
	node.mustExecute(`CREATE TABLE t (/* quorate_typed */ n BIGINT, square BIGINT);
		CREATE TRIGGER r AFTER INSERT ON t BEGIN UPDATE t SET square = n * n; END`)
	transaction := node.beginTransaction()
	var collector query.Collector
	_ = transaction.Run(t.Context(), &query.Statement{SQL: "INSERT INTO t (n) VALUES (5000000000)", EnforcesTypes: true}, &collector)
	if err := transaction.commitToNode(); err == nil {
		t.Error("the transaction committed")
	}
	requireEqual(t, node.querySQL("SELECT count(*) FROM t"), "0")
}
