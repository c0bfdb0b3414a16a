package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/timeutil"
)

const (
	auditAttemptCount                            = 5
	lateWritePollInterval, maxLateWritePollCount = time.Second, 30
)

// Audit is the comparison of the final state of the database with the ledger.
type Audit struct {
	AcknowledgedWriteCount int64 `json:"acknowledged_writes"`
	// UnknownWriteCount is the number of writes whose outcome the client never learned.
	UnknownWriteCount int64 `json:"unknown_writes"`
	// InvoicedCents is the total of the new invoices. BilledCents is the growth of all balances.
	InvoicedCents int64 `json:"invoiced_cents"`
	BilledCents   int64 `json:"billed_cents"`
	// Violations are lost, duplicated, partial and altered writes, and writes that were never
	// sent or were refused.
	Violations Findings `json:"violations"`
}

// auditor holds the state of one attempt of AuditDatabase.
type auditor struct {
	Audit
	ledger *Ledger
	// statuses and balances start as the stored counters. Each inserted row's increment is
	// subtracted, which must leave the initial counters.
	statuses, balances []int64
	isStored           [MaximumSourceCount][]bool
}

// AuditDatabase checks that the database holds every acknowledged write exactly once, and that each
// status and balance equals the sum of its events or invoices. No source may be in use. A write
// that timed out can commit during the audit, which then starts again.
func (l *Ledger) AuditDatabase(ctx context.Context, database Database) (Audit, error) {
	before, err := l.readAddedRows(ctx, database)
	if err != nil {
		return Audit{}, err
	}
	for range auditAttemptCount {
		attempt := &auditor{ledger: l}
		if err := attempt.compareTables(ctx, database, before); err != nil {
			return Audit{}, err
		}
		after, err := l.readAddedRows(ctx, database)
		if err != nil || hasEqualCounts(after, before) {
			return attempt.Audit, err
		}
		if before, err = l.waitForLateWrites(ctx, database, after); err != nil {
			return Audit{}, err
		}
	}
	return Audit{}, fmt.Errorf("the freight tables changed during each of %d audits", auditAttemptCount)
}

// waitForLateWrites returns the added rows once they have stopped changing, or after maxLateWritePollCount polls.
// An overloaded PostgreSQL works off the writes of closed connections for many seconds.
func (l *Ledger) waitForLateWrites(ctx context.Context, database Database, previous [2]addedRows) ([2]addedRows, error) {
	for range maxLateWritePollCount {
		timeutil.Sleep(ctx, lateWritePollInterval) // The query reports a canceled ctx.
		current, err := l.readAddedRows(ctx, database)
		if err != nil || hasEqualCounts(current, previous) {
			return current, err
		}
		previous = current
	}
	return previous, nil
}

func hasEqualCounts(a, b [2]addedRows) bool {
	return a[0].count == b[0].count && a[1].count == b[1].count
}

func (a *auditor) compareTables(ctx context.Context, database Database, added [2]addedRows) (err error) {
	ledger := a.ledger
	if a.statuses, err = ledger.tables[0].readCounters(ctx, database); err != nil {
		return err
	}
	if a.balances, err = ledger.tables[1].readCounters(ctx, database); err != nil {
		return err
	}
	for key, balance := range a.balances {
		a.BilledCents += balance - ledger.accounts[key].initial
	}
	for index := range a.isStored {
		a.isStored[index] = make([]bool, ledger.writes[index].length.Load())
	}
	var sizeErrors []error
	for index := range ledger.tables {
		table, initial := &ledger.tables[index], ledger.initialRows[index]
		newCount, err := a.scanInsertedRows(ctx, database, table, keyRange{initial.lastID + 1, added[index].lastID})
		if err != nil {
			return err
		}
		actual, err := table.countLoadedRows(ctx, database)
		if err != nil {
			return err
		}
		actual.addedChildCount = added[index].count
		if expected := (tableSizes{table.keys.countKeys(), table.loadedChildren.countKeys(), initial.count + newCount, 0}); actual != expected {
			sizeErrors = append(sizeErrors, fmt.Errorf("table sizes of %s and %s are %+v, expected %+v", table.name, table.childName, actual, expected))
		}
	}
	a.compareOutcomes()
	a.compareCounters("status of shipment", a.statuses, ledger.shipments)
	a.compareCounters("balance of account", a.balances, ledger.accounts)
	for _, err := range sizeErrors {
		a.Violations.AddError(err)
	}
	return nil
}

