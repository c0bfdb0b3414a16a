package workload_test

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

func TestAuditDetectsDamage(t *testing.T) {
	for _, test := range []struct{ damage, expected string }{
		{"DELETE FROM shipment_events WHERE id = 202; UPDATE shipments SET status = status - 1 WHERE id = 7", "lost write"},
		{"DELETE FROM invoices; UPDATE accounts SET balance_cents = 0", "lost write"},
		{
			"INSERT INTO shipment_events SELECT NULL, shipment_id, status, location, created_at FROM shipment_events WHERE id = 202",
			"duplicated write",
		},
		{
			"INSERT INTO invoices SELECT NULL, account_id, shipment_id, amount_cents, created_at FROM invoices WHERE id = 1",
			"duplicated write",
		},
		{"INSERT INTO invoices VALUES (NULL, 7, 1, 100, 5)", "no such write was sent"},
		{"UPDATE invoices SET amount_cents = amount_cents + 1 WHERE id = 2", "amount_cents is"},
		{"UPDATE shipment_events SET location = 'Atlantis' WHERE id = 203", "location is"},
		{
			"UPDATE accounts SET balance_cents = balance_cents + iif(id = 7, -1, 1) WHERE id IN (7, 8)",
			"partial write: balance of account 7",
		},
		{"UPDATE shipments SET status = 1 WHERE id = 100", "partial write: status of shipment 100"},
		{"DELETE FROM shipments WHERE id = 50", "table sizes"},
		{"DELETE FROM shipment_events WHERE id = 50", "table sizes"},
	} {
		f := newFixture(t, 100)
		f.commitWrites(3)
		require.NoError(t, f.database.Execute(t.Context(), test.damage))
		if actual := strings.Join(f.auditDatabase().Violations.Examples, "\n"); !strings.Contains(actual, test.expected) {
			t.Errorf("after %q: violations = %q, expected %q", test.damage, actual, test.expected)
		}
	}
}

func TestAuditAllowsUnknownWritesButNotRefusedOnes(t *testing.T) {
	f := newFixture(t, 100)
	f.ledger.IssueOperation(workload.BillAccount, testKey)
	stored := f.ledger.IssueOperation(workload.BillAccount, testKey)
	f.runStatements(stored)
	if audit := f.auditDatabase(); audit.Violations.Count != 0 || audit.UnknownWriteCount != 2 {
		t.Errorf("audit = %+v, expected 2 unknown writes and no violation", audit)
	}
	stored.RecordRefusal()
	if audit := f.auditDatabase(); audit.Violations.Count != 1 {
		t.Errorf("audit = %+v, expected 1 violation", audit)
	}
}

func TestLoadLeavesOtherTablesWithTheSameNamesUnchanged(t *testing.T) {
	f := newFixture(t, 100)
	f.queryRows("DROP TABLE freight_dataset")
	_, err := workload.Load(t.Context(), f.database, workload.Dataset{ShipmentCount: 500}, func(int64) {})
	if rowCount := len(f.queryRows("SELECT id FROM shipments")); err == nil || rowCount != 100 {
		t.Errorf("error = %v with %d shipments, expected an error and 100", err, rowCount)
	}
}
