package sqltest

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func formatLockQuery(id int) string {
	return fmt.Sprintf("SELECT balance FROM account WHERE id = %d FOR UPDATE", id)
}

// runForBothRowOrders calls test in a synctest bubble with the two accounts in each order, because the order in
// which one statement locks them depends on a hash.
func runForBothRowOrders(t *testing.T, test func(t *testing.T, node *testNode, firstID, secondID int)) {
	newTestNode(t, accountSchema) // The supervisor of SQLite must start outside the bubble.
	for firstID := 1; firstID <= 2; firstID++ {
		synctest.Test(t, func(t *testing.T) { test(t, newTestNode(t, accountSchema), firstID, 3-firstID) })
	}
}

func TestRowThatAFailedStatementLockedIsCurrent(t *testing.T) {
	for _, suffix := range []string{" NOWAIT", ""} {
		runForBothRowOrders(t, func(t *testing.T, node *testNode, changedID, lockedID int) {
			holder, retrying := node.beginTransaction(), node.beginTransaction()
			holder.runSQL(formatLockQuery(lockedID))
			node.mustExecute(fmt.Sprint("UPDATE account SET balance = 77 WHERE id = ", changedID))
			requireContains(t, retrying.runSQL("SELECT balance FROM account FOR UPDATE"+suffix), lockFailure)
			holder.Rollback()
			requireEqual(t, retrying.runSQL("SELECT balance FROM account ORDER BY balance FOR UPDATE"), "10; 77")
			retrying.runSQL("UPDATE account SET balance = 0")
			require.NoError(t, retrying.commitToNode())
		})
	}
}

func TestStatementThatLocksSeveralRowsCausesNoDeadlock(t *testing.T) {
	runForBothRowOrders(t, func(t *testing.T, node *testNode, firstID, secondID int) {
		stepwise, atOnce, result := node.beginTransaction(), node.beginTransaction(), make(chan string)
		stepwise.runSQL(formatLockQuery(firstID))
		go func() { result <- atOnce.runSQL("SELECT balance FROM account FOR UPDATE") }()
		synctest.Wait()
		if actual := stepwise.runSQL(formatLockQuery(secondID)); actual != "10" {
			t.Errorf("second lock = %q, expected 10", actual)
		}
		stepwise.runSQL("UPDATE account SET balance = 5")
		err := stepwise.commitToNode()
		requireEqual(t, <-result, "5; 5")
		require.NoError(t, err)
		for id := 1; id <= 2; id++ {
			requireContains(t, node.beginTransaction().runSQL(formatLockQuery(id)+" NOWAIT"), lockFailure)
		}
	})
}

func TestAutomaticLockCausesNoLockError(t *testing.T) {
	node := newTestNode(t, accountSchema)
	for _, statement := range []query.Statement{
		{SQL: formatLockQuery(1) + " NOWAIT"},
		{SQL: formatLockQuery(1), LockTimeout: time.Millisecond},
	} {
		reader, locker := node.beginTransaction(), node.beginTransaction()
		reader.runSQL("SELECT balance FROM account FOR SHARE")
		var collector query.Collector
		require.NoError(t, locker.Run(context.Background(), &statement, &collector))
		requireEqual(t, formatResults(collector.Results), "10")
		update := query.Statement{SQL: "UPDATE account SET balance = 0 WHERE id = 2", LockTimeout: time.Millisecond}
		requireContains(t, node.executeRequest(&query.Request{Statements: []query.Statement{update}}), "changed")
		locker.Rollback()
		reader.Rollback()
	}
}

func TestStatementThatUpgradesAnAutomaticLockCausesNoDeadlock(t *testing.T) {
	runForBothRowOrders(t, func(t *testing.T, node *testNode, firstID, secondID int) {
		stepwise, atOnce, result := node.beginTransaction(), node.beginTransaction(), make(chan string, 1)
		atOnce.runSQL(fmt.Sprintf("SELECT balance FROM account WHERE id = %d FOR SHARE", secondID))
		stepwise.runSQL(formatLockQuery(firstID))
		go func() { result <- atOnce.runSQL("SELECT balance FROM account FOR UPDATE") }()
		synctest.Wait()
		actual := stepwise.runSQL(formatLockQuery(secondID))
		stepwise.Rollback()
		requireEqual(t, actual+" | "+<-result, "10 | 10; 10")
	})
}
