package sqltest

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
)

const lockFailure = "could not lock a row"

// newNodeWithShortLockTimeout returns a node on which a wait for an exclusive lock fails quickly.
func newNodeWithShortLockTimeout(t *testing.T, setup ...string) *testNode {
	node := newTestNode(t, setup...)
	node.StopWriter()
	node.Database.RowLocks = rowlock.NewTable(time.Millisecond, memory.Requests)
	node.StartWriter()
	return node
}

func TestLockCoversExactlyTheSelectedRows(t *testing.T) {
	const schema = accountSchema + `; CREATE TABLE slot (size, port TEXT, day, PRIMARY KEY (day, port)) WITHOUT ROWID;
		INSERT INTO slot VALUES (1, 'Oslo', 1), (2, 'Oslo', 2); INSERT INTO account VALUES (0, 5);
		CREATE TABLE payment (account_id);
		CREATE TRIGGER pay AFTER INSERT ON payment BEGIN UPDATE account SET balance = 0 WHERE id = new.account_id; END`
	const changeAccount, changeSlot = "UPDATE account SET balance = 1 WHERE id = ", "DELETE FROM slot WHERE size = "
	for _, test := range []struct{ locking, blocked, unaffected string }{
		{"SELECT * FROM ACCOUNT WHERE id = 1 FOR UPDATE", changeAccount + "1", changeAccount + "2"},
		{"SELECT 1; SELECT a.balance FROM account a ORDER BY 1 LIMIT 1 for no key update; SELECT 2", changeAccount + "0", changeAccount + "1"},
		{"SELECT size FROM slot WHERE day = 1 FOR UPDATE SKIP LOCKED", changeSlot + "1", changeSlot + "2"},
		{"SELECT id FROM account ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1 OFFSET 1", changeAccount + "1", changeAccount + "0"},
		{"SELECT * FROM (account JOIN slot ON id = day) WHERE id = 2 FOR UPDATE", changeSlot + "2", changeAccount + "1"},
		{"SELECT * FROM account JOIN slot ON id = day FOR UPDATE OF slot", changeSlot + "2", changeAccount + "2"},
		{"SELECT * FROM account WHERE id = 1 FOR UPDATE", "INSERT INTO payment VALUES (1)", "INSERT INTO payment VALUES (2)"},
		{"SELECT * FROM account WHERE id = 1 FOR UPDATE", "DELETE FROM account", "DELETE FROM slot"},
		{"UPDATE account SET balance = 3 WHERE id = 1 RETURNING balance", "REPLACE INTO account VALUES (1, 0)", changeAccount + "2"},
	} {
		t.Run(test.locking, func(t *testing.T) {
			node := newNodeWithShortLockTimeout(t, schema)
			holder, blind := node.beginTransaction(), node.beginTransaction()
			holder.runSQL(test.locking)
			requireContains(t, node.executeWithKey("key", test.blocked), lockFailure)
			blind.runSQL(test.blocked)
			requireContains(t, blind.commitToNode(), lockFailure)
			node.mustExecute(test.unaffected)
			require.NoError(t, holder.commitToNode())
			requireContains(t, node.executeWithKey("key", test.blocked), "changed")
		})
	}
}

func TestLockingClauseOutsideATransactionAndItsRefusals(t *testing.T) {
	const lock = "SELECT balance FROM account WHERE id = 1 FOR UPDATE NOWAIT"
	node := newTestNode(t, accountSchema, "CREATE VIEW account_view AS SELECT * FROM account")
	holder, other := node.beginTransaction(), node.beginTransaction()
	requireEqual(t, holder.runSQL(lock, lock), "10 | 10")
	requireEqual(t, node.querySQL(lock)+node.executeAtomic(lock), "1010")
	for sql, expected := range map[string]string{
		lock:                                    lockFailure,
		"SELECT * FROM account_view FOR UPDATE": "needs a table",
		"SELECT DISTINCT balance FROM account FOR UPDATE": "not allowed",
		"SELECT * FROM account FOR UPDATE LATER":          "syntax error",
		"SELECT missing FROM account FOR UPDATE":          "no such column",
	} {
		requireContains(t, other.runSQL(sql), expected)
	}
	other.runSQL("SELECT random() FROM account WHERE id = 2 FOR UPDATE", "DELETE FROM account WHERE id = 2")
	require.NoError(t, other.commitToNode())
	requireEqual(t, node.querySQL("SELECT id FROM account"), "1")
}

func TestLockingTransactionsNeedNoRetry(t *testing.T) {
	const clientCount, roundCount = 6, 20
	for _, lock := range []string{
		"SELECT balance FROM account WHERE id = 1 FOR UPDATE",
		"SELECT balance FROM account WHERE id = 2 FOR UPDATE", // No write changes this row.
		"UPDATE account SET balance = balance + 1 WHERE id = 1 RETURNING balance",
	} {
		node := newTestNode(t, accountSchema, "CREATE TABLE invoice (number UNIQUE); CREATE TABLE note (id INTEGER PRIMARY KEY)")
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range roundCount {
					transaction := node.beginTransaction()
					transaction.runSQL("INSERT INTO note DEFAULT VALUES RETURNING id", lock)
					transaction.runSQL("INSERT INTO invoice VALUES (" + transaction.runSQL("SELECT count(*) + 1 FROM invoice") + ")")
					if err := transaction.commitToNode(); err != nil {
						t.Errorf("%s: %v", lock, err)
					}
					node.executeAtomic("UPDATE account SET balance = balance + 1 WHERE id = 1")
				}
			})
		}
		clients.Wait()
		requireEqual(t, node.querySQL("SELECT count(*), max(number) FROM invoice"), fmt.Sprintf("%d,%[1]d", clientCount*roundCount))
	}
}

