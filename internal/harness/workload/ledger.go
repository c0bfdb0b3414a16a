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

// partitionTimestampCount leaves each source room for a billion writes.
const partitionTimestampCount = MaximumSourceCount << 30

// counter tracks a value that writes only increase: a shipment's status or an account's balance.
// Invariant on a correct database: max(acknowledged, observed) <= stored value <= issued.
type counter struct {
	initial      int64
	issued       atomic.Int64 // initial plus the increments of all writes that were sent.
	acknowledged atomic.Int64 // initial plus the increments of all acknowledged writes.
	observed     atomic.Int64 // The highest value that a completed read returned.
}

// Ledger records what clients sent and were told, and checks the database against that record. It
// assumes that nothing else writes to the keys of its partition. It is safe for concurrent use.
type Ledger struct {
	dataset           Dataset
	idempotencyPrefix string
	// firstTimestamp exceeds the timestamp of every event that existed when the ledger was opened.
	// Write n of source s has timestamp firstTimestamp + n*MaximumSourceCount + s.
	firstTimestamp int64
	// tables describes the shipments and then the accounts. initialRows has what earlier runs added for each.
	tables      [2]counterTable
	initialRows [2]addedRows
	// shipments and accounts are indexed by key.
	shipments, accounts []counter
	writes              [MaximumSourceCount]writeLog
}

// OpenLedger is OpenPartitionLedger for the only client.
func OpenLedger(ctx context.Context, database Database, dataset Dataset) (*Ledger, error) {
	return OpenPartitionLedger(ctx, database, dataset, Partition{})
}

// OpenPartitionLedger derives the counters of a loaded database from the rows that earlier runs have added.
// No client may write meanwhile.
func OpenPartitionLedger(ctx context.Context, database Database, dataset Dataset, partition Partition) (_ *Ledger, err error) {
	if int64(partition.Count()) > dataset.AccountCount() {
		return nil, fmt.Errorf("%d clients cannot share %d accounts", partition.Count(), dataset.AccountCount())
	}
	ledger := &Ledger{dataset: dataset, idempotencyPrefix: rand.Text()[:8] + "-", tables: dataset.describeCounterTables(partition)}
	if ledger.initialRows, err = ledger.readAddedRows(ctx, database); err != nil {
		return nil, err
	}
	var lastTimestamp int64
	sql := fmt.Sprintf("SELECT coalesce(max(created_at), 0) FROM %s WHERE id >= %d", ledger.tables[0].childName, dataset.eventCount())
	if err := QueryIntegers(ctx, database, sql, &lastTimestamp); err != nil {
		return nil, err
	}
	// A timestamp is also the source of a unique token, so clients must not share any.
	ledger.firstTimestamp = max(lastTimestamp+1, time.Now().UnixMicro()) + partition.index*partitionTimestampCount
	for index, counters := range []*[]counter{&ledger.shipments, &ledger.accounts} {
		values, err := ledger.tables[index].deriveCounters(ctx, database, ledger.initialRows[index].lastID)
		if err != nil {
			return nil, err
		}
		*counters = newCounters(values)
	}
	return ledger, nil
}

func (l *Ledger) readAddedRows(ctx context.Context, database Database) (added [2]addedRows, err error) {
	for index := 0; index < len(added) && err == nil; index++ {
		added[index], err = l.tables[index].readAddedRows(ctx, database)
	}
	return added, err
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
