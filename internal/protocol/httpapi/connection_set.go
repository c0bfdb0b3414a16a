package httpapi

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
	"quorate/internal/service"
)

const (
	sweepInterval = time.Second
	// A connection beyond the limit has surplusTimeout to send its one request.
	surplusTimeout    = 2 * time.Second
	drainPollInterval = 10 * time.Millisecond
)

// connectionSet holds the open connections and enforces their limit and timeouts.
type connectionSet struct {
	limit         int
	isClosing     atomic.Bool
	limitWarnings rate.Sometimes

	mutex       sync.Mutex
	connections map[*connection]struct{}
	surplus     []*connection // The connections beyond the limit, oldest first.
}

func newConnectionSet(limit int) *connectionSet {
	return &connectionSet{limit: limit, limitWarnings: rate.Sometimes{Interval: time.Minute}, connections: make(map[*connection]struct{})}
}

// add returns nil if there is no room for socket.
func (s *connectionSet) add(socket *scheduler.Conn) *connection {
	added := &connection{Conn: socket, socket: socket, set: s}
	added.context, added.cancel = context.WithCancel(service.WithClient(context.Background(), &added.client))
	added.context = scheduler.WrapContext(added.context)
	added.client = service.Client{Protocol: service.ProtocolHTTP, Address: socket.RemoteAddr().String(), Cancel: added.cancel}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	added.isSurplus = len(s.connections)-len(s.surplus) >= s.limit || descriptor.ExceedsClientBudget()
	if added.isSurplus {
		if len(s.surplus) >= descriptor.GetBudget().SurplusConnectionCount && !s.evictSurplusLocked() {
			return nil
		}
		s.surplus = append(s.surplus, added)
	}
	s.connections[added] = struct{}{}
	return added
}

// evictSurplusLocked closes the oldest surplus connection that runs no administration request, so
// that connections that send nothing cannot keep a probe out. It reports whether there was one.
func (s *connectionSet) evictSurplusLocked() bool {
	for _, candidate := range s.surplus {
		if !candidate.isAdministering.Load() {
			candidate.abort()
			s.removeLocked(candidate)
			return true
		}
	}
	return false
}

func (s *connectionSet) remove(removed *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(removed)
}

func (s *connectionSet) removeLocked(removed *connection) {
	if removed.isSurplus {
		s.surplus = slices.DeleteFunc(s.surplus, func(candidate *connection) bool { return candidate == removed })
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
		case candidate.isSurplus && !candidate.isAdministering.Load():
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
