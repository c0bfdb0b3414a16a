package pgwire

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"quorate/internal/query"
)

// alteringNode adds a column before each write, while remainingCount is positive.
type alteringNode struct {
	*testNode
	remainingCount atomic.Int32
}

func (n *alteringNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if count := n.remainingCount.Add(-1); count >= 0 {
		change := query.Request{Statements: []query.Statement{{SQL: fmt.Sprintf("ALTER TABLE t ADD COLUMN c%d TEXT", count), EnforcesTypes: true}}}
		if _, err := n.testNode.Execute(ctx, &change, &query.Collector{}); err != nil {
			return 0, err
		}
	}
	return n.testNode.Execute(ctx, request, results)
}

func TestAtomicRequestDoesNotConflictWithRepeatedSchemaChanges(t *testing.T) {
	node := &alteringNode{testNode: newTestNode(t)}
	_, url := startServer(t, node, Options{})
	connection := connectClient(t, url)
	executeSQL(t, connection, "CREATE TABLE t (id INTEGER PRIMARY KEY, n BIGINT); INSERT INTO t VALUES (1, 0)")
	node.remainingCount.Store(maxOptimisticAttempts + 2)
	var actual int64
	if err := connection.QueryRow(t.Context(), "UPDATE t SET n = n + 1 RETURNING n").Scan(&actual); err != nil || actual != 1 {
		t.Errorf("n = %d, %v; expected 1", actual, err)
	}
}
