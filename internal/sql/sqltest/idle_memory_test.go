package sqltest

import (
	"testing"

	"quorate/internal/platform/memory"
	"quorate/internal/sql/database"
)

func TestIdleConnectionsDoNotKeepMemoryScarce(t *testing.T) {
	budget := memory.NewBudget(24 << 20)
	node := openTestNode(t, Options{Database: database.Options{SessionMemory: budget}})
	var transactions []testTransaction
	for budget.UsedBytes() < budget.LimitBytes()*3/4 {
		transactions = append(transactions, node.beginWithConnection())
	}
	for _, transaction := range transactions {
		transaction.Rollback()
	}
	if budget.IsScarce() {
		t.Fatalf("idle connections keep %d of %d bytes", budget.UsedBytes(), budget.LimitBytes())
	}
}
