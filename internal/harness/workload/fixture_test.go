package workload_test

import (
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
	"quorate/internal/harness/workload/workloadtest"
)

const testKey = 7

type fixture struct {
	testing.TB
	database workloadtest.Database
	ledger   *workload.Ledger
}

func newFixture(t testing.TB, shipmentCount int64) *fixture {
	return newSchemaFixture(t, workload.SchemaFreight, shipmentCount)
}

func newSchemaFixture(t testing.TB, schema workload.Schema, shipmentCount int64) *fixture {
	database, ledger := workloadtest.LoadSchema(t, schema, shipmentCount)
	return &fixture{t, database, ledger}
}

func runOnEachSchema(t *testing.T, test func(*testing.T, workload.Schema)) {
	for _, schema := range []workload.Schema{workload.SchemaFreight, workload.SchemaApplication} {
		t.Run(schema.String(), func(t *testing.T) { test(t, schema) })
	}
}

// runStatements executes the operation and returns the rows of its last statement.
func (f *fixture) runStatements(operation workload.Operation) (rows []workload.Row) {
	variant := workload.Variant{Schema: f.ledger.Dataset().Schema}
	for _, statement := range variant.GetStatements(operation.Kind) {
		rows = f.runStatement(&operation, statement)
	}
	return rows
}

func (f *fixture) runStatement(operation *workload.Operation, statement workload.Statement) []workload.Row {
	var arguments []any
	for _, parameter := range statement.Parameters {
		arguments = append(arguments, string(operation.AppendParameter(nil, parameter)))
	}
	return f.queryRows(statement.SQL, arguments...)
}

func (f *fixture) queryRows(sql string, arguments ...any) []workload.Row {
	f.Helper()
	rows, err := f.database.QueryRows(f.Context(), sql, arguments...)
	require.NoError(f, err)
	return rows
}

// commitWrites commits and acknowledges writeCount writes of each kind on testKey.
func (f *fixture) commitWrites(writeCount int) {
	for range writeCount {
		for _, kind := range []workload.Kind{workload.TrackShipment, workload.BillAccount} {
			write := f.ledger.IssueOperation(kind, testKey)
			f.runStatements(write)
			write.RecordAcknowledgement()
		}
	}
}

func (f *fixture) auditDatabase() workload.Audit {
	f.Helper()
	audit, err := f.ledger.AuditDatabase(f.Context(), f.database)
	require.NoError(f, err)
	return audit
}
