// Package engine applies log commands to a SQLite database in a page store, and serves reads from
// the store's versions.
//
// Apply is a pure function of the commands: neither the results nor the bytes of any page depend on
// batch boundaries, caches, restarts or the node. docs/sql.md lists how each source of
// nondeterminism is closed.
package engine

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/internal/sql/idempotency"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
)

// Options configures Open. A zero field selects its default.
type Options struct {
	// TemporaryDirectory receives unlinked files for large sorts, rollback journals and restores.
	TemporaryDirectory string
	// MaxReaders limits concurrent queries; more wait. The default is 256.
	MaxReaders int
	// MaxTransactions limits open interactive transactions. The default is 2,048.
	MaxTransactions int
	// TransactionIdleTimeout ends an interactive transaction that is not used. The default is 1 minute.
	TransactionIdleTimeout time.Duration
	// SessionMemoryBytes limits the memory of all queries and transactions. The default is 4 GiB.
	SessionMemoryBytes int64
}

// replicatedLimits decide the results of commands, so they must be equal on every replica. Only
// tests use other values than defaultLimits.
type replicatedLimits struct {
	// base applies to an empty write transaction on an empty database.
	base        sqlite.Limits
	idempotency idempotency.Layout
}

const (
	commitMemoryBytes = 128 << 20
	// workPerInputByte covers a bulk load, which accesses few existing pages.
	workPerInputByte = 16
)

var defaultLimits = replicatedLimits{
	base:        sqlite.Limits{Work: 50_000_000, BulkWork: 150_000_000, WorkPerPage: 16_384, GrowthBytes: 1 << 30},
	idempotency: newIdempotencyLayout(1<<21, 128<<20),
}

// getWriteLimits returns the limits of a transaction of statements on a database of pageCount pages.
func (l *replicatedLimits) getWriteLimits(statements []query.Statement, pageCount uint32) sqlite.Limits {
	limits := l.base
	for index := range statements {
		limits.Work += workPerInputByte * int64(estimateEncodedBytes(&statements[index]))
	}
	limits.GrowthBytes, limits.ReservedMemoryBytes = l.getGrowthLimit(pageCount), commitMemoryBytes
	return limits
}

func (l *replicatedLimits) getGrowthLimit(pageCount uint32) int64 {
	return l.base.GrowthBytes + 2*int64(pageCount)*pagestore.PageSize
}

// getResidentLimits returns limits so far below getWriteLimits that a transaction within them is
// also within those, whatever the caches contained.
func (l *replicatedLimits) getResidentLimits() sqlite.Limits {
	return sqlite.Limits{Work: l.base.Work / 8, GrowthBytes: l.base.GrowthBytes / 8, ReservedMemoryBytes: commitMemoryBytes}
}

var errClosed = query.NewError(query.ClassUnavailable, "the SQL engine is closed")

// Engine is the replicated state machine. Apply, Reload and Close must not run concurrently with
// each other. All other methods are safe for concurrent use.
type Engine struct {
	store   *pagestore.Store
	options Options
	limits  replicatedLimits

	isClosed atomic.Bool
	// reloadCount invalidates the schemas that connections have cached.
	reloadCount   atomic.Uint64
	records       atomic.Pointer[recordSet]
	sessionMemory *semaphore.Weighted

	applier      *applier
	applyFailure error // The reason why applier is nil.
	prefetcher   *prefetcher
	readers      *readerPool
	transactions *transactionRegistry
	gate         *writeGate
}

// Open returns an Engine on the latest version of store. It becomes the store's only writer. It
// succeeds on a corrupt store, so that a snapshot can repair it; until then Apply fails.
func Open(store *pagestore.Store, options Options) (*Engine, error) {
	return openWithLimits(store, options, defaultLimits)
}

func openWithLimits(store *pagestore.Store, options Options, limits replicatedLimits) (*Engine, error) {
	options.MaxReaders = cmp.Or(options.MaxReaders, 256)
	options.MaxTransactions = cmp.Or(options.MaxTransactions, 2048)
	options.TransactionIdleTimeout = cmp.Or(options.TransactionIdleTimeout, time.Minute)
	e := &Engine{store: store, options: options, limits: limits, gate: newWriteGate()}
	e.sessionMemory = semaphore.NewWeighted(cmp.Or(options.SessionMemoryBytes, 4<<30))
	e.readers = newReaderPool(e)
	e.records.Store(&unreadableRecords)
	e.prefetcher = &prefetcher{engine: e}
	e.transactions = &transactionRegistry{open: map[*Transaction]struct{}{}}
	if err := e.Reload(); err != nil && !errors.Is(err, pagestore.ErrCorrupt) {
		return nil, err
	}
	return e, nil
}

// Reload discards all cached state. Call it after a snapshot was installed in the store.
func (e *Engine) Reload() error {
	e.closeApplier()
	e.reloadCount.Add(1)
	applier, err := openApplier(e)
	if err != nil {
		e.applyFailure = fmt.Errorf("load the engine state: %w", err)
		return e.applyFailure
	}
	e.applier = applier
	e.records.Store(applier.records)
	return nil
}

// GetDatabaseBytes returns the size of the database, plus that of any restore in progress.
func (e *Engine) GetDatabaseBytes() int64 {
	version := e.store.Acquire()
	defer version.Release()
	return (int64(version.PageCount(0)) + int64(version.PageCount(1))) * pagestore.PageSize
}

func (e *Engine) closeApplier() {
	if e.applier != nil {
		e.applier.close()
		e.applier = nil
	}
}

// Close interrupts the queries and transactions and waits for them. It does not close the store.
func (e *Engine) Close() {
	if e.isClosed.Swap(true) {
		return
	}
	e.closeApplier()
	e.applyFailure = errClosed
	e.prefetcher.close()
	e.transactions.close()
	e.readers.close()
}
