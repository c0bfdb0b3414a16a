package advisory

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/replicator"
	"quorate/internal/node/router"
	"quorate/internal/node/statemachine"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
)

// DefaultLease is the silence after which a leader revokes the locks of a process.
const DefaultLease = 10 * time.Second

// The other times are fractions of the lease. A holder gives up after lossTenths, and notices that within two more tenths.
const renewalTenths, lossTenths = 1, 7

// Config holds the parts of a node that a Service uses.
type Config struct {
	Replicator *replicator.Replicator
	Machine    *statemachine.Machine
	Router     *router.Router
	// Lease must be the same on all nodes. 0 selects DefaultLease.
	Lease time.Duration
}

// Service implements service.AdvisoryLocks for the clients of one node, and grants the locks while the node leads.
type Service struct {
	Config
	processID  uint64
	callLeader router.LeaderCall[message, reply]

	termMutex sync.Mutex
	current   *termState // It is nil unless the node leads.

	// mutex guards the fields below, and those of each holder.
	mutex   sync.Mutex
	version uint64
	// holders has those that have or request a lock.
	holders map[uint64]*holder
	// confirmedTime is when the latest message that a leader has answered was sent. renewalEndTime is a lease after the
	// last change: until then, a leader may have a grant that no holder has.
	confirmedTime, renewalEndTime time.Duration
}

// New registers the peer method of a Service, and makes config.Router check the writes of holders.
func New(config Config) *Service {
	config.Lease = cmp.Or(config.Lease, DefaultLease)
	s := &Service{Config: config, processID: rand.Uint64(), holders: map[uint64]*holder{}}
	s.callLeader = router.RegisterLeaderMethod(config.Router, "advisory-locks-v1", router.Idempotent, s.handleMessage)
	config.Router.BeginLockedWrite = s.BeginWrite
	return s
}

// Run renews and expires locks until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var group sync.WaitGroup
	group.Go(func() {
		for timeutil.Sleep(ctx, s.Lease/100) {
			s.expireGrants(ctx)
		}
	})
	for timeutil.Sleep(ctx, s.Lease*renewalTenths/10) {
		s.renewLocks(ctx)
	}
	group.Wait()
	return nil
}

type holder struct {
	service    *Service
	id         uint64
	reportLoss func()
	// held has, for each lock, a version that exceeds that of every message from before its grant.
	held      map[service.AdvisoryLock]uint64
	requested *service.AdvisoryLock
	isLost    bool
}

// NewLockHolder implements service.AdvisoryLocks.
func (s *Service) NewLockHolder(holderID uint64, reportLoss func()) service.LockHolder {
	return &holder{service: s, id: holderID, reportLoss: reportLoss, held: map[service.AdvisoryLock]uint64{}}
}

func (h *holder) listLocksLocked() []service.AdvisoryLock {
	locks := slices.Collect(maps.Keys(h.held))
	if h.requested != nil {
		locks = append(locks, *h.requested)
	}
	return locks
}

// recordChangeLocked follows each change of h, and returns the message that states it.
func (h *holder) recordChangeLocked() message {
	s := h.service
	if s.holders[h.id] = h; len(h.held) == 0 && h.requested == nil {
		delete(s.holders, h.id)
	}
	s.version++
	s.renewalEndTime = timeutil.ReadMonotonicClock() + s.Lease
	return message{ProcessID: s.processID, Version: s.version, Locks: map[uint64][]service.AdvisoryLock{h.id: h.listLocksLocked()}}
}

// sendMessage also ends the holders that have lost a lock.
func (s *Service) sendMessage(ctx context.Context, sent message) (reply, error) {
	sendTime := timeutil.ReadMonotonicClock()
	answer, err := s.callLeader(ctx, sent)
	if err != nil {
		return reply{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.confirmedTime = max(s.confirmedTime, sendTime)
	for holderID, locks := range answer.Missing {
		for _, lock := range locks {
			// A lock that was not held when the message was built, or has been released since, may be missing.
			if h := s.holders[holderID]; h != nil && h.held[lock] != 0 && h.held[lock] < sent.Version {
				h.recordLossLocked()
			}
		}
	}
	return answer, nil
}

// recordLossLocked keeps h.held, so that the leader does not release what remains while the connection is open.
func (h *holder) recordLossLocked() {
	if !h.isLost {
		h.isLost = true
		h.reportLoss()
	}
}

// Acquire implements service.LockHolder.
func (h *holder) Acquire(ctx context.Context, lock service.AdvisoryLock, waits bool) (bool, error) {
	s := h.service
	s.mutex.Lock()
	h.requested = &lock
	request := h.recordChangeLocked()
	s.mutex.Unlock()
	request.Requested, request.Waits = &lock, waits
	answer, err := s.sendMessage(ctx, request)
	// A wait can outlast more elections than the router holds a request for.
	for waits && isWithoutAnswer(err) && s.hasRecentContact() && timeutil.Sleep(ctx, s.Lease/100) {
		answer, err = s.sendMessage(ctx, request)
	}
	s.mutex.Lock()
	if h.requested = nil; answer.IsGranted {
		s.version++ // Each message that was built before now may arrive before the grant.
		h.held[lock] = s.version
	}
	result, isLost := h.recordChangeLocked(), h.isLost
	s.mutex.Unlock()
	switch {
	case err == nil && isLost && !answer.IsGranted:
		return false, errLocksLost
	case err == nil:
		return answer.IsGranted, nil
	}
	s.sendRelease(result) // The leader may have granted the lock.
	switch {
	case ctx.Err() != nil:
		return false, database.NewCanceledError(ctx.Err())
	case isWithoutAnswer(err):
		return false, query.NewError(query.ClassUnavailable, "the advisory lock was not granted: %v", err)
	default:
		return false, err
	}
}

func isWithoutAnswer(err error) bool {
	class := query.GetClass(err)
	return err != nil && (class == query.ClassUnavailable || class == query.ClassOutcomeUnknown)
}

func (s *Service) hasRecentContact() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return timeutil.ReadMonotonicClock()-s.confirmedTime < s.Lease*lossTenths/10
}

// Release implements service.LockHolder.
func (h *holder) Release(locks ...service.AdvisoryLock) {
	s := h.service
	s.mutex.Lock()
	for _, lock := range locks {
		delete(h.held, lock)
	}
	release := h.recordChangeLocked()
	s.mutex.Unlock()
	s.sendRelease(release)
}

func (s *Service) sendRelease(release message) {
	ctx, cancel := context.WithTimeout(context.Background(), s.Lease*renewalTenths/10)
	defer cancel()
	_, _ = s.sendMessage(ctx, release) // After a failure, the next renewal has the same effect.
}

func (s *Service) renewLocks(ctx context.Context) {
	s.mutex.Lock()
	if len(s.holders) == 0 && timeutil.ReadMonotonicClock() > s.renewalEndTime {
		s.mutex.Unlock()
		return
	}
	s.version++
	renewal := message{ProcessID: s.processID, Version: s.version, Locks: map[uint64][]service.AdvisoryLock{}, IsRenewal: true}
	for _, h := range s.holders {
		renewal.Locks[h.id] = h.listLocksLocked()
	}
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, s.Lease*renewalTenths/10)
	defer cancel()
	if _, err := s.sendMessage(ctx, renewal); err == nil || s.hasRecentContact() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, h := range s.holders {
		if len(h.held) > 0 {
			h.recordLossLocked()
		}
	}
}
