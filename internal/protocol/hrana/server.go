// Package hrana implements Hrana over HTTP, libSQL's protocol, in versions 2 and 3 with the JSON
// encoding. It is an adapter over service.Database. Package httpapi supplies the HTTP server,
// authentication and the limits on bodies. docs/libsql.md describes the behavior.
package hrana

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"quorate/api"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
)

// Call is one authenticated HTTP request.
type Call struct {
	// IsCursor selects the cursor endpoint instead of the pipeline endpoint.
	IsCursor      bool
	Body          []byte
	User          api.User
	ClientAddress string
	// VerifierDigest is that of the service.Client. Only a relayed call has it.
	VerifierDigest uint64
	// RemainingTimeout, unless it is 0, limits a relayed call. Earlier releases ignore it.
	RemainingTimeout time.Duration
	// Options supplies the timeouts of every statement, and the idempotency key of the only commit.
	Options query.Request
	// Socket is the client's connection. It is nil in a relayed call.
	Socket interface{ HasPeerClosed() bool } `json:"-"`
}

// Server holds the streams of one node. A stream is Hrana's equivalent of a SQLite connection.
type Server struct {
	database        service.Database
	relay           service.Relay
	auditLog        *audit.Log
	streams         *registry
	storedSQLBudget *semaphore.Weighted // Bytes of maxNodeStoredSQLBytes.
	drain           drainState
}

// NewServer returns a Server, which also answers the calls that other members send through relay.
func NewServer(database service.Database, relay service.Relay, auditLog *audit.Log) *Server {
	server := &Server{
		database: database, relay: relay, auditLog: auditLog, streams: newRegistry(relay.Incarnation()),
		storedSQLBudget: semaphore.NewWeighted(maxNodeStoredSQLBytes),
	}
	relay.SetRelayHandler(server.serveRelayedCall)
	return server
}

// Close rolls back the transactions of all idle streams.
func (s *Server) Close() { s.streams.closeAll() }

var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

// Serve runs call. It appends the response to buffer and returns the result. If the response is large,
// Serve passes its leading parts to sendChunk and returns only the rest. An error means that no part
// was sent.
func (s *Server) Serve(ctx context.Context, call *Call, buffer []byte, sendChunk func([]byte) error) ([]byte, error) {
	e := exchangePool.Get().(*exchange)
	defer e.release()
	if err := e.decoder.decodeBody(call.Body, call.IsCursor); err != nil {
		return nil, err
	}
	switch owner := findBatonOwner(e.decoder.baton); {
	case owner == s.streams.incarnation:
		s.drain.residentCallCount.Add(1)
		defer s.drain.residentCallCount.Add(-1)
	case owner != "":
		return s.relayCall(ctx, owner, call)
	case s.drain.refusesNewStreams.Load():
		return nil, errStopping
	}
	e.server, e.ctx, e.call = s, ctx, call
	if err := e.openStream(e.decoder.baton); err != nil {
		return nil, err
	}
	if findBatonOwner(e.decoder.baton) != "" {
		defer s.streams.trackCall(ctx, e.decoder.baton, call.User.Name)()
	}
	e.output = output{buffer: buffer, sendChunk: sendChunk}
	if call.IsCursor {
		e.runCursor()
	} else {
		e.runPipeline()
	}
	return e.output.buffer, nil
}

// relayedResponse answers a Call that another member has received. Body is empty if the baton is invalid.
type relayedResponse struct {
	Body []byte
}

// relayCall runs call on the member that holds its stream, so that a load balancer needs no affinity.
func (s *Server) relayCall(ctx context.Context, owner string, call *Call) ([]byte, error) {
	var response relayedResponse
	call.VerifierDigest = service.GetClient(ctx).VerifierDigest
	relayContext, cancel := delegateTimeout(ctx, call)
	defer cancel()
	err := s.relay.RelayCall(relayContext, owner, call, &response)
	if errors.Is(err, service.ErrUnknownIncarnation) || err == nil && len(response.Body) == 0 {
		return nil, errStreamExpired
	}
	if err == nil && (errors.Is(ctx.Err(), context.Canceled) || call.Socket != nil && call.Socket.HasPeerClosed()) {
		s.closeRelayedStream(ctx, *call, response.Body)
	}
	return response.Body, err
}

// delegateTimeout stores the remaining time of ctx in call, so that the stream's owner enforces it and reports the
// outcome. The returned context ends with a cancellation of ctx, or responseTimeout after its deadline.
func delegateTimeout(ctx context.Context, call *Call) (context.Context, context.CancelFunc) {
	const responseTimeout = time.Second
	deadline, _ := ctx.Deadline()
	if call.RemainingTimeout = max(time.Until(deadline), 0); call.RemainingTimeout == 0 || ctx.Err() != nil {
		return ctx, func() {}
	}
	extended, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(responseTimeout))
	stop := context.AfterFunc(ctx, func() {
		if errors.Is(ctx.Err(), context.Canceled) {
			cancel()
		}
	})
	return extended, func() {
		stop()
		cancel()
	}
}

// closeRelayedStream ends the stream whose baton is in responseBody, because the client of call cannot receive it.
func (s *Server) closeRelayedStream(ctx context.Context, call Call, responseBody []byte) {
	const closeTimeout = 5 * time.Second
	var response struct{ Baton string }
	_ = json.NewDecoder(bytes.NewReader(responseBody)).Decode(&response) // A cursor's first value has the baton too.
	owner := findBatonOwner(response.Baton)
	if owner == "" {
		return
	}
	call.IsCursor, call.Options, call.RemainingTimeout = false, query.Request{}, 0
	call.Body = append(jsontext.AppendValidString([]byte(`{"requests":[{"type":"close"}],"baton":`), response.Baton), '}')
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = s.relay.RelayCall(ctx, owner, &call, &relayedResponse{}) // After a failure the idle timeout ends the stream.
}

func (s *Server) serveRelayedCall(ctx context.Context, request json.RawMessage) (any, error) {
	var call Call
	if err := json.Unmarshal(request, &call); err != nil {
		return nil, query.NewError(query.ClassInvalid, "decode a relayed Hrana call: %v", err)
	}
	if call.RemainingTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, call.RemainingTimeout)
		defer cancel()
	}
	client := &service.Client{
		Protocol: service.ProtocolHrana, Address: call.ClientAddress, User: call.User.Name, Role: call.User.Role, VerifierDigest: call.VerifierDigest,
	}
	body, err := s.Serve(service.WithClient(ctx, client), &call, nil, nil)
	if errors.Is(err, errStreamExpired) {
		return relayedResponse{}, nil
	}
	return relayedResponse{Body: body}, err
}
