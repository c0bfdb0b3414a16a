package sqltest

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/transaction"
)

type testTransaction struct {
	*transaction.Transaction
	node *testNode
}

func (n *testNode) beginWithOptions(options service.TransactionOptions) testTransaction {
	transaction, err := n.Begin(context.Background(), options)
	require.NoError(n.t, err)
	return testTransaction{transaction, n}
}

func (n *testNode) beginTransaction() testTransaction {
	return n.beginWithOptions(service.TransactionOptions{})
}

// beginWithConnection returns a transaction that cannot be suspended.
func (n *testNode) beginWithConnection() testTransaction {
	transaction := n.beginTransaction()
	requireEqual(n.t, transaction.runSQL("SAVEPOINT pinned"), "changed 0, id 0")
	return transaction
}

func (t testTransaction) runSQL(statements ...string) string {
	var collector query.Collector
	for _, sql := range statements {
		if err := t.Run(context.Background(), &query.Statement{SQL: sql}, &collector); err != nil {
			return "refused: " + err.Error()
		}
	}
	return formatResults(collector.Results)
}

func (t testTransaction) commitToNode() error {
	return t.Commit(context.Background(), "")
}

const accountSchema = "CREATE TABLE account (id INTEGER PRIMARY KEY, balance); INSERT INTO account VALUES (1, 10), (2, 10)"

func TestTransactionCommitsTheValuesThatItsClientSaw(t *testing.T) {
	const readAll = "SELECT rowid, * FROM token"
	node := newTestNode(t, accountSchema)
	transaction := node.beginTransaction()
	transaction.runSQL(
		"CREATE TABLE token (value UNIQUE, created DEFAULT (unixepoch('subsec')))",
		"INSERT INTO token (rowid, value) VALUES (9223372036854775807, randomblob(8))",
		"SAVEPOINT s", "DELETE FROM token", "ROLLBACK TO s",
		"INSERT INTO token (value) VALUES (random())")
	requireContains(t, transaction.runSQL("INSERT INTO token (value) VALUES (1), (1)"), "UNIQUE")
	description, err := transaction.Describe(t.Context(), &query.Statement{SQL: readAll})
	require.NoError(t, err)
	requireEqual(t, len(description.Columns), 3)
	expected := transaction.runSQL(readAll)
	requireEqual(t, node.querySQL(readAll), "error: no such table: token")
	node.mustExecute("UPDATE account SET balance = 0")
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.querySQL(readAll, "SELECT count(*) FROM token"), expected+" | 2")
	requireEqual(t, transaction.runSQL("SELECT 1"), "refused: the transaction has ended")
}

func TestAnomaliesAreConflicts(t *testing.T) {
	for name, statements := range map[string][2][]string{
		"lost update": {
			{"SELECT balance FROM account WHERE id = 1", "UPDATE account SET balance = 11 WHERE id = 1"},
			{"SELECT balance FROM account WHERE id = 1", "UPDATE account SET balance = 12 WHERE id = 1"},
		},
		"write skew": {
			{"SELECT sum(balance) FROM account", "UPDATE account SET balance = -5 WHERE id = 1"},
			{"SELECT sum(balance) FROM account", "UPDATE account SET balance = -5 WHERE id = 2"},
		},
		"phantom": {
			{"INSERT INTO account VALUES (3, 0)"},
			{"SELECT * FROM account WHERE id > 2", "DELETE FROM account WHERE id = 1"},
		},
		"row count": {{"DELETE FROM account WHERE id = 2"}, {"UPDATE account SET balance = 0"}},
		"new failure": {
			{"INSERT INTO account VALUES (3, 0)"},
			{"DELETE FROM account WHERE id = 1", "INSERT OR ROLLBACK INTO account VALUES (3, 1)"},
		},
		"vanished error": {{"DELETE FROM account WHERE id = 2"}, {"INSERT INTO account VALUES (2, 0)", "DELETE FROM account WHERE id = 1"}},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, accountSchema)
			first, second := node.beginTransaction(), node.beginTransaction()
			first.runSQL(statements[0]...)
			second.runSQL(statements[1]...)
			require.NoError(t, first.commitToNode())
			expected := node.computeDigest()
			node.restartWriter()
			requireEqual(t, query.GetClass(second.commitToNode()), query.ClassConflict)
			requireEqual(t, node.computeDigest(), expected)
		})
	}
}

func TestWritesThatRevealNothingDoNotConflict(t *testing.T) {
	node := newTestNode(t, accountSchema)
	transactions := []testTransaction{node.beginTransaction(), node.beginTransaction()}
	for _, transaction := range transactions {
		transaction.runSQL("UPDATE account SET balance = balance + 1 WHERE id = 1", "INSERT INTO account (balance) VALUES (0)")
	}
	require.NoError(t, errors.Join(transactions[0].commitToNode(), transactions[1].commitToNode()))
	requireEqual(t, node.beginTransaction().runSQL("SELECT * FROM account"), "1,12; 2,10; 3,0; 4,0")
}

