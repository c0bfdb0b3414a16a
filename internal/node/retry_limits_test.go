package node

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// checkSingleItem returns an error unless the table has exactly one row.
func (n *testNode) checkSingleItem() error {
	open := n.beginTransaction(service.TransactionOptions{ReadOnly: true})
	defer open.Rollback()
	if rowCount := open.runSQL("SELECT count(*) FROM items"); rowCount != 1 {
		return fmt.Errorf("the table has %d rows, expected 1", rowCount)
	}
	return nil
}

func TestUnmarkedRetryDoesNotRunAfterItsKeyWasEvicted(t *testing.T) {
	n, request := startStandalone(t), newRequest("INSERT INTO items DEFAULT VALUES")
	request.IdempotencyKey = "key"
	_, err := n.Execute(t.Context(), request, &query.Collector{})
	require.NoError(t, err)
	n.evictIdempotencyKeys()
	_, _ = n.Execute(t.Context(), request, &query.Collector{})
	require.KnownBug(t, "query-10", n.checkSingleItem())
}

// The rqlite clients resend the same bytes without a key.
func TestWriteThatIsResentWithoutAKeyRunsOnce(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL("INSERT INTO items DEFAULT VALUES")
	n.executeSQL("INSERT INTO items DEFAULT VALUES")
	require.KnownBug(t, "query-12", n.checkSingleItem())
}

func TestPollingByKeySeesEveryRow(t *testing.T) {
	n := startStandalone(t)
	open := n.beginTransaction(service.TransactionOptions{})
	lateKey := open.runSQL("INSERT INTO items DEFAULT VALUES RETURNING id")
	polling := n.beginTransaction(service.TransactionOptions{})
	polledKey := polling.runSQL("INSERT INTO items DEFAULT VALUES RETURNING id")
	require.NoError(t, polling.commitWithoutKey())
	var violation error
	if open.commitWithoutKey() == nil && lateKey < polledKey {
		violation = fmt.Errorf("key %d committed after key %d", lateKey, polledKey)
	}
	require.KnownBug(t, "query-21", violation)
}
