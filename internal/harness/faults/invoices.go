package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"quorate/client"
	"quorate/internal/harness/faults/history"
	"quorate/internal/platform/timeutil"
)

// The invoice workload inserts rows with unique IDs, and records each answer that says whether a row was
// stored. The rows of an epoch then show whether those answers were true.
const invoiceAttemptCount = 2

func buildInvoiceSchema() []client.Statement {
	return []client.Statement{client.NewStatement(
		"CREATE TABLE invoices (id TEXT PRIMARY KEY, epoch INTEGER NOT NULL, cents INTEGER NOT NULL CHECK (cents > 0)) STRICT, WITHOUT ROWID")}
}

// invoiceOperation is the calls of one client for one invoice.
type invoiceOperation struct {
	*worker
	epoch *epoch
	// id is the row's primary key and the idempotency key.
	id string
}

func (t *trial) generateInvoices(ctx context.Context) (err error) {
	w := t.newWorker(t.options.ClientCount + entryClientCount + receiptClientCount)
	defer w.closeSessions()
	for err == nil && !t.isStopping.Load() && timeutil.Sleep(ctx, t.options.computeCallInterval()) {
		operation := &invoiceOperation{worker: w, epoch: t.epochs.beginCall(ctx), id: "invoice-" + w.generateValue()}
		err = chooseElement(w.random, []func(context.Context) error{
			operation.retryUnderKey, operation.commitAfterFailedStatement, operation.raceCommitAndResolution,
		})(ctx)
		operation.epoch.calls.Done()
	}
	return err
}

func (o *invoiceOperation) buildInsert() client.Statement {
	return client.NewStatement("INSERT INTO invoices VALUES ($1, $2, 1)", o.id, o.epoch.FirstKey)
}

func (o *invoiceOperation) recordClaim(rowID, source string, outcome history.Outcome, err error) {
	claim := history.Claim{RowID: rowID, Call: history.Call{End: o.readClock(), Outcome: outcome, Route: source}}
	if err != nil {
		claim.Error = err.Error()
	}
	o.counters.addCount("claims/"+source+"/"+string(outcome), 1)
	o.epoch.mutex.Lock()
	defer o.epoch.mutex.Unlock()
	o.epoch.Claims = append(o.epoch.Claims, claim)
}

// retryUnderKey repeats a transaction whatever its first outcome was. The row of a committed attempt makes
// the INSERT of the next one fail, which must not be reported as "changed nothing".
func (o *invoiceOperation) retryUnderKey(ctx context.Context) error {
	route := chooseElement(o.random, []protocol{protocolPostgresInteractive, protocolLibSQL})
	key, statements := o.id, []client.Statement{{SQL: "SAVEPOINT s"}, o.buildInsert(), {SQL: "RELEASE s"}}
	if route == protocolPostgresInteractive {
		key, statements = "", []client.Statement{client.NewStatement("SELECT set_config('quorate.idempotency_key', $1, true)", o.id), o.buildInsert()}
	}
	for range invoiceAttemptCount {
		_, err := o.recordCall(ctx, o.random.Int(), route, func(ctx context.Context, target *session) error {
			_, err := target.runTransaction(ctx, route, key, statements)
			outcome := classifyKeyedAnswer(err)
			if outcome == history.Unknown {
				return convertLockTimeout(err)
			}
			o.recordClaim(o.id, "keyed-retry", outcome, err)
			if err != nil {
				return errNotCommitted
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// classifyKeyedAnswer returns what err says about all attempts under a key. A transient error describes
// only its own attempt.
func classifyKeyedAnswer(err error) history.Outcome {
	const uniqueViolation, keyAlreadyUsed = "23505", "23Q01"
	postgresError, isPostgres := errors.AsType[*pgconn.PgError](err)
	failure, isLibSQL := errors.AsType[*libSQLError](err)
	switch {
	case err == nil, isPostgres && postgresError.Code == keyAlreadyUsed:
		return history.Acknowledged
	case isPostgres && postgresError.Code == uniqueViolation, isLibSQL && failure.Code == "SQLITE_CONSTRAINT":
		return history.NotExecuted
	}
	return history.Unknown
}

// failingInsertFormats insert a valid row, with the given ID and epoch, before they violate a constraint.
var failingInsertFormats = []string{
	"INSERT INTO invoices VALUES ('%[1]s', %[2]d, 1), ('%[1]s-2', %[2]d, 1.5)",
	"INSERT OR FAIL INTO invoices VALUES ('%[1]s', %[2]d, 1), ('%[1]s-2', %[2]d, 0)",
	"INSERT INTO invoices VALUES ('%[1]s', %[2]d, 1); INSERT INTO invoices VALUES ('%[1]s-2', %[2]d, 0)",
}

// commitAfterFailedStatement handles the error of a statement or script, and commits its other statement.
func (o *invoiceOperation) commitAfterFailedStatement(ctx context.Context) error {
	const sqliteConstraint = 19
	failedID := o.id + "-failed"
	failing := client.Statement{SQL: fmt.Sprintf(chooseElement(o.random, failingInsertFormats), failedID, o.epoch.FirstKey)}
	statements := []client.Statement{failing, o.buildInsert()}
	if o.random.IntN(2) == 0 {
		slices.Reverse(statements)
	}
	call, err := o.recordCall(ctx, o.random.Int(), protocolLibSQLInteractive, func(ctx context.Context, target *session) error {
		return convertLockTimeout(target.runInteractive(ctx, protocolLibSQLInteractive, func(runStatement statementRunner) error {
			for _, statement := range statements {
				_, err := runStatement(statement)
				failure, isFound := errors.AsType[*client.Error](err)
				if statement.SQL == failing.SQL && (err == nil || isFound && failure.SQLiteCode&0xff == sqliteConstraint) {
					o.recordClaim(failedID, "failed-statement", history.NotExecuted, err)
				} else if err != nil {
					return err
				}
			}
			return nil
		}))
	})
	o.recordClaim(o.id, "commit-after-failure", call.Outcome, nil)
	return err
}

// readFinalInvoices completes sealed.FinalInvoiceIDs, and deletes the rows of earlier epochs.
func (t *trial) readFinalInvoices(ctx context.Context, sealed *epoch) error {
	values, err := t.runUntilAcknowledged(ctx, []client.Statement{
		client.NewStatement("SELECT json_group_array(id) FROM invoices WHERE epoch = $1", sealed.FirstKey),
		client.NewStatement("DELETE FROM invoices WHERE epoch < $1", sealed.FirstKey),
	})
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(values[0]), &sealed.FinalInvoiceIDs)
}
