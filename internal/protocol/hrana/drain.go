package hrana

import (
	"sync/atomic"

	"quorate/internal/query"
)

var errStopping = query.NewError(query.ClassUnavailable, "not executed: the node is shutting down")

// drainState is what a stopping node needs to know of a Server.
type drainState struct {
	// residentCallCount counts the calls in progress whose stream is absent from the registry meanwhile.
	residentCallCount atomic.Int64
	refusesNewStreams atomic.Bool
	// isUnreachable says that no further connection can continue a resident stream. The registry's mutex guards its change.
	isUnreachable atomic.Bool
}

// RefuseResidentStreams returns false while a stream has state, such as a transaction, that would end with this
// node. Otherwise it keeps every stream from acquiring such state, so that the listener can close.
func (s *Server) RefuseResidentStreams() bool {
	s.streams.mutex.Lock()
	defer s.streams.mutex.Unlock()
	if len(s.streams.entries) > 0 || s.drain.residentCallCount.Load() > 0 {
		return false
	}
	s.drain.isUnreachable.Store(true)
	return true
}

// admitTransaction precedes each BEGIN. After success the listener stays open for the transaction.
func (e *exchange) admitTransaction() *query.Error {
	s := e.server
	s.streams.mutex.Lock()
	defer s.streams.mutex.Unlock()
	if s.drain.isUnreachable.Load() {
		return errStopping
	}
	if !e.hasBegun {
		e.hasBegun = true
		s.drain.residentCallCount.Add(1)
	}
	return nil
}

// RefuseNewStreams makes every later call fail unless it continues a resident stream.
func (s *Server) RefuseNewStreams() { s.drain.refusesNewStreams.Store(true) }
