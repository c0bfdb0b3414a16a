package orms

import (
	"database/sql"
	"errors"
	"sync"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"

	"quorate/internal/harness/require"
)

// addNumberedInvoice would conflict with nearly every concurrent call if FOR UPDATE did not lock.
func addNumberedInvoice(database *sql.DB) error {
	transaction, err := database.Begin()
	if err != nil {
		return err
	}
	var number int64
	err = transaction.QueryRow("SELECT last_number + 1 FROM invoice_series WHERE id = 1 FOR UPDATE").Scan(&number)
	for _, write := range []string{"INSERT INTO numbered_invoices VALUES ($1)", "UPDATE invoice_series SET last_number = $1 WHERE id = 1"} {
		if err == nil {
			_, err = transaction.Exec(write, number)
		}
	}
	if err != nil {
		return errors.Join(err, transaction.Rollback())
	}
	return transaction.Commit()
}

func testRowLocksAcrossProtocolsAndNodes(t *testing.T, balancer *loadBalancer) {
	const invoicesPerClient = 10
	var databases []*sql.DB
	for _, node := range balancer.cluster.Nodes() {
		postgres, err := sql.Open("pgx", node.PostgresURL())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, postgres.Close()) })
		databases = append(databases, openDatabase(t, node.URL()), postgres)
	}
	_, err := databases[0].Exec(`CREATE TABLE invoice_series (id INTEGER PRIMARY KEY, last_number INTEGER NOT NULL);
		CREATE TABLE numbered_invoices (number INTEGER UNIQUE); INSERT INTO invoice_series VALUES (1, 0)`)
	require.NoError(t, err)
	var clients sync.WaitGroup
	for _, database := range databases {
		clients.Go(func() {
			// An election on a busy machine also rolls back a transaction.
			const maxFailureCount = 2
			for successCount, failureCount := 0, 0; successCount < invoicesPerClient; {
				switch err := addNumberedInvoice(database); {
				case err == nil:
					successCount++
				case failureCount < maxFailureCount:
					failureCount++
				default:
					t.Errorf("%T: %v", database.Driver(), err)
					return
				}
			}
		})
	}
	clients.Wait()
	expectInteger(t, databases[0], "SELECT max(number) FROM numbered_invoices", int64(invoicesPerClient*len(databases)))
}