func TestTransactionThatOnlyReadsKeepsItsVersionAndLogsNothing(t *testing.T) {
	node := newTestNode(t, accountSchema)
	declared, undeclared := node.beginWithOptions(service.TransactionOptions{ReadOnly: true}), node.beginTransaction()
	node.mustExecute("DELETE FROM account")
	requireContains(t, declared.runSQL("DELETE FROM account"), "readonly")
	for _, transaction := range []testTransaction{declared, undeclared} {
		requireEqual(t, transaction.runSQL("SAVEPOINT s; SELECT count(*) FROM account"), "2")
		require.NoError(t, transaction.Commit(t.Context(), ""))
	}
	requireEqual(t, node.LastIndex, 2)
}

func TestPartlyReadResultIsValidated(t *testing.T) {
	for changedID, expectsConflict := range map[string]bool{"1": true, "2": false} {
		node := newTestNode(t, accountSchema)
		transaction := node.beginTransaction()
		errStop := errors.New("stop")
		err := transaction.Run(t.Context(), &query.Statement{SQL: "SELECT * FROM account"},
			&rowCallback{onRow: func() error { return errStop }})
		requireEqual(t, err, errStop)
		transaction.runSQL("INSERT INTO account VALUES (3, 0)")
		node.mustExecute("UPDATE account SET balance = 0 WHERE id = " + changedID)
		requireEqual(t, transaction.commitToNode() != nil, expectsConflict)
	}
}

func TestTransactionLargerThanItsCache(t *testing.T) {
	const insert, total = "INSERT INTO account (balance) SELECT randomblob(3000) FROM generate_series(1, 2000)", "SELECT count(*), hex(max(balance)) FROM account"
	node := newTestNode(t, accountSchema)
	discarded := node.beginTransaction()
	discarded.runSQL(insert)
	discarded.Rollback()
	transaction := node.beginTransaction()
	transaction.runSQL(insert, "SAVEPOINT s", "DELETE FROM account", "ROLLBACK TO s")
	expected := transaction.runSQL(total)
	requireContains(t, expected, "2002,")
	require.NoError(t, transaction.commitToNode())
	requireEqual(t, node.querySQL(total), expected)
}

func TestTransactionEndsWhenSQLiteRollsBack(t *testing.T) {
	require.LongRun(t)
	node := newTestNode(t, accountSchema)
	for _, sql := range []string{
		"INSERT OR ROLLBACK INTO account VALUES (2, 0)",
		withEndlessSeries("INSERT INTO account (balance) SELECT zeroblob(100000) FROM series"),
	} {
		transaction := node.beginTransaction()
		requireContains(t, transaction.runSQL("DELETE FROM account WHERE id = 1", sql), "error: ")
		requireContains(t, transaction.commitToNode(), "was rolled back")
	}
	requireEqual(t, node.querySQL("SELECT count(*) FROM account"), "2")
}

func TestRepeatedCommitWithOneKeyAppliesOnce(t *testing.T) {
	node := newTestNode(t, accountSchema)
	for range 2 {
		transaction := node.beginTransaction()
		transaction.runSQL("UPDATE account SET balance = balance + 1")
		require.NoError(t, transaction.Commit(t.Context(), "key"))
	}
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "11; 11")
}

func TestTransactionCountAndIdleTimeAreBounded(t *testing.T) {
	node := openTestNode(t, Options{Transactions: transaction.Options{MaxCount: 1}})
	synctest.Test(t, func(t *testing.T) {
		transaction := node.beginTransaction()
		_, err := node.Begin(t.Context(), service.TransactionOptions{})
		requireEqual(t, query.GetClass(err), query.ClassOverloaded)
		for range 2 {
			time.Sleep(59 * time.Second)
			requireEqual(t, transaction.runSQL("SELECT 1"), "1")
		}
		time.Sleep(61 * time.Second)
		requireContains(t, transaction.commitToNode(), "idle for 1m0s")
		node.beginTransaction().Rollback()
	})
}

func TestIdleConnectionsAreKeptForReuseAndThenClosed(t *testing.T) {
	node := newTestNode(t, accountSchema)
	node.DisableKeepers()
	synctest.Test(t, func(t *testing.T) {
		budget := node.Database.SessionMemory
		initialBytes, transactions := budget.UsedBytes(), make([]testTransaction, 300)
		for index := range transactions {
			transactions[index] = node.beginWithConnection()
		}
		for _, transaction := range transactions {
			transaction.Rollback()
		}
		peakBytes := budget.UsedBytes() - initialBytes
		requireEqual(t, peakBytes > int64(len(transactions))*(512<<10), true)
		time.Sleep(5 * time.Second)
		requireEqual(t, budget.UsedBytes()-initialBytes, peakBytes)
		time.Sleep(time.Minute)
		requireEqual(t, budget.UsedBytes()-initialBytes < peakBytes/4, true)
	})
}
