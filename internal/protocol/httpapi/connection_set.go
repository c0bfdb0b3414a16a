package httpapi

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/eventloop"
	"quorate/internal/platform/timeutil"
)

const (
	sweepInterval = time.Second
	// Up to maxSurplusConnections beyond the limit get surplusTimeout to send a request and receive
	// a refusal. Further ones are closed at once.
	maxSurplusConnections = 256
	surplusTimeout        = 2 * time.Second
	drainPollInterval     = 10 * time.Millisecond
)

// connectionSet holds the open connections and enforces their limit and timeouts.
type connectionSet struct {
	limit     int
	isClosing atomic.Bool

	mutex        sync.Mutex
	connections  map[*connection]struct{}
	surplusCount int
}

func newConnectionSet(limit int) *connectionSet {
	return &connectionSet{limit: limit, connections: make(map[*connection]struct{})}
}

// add returns nil if there is no room for socket.
func (s *connectionSet) add(socket *eventloop.Conn) *connection {
	added := &connection{Conn: socket, socket: socket, set: s}
	added.context, added.cancel = context.WithCancel(socket.Context())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if added.isSurplus = len(s.connections)-s.surplusCount >= s.limit; added.isSurplus {
		if s.surplusCount >= maxSurplusConnections {
			return nil
		}
		s.surplusCount++
	}
	s.connections[added] = struct{}{}
	return added
}

func (s *connectionSet) remove(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.connections[removed]; found && removed.isSurplus {
		s.surplusCount--
	}
	delete(s.connections, removed)
}

// abortWhere calls condition with the mutex held.
func (s *connectionSet) abortWhere(condition func(*connection) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for candidate := range s.connections {
		if condition(candidate) {
			candidate.abort()
		}
	}
}

func (s *connectionSet) sweepUntilDone(ctx context.Context) {
	for timeutil.Sleep(ctx, sweepInterval) {
		s.sweep(sweepInterval)
	}
}

// sweep aborts each connection that has stalled beyond its timeout, and each running request whose
// client is gone. elapsed is the time since the last sweep.
func (s *connectionSet) sweep(elapsed time.Duration) {
	s.abortWhere(func(candidate *connection) bool {
		candidate.stalledTime += elapsed
		switch activity := candidate.activity.Load(); {
		case candidate.isSurplus:
			return candidate.stalledTime > surplusTimeout
		case activity != candidate.sweptActivity:
			candidate.sweptActivity, candidate.stalledTime = activity, 0
			return false
		case activity&phaseMask == phaseReading:
			return candidate.stalledTime >= readTimeout
		case activity&phaseMask == phaseWriting:
			return candidate.stalledTime >= writeTimeout
		default:
			return candidate.socket.HasPeerClosed()
		}
	})
}

// drain closes the idle connections and waits for the others to finish their requests.
func (s *connectionSet) drain(ctx context.Context) error {
	s.isClosing.Store(true)
	s.abortWhere((*connection).claimIdle)
	for !s.isEmpty() {
		if !timeutil.Sleep(ctx, drainPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

func (s *connectionSet) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections) == 0
}
