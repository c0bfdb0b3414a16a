package workload_test

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

func TestPartitionsShareOneDatabaseAndTogetherCheckAllOfIt(t *testing.T) {
	runOnEachSchema(t, func(t *testing.T, schema workload.Schema) {
		f := newSchemaFixture(t, schema, 1000)
		for range 2 {
			var ledgers []*workload.Ledger
			for _, text := range []string{"1/3", "2/3", "3/3"} {
				var partition workload.Partition
				require.NoError(t, partition.UnmarshalText([]byte(text)))
				ledger, err := workload.OpenPartitionLedger(t.Context(), f.database, f.ledger.Dataset(), partition)
				require.NoError(t, err)
				ledgers = append(ledgers, ledger)
			}
			for _, ledger := range ledgers {
				source := ledger.NewSource(0, workload.Mix{WriteFraction: 0.5}, 1)
				for range 100 {
					operation := source.IssueOperation(source.DrawKind())
					if rows := f.runStatements(operation); operation.Kind.IsWrite() {
						operation.RecordAcknowledgement()
					} else {
						require.NoError(t, operation.CheckAnswer(rows))
					}
				}
			}
			listViolations := func() (violations []string) {
				for _, ledger := range ledgers {
					audit, err := ledger.AuditDatabase(t.Context(), f.database)
					require.NoError(t, err)
					violations = append(violations, audit.Violations.Examples...)
				}
				return violations
			}
			if violations := listViolations(); len(violations) > 0 {
				t.Fatalf("violations = %q, expected none", violations)
			}
			update := "UPDATE " + schema.GetTableName("shipments") + " SET status = status + CHANGE WHERE updated_at = 1700000000000667"
			f.queryRows(strings.Replace(update, "CHANGE", "1", 1))
			if violations := listViolations(); len(violations) != 1 || !strings.Contains(violations[0], "shipment 667") {
				t.Fatalf("violations = %q, expected one for shipment 667", violations)
			}
			f.queryRows(strings.Replace(update, "CHANGE", "-1", 1))
		}
	})
}

func TestPartitionRefusesInvalidText(t *testing.T) {
	for _, text := range []string{"", "2", "0/2", "3/2", "1/2/3", "1/65", "a/b"} {
		if err := new(workload.Partition).UnmarshalText([]byte(text)); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
