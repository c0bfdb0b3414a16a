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
}

// HasResidentStreams reports whether a stream has state, such as a transaction, that would end with this node.
func (s *Server) HasResidentStreams() bool {
	s.streams.mutex.Lock()
	defer s.streams.mutex.Unlock()
	return len(s.streams.entries) > 0 || s.drain.residentCallCount.Load() > 0
}

// RefuseNewStreams makes every later call fail unless it continues a resident stream.
func (s *Server) RefuseNewStreams() { s.drain.refusesNewStreams.Store(true) }
