package faults

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

// sendAtReadCommitted implements listWorkload.send with row locks.
func (w *worker) sendAtReadCommitted(ctx context.Context, target *session, route protocol, transaction *history.LockingTransaction) error {
	if route != protocolPostgresInteractive {
		return w.sendAsOneRequest(ctx, target, route, transaction)
	}
	isReadOnly := w.random.IntN(2) == 0 && !slices.ContainsFunc(transaction.Steps, func(step history.LockingStep) bool { return step.HoldsLock })
	return target.runInteractiveWithAccess(ctx, route, isReadOnly, func(runStatement statementRunner) error {
		if !isReadOnly && target.kind.database == postgresDatabase && w.random.IntN(2) == 0 {
			if err := w.lengthenLog(runStatement); err != nil {
				return err
			}
		}
		for index := range transaction.Steps {
			time.Sleep(chooseDuration(w.random, maxStatementPause))
			if err := w.runLockingStep(runStatement, &transaction.Steps[index]); err != nil {
				return err
			}
		}
		transaction.CommitStart = w.readClock()
		return nil
	})
}

// lengthenLog makes the transaction follow other commits as a long one does. Its shorter value stays in a write set, and
// the longer one needs private pages. It leaves no row.
func (w *worker) lengthenLog(runStatement statementRunner) error {
	id := -1 - w.random.Int64N(1<<30)
	_, err := runStatement(client.NewStatement("INSERT INTO locked_lists VALUES ($1, repeat('x', $2))", id, chooseElement(w.random, []int{20000, 40000})))
	if err == nil {
		_, err = runStatement(client.NewStatement("DELETE FROM locked_lists WHERE id = $1", id))
	}
	return err
}

// sendAsOneRequest cannot observe when a lock is granted.
func (w *worker) sendAsOneRequest(ctx context.Context, target *session, route protocol, transaction *history.LockingTransaction) error {
	statements := make([]client.Statement, len(transaction.Steps))
	for index, step := range transaction.Steps {
		if statements[index] = buildRead("locked_lists", step.Key); step.Appended != "" {
			statements[index] = buildAppend("locked_lists", step.Key, step.Appended)
		}
	}
	transaction.CommitStart = w.readClock()
	values, err := target.runTransaction(ctx, route, "", statements)
	for index := range transaction.Steps {
		step := &transaction.Steps[index]
		if step.Start, step.End, step.HoldsLock = transaction.CommitStart, w.readClock(), false; err == nil && step.Appended == "" {
			step.Observed = &values[index]
		}
	}
	return err
}

func (w *worker) runLockingStep(runStatement statementRunner, step *history.LockingStep) (err error) {
	const table = "locked_lists"
	run := func(statement client.Statement) (value string) {
		if err == nil {
			value, err = runStatement(statement)
		}
		return value
	}
	if step.HoldsLock && w.random.IntN(4) == 0 { // No list may get this element.
		run(client.NewStatement("SAVEPOINT undone"))
		run(buildAppend(table, step.Key, "undone"))
		run(client.NewStatement("ROLLBACK TO SAVEPOINT undone"))
	}
	step.Start = w.readClock()
	read := buildRead(table, step.Key)
	switch {
	case step.Appended != "" && w.random.IntN(2) == 0:
		run(buildAppend(table, step.Key, step.Appended))
		step.End = w.readClock()
		return err
	case step.HoldsLock:
		run(client.NewStatement("INSERT INTO "+table+" (id, value) VALUES ($1, '') ON CONFLICT (id) DO NOTHING", step.Key))
		read.SQL += " FOR UPDATE"
	}
	list := run(read)
	if err == nil {
		step.Observed, step.End = &list, w.readClock()
	}
	if step.Appended != "" {
		run(client.NewStatement("UPDATE "+table+" SET value = $1 WHERE id = $2", list+step.Appended+" ", step.Key))
	}
	return err
}

// sendUnderAdvisoryLock implements listWorkload.send. It appends to one list in the client, without a row lock, so that
// a second holder of the advisory lock loses an element.
func (w *worker) sendUnderAdvisoryLock(ctx context.Context, target *session, route protocol, transaction *history.LockingTransaction) error {
	const table = "guarded_lists"
	transaction.Steps = slices.Clip(transaction.Steps[:1])
	step := &transaction.Steps[0]
	step.HoldsLock, step.Appended = true, cmp.Or(step.Appended, w.generateValue())
	lockAndRead := func(runStatement statementRunner, lockSQL string) (write client.Statement, err error) {
		if _, err = runStatement(client.NewStatement(lockSQL, step.Key)); err != nil {
			return write, err
		}
		step.Start = w.readClock()
		list, err := runStatement(buildRead(table, step.Key))
		if err == nil {
			step.Observed, step.End = &list, w.readClock()
			time.Sleep(chooseDuration(w.random, maxStatementPause))
		}
		return buildWrite(table, step.Key, list+step.Appended+" "), err
	}
	if w.random.IntN(2) == 0 {
		return target.runInteractive(ctx, route, func(runStatement statementRunner) error {
			write, err := lockAndRead(runStatement, "SELECT pg_advisory_xact_lock($1)")
			if err == nil {
				_, err = runStatement(write)
				transaction.CommitStart = w.readClock()
			}
			return err
		})
	}
	if err := target.connectPostgres(ctx); err != nil {
		return err
	}
	runStatement := func(statement client.Statement) (string, error) { return target.runPostgresStatement(ctx, statement) }
	defer func() {
		if _, err := runStatement(client.NewStatement("SELECT pg_advisory_unlock($1)", step.Key)); err != nil {
			target.postgres.Close(context.Background())
		}
	}()
	write, err := lockAndRead(runStatement, "SELECT pg_advisory_lock($1)")
	if err != nil {
		return errors.Join(errNotCommitted, err)
	}
	transaction.CommitStart = w.readClock()
	_, err = runStatement(write)
	return err
}
