package report_test

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/sqltest"
	"quorate/internal/sql/transaction"
)

const sumSQL = "SELECT count(*), sum(remainder) FROM numbers WHERE id + 0 > 0"

func beginTransaction(t *testing.T, d sqltest.PostgresDatabase, options service.TransactionOptions) *transaction.Transaction {
	opened, err := d.Leader.Begin(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(opened.Rollback)
	return opened
}

func runInTransaction(t *testing.T, opened *transaction.Transaction, d sqltest.PostgresDatabase, sql string) (string, error) {
	var collector query.Collector
	require.NoError(t, opened.Run(t.Context(), d.NewStatement(sql), &collector))
	return sqltest.FormatResult(collector.Results[0])
}

func requireSum(t *testing.T, opened *transaction.Transaction, d sqltest.PostgresDatabase, firstMode, expected string) {
	t.Helper()
	for _, mode := range []string{firstMode, "required", "auto", "never"} {
		if actual, err := runInTransaction(t, opened, selectExecutor(d, mode), sumSQL); err != nil || actual != expected {
			t.Fatalf("the sum in mode %s is %q with the error %v, expected %q", mode, actual, err, expected)
		}
	}
}

func TestReportAtReadCommittedSeesOwnWritesAndLaterCommits(t *testing.T) {
	for _, firstMode := range []string{"required", "auto"} { // The first report moves the transaction's changes to pages.
		t.Run(firstMode, func(t *testing.T) { testReadCommitted(t, firstMode) })
	}
}

func testReadCommitted(t *testing.T, firstMode string) {
	d := openDatabase(t, createNumbersSQL)
	opened := beginTransaction(t, d, service.TransactionOptions{Isolation: service.IsolationReadCommitted})
	for _, step := range []struct{ own, other, expected string }{
		{"UPDATE numbers SET remainder = 1001 WHERE id = 1", "INSERT INTO numbers VALUES (40000, 7)", "30001|1486007"},
		{"INSERT INTO numbers SELECT n, 1, repeat('x', 500) FROM generate_series(50001, 52000) n", "DELETE FROM numbers WHERE id = 99", "32000|1487908"},
		{"CREATE INDEX ON numbers (label)", "SELECT 1", "32000|1487908"},
	} {
		_, err := runInTransaction(t, opened, d, step.own)
		require.NoError(t, err)
		d.MustRun(step.other)
		requireSum(t, opened, d, firstMode, step.expected)
	}
	require.NoError(t, opened.Commit(t.Context(), ""))
	if actual := d.MustRun(sumSQL); actual != "32000|1487908" {
		t.Errorf("the sum after the commit is %s, expected that of the transaction", actual)
	}
}

func TestReportInAReadOnlyTransactionKeepsItsSnapshot(t *testing.T) {
	d := openDatabase(t, createNumbersSQL)
	opened := beginTransaction(t, d, service.TransactionOptions{ReadOnly: true})
	requireSum(t, opened, d, "required", "30000|1485000")
	d.MustRun("DELETE FROM numbers WHERE id < 500")
	requireSum(t, opened, d, "required", "30000|1485000")
}

func TestSerializableTransactionThatMayWriteStaysInSQLite(t *testing.T) {
	d := openDatabase(t, createNumbersSQL)
	_, err := runInTransaction(t, beginTransaction(t, d, service.TransactionOptions{}), selectExecutor(d, "required"), sumSQL)
	if actual, _ := errors.AsType[*query.Error](err); actual == nil || actual.Code != sqlstate.FeatureNotSupported {
		t.Errorf("the query ends with %v, expected SQLSTATE %s", err, sqlstate.FeatureNotSupported)
	}
}
