package httpapi

import (
	"errors"
	"io"
	"sync"

	"quorate/internal/query"
)

var errResponseAborted = errors.New("the client stopped receiving the response")

// exchange is the reusable state of one data request and its response.
type exchange struct {
	server     *Server
	connection *connection
	parameters urlParameters
	body       []byte
	// reservedBytes is this request's share of Server.bufferBudget.
	reservedBytes int
	decoder       requestDecoder
	request       query.Request
	isWrite       bool

	encoder  resultEncoder
	indenter indenter
	indented []byte
	yield    func(struct{}) bool

	// The output of run: failure, or chunks up to the one with which isComplete is set.
	failure    *failure
	chunk      []byte
	isComplete bool
}

var exchangePool = sync.Pool{New: func() any {
	created := &exchange{}
	created.encoder.sendChunk = created.sendChunk
	return created
}}

func acquireExchange(server *Server, connection *connection) *exchange {
	acquired := exchangePool.Get().(*exchange)
	acquired.server, acquired.connection = server, connection
	return acquired
}

// run calls the node. It runs on the connection's coroutine.
func (e *exchange) run(yield func(struct{}) bool) {
	e.yield, e.indenter = yield, indenter{}
	e.encoder.beginResponse(&e.parameters)
	logIndex, err := e.callNode()
	e.isComplete = true
	var requestFailure *failure
	if err != nil {
		requestFailure = convertError(err, e.isWrite)
		if e.isWrite && e.encoder.entryCount > 0 { // Whatever stopped the results did not undo the write.
			requestFailure.failureKind = kindOutcomeUnknown
		}
		// rqlite clients resend after any status but 200, which could repeat an unconfirmed write.
		if !e.encoder.isStreaming && requestFailure.failureKind != kindOutcomeUnknown {
			e.failure = requestFailure
			return
		}
	}
	e.encoder.endResponse(logIndex, requestFailure)
	e.publishChunk()
}

func (e *exchange) callNode() (logIndex uint64, err error) {
	ctx, cancel := e.parameters.applyTimeout(e.connection.context)
	defer cancel()
	if e.isWrite {
		return e.server.node.Execute(ctx, &e.request, &e.encoder)
	}
	return 0, e.server.node.Query(ctx, &e.request, &e.encoder)
}

func (e *exchange) publishChunk() {
	e.chunk = e.encoder.buffer
	if e.parameters.pretty {
		e.indented = e.indenter.appendIndented(e.indented[:0], e.chunk)
		e.chunk = e.indented
	}
}

func (e *exchange) sendChunk() error {
	e.publishChunk()
	if !e.yield(struct{}{}) {
		return errResponseAborted
	}
	return nil
}

// fetchChunk reports whether there is more to send.
func (e *exchange) fetchChunk() bool {
	if len(e.chunk) == 0 && !e.isComplete {
		e.connection.coroutine.resume(e)
	}
	return len(e.chunk) > 0
}

// Read returns the response body.
func (e *exchange) Read(buffer []byte) (int, error) {
	if !e.fetchChunk() {
		return 0, io.EOF
	}
	count := copy(buffer, e.chunk)
	e.chunk = e.chunk[count:]
	return count, nil
}

// WriteTo writes the response body without copying it.
func (e *exchange) WriteTo(writer io.Writer) (total int64, err error) {
	for err == nil && e.fetchChunk() {
		var count int
		count, err = writer.Write(e.chunk)
		total, e.chunk = total+int64(count), nil
	}
	return total, err
}

// SupportsBodyWriteTo implements fasthttp.BodyWriterTo.
func (e *exchange) SupportsBodyWriteTo() bool { return true }

// Close ends a paused request and releases e.
func (e *exchange) Close() error {
	if e.yield != nil && !e.isComplete {
		e.connection.coroutine.terminate()
	}
	if e.reservedBytes > 0 {
		e.server.bufferBudget.Release(int64(e.reservedBytes))
	}
	const maxPooledBytes = 4 * chunkBytes
	if max(e.reservedBytes, cap(e.encoder.buffer), cap(e.indented)) <= maxPooledBytes {
		e.decoder.reset()
		*e = exchange{body: e.body[:0], decoder: e.decoder, encoder: e.encoder, indented: e.indented}
		exchangePool.Put(e)
	}
	return nil
}
