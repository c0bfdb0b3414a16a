package pgwire

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// conflictingNode adds 100 to t.n after each Begin.
type conflictingNode struct{ *testNode }

func (n conflictingNode) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	transaction, err := n.testNode.Begin(ctx, options)
	if err == nil {
		_, err = n.Execute(ctx, &query.Request{Statements: []query.Statement{{SQL: "UPDATE t SET n = n + 100"}}}, &query.Collector{})
	}
	return transaction, err
}

func TestQueryThatChangesItsTimeoutDoesNotConflict(t *testing.T) {
	_, url := startServer(t, conflictingNode{newTestNode(t)}, Options{})
	connection := connectClient(t, url)
	executeSQL(t, connection, "CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (0)")
	const setTimeout = "SET LOCAL statement_timeout = '30s'"
	for sql, expected := range map[string]string{
		"SELECT n FROM t; " + setTimeout + "; UPDATE t SET n = n + 1":             "[[100]]SELECT 1;[]SET;[]UPDATE 1;",
		"SELECT n FROM t; " + setTimeout + "; UPDATE t SET n = n + 1 RETURNING n": "[[100]]SELECT 1;[]SET;[[101]]UPDATE 1;",
		"BEGIN; SET LOCAL quorate.idempotency_key = 'k'; SELECT n FROM t; " + setTimeout + "; UPDATE t SET n = n + 1; COMMIT": "" +
			"[]BEGIN;[]SET;[[100]]SELECT 1;[]SET;[]UPDATE 1;[]COMMIT;",
	} {
		executeSQL(t, connection, "UPDATE t SET n = 0")
		results, err := connection.PgConn().Exec(t.Context(), sql).ReadAll()
		actual := ""
		for _, result := range results {
			actual += fmt.Sprintf("%s%s;", result.Rows, result.CommandTag)
		}
		if err != nil || actual != expected || connection.PgConn().TxStatus() != 'I' {
			t.Fatalf("%s returned %s, %v; expected %s", sql, actual, err, expected)
		}
	}
	var batch pgx.Batch
	batch.Queue("SELECT n FROM t WHERE n > $1", 0)
	batch.Queue(setTimeout)
	batch.Queue("UPDATE t SET n = n + $1", 7)
	require.NoError(t, connection.SendBatch(t.Context(), &batch).Close())
	var actual int64
	if err := connection.QueryRow(t.Context(), "SELECT n FROM t").Scan(&actual); err != nil || actual != 208 {
		t.Errorf("n = %d, %v; expected 208", actual, err)
	}
}

const keyedChargeWithMixedTimeouts = `SET LOCAL quorate.idempotency_key = 'k'; UPDATE t SET n = n + 80;
	SET LOCAL statement_timeout = '30s'; INSERT INTO invoices DEFAULT VALUES RETURNING id`

const chargeSchema = `CREATE TABLE t (n BIGINT CHECK (n NOT IN (180, 280))); INSERT INTO t VALUES (0);
	CREATE TABLE invoices (id INTEGER PRIMARY KEY)`

// 23Q01 would make the client take the refused charge for a committed one.
func TestKeyedRetryWithMixedTimeoutsReturnsTheFirstError(t *testing.T) {
	for name, value := range map[string]int{"RetryFailsInAStatement": 100, "RetryReachesItsCommit": 1000} {
		t.Run(name, func(t *testing.T) {
			_, url := startServer(t, conflictingNode{newTestNode(t)}, Options{})
			connection := connectClient(t, url)
			executeSQL(t, connection, chargeSchema)
			for range 2 {
				requireCode(t, getStatementError(t, connection, keyedChargeWithMixedTimeouts), "23514")
				executeSQL(t, connection, fmt.Sprint("UPDATE t SET n = ", value))
			}
			requireCode(t, getStatementError(t, connection, keyedChargeWithMixedTimeouts+"; SELECT 1"), "23Q01")
		})
	}
}

func TestKeyedRetryWithMixedTimeoutsRunsOnce(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	connection := connectClient(t, url)
	executeSQL(t, connection, chargeSchema)
	executeSQL(t, connection, keyedChargeWithMixedTimeouts)
	_, violation := connection.Exec(t.Context(), keyedChargeWithMixedTimeouts)
	if violation != nil {
		requireCode(t, violation, "23Q01")
	}
	var value, invoiceCount int64
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT n, (SELECT count(*) FROM invoices) FROM t").Scan(&value, &invoiceCount))
	if value != 80 || invoiceCount != 1 {
		t.Errorf("n = %d with %d invoices, expected 80 with 1", value, invoiceCount)
	}
	require.KnownBug(t, "clients14-3", violation)
}
