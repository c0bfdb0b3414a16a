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
