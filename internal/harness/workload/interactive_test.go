package workload_test

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

// runSteps executes statements of an interactive write and checks the values that they return.
func (f *fixture) runSteps(write *workload.Operation, statements []workload.Statement) {
	for _, statement := range statements {
		if rows := f.runStatement(write, statement); statement.Step.ReturnsValue() {
			require.NoError(f, write.CheckStep(statement.Step, rows))
		}
	}
}

func (f *fixture) expectViolation(expected string) {
	f.Helper()
	if actual := strings.Join(f.auditDatabase().Violations.Examples, "\n"); !strings.Contains(actual, expected) {
		f.Errorf("violations = %q, expected %q", actual, expected)
	}
}

func TestAuditComparesReturnedIDWithStoredRow(t *testing.T) {
	f := newFixture(t, 100)
	for _, style := range []workload.WriteStyle{workload.StyleInteractive, workload.StyleReadModifyWrite} {
		for _, kind := range []workload.Kind{workload.TrackShipment, workload.BillAccount} {
			write := f.ledger.IssueOperation(kind, testKey)
			f.runSteps(&write, workload.Variant{Style: style}.GetStatements(kind))
			write.RecordAcknowledgement()
		}
	}
	if audit := f.auditDatabase(); audit.Violations.Count != 0 || audit.AcknowledgedWriteCount != 4 {
		t.Fatalf("audit = %+v, expected 4 writes and no violation", audit)
	}
	f.queryRows("UPDATE invoices SET id = 9 WHERE id = 2")
	f.expectViolation("the row has id 9, but the client received 2")
}

func TestAuditDetectsLostUpdate(t *testing.T) {
	f := newFixture(t, 100)
	statements := workload.Variant{Style: workload.StyleReadModifyWrite}.GetStatements(workload.TrackShipment)
	write := f.ledger.IssueOperation(workload.TrackShipment, testKey)
	f.runSteps(&write, statements[:2])
	f.commitWrites(1)
	f.runSteps(&write, statements[2:])
	write.RecordAcknowledgement()
	f.expectViolation("status of shipment 7 differs by -1")
}

func TestCheckStepRejectsWrongAndMissingValues(t *testing.T) {
	f := newFixture(t, 100)
	f.commitWrites(1)
	write := f.ledger.IssueOperation(workload.TrackShipment, testKey)
	for _, step := range []workload.Step{workload.StepReadWeight, workload.StepReadCounter, workload.StepInsert} {
		for _, rows := range [][]workload.Row{nil, {{[]byte("0")}}} {
			if write.CheckStep(step, rows) == nil {
				t.Errorf("step %d accepted %q", step, rows)
			}
		}
	}
}
