package transaction

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// Opening a connection costs as much as several transactions, so idle ones are closed by age, not by count.
const (
	minIdleConnections    = 32
	idleConnectionTimeout = 10 * time.Second
	trimInterval          = time.Second
)

// pooledConnection serves one transaction at a time, usually for one statement.
type pooledConnection struct {
	*database.Connection
	claims   *claims // They belong to the present transaction.
	digester writer.Digester
	reports  database.ReportHost
	// idleSince is the monotonic time of the last release. Whoever clears isIdle owns the connection.
	idleSince atomic.Int64
	isIdle    atomic.Bool
	// isListed says that connectionPool.listed has it. connectionPool.mutex guards its changes.
	isListed bool
	// holdsOpenPermit is set from its creation until its first transaction has attached it.
	holdsOpenPermit bool
}

// connectionPool lends connections. Their number follows the statements that run at once, and not the open
// transactions, so each stays warm and a schema change reaches only a few. It is safe for concurrent use.
type connectionPool struct {
	database *database.Database
	// openPermits is a semaphore that bounds the connections that are being opened.
	openPermits chan struct{}
	// released is unbuffered. It serves the transactions that wait for openPermits.
	released chan *pooledConnection

	// recent holds hints, so that a processor gets the connection that is in its cache. They may be in use.
	recent      sync.Pool
	waiterCount atomic.Int32

	mutex           sync.Mutex
	listed          []*pooledConnection // The idle ones, and those that have been idle.
	isTrimScheduled bool
}

func newConnectionPool(source *database.Database) *connectionPool {
	return &connectionPool{database: source, openPermits: make(chan struct{}, max(scheduler.GetProcessorCount()/4, 1)), released: make(chan *pooledConnection)}
}

// popIdle prefers a connection that has loaded schemaVersion, and among those the oldest, so that the others can expire.
func (p *connectionPool) popIdle(schemaVersion uint64) *pooledConnection {
	var outdated *pooledConnection
	isSuitable := func(connection *pooledConnection) bool {
		if !connection.isIdle.Load() || !connection.isIdle.CompareAndSwap(true, false) {
			return false
		}
		if connection.State.SchemaVersion() == schemaVersion {
			return true
		}
		if outdated == nil {
			outdated = connection
		} else {
			p.makeIdle(connection)
		}
		return false
	}
	found, _ := p.recent.Get().(*pooledConnection)
	if found == nil || !isSuitable(found) {
		p.mutex.Lock()
		if index := slices.IndexFunc(p.listed, isSuitable); index >= 0 {
			found = p.listed[index]
		} else {
			found, outdated = outdated, nil
		}
		p.mutex.Unlock()
	}
	if outdated != nil {
		p.makeIdle(outdated)
	}
	return found
}

// acquire returns an idle or released connection, or a new one if a permit becomes available first. A burst of
// transactions thus opens few connections. The wait does not depend on the end of any transaction. The caller
// must call finishOpening after its first attempt to attach the connection.
func (p *connectionPool) acquire(ctx context.Context, schemaVersion uint64) (*pooledConnection, error) {
	if connection := p.popIdle(schemaVersion); connection != nil {
		return connection, nil
	}
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	select {
	case <-ctx.Done():
		return nil, database.NewCanceledError(ctx.Err())
	case connection := <-p.released:
		return connection, nil
	case p.openPermits <- struct{}{}:
	}
	if connection := p.popIdle(schemaVersion); connection != nil {
		<-p.openPermits
		return connection, nil
	}
	return p.newConnection(), nil
}

func (p *connectionPool) finishOpening(connection *pooledConnection) {
	if connection.holdsOpenPermit {
		connection.holdsOpenPermit = false
		<-p.openPermits
	}
}

func (p *connectionPool) newConnection() *pooledConnection {
	connection := &pooledConnection{holdsOpenPermit: true}
	checkCanceled := func() *query.Error { return p.database.CheckCanceled(connection.claims.ctx) }
	poll := func() *query.Error { return cmp.Or(checkCanceled(), connection.reports.CountPoll()) }
	connection.Connection = p.database.NewConnection(session.ModeSpeculative, poll, checkCanceled)
	connection.reports.Connection, connection.Config.Postgres.ReportHost = connection.Connection, &connection.reports
	connection.ReloadsSchema = true
	connection.Config.RecordsChangedRows = true
	connection.Config.ChooseRowid = func(table string, candidate, logged int64) int64 {
		return connection.claims.chooseRowid(table, candidate, logged)
	}
	return connection
}

// release takes back a detached connection.
func (p *connectionPool) release(connection *pooledConnection) {
	if connection.claims = nil; connection.Session != nil {
		connection.Session.Locker, connection.Session.IsLocked = nil, nil
	}
	if p.waiterCount.Load() > 0 {
		select {
		case p.released <- connection:
			return
		default:
		}
	}
	if !connection.isListed || p.database.SessionMemory.IsScarce() {
		p.listConnection(connection)
	}
	connection.idleSince.Store(int64(timeutil.ReadMonotonicClock()))
	p.makeIdle(connection)
	p.recent.Put(connection)
}

// listConnection closes the session of connection if memory is scarce and enough others exist.
func (p *connectionPool) listConnection(connection *pooledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !connection.isListed {
		connection.isListed, p.listed = true, append(p.listed, connection)
	}
	if p.database.SessionMemory.IsScarce() && slices.Index(p.listed, connection) >= cap(p.openPermits) {
		connection.Close()
	}
	p.scheduleTrimLocked()
}

func (p *connectionPool) makeIdle(connection *pooledConnection) {
	if connection.isIdle.Store(true); p.database.IsClosed() && connection.isIdle.CompareAndSwap(true, false) {
		connection.Close()
	}
}

// getMinIdleCount returns the number of connections that may stay idle indefinitely. A small budget lowers it.
func (p *connectionPool) getMinIdleCount() int {
	const budgetBytesPerConnection = 32 << 20
	if p.database.SessionMemory.IsScarce() {
		return 0
	}
	return int(min(minIdleConnections, p.database.SessionMemory.LimitBytes()/budgetBytesPerConnection))
}

func (p *connectionPool) scheduleTrimLocked() {
	if !p.isTrimScheduled && len(p.listed) > p.getMinIdleCount() {
		p.isTrimScheduled = true
		time.AfterFunc(trimInterval, p.trimIdleConnections)
	}
}

func (p *connectionPool) trimIdleConnections() {
	now, isScarce := timeutil.ReadMonotonicClock(), p.database.SessionMemory.IsScarce()
	p.closeIdleConnections(p.getMinIdleCount(), func(connection *pooledConnection) bool {
		return isScarce || now-time.Duration(connection.idleSince.Load()) > idleConnectionTimeout
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isTrimScheduled = false
	p.scheduleTrimLocked()
}

// closeIdleConnections leaves at least minCount connections.
func (p *connectionPool) closeIdleConnections(minCount int, isExpired func(*pooledConnection) bool) {
	var expired []*pooledConnection
	p.mutex.Lock()
	excessCount := len(p.listed) - minCount
	p.listed = slices.DeleteFunc(p.listed, func(connection *pooledConnection) bool {
		isRemoved := len(expired) < excessCount && isExpired(connection) && connection.isIdle.CompareAndSwap(true, false)
		if isRemoved {
			expired = append(expired, connection)
		}
		return isRemoved
	})
	p.mutex.Unlock()
	for _, connection := range expired {
		connection.Close()
	}
}

// close closes the idle connections. The database must already be closed.
func (p *connectionPool) close() {
	p.closeIdleConnections(0, func(*pooledConnection) bool { return true })
}
