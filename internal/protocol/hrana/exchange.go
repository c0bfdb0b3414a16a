package hrana

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"quorate/internal/clientsession"
	"quorate/internal/platform/memory"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// exchange is the reusable state of one Call.
type exchange struct {
	server  *Server
	ctx     context.Context
	call    *Call
	decoder decoder
	stream  stream
	output  output
	// reservedEntry is set if a cursor has sent its baton.
	reservedEntry *registryEntry
	hasUsedKey    bool
	// hasBegun is set once the call has tried to open a transaction. It then counts as a resident call.
	hasBegun bool
	// hasReleaseSpecificHash is set by a batch with a savepoint or PRAGMA, which release 0.4.0 sent as another request.
	hasReleaseSpecificHash bool
	// commitCount is the number of writes and transactions that the call has committed.
	commitCount int
	// beginFailure is set from a failed BEGIN to its COMMIT or ROLLBACK. The client has sent the statements
	// between them without seeing the failure, and they must not commit one by one.
	beginFailure *query.Error
	// expandedBytes is the total size of the stored SQL texts that the call has named.
	expandedBytes int
	// request and results belong to the running call of the database.
	request query.Request
	results stepResults
}

// release returns e to exchangePool, unless it holds the buffers of a large body.
func (e *exchange) release() {
	if e.hasBegun {
		e.server.drain.residentCallCount.Add(-1)
	}
	if e.output.reservedBytes > 0 {
		memory.Requests.Release(e.output.reservedBytes)
	}
	if cap(e.decoder.strings) > chunkBytes {
		return
	}
	e.decoder.reset()
	statements := e.request.Statements
	clear(statements[:cap(statements)])
	*e = exchange{decoder: e.decoder}
	if cap(statements) == 1 {
		e.request.Statements = statements
	}
	exchangePool.Put(e)
}

func (e *exchange) openStream(baton string) (err error) {
	switch {
	case findBatonOwner(baton) == "":
		if baton != "" {
			e.stream.portableState, err = decodePortableBaton(baton, e.call.User.Name)
		}
		e.stream.session.Config = clientsession.Config{Policy: clientsession.SQLitePolicy, Database: e.server.database}
		e.stream.session.Counters.Counters = e.stream.counters
	default:
		e.stream, err = e.server.streams.takeStream(e.ctx, baton, e.call.User.Name)
		if requests := e.decoder.requests; err != nil && len(requests) == 1 && requests[0].kind == "close" {
			e.server.streams.closeAbandonedStream(e.ctx, baton, e.call.User.Name)
		}
	}
	return err
}

// isClientGone also asks the socket, because e.ctx ends up to 2 s after the client has closed it.
func (e *exchange) isClientGone() bool {
	return e.output.sendError != nil || errors.Is(e.ctx.Err(), context.Canceled) || e.call.Socket != nil && e.call.Socket.HasPeerClosed()
}

// suspendStream ends the use of e.stream. It returns the baton that continues it, or "" if it is closed.
func (e *exchange) suspendStream() string {
	// A client that is gone cannot receive the baton, so its transaction need not wait for the timeout.
	if !e.stream.isPortable() && e.reservedEntry == nil && (e.isClientGone() || e.server.drain.isUnreachable.Load()) {
		e.stream.close()
	}
	if e.beginFailure == errStopping { // The client must open a new stream on another node.
		e.stream.close()
	}
	switch {
	case e.reservedEntry != nil:
	case e.stream.isClosed:
		return ""
	case e.stream.isPortable():
		e.stream.counters = e.stream.session.Counters.Counters
		return encodePortableBaton(e.stream.portableState, e.call.User.Name)
	default:
		e.reservedEntry = e.server.streams.reserveBaton(e.ctx, e.decoder.baton, e.call.User.Name)
	}
	e.server.streams.storeStream(e.reservedEntry, &e.stream)
	return e.reservedEntry.baton
}

