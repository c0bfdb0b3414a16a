// Package httpapi serves a node's data and administration endpoints over HTTP. It is a protocol
// adapter with no database logic. docs/http-api.md describes the protocol.
package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"quorate/internal/query"
	"quorate/internal/security"
	"quorate/internal/service"
)

// Options configures a Server. The zero value is valid.
type Options struct {
	// TLSConfig, if set, makes the server speak HTTPS.
	TLSConfig *tls.Config
	// MetricsHandler, if set, serves /metrics.
	MetricsHandler http.Handler
	Logger         *slog.Logger
	// MaxConnections defaults to DefaultMaxConnections.
	MaxConnections int
	// LoopbackOnly states that the listener is on a loopback address. While the node needs no
	// credentials, the server then refuses any other Host header, which defeats DNS rebinding.
	LoopbackOnly bool
}

// Server is the HTTP interface of one node.
type Server struct {
	node          service.Node
	options       Options
	routes        map[string][]route // Keyed by path. Immutable.
	authenticator *security.Authenticator
	connections   *connectionSet
	bufferBudget  *semaphore.Weighted // Bytes of maxBufferedBytes.
	// leaderHint is never nil. It spares requests the cost of GetStatus.
	leaderHint atomic.Pointer[cachedURL]
	httpServer fasthttp.Server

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
		bufferBudget:  semaphore.NewWeighted(maxBufferedBytes),
	}
	server.acceptContext, server.stopAccepting = context.WithCancel(context.Background())
	server.routes = server.buildRoutes()
	server.leaderHint.Store(&cachedURL{})
	// connectionSet enforces the connection limit and all timeouts.
	server.httpServer = fasthttp.Server{
		Handler:                      server.handleRequest,
		ErrorHandler:                 handleProtocolError,
		ConnState:                    stopCoroutineOnClose,
		Logger:                       slog.NewLogLogger(cmp.Or(options.Logger, slog.Default()).Handler(), slog.LevelDebug),
		Concurrency:                  math.MaxInt32,
		ReadBufferSize:               maxHeaderBytes,
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		SecureErrorLogMessage:        true,
		NoDefaultServerHeader:        true,
		LazyRequestTime:              true,
		CloseOnShutdown:              true,
	}
	return server
}

// Serve accepts TCP connections from listener. It returns nil once Shutdown has closed listener.
func (s *Server) Serve(listener net.Listener) error {
	// fasthttp closes only the listeners that it knows when Shutdown starts.
	defer context.AfterFunc(s.acceptContext, func() { listener.Close() })()
	go s.connections.sweepUntilDone(s.acceptContext)
	var accepted net.Listener = &trackingListener{Listener: listener, connections: s.connections}
	if s.options.TLSConfig != nil {
		accepted = tls.NewListener(accepted, s.options.TLSConfig)
	}
	return s.httpServer.Serve(accepted)
}

// Shutdown closes the listener and the idle connections at once, and waits for the requests in
// flight. If ctx ends first, it cancels them and returns the error of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopAccepting()
	s.connections.abortWhere((*connection).isUnused)
	defer s.connections.abortWhere(func(*connection) bool { return true })
	if err := s.httpServer.ShutdownWithContext(ctx); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}

func handleProtocolError(request *fasthttp.RequestCtx, err error) {
	getConnection(request.Conn()).hasUnreadBody.Store(true)
	if errors.As(err, new(*fasthttp.ErrSmallBuffer)) {
		writeFailure(request, newFailure(kindHeaderTooLarge, "the URL and headers exceed %d bytes; send long SQL in a POST body",
			maxHeaderBytes))
		return
	}
	writeFailure(request, convertError(query.NewError(query.ClassInvalid, "malformed HTTP request: %v", err), false))
}
