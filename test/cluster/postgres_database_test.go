package cluster_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

const billingSchema = `CREATE SCHEMA billing;
CREATE TYPE billing.state AS ENUM ('open', 'paid');
CREATE TABLE billing.customer (id int PRIMARY KEY, name text NOT NULL);
CREATE TABLE billing.invoice (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, customer_id int NOT NULL REFERENCES billing.customer,
	amount numeric(12,2) CHECK (amount > 0), state billing.state DEFAULT 'open', tags text[] DEFAULT '{new}', created timestamptz DEFAULT now());
CREATE INDEX ON billing.invoice (amount, tags) WHERE state IN ('open');
CREATE VIEW billing.total AS SELECT name, sum(amount) AS amount FROM billing.invoice JOIN billing.customer c ON c.id = customer_id GROUP BY name`

func (f fixture) connectToPostgres(node *localcluster.Node) *pgx.Conn {
	f.t.Helper()
	connection, err := pgx.Connect(f.ctx, strings.Replace(node.PostgresURL(), "/quorate?", "/postgres?", 1))
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close(f.ctx) })
	return connection
}

// invoiceLedger is what the clients were told.
type invoiceLedger struct {
	mutex sync.Mutex
	// isCommitted has an element for each value of the sequence that a client has received.
	isCommitted    map[int64]bool
	committedCount atomic.Int64
}

func (l *invoiceLedger) recordValue(id int64, isCommitted bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isRepeated := l.isCommitted[id]; isRepeated {
		return fmt.Errorf("the sequence has repeated the value %d", id)
	}
	if l.isCommitted[id] = isCommitted; isCommitted {
		l.committedCount.Add(1)
	}
	return nil
}

// insertInvoice inserts alone in mode 0, in a transaction in mode 1, and in one that it rolls back in mode 2.
func (f fixture) insertInvoice(connection *pgx.Conn, mode int, ledger *invoiceLedger) (err error) {
	var id int64
	if mode > 0 {
		_, err = connection.Exec(f.ctx, "BEGIN")
	}
	if err == nil {
		err = connection.QueryRow(f.ctx, "INSERT INTO billing.invoice (customer_id, amount) VALUES (1, $1) RETURNING id", "1.25").Scan(&id)
	}
	if err == nil && mode > 0 {
		_, err = connection.Exec(f.ctx, [...]string{1: "COMMIT", 2: "ROLLBACK"}[mode])
	}
	if err != nil {
		return fmt.Errorf("insert in mode %d: %w", mode, err)
	}
	return ledger.recordValue(id, mode < 2)
}

func (f fixture) expectLedger(connection *pgx.Conn, ledger *invoiceLedger) {
	f.t.Helper()
	rows, _ := connection.Query(f.ctx, "SELECT id FROM billing.invoice")
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	require.NoError(f.t, err)
	for _, id := range ids {
		if !ledger.isCommitted[id] {
			f.t.Fatalf("invoice %d was never acknowledged", id)
		}
	}
	var total float64
	require.NoError(f.t, connection.QueryRow(f.ctx, "SELECT amount FROM billing.total WHERE name = 'Acme'").Scan(&total))
	if expected := ledger.committedCount.Load(); int64(len(ids)) != expected || total != 1.25*float64(expected) {
		f.t.Fatalf("%d invoices with the total %v, expected %d", len(ids), total, expected)
	}
}

func TestPostgresDatabaseSurvivesLeaderWipesAndARestore(t *testing.T) {
	const wipeCount, clientCount, insertsPerPhase = 2, 6, 100
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3})
	ledger := &invoiceLedger{isCommitted: map[int64]bool{}}
	setup := f.connectToPostgres(f.Nodes()[0])
	_, err := setup.Exec(f.ctx, billingSchema)
	require.NoError(t, err)
	_, err = setup.CopyFrom(f.ctx, pgx.Identifier{"billing", "customer"}, []string{"id", "name"}, pgx.CopyFromRows([][]any{{1, "Acme"}}))
	require.NoError(t, err)

	for range wipeCount {
		leader, followers, err := f.FindVoters(f.ctx)
		require.NoError(t, err)
		var clients errgroup.Group
		var isStopping atomic.Bool
		for client := range clientCount {
			connection := f.connectToPostgres(followers[client%len(followers)])
			clients.Go(func() (err error) {
				for err == nil && !isStopping.Load() {
					err = f.insertInvoice(connection, client%3, ledger)
				}
				isStopping.Store(true)
				return err
			})
		}
		waitForInserts := func() {
			target := ledger.committedCount.Load() + insertsPerPhase
			require.WaitUntil(t, clustertest.Timeout, "clients insert", func() bool { return isStopping.Load() || ledger.committedCount.Load() >= target })
		}
		waitForInserts()
		leader.Kill()
		require.NoError(t, leader.Wipe())
		waitForInserts()
		isStopping.Store(true)
		require.NoError(t, clients.Wait())
		f.startNodes(leader)
		require.NoError(t, f.WaitForFullStrength(f.ctx))
		f.expectLedger(f.connectToPostgres(leader), ledger)
	}

	backupPath := filepath.Join(t.TempDir(), "backup.sqlite")
	f.runAdministration("backup", backupPath)
	restored := startEmptyFixture(t, localcluster.Options{NodeCount: 1})
	restored.runAdministration("restore", backupPath)
	connection := restored.connectToPostgres(restored.Nodes()[0])
	for mode := range 3 {
		require.NoError(t, restored.insertInvoice(connection, mode, ledger))
	}
	restored.expectLedger(connection, ledger)
}
