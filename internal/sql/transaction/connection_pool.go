package transaction

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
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
	// maxSchemaSearchCount is the number of idle connections in which acquire looks for a schema.
	maxSchemaSearchCount = 16
	// A retained connection needs its own copy of the schema, so only small schemas have any.
	retainedConnectionsPerProcessor, maxRetainedTableCount = 8, 128
)

// pooledConnection serves one transaction at a time, usually for one statement.
type pooledConnection struct {
	*database.Connection
	claims    *claims // They belong to the present transaction.
	digester  writer.Digester
	idleSince time.Time
	// holdsOpenPermit is set from its creation until its first transaction has attached it.
	holdsOpenPermit bool
	// isRetained says that connectionPool.retainedCount includes it.
	isRetained bool
}

// connectionPool lends connections. Their number follows the statements that run at once, and not the open
// transactions, so each stays warm and a schema change reaches only a few. It is safe for concurrent use.
type connectionPool struct {
	database *database.Database
	// openPermits is a semaphore that bounds the connections that are being opened.
	openPermits chan struct{}
	// released is unbuffered. It serves the transactions that wait for openPermits.
	released      chan *pooledConnection
	retainedCount atomic.Int64

	mutex           sync.Mutex
	idle            []*pooledConnection // The longest idle comes first.
	isTrimScheduled bool
}

func newConnectionPool(source *database.Database) *connectionPool {
	return &connectionPool{database: source, openPermits: make(chan struct{}, max(scheduler.GetProcessorCount()/4, 1)), released: make(chan *pooledConnection)}
}

// popIdle prefers a connection that has loaded schemaVersion, and otherwise takes one whose schema is the least used.
func (p *connectionPool) popIdle(schemaVersion uint64) *pooledConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return nil
	}
	index := len(p.idle) - 1
	for index > max(len(p.idle)-maxSchemaSearchCount, 0) && p.idle[index].State.SchemaVersion() != schemaVersion {
		index--
	}
	connection := p.idle[index]
	p.idle = slices.Delete(p.idle, index, index+1)
	return connection
}

// acquire returns an idle or released connection, or a new one if a permit becomes available first. A burst of
// transactions thus opens few connections. The wait does not depend on the end of any transaction. The caller
// must call finishOpening after its first attempt to attach the connection.
func (p *connectionPool) acquire(ctx context.Context, schemaVersion uint64) (*pooledConnection, error) {
	if connection := p.popIdle(schemaVersion); connection != nil {
		return connection, nil
	}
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
	connection.Connection = p.database.NewConnection(session.ModeSpeculative, checkCanceled, checkCanceled)
	connection.ReloadsSchema = true
	connection.Config.RecordsChangedRows = true
	connection.Config.ChooseRowid = func(table string, candidate, logged int64) int64 {
		return connection.claims.chooseRowid(table, candidate, logged)
	}
	return connection
}

// tryToRetain reports whether the transaction of connection may keep it between statements.
func (p *connectionPool) tryToRetain(connection *pooledConnection) bool {
	if p.database.SessionMemory.IsScarce() {
		return false
	}
	if !connection.isRetained && p.retainedCount.Load() < int64(retainedConnectionsPerProcessor*scheduler.GetProcessorCount()) &&
		connection.Session.CountTables() <= maxRetainedTableCount {
		connection.isRetained = true
		p.retainedCount.Add(1)
	}
	return connection.isRetained
}

// release takes back a detached connection.
func (p *connectionPool) release(connection *pooledConnection) {
	if connection.isRetained {
		connection.isRetained = false
		p.retainedCount.Add(-1)
	}
	connection.claims, connection.idleSince = nil, time.Now()
	if connection.Session != nil {
		connection.Session.Locker, connection.Session.IsLocked = nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.database.IsClosed() {
		connection.Close()
		return
	}
	select {
	case p.released <- connection:
	default:
		if p.database.SessionMemory.IsScarce() && len(p.idle) >= cap(p.openPermits) {
			connection.Close()
			return
		}
		p.idle = append(p.idle, connection)
		p.scheduleTrimLocked()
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
	if !p.isTrimScheduled && len(p.idle) > p.getMinIdleCount() {
		p.isTrimScheduled = true
		time.AfterFunc(trimInterval, p.trimIdleConnections)
	}
}

func (p *connectionPool) trimIdleConnections() {
	p.mutex.Lock()
	count, isScarce := 0, p.database.SessionMemory.IsScarce()
	for count < len(p.idle)-p.getMinIdleCount() && (isScarce || time.Since(p.idle[count].idleSince) > idleConnectionTimeout) {
		count++
	}
	expired := slices.Clone(p.idle[:count])
	p.idle, p.isTrimScheduled = slices.Delete(p.idle, 0, count), false
	p.scheduleTrimLocked()
	p.mutex.Unlock()
	for _, connection := range expired {
		connection.Close()
	}
}

// close closes the idle connections. The database must already be closed.
func (p *connectionPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.idle {
		connection.Close()
	}
	p.idle = nil
}
