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

// scanRows calls visit, serially but in no particular order, for each row of selection whose ID is
// from firstID to lastID. selection ends in WHERE or AND, and its first column is the ID.
func scanRows(ctx context.Context, database Database, selection string, columnCount int, firstID, lastID int64, visit func(Row)) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	for first := firstID; first <= lastID; first += scanPageSize {
		group.Go(func() error {
			last := min(first+scanPageSize-1, lastID)
			sql := fmt.Sprintf("%s id BETWEEN %d AND %d", selection, first, last)
			rows, err := database.Query(ctx, sql)
			if err == nil {
				err = checkShape(rows, 0, scanPageSize, columnCount)
			}
			if err != nil {
				return fmt.Errorf("query %q: %w", sql, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, row := range rows {
				if id := parseInteger(row[0]); id < first || id > last {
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
		selection := fmt.Sprintf("SELECT id, %[2]s FROM %[1]s WHERE %[2]s <> 0 AND", table, column)
		return values, scanRows(ctx, database, selection, 2, 1, rowCount, func(row Row) {
			values[parseInteger(row[0])] = parseInteger(row[1])
		})
	}
	if statuses, err = readColumn("shipments", "status", d.ShipmentCount); err == nil {
		balances, err = readColumn("accounts", "balance_cents", d.AccountCount())
	}
	return statuses, balances, err
}
