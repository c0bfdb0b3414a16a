package forward

import (
	"context"
	"encoding/json"
	"errors"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/service"
)

// worker runs one call at a time. It keeps its goroutine, whose stack SQLite has grown, its
// buffers and its context for the next call, so that a call allocates nothing.
type worker struct {
	server *server
	wake   scheduler.Signal

	// The dispatcher sets these fields while the worker is idle.
	frameHeader
	isStopped   bool
	hasLogin    bool
	ctx         context.Context
	cancel      context.CancelFunc
	buffer      []byte // The request payload, and then the response payload.
	arguments   []byte // The part of buffer after the transaction ID.
	transaction *servedTransaction
	results     resultStream

	client      service.Client  // ctx carries it.
	request     query.Request   // Aliases buffer.
	statement   query.Statement // Aliases buffer.
	returnValue []byte
}

func newWorker(s *server) *worker {
	return &worker{server: s, results: resultStream{writer: s.writer, credited: make(chan struct{}, 1)}}
}

func (w *worker) prepareCall(header frameHeader, arguments []byte, transaction *servedTransaction) {
	if w.ctx == nil || w.ctx.Err() != nil {
		w.ctx, w.cancel = context.WithCancel(service.WithClient(w.server.ctx, &w.client))
		w.ctx = scheduler.WrapContext(w.ctx)
	}
	w.frameHeader, w.arguments, w.transaction = header, arguments, transaction
	w.results.reset(w.ctx, header)
}

func (w *worker) serveCalls() {
	for w.wake.Wait(context.Background()) == nil && !w.isStopped {
		failure := w.convertError(w.runCall())
		w.server.finishCall(w)
		w.buffer = appendResponse(w.buffer[:0], failure, w.returnValue, w.results.recorder.Buffer)
		// An error means that the connection has ended, which the dispatcher reports.
		_, _ = w.server.writer.sendFrame(w.server.ctx, frameHeader{frameResponse, w.callID}, w.buffer)
		w.recycleBuffers()
		if !w.server.parkWorker(w) {
			break
		}
	}
	w.cancel()
}

func (w *worker) recycleBuffers() {
	if w.buffer = recycleBuffer(w.buffer, ioBufferBytes); w.buffer == nil {
		w.request, w.statement, w.arguments = query.Request{}, query.Statement{}, nil
	}
	w.returnValue = recycleBuffer(w.returnValue, ioBufferBytes)
	w.results.recorder.Buffer = recycleBuffer(w.results.recorder.Buffer, ioBufferBytes)
}

func appendResponse(buffer []byte, failure *query.Error, returnValue, records []byte) []byte {
	return append(codec.AppendBytes(query.AppendError(buffer, failure), returnValue), records...)
}

// convertError keeps the whole message of err, and the other fields of a *query.Error that it
// wraps. The message is copied because it may alias the request.
func (w *worker) convertError(err error) *query.Error {
	if err == nil {
		return nil
	}
	converted := query.NewError(w.kind.classifyFailure(true, w.ctx.Err() != nil), "%v", err)
	if cause, found := errors.AsType[*query.Error](err); found {
		message := converted.Message
		*converted = *cause
		converted.Message = message
	}
	if converted.Class == query.ClassCanceled && w.server.ctx.Err() != nil {
		// The server is stopping. The client canceled nothing, and may retry.
		converted.Class = w.kind.classifyFailure(false, false)
	}
	return converted
}

func (w *worker) runCall() error {
	if err := w.decodeLogin(); err != nil {
		return newDecodingError(err)
	}
	switch w.kind {
	case frameQuery, frameExecute:
		return w.runRequest()
	case frameDescribe:
		return w.describeStatement(w.server.database)
	case frameBegin:
		return w.beginTransaction(w.arguments)
	case frameBeginAndRun:
		return w.beginAndRun()
	case frameTransactionRun:
		return w.runStatement()
	case frameTransactionDescribe:
		return w.describeStatement(w.transaction.open)
	case frameCommit:
		err := w.transaction.open.Commit(w.ctx, string(w.arguments))
		w.transaction.open = nil
		return err
	default:
		return w.runHandler()
	}
}

func (w *worker) runRequest() error {
	if err := query.DecodeRequest(w.arguments, &w.request); err != nil {
		return newDecodingError(err)
	}
	if w.kind == frameQuery {
		return w.server.database.Query(w.ctx, &w.request, &w.results)
	}
	logIndex, err := w.server.database.Execute(w.ctx, &w.request, &w.results)
	w.returnValue = codec.AppendUint(w.returnValue, logIndex)
	return err
}

func (w *worker) runStatement() error {
	reader := codec.NewReader(w.arguments)
	statement := &w.statement
	query.ReadStatement(&reader, statement)
	if err := reader.Finish(); err != nil {
		return newDecodingError(err)
	}
	err := w.transaction.open.Run(w.ctx, statement, &w.results)
	if logged := w.transaction.logged; logged != nil {
		w.returnValue = appendLogEntry(w.returnValue, logged)
	}
	return err
}

func (w *worker) runHandler() error {
	reader := codec.NewReader(w.arguments)
	method, request := reader.ReadString(), reader.ReadBytes()
	if err := reader.Finish(); err != nil {
		return newDecodingError(err)
	}
	response, err := w.server.handler(w.ctx, method, request)
	if raw, isRaw := response.(RawResponse); isRaw {
		w.returnValue = raw
	} else if err == nil {
		w.returnValue, err = json.Marshal(response)
	}
	return err
}

func newDecodingError(err error) error {
	return query.NewError(query.ClassInvalid, "decode forwarded request: %v", err)
}
