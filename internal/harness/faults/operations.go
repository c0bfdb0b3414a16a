package faults

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"quorate/client"
	"quorate/internal/harness/faults/history"
)

// sendStatements records one transaction whose statements are known in advance.
func (w *worker) sendStatements(
	ctx context.Context, selector int, route protocol, idempotencyKey string, statements []client.Statement,
) (call history.Call, values []string, err error) {
	call, err = w.recordCall(ctx, selector, route, func(ctx context.Context, target *session) (err error) {
		values, err = target.runTransaction(ctx, route, idempotencyKey, statements)
		return err
	})
	return call, values, err
}

// accessRegister reads, writes or swaps one register.
func (w *worker) accessRegister(ctx context.Context) (err error) {
	current := w.epochs.beginCall(ctx)
	defer current.calls.Done()
	operation := history.RegisterOperation{Key: current.FirstKey + w.random.Int64N(keysPerEpoch)}
	var statements []client.Statement
	kind := w.random.IntN(4)
	isRead, isWrite := kind > 0, kind < 2
	if isRead {
		statements = append(statements, buildRead(registerTable, operation.Key))
	}
	if isWrite {
		operation.Written = w.generateValue()
		statements = append(statements, buildWrite(registerTable, operation.Key, operation.Written))
	}
	var values []string
	operation.Call, values, err = w.sendStatements(ctx, w.index, chooseElement(w.random, protocols[:]), "", statements)
	if isRead && operation.Outcome == history.Acknowledged {
		operation.Observed = &values[0]
	}
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.Registers = append(current.Registers, operation)
	return err
}

func (w *worker) accessLists(ctx context.Context) error {
	current := w.epochs.beginCall(ctx)
	defer current.calls.Done()
	transaction, err := w.sendListTransaction(ctx, chooseElement(w.random, protocols[:]), current.FirstKey, keysPerEpoch)
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.Transactions = append(current.Transactions, transaction)
	return err
}

// sendListTransaction runs a serializable transaction over up to four lists. One in 20 ends in a constraint violation.
func (w *worker) sendListTransaction(ctx context.Context, route protocol, firstKey, keyCount int64) (transaction history.Transaction, err error) {
	transaction = history.Transaction{Steps: make([]history.Step, 1+w.random.IntN(4))}
	for index := range transaction.Steps {
		transaction.Steps[index].Key = firstKey + w.random.Int64N(keyCount)
		if w.random.IntN(5) < 2 {
			transaction.Steps[index].Appended = w.generateValue()
		}
	}
	mustFail := w.random.IntN(20) == 0
	isReadOnly := !mustFail && w.random.IntN(2) == 0 && !slices.ContainsFunc(transaction.Steps, func(step history.Step) bool { return step.Appended != "" })
	transaction.Call, err = w.recordCall(ctx, w.index, route, func(ctx context.Context, target *session) error {
		if slices.Contains(interactiveProtocols, route) {
			return target.runInteractiveWithAccess(ctx, route, isReadOnly, func(runStatement statementRunner) error {
				return runInteractiveSteps(runStatement, transaction.Steps, mustFail)
			})
		}
		return runBatchedSteps(ctx, target, route, transaction.Steps, mustFail)
	})
	if mustFail && transaction.Outcome == history.Acknowledged {
		return transaction, fmt.Errorf("%w: transaction %+v violates a constraint but was acknowledged", history.ErrViolation, transaction.Call)
	} else if mustFail {
		transaction.Outcome = history.NotExecuted
	}
	return transaction, err
}

func runBatchedSteps(ctx context.Context, target *session, route protocol, steps []history.Step, mustFail bool) error {
	statements := make([]client.Statement, len(steps))
	for index, step := range steps {
		if statements[index] = buildRead(listTable, step.Key); step.Appended != "" {
			statements[index] = buildAppend(listTable, step.Key, step.Appended)
		}
	}
	if mustFail {
		statements = append(statements, statementViolatingCheck)
	}
	values, err := target.runTransaction(ctx, route, "", statements)
	for index := range steps {
		if err == nil && steps[index].Appended == "" {
			steps[index].Observed = &values[index]
		}
	}
	return err
}

// runInteractiveSteps appends in the client and writes the whole list back, so that weak isolation
// loses an update.
func runInteractiveSteps(runStatement statementRunner, steps []history.Step, mustFail bool) (err error) {
	for index, step := range steps {
		list, err := runStatement(buildRead(listTable, step.Key))
		if err == nil && step.Appended != "" {
			_, err = runStatement(buildWrite(listTable, step.Key, list+step.Appended+" "))
		}
		if err != nil {
			return err
		}
		steps[index].Observed = &list
	}
	if mustFail {
		_, err = runStatement(statementViolatingCheck)
	}
	return err
}

// sendTransfer makes one attempt, sometimes through another node or of an acknowledged transfer.
func (w *worker) sendTransfer(ctx context.Context) error {
	if w.transfer.Sequence == 0 || (!w.isTransferPending && w.random.IntN(4) > 0) {
		w.transfer = history.Transfer{
			Client: w.index, Source: w.random.IntN(history.AccountCount), Destination: w.random.IntN(history.AccountCount),
			Sequence: w.transfer.Sequence + 1, Amount: 1 + w.random.Int64N(1000),
		}
		w.transferProtocol, w.isTransferPending = chooseElement(w.random, []protocol{protocolHTTP, protocolPostgres, protocolLibSQL}), true
	} else {
		w.counters.addCount("checks/idempotent-retries", 1)
	}
	key := fmt.Sprintf("transfer-%d-%d", w.index, w.transfer.Sequence)
	selector := w.index
	if w.random.IntN(4) == 0 {
		selector = w.random.Int()
	}
	call, values, err := w.sendStatements(ctx, selector, w.transferProtocol, key, buildTransfer(w.transfer))
	if call.Outcome != history.Acknowledged {
		return err
	}
	w.isTransferPending = false
	counter, err := parseIntegers(values[:1])
	if err != nil {
		return err
	}
	return w.ledger.RecordTransfer(w.transfer, counter[0])
}

func (w *worker) auditLedger(ctx context.Context) error {
	statements := append(buildReads("counters", int64(w.index), 1), buildReads("accounts", 0, history.AccountCount)...)
	call, values, err := w.sendStatements(ctx, w.index, chooseElement(w.random, protocols[:]), "", statements)
	if call.Outcome != history.Acknowledged {
		return err
	}
	integers, err := parseIntegers(values)
	if err != nil {
		return err
	}
	return w.ledger.CheckAudit(w.index, w.isTransferPending, integers[0], integers[1:])
}

// rewritePadding adds 256 KiB/s of incompressible log, so that segments rotate and are compacted, and
// lagging nodes need snapshots. Replica verification covers its effects.
func (t *trial) rewritePadding(ctx context.Context) (err error) {
	value := make([]byte, 128<<10)
	for id := 0; err == nil && !t.isStopping.Load(); id = (id + 1) % 8 {
		rand.Read(value)
		_, err = t.runUntilAcknowledged(ctx,
			[]client.Statement{client.NewStatement("UPDATE padding SET value = $1 WHERE id = $2", value, id)})
		time.Sleep(500 * time.Millisecond)
	}
	return err
}
