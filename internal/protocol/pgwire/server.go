// Package pgwire serves the PostgreSQL wire protocol on top of service.Node.
//
// Each connection is one task. It queues the statements of a transaction until COMMIT or Sync
// ends the transaction, and sends them as one request (queue.go, batch.go). If results are needed
// before the transaction ends, the queue runs in a service.Transaction instead (interactive.go). The state
// of the transaction is a clientsession.Session.
//
// A statement for a PostgreSQL database travels as the client wrote it (postgres_*.go). One for the database
// quorate is first translated to SQLite's dialect (translated_*.go).
package pgwire

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduler"
	"quorate/internal/protocol/drain"
	"quorate/internal/protocol/pgwire/command"
	"quorate/internal/protocol/pgwire/plan"
	"quorate/internal/security"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

// DefaultMaxConnections applies if Options.MaxConnections is 0.
const DefaultMaxConnections = 16384

// Options configure a Server. The zero value is valid.
type Options struct {
	// keepAliveInterval replaces defaultKeepAliveInterval unless it is 0.
	keepAliveInterval time.Duration
	// TLSConfig, if set, makes TLS mandatory.
	TLSConfig *tls.Config
	Logger    *slog.Logger
	Audit     *audit.Log
	Logins    *security.LoginLimiter
	// MaxConnections limits the number of authenticated connections.
	MaxConnections int
	// AdvisoryLocks, if set, serves the advisory locks of PostgreSQL databases.
	AdvisoryLocks service.AdvisoryLocks
	// Changes, if set, serves logical replication.
	Changes service.Changes
	// Notifications, if set, serves LISTEN. Without TemporarySchemas, nothing removes temporary tables.
	Notifications    service.Notifications
	TemporarySchemas service.TemporarySchemas
	// TemporaryDirectory, if set, receives the rows that portals read ahead while memory is scarce.
	TemporaryDirectory string
}

// Server accepts PostgreSQL clients for one node.
type Server struct {
	node    service.Node
	options Options
	// templates serves the PostgreSQL databases, and plans query.DefaultDatabase.
	templates command.Cache
	plans     plan.Cache

	formIndexes formIndexBuilder

	drain        drain.State
	sessionCount atomic.Int64
	goroutines   sync.WaitGroup

	// mutex guards the fields below it and the change of isClosing.
	mutex       sync.Mutex
	isClosing   atomic.Bool
	listeners   []net.Listener
	connections map[int32]*connection // By process ID.
	// surplusCount connections arrived beyond a limit. They let a full server take cancel requests and explain its refusals.
	surplusCount int
}

// NewServer returns a server that has no listener yet.
func NewServer(node service.Node, options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	if options.TLSConfig != nil {
		options.TLSConfig = options.TLSConfig.Clone()
		options.TLSConfig.NextProtos = []string{"postgresql"}
	}
	return &Server{node: node, options: options, connections: map[int32]*connection{}}
}

// Serve accepts TCP connections until listener is closed. It returns nil if Shutdown closed it.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	s.mutex.Lock()
	s.listeners = append(s.listeners, listener)
	s.mutex.Unlock()
	ctx, stopAccepting := context.WithCancel(context.Background())
	defer stopAccepting()
	go s.cancelDisconnectedRequests(ctx)

	if s.isClosing.Load() {
		return nil
	}
	err := scheduler.AcceptConnections(listener, &descriptor.ClientConnectionCount,
		func(socket *scheduler.Conn) { s.startConnection(socket) },
		func(err error) { s.options.Logger.Warn("accept PostgreSQL connection", "error", err) })
	if s.isClosing.Load() {
		return nil
	}
	return err
}

func (s *Server) startConnection(socket clientSocket) {
	c := newConnection(s, socket, 0) // Its allocations would make the acceptors wait for the mutex.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSurplus := len(s.connections)-s.surplusCount >= s.options.MaxConnections || descriptor.ExceedsClientBudget()
	if s.isClosing.Load() || isSurplus && s.surplusCount >= descriptor.GetBudget().SurplusConnectionCount {
		socket.Close()
		return
	}
	if isSurplus {
		s.surplusCount++
	}
	c.processID = s.allocateProcessIDLocked()
	s.connections[c.processID] = c
	s.goroutines.Go(func() {
		c.serveClient()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c.processID)
		if isSurplus {
			s.surplusCount--
		}
	})
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.connections))
}

// Shutdown closes the listeners and the idle connections, whose open transactions roll back, and
// waits for the requests in flight. When ctx ends it cancels those and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mutex.Lock()
	s.isClosing.Store(true)
	for _, listener := range s.listeners {
		listener.Close()
	}
	s.mutex.Unlock()

	for _, c := range s.listConnections() {
		if !c.isBusy() {
			_ = c.rawSocket.SetReadDeadline(time.Now())
		}
	}
	stopCancellation := context.AfterFunc(ctx, func() {
		for _, c := range s.listConnections() {
			c.rawSocket.Close()
			c.cancelRequest()
		}
	})
	s.goroutines.Wait()
	if stopCancellation() {
		return nil
	}
	return ctx.Err()
}
