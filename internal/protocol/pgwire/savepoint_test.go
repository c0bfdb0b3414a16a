package pgwire

import (
	"context"
	"sync/atomic"
	"testing"

	"quorate/internal/query"
	"quorate/internal/service"
)

// deposedNode fails every call of an open transaction once isDeposed is set, like a lost leader.
type deposedNode struct {
	*testNode
	isDeposed atomic.Bool
}

type deposedTransaction struct {
	service.Transaction
	node *deposedNode
}

var errLeaderChanged = query.NewError(query.ClassConflict, "the leader changed")

func (n *deposedNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	opened, err := n.testNode.Begin(ctx, options)
	return deposedTransaction{opened, n}, err
}

func (t deposedTransaction) Run(ctx context.Context, statement *query.Statement, results query.ResultWriter) error {
	if t.node.isDeposed.Load() {
		return errLeaderChanged
	}
	return t.Transaction.Run(ctx, statement, results)
}

// psycopg counts a savepoint before it sends SAVEPOINT and does not undo that on failure. It then
// replaces the retryable error by OutOfOrderTransactionNesting.
func TestLostTransactionIsReportedAfterSavepoint(t *testing.T) {
	node := &deposedNode{testNode: newTestNode(t)}
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (id INTEGER)")
	for _, nextSQL := range []string{"INSERT INTO t VALUES (2)", "RELEASE s", "ROLLBACK TO s"} {
		node.isDeposed.Store(false)
		executeSQL(t, client, "BEGIN; INSERT INTO t VALUES (1)")
		node.isDeposed.Store(true)
		executeSQL(t, client, "SAVEPOINT s")
		requireCode(t, getStatementError(t, client, nextSQL), "40001")
		executeSQL(t, client, "ROLLBACK")
	}
}