// resolveSQL sets source.text if source names a stored text.
func (e *exchange) resolveSQL(source *sqlSource) *query.Error {
	if source.hasText {
		return nil
	}
	text, found := e.stream.storedSQL[source.id]
	switch {
	case !found:
		return query.NewError(query.ClassInvalid, "the stream has no stored SQL with the sql_id %d", source.id)
	case e.expandedBytes+len(text) > query.MaxRequestBytes:
		return query.NewError(query.ClassLimit, "the stored SQL that the request names exceeds %d bytes in all", query.MaxRequestBytes)
	}
	e.expandedBytes += len(text)
	source.text, source.hasText = text, true
	return nil
}

// appendBatonFields ends a JSON object with the fields that continue a stream.
func appendBatonFields(buffer []byte, baton string) []byte {
	if baton == "" {
		return append(buffer, `"baton":null,"base_url":null}`...)
	}
	return append(jsontext.AppendValidString(append(buffer, `"baton":`...), baton), `,"base_url":null}`...)
}

func (e *exchange) runPipeline() {
	e.output.writeText(`{"results":[`)
	for index := range e.decoder.requests {
		e.output.flushBetweenResults()
		e.output.buffer = jsontext.AppendSeparator(e.output.buffer, index)
		e.runRequest(&e.decoder.requests[index])
	}
	e.output.buffer = appendBatonFields(append(e.output.buffer, "],"...), e.suspendStream())
}

func (e *exchange) runRequest(current *request) {
	if e.stream.isClosed {
		e.output.writeStreamResult(current.kind, errStreamClosed)
		return
	}
	switch current.kind {
	case "execute":
		e.output.format = formatExecute
		e.runStep(current.steps)
	case "batch":
		e.runBatchRequest(current.steps)
	case "sequence":
		e.output.writeStreamResult(current.kind, e.runSequence(&current.source))
	case "describe":
		if failure := e.describeStatement(&current.source); failure != nil {
			e.output.writeStreamResult(current.kind, failure)
		}
	case "store_sql":
		e.output.writeStreamResult(current.kind, e.stream.storeSQL(&current.source, e.server.storedSQLBudget))
	case "close_sql":
		e.stream.closeSQL(current.source.id)
		e.output.writeStreamResult(current.kind, nil)
	case "close":
		e.stream.close()
		e.output.writeStreamResult(current.kind, nil)
	case "get_autocommit":
		e.output.beginStreamResult(current.kind)
		e.output.writeText(`,"is_autocommit":` + strconv.FormatBool(e.stream.isAutocommit()) + "}}")
	}
}

func (e *exchange) runBatchRequest(steps []step) {
	output := &e.output
	output.format = formatBatch
	output.beginStreamResult("batch")
	output.writeText(`,"result":{"step_results":[`)
	e.runBatch(steps)
	output.writeText(`],"step_errors":[`)
	for index := range steps {
		output.flushBetweenResults()
		if failure := steps[index].failure; failure != nil {
			output.buffer = appendError(jsontext.AppendSeparator(output.buffer, index), failure)
		} else {
			output.skipStep(&steps[index])
		}
	}
	output.writeText("]}}}")
}

// runCursor runs a batch whose response starts with the baton. It chooses the baton as late as it can,
// because only a finished batch shows whether the stream is portable.
func (e *exchange) runCursor() {
	prependBaton := func(entries []byte, baton string) []byte {
		return slices.Insert(entries, 0, append(appendBatonFields([]byte("{"), baton), '\n')...)
	}
	if sendChunk := e.output.sendChunk; sendChunk != nil {
		e.output.sendChunk = func(chunk []byte) error {
			e.output.sendChunk = sendChunk
			e.reservedEntry = e.server.streams.reserveBaton(e.ctx, e.decoder.baton, e.call.User.Name)
			return sendChunk(prependBaton(chunk, e.reservedEntry.baton))
		}
	}
	e.output.format = formatCursor
	e.runBatch(e.decoder.requests[0].steps)
	hasSentBaton := e.reservedEntry != nil
	if baton := e.suspendStream(); !hasSentBaton {
		e.output.buffer = prependBaton(e.output.buffer, baton)
	}
}
