package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"
	"time"

	"quorate/internal/eventloop"
	"quorate/internal/timeutil"
)

const (
	sweepInterval = time.Second
	// Up to maxSurplusConnections beyond the limit get surplusTimeout to send a request and receive
	// a refusal. Further ones are closed at once.
	maxSurplusConnections = 256
	surplusTimeout        = 2 * time.Second
	acceptRetryDelay      = 10 * time.Millisecond
)

// connectionSet holds the open connections and enforces their limit and timeouts.
type connectionSet struct {
	limit int

	mutex        sync.Mutex
	connections  map[*connection]struct{}
	surplusCount int
}

func newConnectionSet(limit int) *connectionSet {
	return &connectionSet{limit: limit, connections: make(map[*connection]struct{})}
}

// add returns nil if there is no room for socket.
func (s *connectionSet) add(socket *eventloop.Conn) *connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added := &connection{Conn: socket, socket: socket, set: s, isSurplus: len(s.connections)-s.surplusCount >= s.limit}
	if added.isSurplus {
		if s.surplusCount >= maxSurplusConnections {
			return nil
		}
		s.surplusCount++
	}
	added.context, added.cancel = context.WithCancel(socket.Context())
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

// trackingListener adds each accepted socket to connections.
type trackingListener struct {
	net.Listener
	connections *connectionSet
}

func (l *trackingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) { // fasthttp would stop serving.
			time.Sleep(acceptRetryDelay)
			continue
		}
		if err != nil {
			return nil, err
		}
		tcpSocket, isTCP := accepted.(*net.TCPConn)
		if !isTCP {
			return nil, errors.Join(fmt.Errorf("accepted a %T, expected a TCP connection", accepted), accepted.Close())
		}
		socket := eventloop.NewConn(tcpSocket)
		if added := l.connections.add(socket); added != nil {
			return added, nil
		}
		socket.Close()
	}
}
