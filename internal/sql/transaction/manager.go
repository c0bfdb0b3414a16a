package transaction

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/job"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/writer"
)

// Options configures NewManager. A zero field selects its default.
type Options struct {
	// MaxCount limits the open transactions. The default is 16,384.
	MaxCount int
	// IdleTimeout ends a transaction that is not used. The default is 1 minute.
	IdleTimeout time.Duration
	// AvoidsWriteSets makes every transaction use private pages from its start. Tests compare the two.
	AvoidsWriteSets bool
}

// Manager tracks the open transactions and recycles their connections. It is safe for concurrent use.
type Manager struct {
	// WaitForOrigins, if set before the writer starts, returns once the transactions from origins have resumed
	// on this node, or after a timeout. Until then no other transaction or write can lock or change a row.
	WaitForOrigins func(ctx context.Context, origins []string)

	// ReplayedStatementCount counts the logged statements that transactions have repeated on their private copies.
	ReplayedStatementCount atomic.Int64
	// PageSwitchCount counts the transactions that have replayed their logs because a statement could not use the write set.
	PageSwitchCount atomic.Int64

	database  *database.Database
	writer    *writer.Writer
	jobs      *job.Manager
	options   Options
	predictor lockPredictor
	epoch     atomic.Pointer[epoch]
	// keptLocks maps the rowid.WriteID of an ended transaction to its keptLocks. See keptLockDuration.
	keptLocks   sync.Map
	connections *connectionPool
	admission   admissionQueue

	mutex      sync.Mutex
	open       map[rowid.WriteID]*Transaction
	kept       map[rowid.WriteID]*keptRowids
	contention contentionLimit
}

// NewManager returns a Manager whose transactions read source and commit through destination.
func NewManager(source *database.Database, destination *writer.Writer, jobs *job.Manager, options Options) *Manager {
	options.MaxCount = cmp.Or(options.MaxCount, 16384)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, time.Minute)
	m := &Manager{
		database: source, writer: destination, jobs: jobs, options: options,
		open: map[rowid.WriteID]*Transaction{}, kept: map[rowid.WriteID]*keptRowids{},
		connections: newConnectionPool(source),
	}
	m.admission = admissionQueue{countFreeSlots: countFreeWorkerSlots, countLockSlots: m.countLockSlots}
	m.writer.SetEpochObserver(m.startEpoch)
	return m
}

// NewIdleError returns the failure of a transaction that has exceeded Options.IdleTimeout.
func (m *Manager) NewIdleError() error {
	return query.NewError(query.ClassConflict, "the transaction was rolled back after being idle for %v", m.options.IdleTimeout)
}

// add registers t.
func (m *Manager) add(t *Transaction) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.database.IsClosed() {
		return database.ErrClosed
	}
	if len(m.open) >= m.options.MaxCount {
		return query.NewError(query.ClassOverloaded, "too many open transactions, the limit is %d", m.options.MaxCount)
	}
	if m.open[t.id] != nil { // Two attempts to resume it have overlapped.
		return errSuspended
	}
	m.open[t.id] = t
	return nil
}

func (m *Manager) remove(t *Transaction) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.open, t.id)
}

// Close ends every transaction. The database must already be closed.
func (m *Manager) Close() {
	m.mutex.Lock()
	open := slices.Collect(maps.Values(m.open))
	m.mutex.Unlock()
	for _, t := range open {
		t.abort(database.ErrClosed)
	}
	m.connections.close()
}
