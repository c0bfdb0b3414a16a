// Package httpapi serves a node's data and administration endpoints over HTTP. It is a protocol
// adapter with no database logic. docs/http-api.md describes the protocol.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/protocol/drain"
	"quorate/internal/protocol/hrana"
	"quorate/internal/security"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

// Options configures a Server. The zero value is valid.
type Options struct {
	// TLSConfig, if set, makes the server speak HTTPS.
	TLSConfig *tls.Config
	// MetricsHandler, if set, serves /metrics.
	MetricsHandler http.Handler
	Logger         *slog.Logger
	Audit          *audit.Log
	Logins         *security.LoginLimiter
	// Queries, if set, serves /cluster/queries.
	Queries service.Queries
	// Jobs, if set, serves /cluster/jobs.
	Jobs service.Jobs
	// Changes, if set, serves /changes.
	Changes service.Changes
	// MaxConnections defaults to DefaultMaxConnections.
	MaxConnections int
	// LoopbackOnly states that the listener is on a loopback address. While the node needs no
	// credentials, the server then refuses any other Host header, which defeats DNS rebinding.
	LoopbackOnly bool
	// Streams, if set, enables the endpoints of libSQL's protocol.
	Streams StreamService
}

// Server is the HTTP interface of one node.
type Server struct {
	node          service.Node
	options       Options
	routes        map[string][]route // Keyed by path. Immutable.
	authenticator *security.Authenticator
	connections   *connectionSet
	hrana         *hrana.Server // nil without Options.Streams.
	bufferBudget  *memory.Budget
	headerBudget  *semaphore.Weighted // Bytes of maxLargeHeadersBytes.
	// leaderHint is never nil. It spares requests the cost of GetStatus.
	leaderHint atomic.Pointer[cachedURL]
	cluster    atomic.Pointer[clusterIdentity] // Set by loadClusterIdentity.

	drain         drain.State
	acceptContext context.Context // Canceled by Shutdown.
	stopAccepting context.CancelFunc
}

// NewServer returns a Server of node.
func NewServer(node service.Node, options Options) *Server {
	server := &Server{
		node:          node,
		options:       options,
		authenticator: security.NewAuthenticator(node),
		connections:   newConnectionSet(cmp.Or(options.MaxConnections, DefaultMaxConnections)),
		bufferBudget:  memory.Requests,
		headerBudget:  semaphore.NewWeighted(maxLargeHeadersBytes),
	}
	server.acceptContext, server.stopAccepting = context.WithCancel(context.Background())
	if options.Streams != nil {
		server.hrana = hrana.NewServer(node, options.Streams, options.Audit)
	}
	server.routes = server.buildRoutes()
	server.leaderHint.Store(&cachedURL{})
	return server
}

// Serve accepts TCP connections from listener. It returns nil once Shutdown has closed listener.
func (s *Server) Serve(listener net.Listener) error {
	defer context.AfterFunc(s.acceptContext, func() { listener.Close() })()
	go s.connections.sweepUntilDone(s.acceptContext)
	_ = scheduler.AcceptConnections(listener, &descriptor.ClientConnectionCount, s.startConnection, func(err error) {
		cmp.Or(s.options.Logger, slog.Default()).Warn("accept HTTP connection", "error", err)
	})
	return nil
}

// startConnection runs on an accepting goroutine, so that sockets cannot accumulate before the limit applies.
func (s *Server) startConnection(socket *scheduler.Conn) {
	c := s.connections.add(socket)
	if c == nil {
		socket.Close()
		return
	}
	if c.isSurplus {
		s.connections.limitWarnings.Do(func() {
			cmp.Or(s.options.Logger, slog.Default()).Warn("the connection limit is reached, so new HTTP clients cannot run SQL",
				"open_connections", descriptor.ClientConnectionCount.Load())
		})
	}
	go s.serveConnection(c)
}

func (s *Server) serveConnection(c *connection) {
	if c.stream = c; s.options.TLSConfig != nil {
		stream := tls.Server(c, s.options.TLSConfig)
		c.stream = stream
		c.isIdle.Store(true)
		if !c.set.isClosing.Load() {
			_ = c.socket.RunHandshake(stream.Handshake) // The error recurs in the first read.
		}
	}
	c.input.source = c.stream
	defer c.stream.Close()
	scheduler.Run(scheduler.PriorityClient, func() {
		for c.waitForRequest() && s.serveRequest(c) {
		}
	})
}

// Shutdown closes the listener and the idle connections at once, and waits for the requests in
// flight. If ctx ends first, it cancels them and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	if s.hrana != nil {
		defer s.hrana.Close()
	}
	defer s.connections.abortWhere(func(*connection) bool { return true })
	return s.connections.drain(ctx)
}
