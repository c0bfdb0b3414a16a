package secure_test

import (
	"context"
	"database/sql"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	_ "github.com/ncruces/go-sqlite3/driver"
	"golang.org/x/sync/errgroup"

	"quorate/client"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const (
	ledgerScript = `BEGIN;
		CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance INTEGER NOT NULL, scan BLOB);
		CREATE TABLE invoices(id INTEGER PRIMARY KEY, account INTEGER REFERENCES accounts, amount INTEGER);
		CREATE INDEX invoices_by_account ON invoices(account);
		CREATE TRIGGER charge AFTER INSERT ON invoices BEGIN
			UPDATE accounts SET balance = balance + new.amount WHERE id = new.account;
		END;
		WITH RECURSIVE n(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n LIMIT 2000)
			INSERT INTO accounts SELECT id, 0, randomblob(2000) FROM n;
		COMMIT;`
	insertInvoice = "INSERT INTO invoices(account, amount) VALUES (?1 % 2000, ?1)"
	// selectAllRows returns every row of both tables as one value that needs no quoting in CSV.
	selectAllRows = `SELECT (SELECT group_concat(id || ':' || balance || ':' || hex(scan), ' ') FROM accounts) || '/' ||
		(SELECT group_concat(id || ':' || account || ':' || amount, ' ') FROM invoices) AS content`
)

// backUpUnderLoad returns the number of invoices that were acknowledged before the backup began.
func backUpUnderLoad(t *testing.T, runner commandRunner, path string) int64 {
	var acknowledgedCount atomic.Int64
	var isStopped atomic.Bool
	database := clustertest.NewClient(t, runner.cluster)
	writers, ctx := errgroup.WithContext(clustertest.NewContext(t))
	for writer := range 4 {
		writers.Go(func() error {
			for amount := writer + 1; !isStopped.Load(); amount += 617 {
				if _, err := database.ExecuteTransaction(ctx, client.NewStatement(insertInvoice, amount)); err != nil {
					return err
				}
				acknowledgedCount.Add(1)
			}
			return nil
		})
	}
	for ; acknowledgedCount.Load() < 200; time.Sleep(10 * time.Millisecond) {
		require.NoError(t, context.Cause(ctx))
	}
	countBeforeBackup := acknowledgedCount.Load()
	runner.expectSuccess("Saved", "backup", path)
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	return countBeforeBackup
}

// checkBackup opens the file with unmodified SQLite and returns the result of selectAllRows.
func checkBackup(t *testing.T, path string, minInvoiceCount int64) (content string) {
	database, err := sql.Open("sqlite3", path)
	require.NoError(t, err)
	defer database.Close()
	var integrity string
	var invoiceCount, imbalance int64
	require.NoError(t, database.QueryRow(fmt.Sprintf(`SELECT (SELECT * FROM pragma_integrity_check), count(*),
		sum(amount) - (SELECT sum(balance) FROM accounts), (%s) FROM invoices`, selectAllRows)).Scan(&integrity,
		&invoiceCount, &imbalance, &content))
	if integrity != "ok" || invoiceCount < minInvoiceCount || imbalance != 0 {
		t.Fatalf("backup has integrity %q, %d invoices and imbalance %d, expected ok, at least %d and 0",
			integrity, invoiceCount, imbalance, minInvoiceCount)
	}
	return content
}

func TestSecuredClusterIsBackedUpUnderLoadDestroyedAndRestored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger.db")
	original := startSecureCluster(t, 5)
	original.expectSuccess("", "sql", ledgerScript)
	expected := checkBackup(t, path, backUpUnderLoad(t, original, path))
	require.NoError(t, original.cluster.Close())

	replacement := startSecureCluster(t, 5)
	replacement.expectFailure("--overwrite", "backup", path)
	replacement.expectSuccess("Restored", "restore", path)
	replacement.expectSuccess("", "sql", "DELETE FROM invoices")
	replacement.expectFailure("overwrite", "restore", path)
	replacement.expectSuccess("Restored", "restore", "--overwrite", path)
	if actual := replacement.expectSuccess("", "sql", "--format=csv-raw", selectAllRows); actual != "content\n"+expected+"\n" {
		t.Errorf("restored rows (%d bytes) differ from those of the backup (%d bytes)", len(actual), len(expected))
	}
	replacement.expectSuccess("All replicas are identical", "verify")
}
