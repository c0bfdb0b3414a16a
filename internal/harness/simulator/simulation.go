// Package simulator runs the production consensus, membership policy, identity and log code over a
// simulated network, clock and disk. A seed determines a whole run.
package simulator

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"time"
)

// epoch is the wall time at which every simulation starts.
var epoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// conditions are the latencies and the background fault rates of a simulation.
type conditions struct {
	tickInterval time.Duration
	// Each message takes networkDelay plus a random part of networkJitter.
	networkDelay, networkJitter time.Duration
	// Each operation takes a random part of its delay.
	diskDelay, applyDelay, snapshotDelay time.Duration
	// The rates are probabilities per message, or per write for diskStallRate.
	lossRate, duplicationRate, lateRate, diskStallRate float64
}

var healthyConditions = conditions{
	tickInterval: 10 * time.Millisecond, networkDelay: 200 * time.Microsecond,
	diskDelay: 2 * time.Millisecond, applyDelay: time.Millisecond, snapshotDelay: 200 * time.Millisecond,
}

type simulation struct {
	conditions
	random *rand.Rand
	// entropy supplies incarnations.
	entropy io.Reader
	now     time.Duration
	events  eventQueue
	// scheduledCount orders the events of one instant.
	scheduledCount uint64
	freeEvents     []*event

	hosts []*host
	// hostCount includes destroyed hosts.
	hostCount int
	// interceptPacket, if it is not nil, sees each packet that is sent, and drops it by returning true.
	interceptPacket func(*packet) bool
	// connectionFailedUntil holds the time up to which each listed connection drops its messages.
	connectionFailedUntil map[connection]time.Duration
	// onTransition, if it is not nil, runs when a host enters a critical step of the protocol.
	onTransition func(*host)
	// beforeEscrowWrite, if it is not nil, runs before a host writes a shutdown record or the verdict on one.
	beforeEscrowWrite func(*host)

	statistics Statistics
	violation  *Violation
	trace      io.Writer
}

func newSimulation(seed uint64, trace io.Writer) *simulation {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	entropy := rand.NewChaCha8(key)
	return &simulation{
		conditions: healthyConditions, random: rand.New(entropy), entropy: entropy, trace: trace,
		connectionFailedUntil: map[connection]time.Duration{},
	}
}

// event delivers packet if action is nil. An event with an owner is dropped once that process has
// stopped, and waits while it is paused.
type event struct {
	at       time.Duration
	sequence uint64
	owner    *process
	action   func()
	packet   packet
}

type eventQueue []*event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q eventQueue) Swap(i, j int)   { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (s *simulation) scheduleEvent(delay time.Duration, owner *process, action func()) *event {
	if len(s.freeEvents) == 0 {
		s.freeEvents = append(s.freeEvents, new(event))
	}
	next := s.freeEvents[len(s.freeEvents)-1]
	s.freeEvents = s.freeEvents[:len(s.freeEvents)-1]
	s.scheduledCount++
	next.at, next.sequence, next.owner, next.action = s.now+delay, s.scheduledCount, owner, action
	heap.Push(&s.events, next)
	return next
}

// runUntil processes events until isDone holds, timeout passes or a check fails. It returns isDone().
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if s.violation != nil || len(s.events) == 0 || s.events[0].at > deadline {
			s.now = deadline
			return false
		}
		next := heap.Pop(&s.events).(*event)
		s.now = next.at
		s.statistics.EventCount++
		s.dispatchEvent(next)
		s.freeEvents = append(s.freeEvents, next)
	}
	return true
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

func (s *simulation) dispatchEvent(next *event) {
	switch owner := next.owner; {
	case next.action == nil:
		s.deliverPacket(&next.packet)
	case owner == nil:
		next.action()
	case !owner.isRunning():
	case owner.isPaused():
		s.scheduleEvent(owner.pausedUntil-s.now, owner, next.action)
	default:
		next.action()
		owner.collectOutputs()
	}
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](s *simulation, values ...T) T { return values[s.random.IntN(len(values))] }

func (s *simulation) traceEvent(subject *host, format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%9.4f %s: %s\n", s.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) reportViolation(kind ViolationKind, format string, arguments ...any) {
	if s.violation == nil {
		s.violation = &Violation{Kind: kind, At: s.now, Detail: fmt.Sprintf(format, arguments...)}
	}
}
