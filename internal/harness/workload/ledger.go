package workload

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"time"
)

// MaximumSourceCount is the number of sources that can issue writes concurrently.
const MaximumSourceCount = 64

// counter tracks a value that writes only increase: a shipment's status or an account's balance.
// Invariant on a correct database: max(acknowledged, observed) <= stored value <= issued.
type counter struct {
	initial      int64
	issued       atomic.Int64 // initial plus the increments of all writes that were sent.
	acknowledged atomic.Int64 // initial plus the increments of all acknowledged writes.
	observed     atomic.Int64 // The highest value that a completed read returned.
}

// Ledger records what clients sent and were told, and checks the database against that record. It
// assumes that nothing else writes to the freight tables. It is safe for concurrent use.
type Ledger struct {
	dataset           Dataset
	idempotencyPrefix string
	// firstTimestamp exceeds the timestamp of every event that existed when the ledger was opened.
	// Write n of source s has timestamp firstTimestamp + n*MaximumSourceCount + s.
	firstTimestamp int64
	initialExtent  extent
	// shipments and accounts are indexed by key.
	shipments, accounts []counter
	writes              [MaximumSourceCount]writeLog
}

// extent holds the size of each table, and the highest ID of those that writes insert into.
type extent struct {
	shipmentCount, accountCount, eventCount, invoiceCount int64
	lastEventID, lastInvoiceID                            int64
}

func (d Dataset) readExtent(ctx context.Context, database Database) (e extent, err error) {
	sql := fmt.Sprintf(`SELECT (SELECT count(*) FROM %[1]s), (SELECT count(*) FROM %[2]s), `+
		`(SELECT count(*) FROM %[3]s), (SELECT count(*) FROM %[4]s), `+
		`(SELECT coalesce(max(id), 0) FROM %[3]s), (SELECT coalesce(max(id), 0) FROM %[4]s)`,
		d.Schema.GetTableName("shipments"), d.Schema.GetTableName("accounts"),
		d.Schema.GetTableName("shipment_events"), d.Schema.GetTableName("invoices"))
	err = QueryIntegers(ctx, database, sql,
		&e.shipmentCount, &e.accountCount, &e.eventCount, &e.invoiceCount, &e.lastEventID, &e.lastInvoiceID)
	return e, err
}

// OpenLedger reads the current counters of a loaded database, which earlier runs may have changed.
func OpenLedger(ctx context.Context, database Database, dataset Dataset) (*Ledger, error) {
	ledger := &Ledger{dataset: dataset, idempotencyPrefix: rand.Text()[:8] + "-"}
	var err error
	if ledger.initialExtent, err = dataset.readExtent(ctx, database); err != nil {
		return nil, err
	}
	var lastTimestamp int64
	sql := fmt.Sprintf("SELECT coalesce(max(created_at), 0) FROM %s WHERE id >= %d",
		dataset.Schema.GetTableName("shipment_events"), dataset.eventCount())
	if err := QueryIntegers(ctx, database, sql, &lastTimestamp); err != nil {
		return nil, err
	}
	ledger.firstTimestamp = max(lastTimestamp+1, time.Now().UnixMicro())
	statuses, balances, err := dataset.readCounters(ctx, database)
	if err != nil {
		return nil, err
	}
	ledger.shipments, ledger.accounts = newCounters(statuses), newCounters(balances)
	return ledger, nil
}

func newCounters(values []int64) []counter {
	counters := make([]counter, len(values))
	for key, value := range values {
		counters[key].initial = value
		counters[key].issued.Store(value)
		counters[key].acknowledged.Store(value)
	}
	return counters
}

// Dataset returns the dataset that the ledger checks.
func (l *Ledger) Dataset() Dataset { return l.dataset }

func (l *Ledger) issueOperation(sourceIndex int, kind Kind, key int64) Operation {
	operation := Operation{Kind: kind, key: key, ledger: l}
	counter := operation.getCounter()
	if kind.IsWrite() {
		operation.timestamp = l.computeTimestamp(sourceIndex, l.writes[sourceIndex].appendRecord(kind, key))
		counter.issued.Add(operation.getIncrement())
	}
	operation.floor = max(counter.acknowledged.Load(), counter.observed.Load())
	return operation
}

func (l *Ledger) computeTimestamp(sourceIndex int, writeIndex int64) int64 {
	return l.firstTimestamp + writeIndex*MaximumSourceCount + int64(sourceIndex)
}

// findWrite returns the record of the write with the given kind, key and timestamp, or nil.
func (l *Ledger) findWrite(kind Kind, key, timestamp int64) *writeRecord {
	offset := timestamp - l.firstTimestamp
	if offset < 0 {
		return nil
	}
	log, index := &l.writes[offset%MaximumSourceCount], offset/MaximumSourceCount
	if index >= log.length.Load() {
		return nil
	}
	if record := log.getRecord(index); record.kind == kind && int64(record.key) == key {
		return record
	}
	return nil
}

func (o *Operation) getCounter() *counter {
	if o.Kind.UsesAccount() {
		return &o.ledger.accounts[o.key]
	}
	return &o.ledger.shipments[o.key]
}

// RecordAcknowledgement records that the write committed. The database must then hold it once.
func (o *Operation) RecordAcknowledgement() {
	counter := o.getCounter()
	record := o.ledger.findWrite(o.Kind, o.key, o.timestamp)
	record.returnedID = o.returnedID
	record.ceiling.Store(counter.issued.Load())
	counter.acknowledged.Add(o.getIncrement())
}

// RecordRefusal records that no attempt of the write was executed. The database must not hold it.
// A write with neither record has an unknown outcome, and the database may hold it at most once.
func (o *Operation) RecordRefusal() {
	o.ledger.findWrite(o.Kind, o.key, o.timestamp).isRefused = true
}