func TestLockFailsIfAnEarlierResultHasChanged(t *testing.T) {
	node := newTestNode(t, accountSchema)
	exclusive, advisory := node.beginTransaction(), node.beginTransaction()
	requireEqual(t, exclusive.runSQL("SELECT sum(balance) FROM account")+advisory.runSQL("SELECT sum(balance) FROM account"), "2020")
	node.mustExecute("UPDATE account SET balance = 0")
	requireContains(t, exclusive.runSQL("SELECT balance FROM account FOR UPDATE"), "could not serialize")
	requireEqual(t, advisory.runSQL("SELECT balance FROM account FOR SHARE"), "10; 10")
	require.NoError(t, advisory.commitToNode())
}

func TestDeadlockRollsBackOneTransaction(t *testing.T) {
	node := newTestNode(t, accountSchema)
	transactions, results := []testTransaction{node.beginTransaction(), node.beginTransaction()}, make(chan error, 2)
	for index, transaction := range transactions {
		transaction.runSQL(fmt.Sprint("SELECT * FROM account WHERE id = ", 1+index, " FOR UPDATE"))
	}
	for index, transaction := range transactions {
		go func() {
			transaction.runSQL(fmt.Sprint("DELETE FROM account WHERE id = ", 2-index))
			results <- transaction.commitToNode()
		}()
	}
	requireEqual(t, errors.Join(<-results, <-results).Error(), rowlock.ErrDeadlock.Error())
	requireEqual(t, node.querySQL("SELECT count(*) FROM account"), "1")
}

func TestLocksEndWithTheEpoch(t *testing.T) {
	node := newNodeWithShortLockTimeout(t, accountSchema)
	holder := node.beginTransaction()
	holder.runSQL("UPDATE account SET balance = balance + 1 RETURNING balance")
	node.restartWriter()
	node.mustExecute("UPDATE account SET balance = 0")
	requireEqual(t, query.GetClass(holder.commitToNode()), query.ClassConflict)
}

func TestReadModifyWriteCommitsAtItsThirdAttemptDespiteConstantWrites(t *testing.T) {
	const increment = "UPDATE account SET balance = balance + 1 WHERE id = 1"
	node := newTestNode(t, accountSchema)
	runAttempt := func(interfere func()) error {
		transaction := node.beginTransaction()
		balance := transaction.runSQL("SELECT balance FROM account WHERE id = 1")
		interfere()
		transaction.runSQL("UPDATE account SET balance = 1000 + " + balance + " WHERE id = 1")
		return transaction.commitToNode()
	}
	for range 2 {
		requireEqual(t, query.GetClass(runAttempt(func() { node.mustExecute(increment) })), query.ClassConflict)
	}
	var getResult func() string
	require.NoError(t, runAttempt(func() {
		getResult = node.submitCommand(t.Context(), newCommand(newRequest(true, increment)))
		node.mustExecute("UPDATE account SET balance = 0 WHERE id = 2")
	}))
	requireContains(t, getResult(), "changed")
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "1013; 0")
}

func TestEveryRowOfALargeQueryIsLockedWithinTheMemoryBudget(t *testing.T) {
	const rowCount, lockAll = 40000, "SELECT 1 FROM seat FOR UPDATE"
	budget := memory.NewBudget(64 << 20)
	node := openTestNode(t, Options{Database: database.Options{SessionMemory: budget}})
	node.DisableKeepers()
	node.mustExecute(fmt.Sprintf("CREATE TABLE seat AS SELECT value FROM generate_series(1, %d)", rowCount))
	holder, other := node.beginTransaction(), node.beginTransaction()
	holder.runSQL(lockAll)
	requireContains(t, other.runSQL(fmt.Sprintf("SELECT 1 FROM seat WHERE rowid = %d FOR UPDATE NOWAIT", rowCount)), lockFailure)
	lockedBytes := budget.UsedBytes()
	holder.Rollback()
	if releasedBytes := lockedBytes - budget.UsedBytes(); releasedBytes < 100*rowCount {
		t.Fatalf("%d locks released %d bytes of the budget", rowCount, releasedBytes)
	}
	budget.Acquire(budget.LimitBytes() - budget.UsedBytes() - 3<<20)
	requireContains(t, other.runSQL(lockAll), "row locks")
}

func TestLockTimeoutEndsTheWaitForALongWrite(t *testing.T) {
	node := newJobNode(t, jobSchema)
	finish := node.startLockedWrite(new(newCommand(newRequest(true, "UPDATE big SET n = n + 1", "SELECT 1")))) // One statement would need no lock.
	blocked := newRequest(true, "UPDATE big SET n = 0 WHERE id = 1")
	blocked.Statements[0].LockTimeout = time.Millisecond
	requireContains(t, node.executeRequest(blocked), "lock timeout of 1ms")
	requireContains(t, finish(), "changed")
	requireEqual(t, node.querySQL("SELECT n FROM big WHERE id = 1"), "101")
}
