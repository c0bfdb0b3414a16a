// Package transaction runs interactive transactions on private copies of a database's versions.
package transaction

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/job"
	"quorate/internal/sql/rowid"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// Opening a connection costs as much as several transactions, and the number of open transactions varies
// with each batch of commits. Idle connections are therefore closed by age, not by count.
const (
	minIdleConnections    = 32
	idleConnectionTimeout = 10 * time.Second
	trimInterval          = time.Second
)

// Options configures NewManager. A zero field selects its default.
type Options struct {
	// MaxCount limits the open transactions. The default is 2,048.
	MaxCount int
	// IdleTimeout ends a transaction that is not used. The default is 1 minute.
	IdleTimeout time.Duration
}

// Manager tracks the open transactions and recycles their connections. It is safe for concurrent use.
type Manager struct {
	// WaitForOrigins, if set before the writer starts, returns once the transactions from origins have resumed
	// on this node, or after a timeout. Until then no other transaction or write can lock or change a row.
	WaitForOrigins func(ctx context.Context, origins []string)

	database  *database.Database
	writer    *writer.Writer
	jobs      *job.Manager
	options   Options
	predictor lockPredictor
	epoch     atomic.Pointer[epoch]
	// keptLocks maps the rowid.WriteID of an ended transaction to its *rowlock.Owner. See keptLockDuration.
	keptLocks sync.Map
	// openPermits is a semaphore that bounds the connections that are being opened.
	openPermits chan struct{}
	// releasedConnections is unbuffered. It serves the transactions that wait for openPermits.
	releasedConnections chan *pooledConnection

	mutex           sync.Mutex
	open            map[rowid.WriteID]*Transaction
	kept            map[rowid.WriteID]*keptRowids
	idleConnections []*pooledConnection // The longest idle comes first.
	isTrimScheduled bool
}

// pooledConnection serves one transaction at a time.
type pooledConnection struct {
	*database.Connection
	claims    *claims // They belong to the present transaction.
	digester  writer.Digester
	idleSince time.Time
	// hasPartialChanges says that the session's state is not the result of the transaction's log.
	hasPartialChanges bool
}

// NewManager returns a Manager whose transactions read source and commit through destination.
func NewManager(source *database.Database, destination *writer.Writer, jobs *job.Manager, options Options) *Manager {
	options.MaxCount = cmp.Or(options.MaxCount, 2048)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, time.Minute)
	m := &Manager{
		database: source, writer: destination, jobs: jobs, options: options,
		open: map[rowid.WriteID]*Transaction{}, kept: map[rowid.WriteID]*keptRowids{},
		openPermits: make(chan struct{}, max(scheduler.GetProcessorCount()/4, 1)), releasedConnections: make(chan *pooledConnection),
	}
	m.writer.SetEpochObserver(m.startEpoch)
	return m
}

// NewIdleError returns the failure of a transaction that has exceeded Options.IdleTimeout.
func (m *Manager) NewIdleError() error {
	return query.NewError(query.ClassConflict, "the transaction was rolled back after being idle for %v", m.options.IdleTimeout)
}

// add registers t and gives it an idle connection, if there is one.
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
	t.connection = m.popIdleConnectionLocked()
	return nil
}

func (m *Manager) popIdleConnectionLocked() (connection *pooledConnection) {
	if last := len(m.idleConnections) - 1; last >= 0 {
		connection, m.idleConnections = m.idleConnections[last], m.idleConnections[:last]
	}
	return connection
}

// waitForConnection returns a released connection, or a new one if a permit becomes available first. A burst
// of transactions thus opens few connections. The wait does not depend on the end of any transaction.
// If isNew is set, the caller must call releaseOpenPermit after the first Attach. connection is nil if ctx ends first.
func (m *Manager) waitForConnection(ctx context.Context) (connection *pooledConnection, isNew bool) {
	select {
	case <-ctx.Done():
		return nil, false
	case connection = <-m.releasedConnections:
		return connection, false
	case m.openPermits <- struct{}{}:
	}
	m.mutex.Lock()
	connection = m.popIdleConnectionLocked()
	m.mutex.Unlock()
	if connection == nil {
		return m.newConnection(), true
	}
	m.releaseOpenPermit()
	return connection, false
}

func (m *Manager) releaseOpenPermit() { <-m.openPermits }

func (m *Manager) newConnection() *pooledConnection {
	connection := &pooledConnection{}
	checkCanceled := func() *query.Error { return m.database.CheckCanceled(connection.claims.ctx) }
	connection.Connection = m.database.NewConnection(session.ModeSpeculative, checkCanceled, checkCanceled)
	connection.ReloadsSchema = true
	connection.Config.RecordsChangedRows = true
	connection.Config.ChooseRowid = func(table string, candidate, logged int64) int64 {
		return connection.claims.chooseRowid(table, candidate, logged)
	}
	return connection
}

// remove takes back the detached connection of t, if it has one.
func (m *Manager) remove(t *Transaction) {
	connection, now := t.connection, time.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.open, t.id)
	if connection == nil {
		return
	}
	t.connection, connection.claims, connection.idleSince = nil, nil, now
	connection.hasPartialChanges = false
	if m.database.IsClosed() {
		connection.Close()
		return
	}
	select {
	case m.releasedConnections <- connection:
	default:
		if m.database.SessionMemory.IsScarce() {
			connection.Close()
			return
		}
		m.idleConnections = append(m.idleConnections, connection)
		m.scheduleTrimLocked()
	}
}

// getMinIdleCount returns the number of connections that may stay idle indefinitely. A small budget lowers it.
func (m *Manager) getMinIdleCount() int {
	const budgetBytesPerConnection = 32 << 20
	if m.database.SessionMemory.IsScarce() {
		return 0
	}
	return int(min(minIdleConnections, m.database.SessionMemory.LimitBytes()/budgetBytesPerConnection))
}

func (m *Manager) scheduleTrimLocked() {
	if !m.isTrimScheduled && len(m.idleConnections) > m.getMinIdleCount() {
		m.isTrimScheduled = true
		time.AfterFunc(trimInterval, m.trimIdleConnections)
	}
}

func (m *Manager) trimIdleConnections() {
	m.mutex.Lock()
	count, isScarce := 0, m.database.SessionMemory.IsScarce()
	for count < len(m.idleConnections)-m.getMinIdleCount() && (isScarce || time.Since(m.idleConnections[count].idleSince) > idleConnectionTimeout) {
		count++
	}
	expired := slices.Clone(m.idleConnections[:count])
	m.idleConnections, m.isTrimScheduled = slices.Delete(m.idleConnections, 0, count), false
	m.scheduleTrimLocked()
	m.mutex.Unlock()
	for _, connection := range expired {
		connection.Close()
	}
}

// Close ends every transaction. The database must already be closed.
func (m *Manager) Close() {
	m.mutex.Lock()
	open, idleConnections := slices.Collect(maps.Values(m.open)), m.idleConnections
	m.idleConnections = nil
	m.mutex.Unlock()
	for _, t := range open {
		t.abort(database.ErrClosed)
	}
	for _, connection := range idleConnections {
		connection.Close()
	}
}
