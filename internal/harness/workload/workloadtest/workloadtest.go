// Package workloadtest provides an in-memory freight database for tests of the checks and the generator.
package workloadtest

import (
	"context"
	"database/sql"
	"errors"
	"testing"

	"github.com/ncruces/go-sqlite3/driver"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

// Database implements workload.Database on one SQLite connection.
type Database struct{ *sql.DB }

// Load returns a database with shipmentCount shipments, and its ledger.
func Load(t testing.TB, shipmentCount int64) (Database, *workload.Ledger) {
	t.Helper()
	return LoadSchema(t, workload.SchemaFreight, shipmentCount)
}

// LoadSchema is Load for any schema.
func LoadSchema(t testing.TB, schema workload.Schema, shipmentCount int64) (Database, *workload.Ledger) {
	t.Helper()
	pool, err := driver.Open(":memory:")
	require.NoError(t, err)
	pool.SetMaxOpenConns(1)
	t.Cleanup(func() { pool.Close() })
	database := Database{pool}
	return database, database.OpenLedger(t, workload.Dataset{ShipmentCount: shipmentCount, Seed: 12345, Schema: schema})
}

// OpenLedger loads dataset unless the database has data, and returns a new ledger.
func (d Database) OpenLedger(t testing.TB, dataset workload.Dataset) *workload.Ledger {
	t.Helper()
	dataset, err := workload.Load(t.Context(), d, dataset, func(int64) {})
	require.NoError(t, err)
	ledger, err := workload.OpenLedger(t.Context(), d, dataset)
	require.NoError(t, err)
	return ledger
}

// Dialect returns workload.DialectSQLite.
func (Database) Dialect() workload.Dialect { return workload.DialectSQLite }

// Execute runs one or more statements.
func (d Database) Execute(ctx context.Context, sql string) error {
	_, err := d.ExecContext(ctx, sql)
	return err
}

// Query returns the rows of a statement without parameters.
func (d Database) Query(ctx context.Context, sql string) ([]workload.Row, error) {
	return d.QueryRows(ctx, sql)
}

// QueryRows returns the rows of a statement.
func (d Database) QueryRows(ctx context.Context, sql string, arguments ...any) (rows []workload.Row, err error) {
	cursor, err := d.QueryContext(ctx, sql, arguments...)
	if err != nil {
		return nil, err
	}
	defer cursor.Close()
	columns, err := cursor.Columns()
	for err == nil && cursor.Next() {
		row, destinations := make(workload.Row, len(columns)), make([]any, len(columns))
		for index := range row {
			destinations[index] = &row[index]
		}
		rows, err = append(rows, row), cursor.Scan(destinations...)
	}
	return rows, errors.Join(err, cursor.Err())
}
