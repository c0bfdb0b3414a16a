package workload

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	scanPageSize    = 50_000
	scanConcurrency = 4
)

// tableScan is a query that is run in ranges of IDs.
type tableScan struct {
	// selection ends in WHERE or AND, and its first column is the ID.
	selection   string
	columnCount int
	// keySchema gives the form of the IDs. The zero value selects integers.
	keySchema Schema
}

// visitRows calls visit, serially but in no particular order, for each row whose ID is from firstID to lastID.
func (t tableScan) visitRows(ctx context.Context, database Database, firstID, lastID int64, visit func(Row)) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	for first := firstID; first <= lastID; first += scanPageSize {
		group.Go(func() error {
			last := min(first+scanPageSize-1, lastID)
			sql := fmt.Sprintf("%s id BETWEEN %s AND %s", t.selection, t.keySchema.formatKeySQL(first), t.keySchema.formatKeySQL(last))
			rows, err := database.Query(ctx, sql)
			if err == nil {
				err = checkShape(rows, 0, scanPageSize, t.columnCount)
			}
			if err != nil {
				return fmt.Errorf("query %q: %w", sql, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, row := range rows {
				if id := t.keySchema.parseKey(row[0]); id < first || id > last {
					return fmt.Errorf("query %q returned ID %q", sql, row[0])
				}
				visit(row)
			}
			return nil
		})
	}
	return group.Wait()
}

// readCounters returns each shipment's status and each account's balance, indexed by key.
func (d Dataset) readCounters(ctx context.Context, database Database) (statuses, balances []int64, err error) {
	readColumn := func(table, column string, rowCount int64) ([]int64, error) {
		values := make([]int64, rowCount+1)
		selection := fmt.Sprintf("SELECT id, %[2]s FROM %[1]s WHERE %[2]s <> 0 AND", d.Schema.GetTableName(table), column)
		return values, tableScan{selection, 2, d.Schema}.visitRows(ctx, database, 1, rowCount, func(row Row) {
			values[d.Schema.parseKey(row[0])] = parseInteger(row[1])
		})
	}
	if statuses, err = readColumn("shipments", "status", d.ShipmentCount); err == nil {
		balances, err = readColumn("accounts", "balance_cents", d.AccountCount())
	}
	return statuses, balances, err
}
