package sqltest

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

func TestPanicOnTheWriterFailsOnlyItsTransaction(t *testing.T) {
	node := newTestNode(t, accountSchema)
	var epoch *writer.Epoch
	node.StopWriter()
	node.Writer.SetEpochObserver(func(started *writer.Epoch) { epoch = started })
	node.StartWriter()
	command := newCommand(newRequest(true, "UPDATE account SET balance = 0", "CREATE TABLE added (a)"))
	var outcome writer.Outcome
	_, runError, commitError := epoch.RunStep(func(head *writer.Head) (err error) {
		outcome, err = head.Run(&command, writer.RunOptions{Substitute: func(*session.Session, string) (bool, error) { panic("injected") }})
		return err
	})
	require.NoError(t, runError)
	require.NoError(t, commitError)
	requireContains(t, outcome.Failure.Message, "internal error: injected")
	node.mustExecute("UPDATE account SET balance = balance + 1")
	requireEqual(t, node.querySQL("SELECT balance FROM account"), "11; 11")
	node.requireIntegrity()
}

type panickingResults struct{ query.Collector }

func (*panickingResults) WriteRow([]query.Value) error { panic("injected") }

func TestTransactionCannotCommitAfterAPanic(t *testing.T) {
	node := newTestNode(t, accountSchema)
	open := node.beginTransaction()
	require.NoError(t, open.Run(t.Context(), &query.Statement{SQL: "UPDATE account SET balance = 0 RETURNING id"}, new(panickingResults)))
	if open.commitToNode() == nil {
		t.Error("the transaction committed after a panic")
	}
	requireEqual(t, node.beginTransaction().runSQL("SELECT balance FROM account FOR UPDATE NOWAIT"), "10; 10")
}
