package sqltest

import (
	"testing"
	"time"

	"quorate/internal/service"
)

func TestSuspendedTransactionKeepsItsLocksBriefly(t *testing.T) {
	const lockSQL = "SELECT id FROM account WHERE id = 1 FOR UPDATE"
	node := newTestNode(t, accountSchema)
	holder := node.beginWithOptions(service.TransactionOptions{IsResumable: true})
	requireEqual(t, holder.runSQL(lockSQL+" NOWAIT"), "1")
	log := holder.ExportLog()
	holder.Suspend()
	holder = node.beginWithOptions(service.TransactionOptions{IsResumable: true, ResumedLog: log})
	startTime := time.Now()
	holder.Suspend()
	requireEqual(t, node.beginTransaction().runSQL(lockSQL), "1")
	if wait := time.Since(startTime); wait < 250*time.Millisecond {
		t.Errorf("the waiter got the row after %v, expected at least 250 ms", wait)
	}
}
