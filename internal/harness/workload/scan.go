package workload

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	scanPageSize = 50_000
	// scanConcurrency keeps the disks of five nodes busy, over which a Quorate client spreads its reads.
	scanConcurrency = 32
)

// tableScan is a query that is run in ranges of IDs.
type tableScan struct {
	// selection ends in WHERE or AND. suffix follows the condition on the IDs.
	selection, suffix string
	columnCount       int
	// keySchema gives the form of the IDs. The zero value selects integers.
	keySchema Schema
}

// visitResults calls visit, serially but in no particular order, with the result for each part of ids.
func (t tableScan) visitResults(ctx context.Context, database Database, ids keyRange, visit func(part keyRange, rows []Row) error) error {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(scanConcurrency)
	for first := ids.first; first <= ids.last && ctx.Err() == nil; first += scanPageSize {
		group.Go(func() error {
			part := keyRange{first, min(first+scanPageSize-1, ids.last)}
			sql := fmt.Sprintf("%s id BETWEEN %s AND %s%s", t.selection, t.keySchema.formatKeySQL(part.first), t.keySchema.formatKeySQL(part.last), t.suffix)
			rows, err := database.Query(ctx, sql)
			if err == nil {
				err = checkShape(rows, 0, scanPageSize, t.columnCount)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				err = visit(part, rows)
			}
			if err != nil {
				return fmt.Errorf("query %q: %w", sql, err)
			}
			return nil
		})
	}
	interruption := context.Cause(ctx)
	if err := group.Wait(); err != nil {
		return err
	}
	return interruption
}

// visitRows is visitResults for a selection whose first column is the ID.
func (t tableScan) visitRows(ctx context.Context, database Database, ids keyRange, visit func(Row)) error {
	return t.visitResults(ctx, database, ids, func(part keyRange, rows []Row) error {
		for _, row := range rows {
			if !part.contains(t.keySchema.parseKey(row[0])) {
				return fmt.Errorf("it returned ID %q", row[0])
			}
			visit(row)
		}
		return nil
	})
}

// countRows returns the sum of the SQL expression countSQL over the parts of ids.
func countRows(ctx context.Context, database Database, table, countSQL string, keySchema Schema, ids keyRange) (rowCount int64, err error) {
	scan := tableScan{selection: fmt.Sprintf("SELECT %s FROM %s WHERE", countSQL, table), columnCount: 1, keySchema: keySchema}
	err = scan.visitResults(ctx, database, ids, func(_ keyRange, rows []Row) error {
		for _, row := range rows {
			rowCount += parseInteger(row[0])
		}
		return nil
	})
	return rowCount, err
}

// counterTable describes the shipments or the accounts, and the rows that their writes insert.
type counterTable struct {
	schema                    Schema
	kind                      Kind
	name, column              string
	keyCount                  int64
	childName, childKeyColumn string
	// incrementSQL is what one inserted row adds to the counter.
	incrementSQL     string
	loadedChildCount int64
	// keys are those of the ledger's partition, and loadedChildren its share of the loaded rows.
	keys, loadedChildren keyRange
}

func (d Dataset) describeCounterTables(partition Partition) (tables [2]counterTable) {
	tables = [...]counterTable{
		{kind: TrackShipment, name: "shipments", column: "status", keyCount: d.ShipmentCount,
			childName: "shipment_events", childKeyColumn: "shipment_id", incrementSQL: "1", loadedChildCount: d.eventCount()},
		{kind: BillAccount, name: "accounts", column: "balance_cents", keyCount: d.AccountCount(),
			childName: "invoices", childKeyColumn: "account_id", incrementSQL: "amount_cents", loadedChildCount: d.invoiceCount()},
	}
	for index := range tables {
		table := &tables[index]
		table.schema, table.name, table.childName = d.Schema, d.Schema.GetTableName(table.name), d.Schema.GetTableName(table.childName)
		table.keys, table.loadedChildren = partition.selectKeys(table.keyCount), partition.selectKeys(table.loadedChildCount)
	}
	return tables
}

// addedRows describes the rows that writes have inserted into one table.
type addedRows struct {
	// lastID covers all partitions, and count only the ledger's.
	lastID, count int64
}

func (t *counterTable) readAddedRows(ctx context.Context, database Database) (added addedRows, err error) {
	if err := QueryIntegers(ctx, database, "SELECT coalesce(max(id), 0) FROM "+t.childName, &added.lastID); err != nil {
		return added, err
	}
	countSQL := fmt.Sprintf("count(CASE WHEN %s BETWEEN %s AND %s THEN 1 END)", t.childKeyColumn, t.schema.formatKeySQL(t.keys.first), t.schema.formatKeySQL(t.keys.last))
	added.count, err = countRows(ctx, database, t.childName, countSQL, SchemaFreight, keyRange{t.loadedChildCount + 1, added.lastID})
	return added, err
}

// deriveCounters returns the counters that the added rows up to lastID imply, indexed by key. It reads no loaded row.
func (t *counterTable) deriveCounters(ctx context.Context, database Database, lastID int64) ([]int64, error) {
	values := make([]int64, t.keyCount+1)
	scan := tableScan{
		selection: fmt.Sprintf("SELECT %s, sum(%s) FROM %s WHERE", t.childKeyColumn, t.incrementSQL, t.childName),
		// The expression keeps SQLite from grouping by a scan of the whole index on the key.
		suffix: fmt.Sprintf(" GROUP BY %[1]s || '', %[1]s", t.childKeyColumn), columnCount: 2,
	}
	return values, scan.visitResults(ctx, database, keyRange{t.loadedChildCount + 1, lastID}, func(_ keyRange, rows []Row) error {
		for _, row := range rows {
			if key := t.schema.parseKey(row[0]); t.keys.contains(key) {
				values[key] += parseInteger(row[1])
			}
		}
		return nil
	})
}

// readCounters returns the stored counters of the partition, indexed by key.
func (t *counterTable) readCounters(ctx context.Context, database Database) ([]int64, error) {
	values := make([]int64, t.keyCount+1)
	scan := tableScan{selection: fmt.Sprintf("SELECT id, %[2]s FROM %[1]s WHERE %[2]s <> 0 AND", t.name, t.column), columnCount: 2, keySchema: t.schema}
	return values, scan.visitRows(ctx, database, t.keys, func(row Row) { values[t.schema.parseKey(row[0])] = parseInteger(row[1]) })
}

// tableSizes counts the rows of a counterTable that belong to one partition, and the stray ones that belong to none.
type tableSizes struct{ keyCount, loadedChildCount, addedChildCount, strayCount int64 }

// countLoadedRows leaves addedChildCount 0.
func (t *counterTable) countLoadedRows(ctx context.Context, database Database) (sizes tableSizes, err error) {
	if sizes.keyCount, err = countRows(ctx, database, t.name, "count(*)", t.schema, t.keys); err != nil {
		return sizes, err
	}
	if sizes.loadedChildCount, err = countRows(ctx, database, t.childName, "count(*)", SchemaFreight, t.loadedChildren); err != nil {
		return sizes, err
	}
	sql := fmt.Sprintf("SELECT (SELECT count(*) FROM %[1]s WHERE id < %[2]s) + (SELECT count(*) FROM %[1]s WHERE id > %[3]s) + "+
		"(SELECT count(*) FROM %[4]s WHERE id < 1)", t.name, t.schema.formatKeySQL(1), t.schema.formatKeySQL(t.keyCount), t.childName)
	err = QueryIntegers(ctx, database, sql, &sizes.strayCount)
	return sizes, err
}
