package forward

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/query"
	"quorate/internal/service"
)

func runWithTimeout(transaction service.Transaction, sql string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	return transaction.Run(ctx, &query.Statement{SQL: sql}, &query.Recorder{})
}

func TestTransactionEndsExactlyOnce(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		committed, discarded := f.beginTransaction(t), f.beginTransaction(t)
		description, err := committed.Describe(t.Context(), &query.Statement{SQL: "SELECT 1"})
		if err = errors.Join(err, runWithTimeout(committed, sqlStream), committed.Commit(t.Context(), "key")); err != nil {
			t.Fatal(err)
		}
		if description.Columns[0].Name != "SELECT 1" ||
			f.database.options != (service.TransactionOptions{ReadOnly: true, ReportsLastInsertID: true}) {
			t.Errorf("description %+v or options %+v changed in transit", description, f.database.options)
		}
		committed.Rollback()
		discarded.Rollback()
		discarded.Rollback()
		expectClass(t, "commit after rollback", discarded.Commit(t.Context(), ""), query.ClassConflict)
		synctest.Wait()
		expectCount(t, "commitCount", &f.database.commitCount, 1)
		expectCount(t, "rollbackCount", &f.database.rollbackCount, 1)
	})
}

func TestCanceledStatementReportsWhatTheLeaderDid(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		transaction := newFixture(t).beginTransaction(t)
		expectClass(t, "interrupted statement", runWithTimeout(transaction, sqlBlock), query.ClassCanceled)
		if err := runWithTimeout(transaction, sqlIgnoreCancel); err != nil {
			t.Errorf("statement that completed despite the cancellation: %v", err)
		}
		if err := transaction.Run(t.Context(), &query.Statement{SQL: sqlStream}, rowHandler(failRow)); !errors.Is(err, syscall.EPIPE) {
			t.Errorf("error %v, expected EPIPE", err)
		}
		if err := transaction.Commit(t.Context(), ""); err != nil {
			t.Errorf("commit after canceled statements: %v", err)
		}
	})
}

func TestUnansweredCancellationRollsBackAfterTheStatementEnds(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		transaction := f.beginTransaction(t)
		expectClass(t, "statement", runWithTimeout(transaction, sqlHang), query.ClassCanceled)
		expectClass(t, "commit", transaction.Commit(t.Context(), ""), query.ClassConflict)
		synctest.Wait()
		expectCount(t, "rollbackCount during the statement", &f.database.rollbackCount, 0)
		f.database.released <- struct{}{}
		synctest.Wait()
		expectCount(t, "rollbackCount", &f.database.rollbackCount, 1)
	})
}

func TestCanceledBeginAndCommitLeaveNoTransactionOpen(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		transaction := f.beginTransaction(t)
		f.database.blocksBegin = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.Begin(ctx, service.TransactionOptions{})
		expectClass(t, "begin", err, query.ClassCanceled)
		expectClass(t, "unsent commit", transaction.Commit(ctx, ""), query.ClassCanceled)
		synctest.Wait()
		expectCount(t, "rollbackCount", &f.database.rollbackCount, 2)
	})
}

func beginAndRun(f *fixture, sql string, results query.ResultWriter) (service.ResumableTransaction, error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	options := service.TransactionOptions{IsResumable: true, Isolation: service.IsolationReadCommitted, SchemaVersion: 7}
	return f.BeginAndRun(ctx, options, &query.Statement{SQL: sql}, results)
}

func TestBeginTravelsWithTheFirstStatement(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		var collector query.Collector
		transaction, err := beginAndRun(f, sqlStream, &collector)
		if err != nil || len(collector.Results[0].Rows) != streamRowCount {
			t.Fatalf("error %v, or not %d rows", err, streamRowCount)
		}
		if actual := f.database.options; actual.Isolation != service.IsolationReadCommitted || actual.SchemaVersion != 7 {
			t.Errorf("options %+v changed in transit", actual)
		}
		if err := errors.Join(runWithTimeout(transaction, "SELECT 1"), transaction.Commit(t.Context(), "")); err != nil {
			t.Fatal(err)
		}
		expectCount(t, "commitCount", &f.database.commitCount, 1)
	})
}

func TestFailedFirstStatementLeavesItsTransactionToTheCaller(t *testing.T) {
	runWithSimulatedClock(t, func(t *testing.T) {
		f := newFixture(t)
		for sql, expected := range map[string]query.Class{sqlFail: errFake.Class, sqlBlock: query.ClassCanceled} {
			transaction, err := beginAndRun(f, sql, &query.Recorder{})
			expectClass(t, sql, err, expected)
			transaction.Rollback()
		}
		transaction, err := beginAndRun(f, sqlHang, &query.Recorder{})
		if expectClass(t, sqlHang, err, query.ClassCanceled); transaction != nil {
			t.Error("an unanswered call returned a transaction")
		}
		f.database.released <- struct{}{}
		synctest.Wait()
		expectCount(t, "rollbackCount", &f.database.rollbackCount, 3)
	})
}
