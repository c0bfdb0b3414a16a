package workload_test

import (
	"fmt"
	"testing"

	"quorate/internal/harness/workload"
)

func TestApplicationAuditDetectsDamage(t *testing.T) {
	for damage, expected := range map[string]string{
		"DROP TRIGGER app_bill_account":                                        "partial write: balance of account 7",
		"DELETE FROM app_invoices WHERE id = 51":                               "lost write",
		"DELETE FROM app_invoices WHERE id = 1":                                "table sizes",
		"UPDATE app_invoices SET token = 'x' WHERE id = 51":                    "token is",
		"UPDATE app_shipment_events SET token = 'x' WHERE id = 201":            "token is",
		"UPDATE app_invoices SET account_id = 'REF-10000000008' WHERE id = 51": "no such write was sent",
	} {
		f := newSchemaFixture(t, workload.SchemaApplication, 100)
		f.commitWrites(2)
		f.queryRows(damage)
		f.commitWrites(1)
		f.expectViolation(expected)
	}
}

func TestNewTokensAreSpreadOverTheRangeOfTheLoadedTokens(t *testing.T) {
	f := newSchemaFixture(t, workload.SchemaApplication, 100)
	f.commitWrites(300)
	for _, condition := range []string{"id < 200", "id > 200"} {
		rows := f.queryRows("SELECT count(DISTINCT substr(token, 1, 2)), min(substr(token, 1, 2)), max(substr(token, 1, 2)) " +
			"FROM app_shipment_events WHERE " + condition)
		if actual, expected := fmt.Sprintf("%s", rows), "[[10 10 19]]"; actual != expected {
			t.Errorf("%s: count, minimum and maximum of the prefixes = %s, expected %s", condition, actual, expected)
		}
	}
}
