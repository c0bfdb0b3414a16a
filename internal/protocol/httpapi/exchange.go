package httpapi

import (
	"errors"

	"github.com/valyala/fasthttp"

	"quorate/internal/protocol/hrana"
	"quorate/internal/query"
)

var errResponseAborted = errors.New("the client stopped receiving the response")

// exchange is the part of a roundTrip that only data requests use.
type exchange struct {
	server     *Server
	roundTrip  *roundTrip
	parameters urlParameters
	body       []byte
	// reservedBytes is this request's share of Server.bufferBudget.
	reservedBytes int
	decoder       requestDecoder
	request       query.Request
	isWrite       bool
	hranaCall     hrana.Call
	postgres      postgresRequest

	encoder  resultEncoder
	indenter indenter
	indented []byte
}

// beginExchange returns the exchange of request. The handler must call finish.
func (s *Server) beginExchange(request *fasthttp.RequestCtx) *exchange {
	started := &getRoundTrip(request).exchange
	started.server = s
	return started
}

// respond runs e.request and sets the response, of which it may already have sent chunks.
func (e *exchange) respond(request *fasthttp.RequestCtx) {
	request.SetContentType(contentTypeJSON)
	e.encoder.beginResponse(&e.parameters)
	logIndex, err := e.callNode()
	var requestFailure *failure
	if err != nil {
		requestFailure = convertError(err, e.isWrite)
		if e.isWrite && e.encoder.entryCount > 0 { // Whatever stopped the results did not undo the write.
			requestFailure.failureKind = kindOutcomeUnknown
		}
		// rqlite clients resend after any status but 200, which could repeat an unconfirmed write.
		if !e.encoder.isStreaming && requestFailure.failureKind != kindOutcomeUnknown {
			writeFailure(request, requestFailure)
			return
		}
	}
	e.encoder.endResponse(logIndex, requestFailure)
	request.Response.SetBodyRaw(e.formatOutput())
}

func (e *exchange) callNode() (logIndex uint64, err error) {
	ctx, cancel := e.parameters.applyTimeout(e.roundTrip.context)
	defer cancel()
	var results query.ResultWriter = &e.encoder
	if e.parameters.isPostgres() {
		e.postgres.ResultWriter, results = results, &e.postgres
	} else if e.isWrite && e.parameters.split && len(e.request.Statements) > 1 {
		results = &splitResults{ResultWriter: results, remaining: e.request.Statements}
	}
	if e.isWrite {
		return e.server.node.Execute(ctx, &e.request, results)
	}
	return 0, e.server.node.Query(ctx, &e.request, results)
}

// formatOutput returns the encoder's buffer, indented if the client asked for that.
func (e *exchange) formatOutput() []byte {
	if !e.parameters.pretty {
		return e.encoder.buffer
	}
	e.indented = e.indenter.appendIndented(e.indented[:0], e.encoder.buffer)
	return e.indented
}

func (e *exchange) sendChunk() error { return e.roundTrip.sendChunk(e.formatOutput()) }

// finish releases the memory budget and prepares e for another request. The response body stays valid.
func (e *exchange) finish() {
	if e.reservedBytes > 0 {
		e.server.bufferBudget.Release(int64(e.reservedBytes))
	}
	const maxRetainedBytes = 4 * chunkBytes
	if max(e.reservedBytes, cap(e.encoder.buffer), cap(e.indented)) > maxRetainedBytes {
		*e = exchange{roundTrip: e.roundTrip, encoder: resultEncoder{sendChunk: e.encoder.sendChunk}}
	}
	e.decoder.reset()
	e.postgres = postgresRequest{}
	e.server, e.body, e.reservedBytes, e.request, e.indenter = nil, e.body[:0], 0, query.Request{}, indenter{}
}
