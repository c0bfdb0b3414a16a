package sqltest

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestFailedStatementOfATransactionHasNoEffect(t *testing.T) {
	const readSQL = "SELECT group_concat(cents), (SELECT count(*) FROM sqlite_schema WHERE name = 'rate') FROM price"
	for _, sql := range []string{
		"UPDATE price SET cents = cents * 1.5",
		"INSERT INTO price VALUES (1), ('text')",
		"INSERT OR FAIL INTO price VALUES (1), (100)",
		"DELETE FROM price; SELECT missing",
		"CREATE TABLE rate AS SELECT 1 / weight AS rate FROM shipment",
	} {
		t.Run(sql, func(t *testing.T) {
			node := newTestNode(t, `CREATE TABLE price (/* quorate_untyped */ cents INTEGER) STRICT; INSERT INTO price VALUES (100), (301);
				CREATE TRIGGER refuse BEFORE INSERT ON price WHEN new.cents = 100 BEGIN SELECT RAISE(FAIL, 'refused'); END;
				CREATE TABLE shipment (/* quorate_typed */ weight INTEGER); INSERT INTO shipment VALUES (0)`)
			transaction, expected := node.beginTransaction(), "100,301"
			for range 2 { // The first failure is undone by a replay, and the second by a savepoint.
				var collector query.Collector
				require.NoError(t, transaction.Run(t.Context(), &query.Statement{SQL: sql, EnforcesTypes: true}, &collector))
				requireContains(t, formatResults(collector.Results), "error:")
				transaction.runSQL("INSERT INTO price VALUES (2)")
				expected += ",2"
				requireEqual(t, transaction.runSQL(readSQL), expected+",0")
			}
			require.NoError(t, transaction.commitToNode())
			requireEqual(t, node.querySQL(readSQL), expected+",0")
		})
	}
}

func TestTransactionContinuesAfterTheTimeoutOfAWrite(t *testing.T) {
	node := newTestNode(t, accountSchema)
	holder, transaction := node.beginTransaction(), node.beginTransaction()
	holder.runSQL("SELECT * FROM account WHERE id = 2 FOR UPDATE")
	transaction.runSQL("UPDATE account SET balance = 11 WHERE id = 1", "SAVEPOINT attempt")
	var collector query.Collector
	blocked := query.Statement{SQL: "UPDATE account SET balance = 0 RETURNING id", LockTimeout: time.Millisecond}
	requireContains(t, transaction.Run(t.Context(), &blocked, &collector), "lock timeout")
	requireEqual(t, transaction.runSQL("SELECT balance FROM account"), "11; 10")
	holder.Rollback()

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, transaction.Run(ctx, &query.Statement{SQL: withEndlessSeries("INSERT INTO account (balance) SELECT n FROM series")}, &collector))
	requireContains(t, formatResults(collector.Results), "canceled")
	requireContains(t, transaction.runSQL("ROLLBACK TO attempt"), "changed")
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "11; 10")
}
