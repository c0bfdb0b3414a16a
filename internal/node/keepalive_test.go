package node

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestKeepaliveMovesATransactionToTheNewLeader(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	open := leader.beginTransaction(service.TransactionOptions{})
	open.runSQL("INSERT INTO items (id) VALUES (5)")
	followers[0].takeLeadership()
	leader.executeSQL("CREATE TABLE later (a)")
	_, err := open.Describe(t.Context(), &query.Statement{SQL: "SELECT a FROM later"}) // Only a resumed transaction has that table.
	require.NoError(t, err)
	require.NoError(t, open.commitWithoutKey())
}
