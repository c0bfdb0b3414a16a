package forward

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
	"quorate/internal/service"
)

const (
	// maxActiveCalls limits the calls that run for one connection. Further ones are refused.
	maxActiveCalls = 16384
	// maxIdleWorkers limits the goroutines that one connection keeps for later calls.
	maxIdleWorkers = 1024
)

// RawResponse is a result of a CallHandler that is sent without an encoding, for bulk data. The server takes it over.
type RawResponse []byte

// CallHandler answers Client.Call. Any other result is encoded as JSON. It must not retain request.
type CallHandler func(ctx context.Context, method string, request json.RawMessage) (any, error)

// server is the leader's end of one stream.
type server struct {
	ctx        context.Context
	database   service.Database
	handler    CallHandler
	writer     *frameWriter
	goroutines sync.WaitGroup

	mutex         sync.Mutex
	activeWorkers map[uint64]*worker // By call ID.
	// idleWorkers is a stack, so that the goroutines whose stacks have grown are used first.
	idleWorkers  []*worker
	transactions map[uint64]*servedTransaction
	isStopped    bool
}

// Serve answers the calls of a Client on conn until conn or ctx ends. Before it returns, it closes
// conn, cancels and awaits the running calls and rolls back the open transactions. It returns nil
// if ctx ended or the client closed the stream.
//
// The context of a call ends when the client's does. It has no deadline, and later calls reuse it.
func Serve(ctx context.Context, conn net.Conn, database service.Database, handler CallHandler) error {
	serverContext, cancel := context.WithCancel(ctx)
	s := &server{
		ctx: serverContext, database: database, handler: handler, writer: newFrameWriter(conn),
		activeWorkers: make(map[uint64]*worker), transactions: make(map[uint64]*servedTransaction),
	}
	context.AfterFunc(serverContext, s.writer.close)
	s.goroutines.Go(s.writer.run)
	var err error
	runTask(scheduler.PriorityPeer, func() { err = s.dispatchFrames(newStreamReader(conn)) })
	cancel()
	s.stopWorkers()
	s.goroutines.Wait()
	if ctx.Err() != nil || errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("serve forwarded requests: %w", err)
}

// stopWorkers also rolls back idle transactions, for which a running call may be waiting.
func (s *server) stopWorkers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	for _, idle := range s.idleWorkers {
		idle.isStopped = true
		idle.wake.Notify()
	}
	for transactionID := range s.transactions {
		s.abandonTransactionLocked(transactionID, true)
	}
}

func (s *server) dispatchFrames(reader *bufio.Reader) (err error) {
	var header frameHeader
	var buffer []byte
	for err == nil {
		header, buffer, err = readFrameWith(reader, recycleBuffer(buffer, ioBufferBytes), memory.GrowBuffer)
		hasLogin := header.kind&flagLogin != 0
		header.kind &^= flagLogin
		switch {
		case errors.Is(err, memory.ErrExhausted):
			err = s.refuseCall(header, query.NewError(query.ClassOverloaded, "on the leader, %v", err))
		case err != nil, header.kind == frameHeartbeat:
		case header.kind.isCall():
			buffer, err = s.startCall(header, buffer, hasLogin)
		default:
			err = s.handleControlFrame(header, buffer)
		}
	}
	return err
}

func (s *server) handleControlFrame(header frameHeader, payload []byte) error {
	reader := codec.NewReader(payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	active := s.activeWorkers[header.callID]
	switch header.kind {
	case frameRollback:
		s.abandonTransactionLocked(header.callID, reader.Len() > 0 && reader.ReadBool())
	case frameCancel:
		if active != nil {
			active.cancel()
		}
	case frameCredit:
		if byteCount := reader.ReadUint(); active != nil {
			active.results.addCredit(int64(byteCount))
		}
	default:
		reader.Fail("frame kind %d is not a request", header.kind)
	}
	return reader.Finish()
}

func (s *server) refuseCall(header frameHeader, refusal *query.Error) error {
	_, err := s.writer.sendFrame(s.ctx, frameHeader{frameResponse, header.callID}, appendResponse(nil, refusal, nil, nil))
	return err
}

// startCall hands payload to a worker, or refuses the call. It returns a buffer for the next frame.
func (s *server) startCall(header frameHeader, payload []byte, hasLogin bool) ([]byte, error) {
	assigned, refusal := s.assignWorker(header, payload)
	if refusal != nil {
		return payload, s.refuseCall(header, refusal)
	}
	spare := assigned.buffer
	assigned.buffer, assigned.hasLogin = payload, hasLogin
	assigned.wake.Notify()
	return spare, nil
}

func (s *server) assignWorker(header frameHeader, payload []byte) (*worker, *query.Error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.activeWorkers) >= maxActiveCalls {
		return nil, query.NewError(query.ClassOverloaded, "leader already runs %d requests from this connection", maxActiveCalls)
	}
	reader := codec.NewReader(payload)
	transaction, refusal := s.acquireTransactionLocked(header, &reader)
	if refusal != nil {
		return nil, refusal
	}
	var assigned *worker
	if last := len(s.idleWorkers) - 1; last >= 0 {
		assigned, s.idleWorkers = s.idleWorkers[last], s.idleWorkers[:last]
	} else {
		started := newWorker(s)
		s.goroutines.Go(func() { runTask(scheduler.PriorityClient, started.serveCalls) })
		assigned = started
	}
	assigned.prepareCall(header, reader.ReadFixed(reader.Len()), transaction)
	s.activeWorkers[header.callID] = assigned
	return assigned, nil
}

// finishCall must precede the response, after which the client may use the transaction again.
func (s *server) finishCall(finished *worker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.activeWorkers, finished.callID)
	if finished.transaction != nil {
		s.releaseTransactionLocked(finished.transaction)
	}
}

// parkWorker reports whether the worker is kept for another call.
func (s *server) parkWorker(idle *worker) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped || len(s.idleWorkers) >= maxIdleWorkers {
		return false
	}
	s.idleWorkers = append(s.idleWorkers, idle)
	return true
}
