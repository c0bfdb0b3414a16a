package sqltest

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/sql/database"
)

func TestOpenTransactionsShareOneConnection(t *testing.T) {
	t.Parallel()
	const transactionCount, maxBytesPerTransaction = 300, 32 << 10
	budget := memory.NewBudget(1 << 30)
	node := openTestNode(t, Options{Database: database.Options{SessionMemory: budget}})
	node.mustExecute("CREATE TABLE entry (id INTEGER PRIMARY KEY, owner, content); CREATE INDEX entry_by_owner ON entry (owner)")
	transactions := make([]testTransaction, transactionCount)
	for index := range transactions {
		transactions[index] = node.beginTransaction()
		transactions[index].runSQL(fmt.Sprintf("INSERT INTO entry (owner) VALUES (%d)", index))
	}
	if usedBytes := budget.UsedBytes(); usedBytes > transactionCount*maxBytesPerTransaction {
		t.Errorf("%d open transactions use %d bytes", transactionCount, usedBytes)
	}
	node.mustExecute("CREATE TABLE later (a)")
	requireEqual(t, node.beginTransaction().runSQL("SELECT count(*) FROM later"), "0")
	for index, transaction := range transactions {
		owned := fmt.Sprintf("FROM entry WHERE owner = %d", index)
		requireEqual(t, transaction.runSQL("SELECT count(*), changes(), sum(id = last_insert_rowid()) "+owned), "1,1,1")
		transaction.runSQL(fmt.Sprintf("UPDATE entry SET content = zeroblob(%d) WHERE owner = %d", index%30*12_000, index))
	}
	for index, transaction := range transactions {
		requireEqual(t, transaction.runSQL(fmt.Sprintf("SELECT length(content) FROM entry WHERE owner = %d", index)), fmt.Sprint(index%30*12_000))
		require.NoError(t, transaction.commitToNode())
	}
	requireEqual(t, node.querySQL("SELECT count(*) FROM entry", "PRAGMA integrity_check"), "300 | ok")
}

func TestStateOutsideThePagesSurvivesTheStatementsOfOtherTransactions(t *testing.T) {
	t.Parallel()
	node := newTestNode(t, accountSchema, "CREATE TABLE child (account REFERENCES account DEFERRABLE INITIALLY DEFERRED); CREATE VIRTUAL TABLE words USING fts5(word)")
	for _, test := range []struct{ first, second, expected, expectedError string }{
		{"INSERT INTO child VALUES (9)", "SELECT count(*) FROM child", "1", "FOREIGN KEY"},
		{"SAVEPOINT a; DELETE FROM account", "ROLLBACK TO a; SELECT count(*) FROM account", "2", "<nil>"},
		{"INSERT INTO words VALUES ('freight')", "SELECT count(*) FROM words('freight')", "1", "<nil>"},
		{"CREATE TABLE added (a)", "SELECT count(*) FROM added", "0", "<nil>"},
	} {
		transaction, other := node.beginTransaction(), node.beginTransaction()
		transaction.runSQL(test.first)
		requireEqual(t, other.runSQL("SELECT (SELECT count(*) FROM child), (SELECT count(*) FROM account)"), "0,2")
		other.Rollback()
		requireEqual(t, transaction.runSQL(test.second), test.expected)
		requireContains(t, transaction.commitToNode(), test.expectedError)
	}
}