// scanInsertedRows checks the rows with the given IDs, except those of other partitions, and returns their number.
func (a *auditor) scanInsertedRows(ctx context.Context, database Database, table *counterTable, ids keyRange) (rowCount int64, err error) {
	scan := tableScan{selection: "SELECT * FROM " + table.childName + " WHERE", columnCount: table.schema.getColumnCounts().insertedRow}
	err = scan.visitRows(ctx, database, ids, func(row Row) {
		if key := table.schema.parseKey(row[1]); !table.keys.contains(key) && (keyRange{1, table.keyCount}).contains(key) {
			return
		}
		rowCount++
		if err := a.checkInsertedRow(table.kind, row); err != nil {
			a.Violations.AddError(fmt.Errorf("row %s of %s: %w", row, table.childName, err))
		}
	})
	return rowCount, err
}

func (a *auditor) checkInsertedRow(kind Kind, row Row) error {
	dataset := a.ledger.dataset
	write := Operation{Kind: kind, key: dataset.Schema.parseKey(row[1]), timestamp: parseInteger(row[4]), ledger: a.ledger}
	record := a.ledger.findWrite(kind, write.key, write.timestamp)
	if record == nil {
		return errors.New("no such write was sent")
	}
	offset := write.timestamp - a.ledger.firstTimestamp
	isStored := &a.isStored[offset%MaximumSourceCount][offset/MaximumSourceCount]
	if *isStored {
		return errors.New("duplicated write")
	}
	*isStored = true
	if record.returnedID != 0 && record.returnedID != parseInteger(row[0]) {
		a.Violations.AddError(fmt.Errorf("%s %d: the row has id %s, but the client received %d",
			kind, write.key, row[0], record.returnedID))
	}
	if kind == TrackShipment {
		a.statuses[write.key]--
		return write.checkEvent(row)
	}
	shipmentID, amountCents := dataset.computeInvoice(write.key, write.timestamp)
	a.balances[write.key] -= amountCents
	a.InvoicedCents += parseInteger(row[3])
	return cmp.Or(dataset.Schema.checkKey("shipment_id", row[2], shipmentID), checkInteger("amount_cents", row[3], amountCents),
		dataset.checkToken(row, dataset.invoiceCount()))
}

func (a *auditor) compareOutcomes() {
	for sourceIndex := range a.isStored {
		for writeIndex, isStored := range a.isStored[sourceIndex] {
			record := a.ledger.writes[sourceIndex].getRecord(int64(writeIndex))
			timestamp := a.ledger.computeTimestamp(sourceIndex, int64(writeIndex))
			switch {
			case record.ceiling.Load() != 0:
				a.AcknowledgedWriteCount++
				if !isStored {
					a.Violations.AddError(fmt.Errorf("lost write: %s %d with timestamp %d was acknowledged",
						record.kind, record.key, timestamp))
				}
			case !record.isRefused:
				a.UnknownWriteCount++
			case isStored:
				a.Violations.AddError(fmt.Errorf("refused write is stored: %s %d with timestamp %d", record.kind, record.key, timestamp))
			}
		}
	}
}

func (a *auditor) compareCounters(name string, remainders []int64, counters []counter) {
	for key, remainder := range remainders {
		if difference := remainder - counters[key].initial; difference != 0 {
			a.Violations.AddError(fmt.Errorf("partial write: %s %d differs by %d from the sum of its inserted rows", name, key, difference))
		}
	}
}
