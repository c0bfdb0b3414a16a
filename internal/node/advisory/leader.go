package advisory

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"quorate/internal/consensus/raft"
	"quorate/internal/consensus/replicator"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowlock"
)

// recordKey sorts after the keys of all other records, so that a change moves none of them.
const recordKey = "~advisory-locks"

// errLocksLost refuses the write or the further lock of a holder whose grants were revoked.
var errLocksLost = &query.Error{Class: query.ClassInvalid, Code: "55000",
	Message: "not executed: the session has lost its advisory locks, because its node was out of contact with the cluster"}

// message states the locks of holders. Peers exchange it as JSON.
type message struct {
	ProcessID, Version uint64
	// Locks has the locks of each holder, also one that it waits for.
	Locks map[uint64][]service.AdvisoryLock
	// IsRenewal says that the process has no other holder with locks.
	IsRenewal bool
	// Requested, if set, is a lock in the set of the only holder, which that does not have yet.
	Requested *service.AdvisoryLock
	Waits     bool
}

type reply struct {
	IsGranted bool
	// Missing has the locks of the message that are not granted, other than the requested one.
	Missing map[uint64][]service.AdvisoryLock
}

// termState is the state of a leader during one term.
type termState struct {
	term raft.Term
	// ended is closed after the term.
	ended chan struct{}
	// persistPermit serializes the writes of the record, each of which covers all changes so far.
	persistPermit chan struct{}

	mutex sync.Mutex
	table *table
	// persistedCount is the table.changeCount of the latest committed record.
	persistedCount uint64
	startTime      time.Duration
	// contactTimes has the time of the last message of each process, for one lease.
	contactTimes map[uint64]time.Duration
	// writeCounts has the number of running writes of each holder.
	writeCounts map[uint64]int
}

func newTermState(term raft.Term, loaded *table) *termState {
	return &termState{
		term: term, ended: make(chan struct{}), persistPermit: make(chan struct{}, 1), table: loaded,
		startTime: timeutil.ReadMonotonicClock(), contactTimes: map[uint64]time.Duration{}, writeCounts: map[uint64]int{},
	}
}

// getTermState fails unless this node is a leader that has applied the earlier terms.
func (s *Service) getTermState() (*termState, error) {
	s.termMutex.Lock()
	defer s.termMutex.Unlock()
	state := s.Replicator.State()
	if s.current != nil && (s.current.term != state.Term || !state.IsLeader) {
		close(s.current.ended)
		s.current = nil
	}
	catalog := s.Machine.Database.Catalog()
	if !state.CanExecute || !catalog.IsLoaded {
		return nil, replicator.ErrNotServing
	}
	if s.current == nil {
		encoded, _ := catalog.Records.FindValue(recordKey)
		loaded, err := decodeTable(encoded)
		if err != nil {
			return nil, query.NewError(query.ClassInvalid, "%v", err)
		}
		s.current = newTermState(state.Term, loaded)
	}
	return s.current, nil
}

// handleMessage runs on the leader.
func (s *Service) handleMessage(ctx context.Context, received message) (reply, error) {
	current, err := s.getTermState()
	if err != nil {
		return reply{}, err
	}
	answer, queued, err := current.applyMessage(&received)
	if queued != nil {
		err = current.waitForGrant(ctx, queued)
		answer.IsGranted = err == nil
	}
	if answer.IsGranted {
		err = s.persistGrants(ctx, current)
	}
	return answer, err
}

func (t *termState) applyMessage(received *message) (answer reply, queued *waiter, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.contactTimes[received.ProcessID] = timeutil.ReadMonotonicClock()
	revokeUnlisted := func(holderID uint64) {
		listed := map[service.AdvisoryLock]bool{}
		for _, lock := range received.Locks[holderID] {
			listed[lock] = true
		}
		isUnlisted := func(held *grant) bool {
			return held.processID == received.ProcessID && held.version < received.Version && !listed[held.lock]
		}
		if abandoned := t.table.waiting[holderID]; abandoned != nil && isUnlisted(&abandoned.grant) {
			t.table.removeWaiter(abandoned)
		}
		t.revokeGrantsLocked(holderID, isUnlisted)
	}
	answer.Missing = map[uint64][]service.AdvisoryLock{}
	for holderID, locks := range received.Locks {
		revokeUnlisted(holderID)
		for _, lock := range locks {
			if !t.table.heldLocks[holderID][lock] && (received.Requested == nil || lock != *received.Requested) {
				answer.Missing[holderID] = append(answer.Missing[holderID], lock)
			}
		}
		if received.Requested != nil && len(answer.Missing) == 0 {
			requested := grant{lock: *received.Requested, processID: received.ProcessID, holderID: holderID, version: received.Version}
			answer.IsGranted, queued, err = t.table.acquire(requested, received.Waits)
		}
	}
	if received.IsRenewal {
		for _, holderID := range slices.Collect(maps.Keys(t.table.heldLocks)) {
			revokeUnlisted(holderID)
		}
	}
	return answer, queued, err
}

// revokeGrantsLocked does nothing while a write of the holder runs. A later renewal or expiry repeats it.
func (t *termState) revokeGrantsLocked(holderID uint64, shouldRevoke func(*grant) bool) {
	if t.writeCounts[holderID] == 0 {
		t.table.revokeGrants(holderID, shouldRevoke)
	}
}

func (t *termState) waitForGrant(ctx context.Context, queued *waiter) (err error) {
	select {
	case <-queued.dequeued:
		if queued.isGranted {
			return nil
		} else if queued.isDeadlocked {
			return errDeadlock
		}
		err = replicator.ErrNotServing // A sender that still waits repeats its message.
	case <-t.ended:
		err = replicator.ErrNotServing
	case <-ctx.Done():
		err = database.NewCanceledError(ctx.Err())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.table.removeWaiter(queued)
	return err
}

// persistGrants returns once the changes so far have committed.
func (s *Service) persistGrants(ctx context.Context, t *termState) error {
	t.mutex.Lock()
	requiredCount := t.table.changeCount
	t.mutex.Unlock()
	select {
	case t.persistPermit <- struct{}{}:
		defer func() { <-t.persistPermit }()
	case <-ctx.Done():
		return database.NewCanceledError(ctx.Err())
	}
	t.mutex.Lock()
	if t.persistedCount >= requiredCount {
		t.mutex.Unlock()
		return nil
	}
	encoded, encodedCount := t.table.encodeGrants(), t.table.changeCount
	t.mutex.Unlock()
	isOutdated := false
	// A cancellation must not release the permit while the write can still follow a later one.
	_, err := s.Machine.Writer.UpdateRecords(context.WithoutCancel(ctx), func(records database.Records) database.Records {
		if isOutdated = s.Replicator.State().Term != t.term; isOutdated { // This node leads again, with another table.
			return records
		}
		return records.WithValue(recordKey, encoded)
	})
	if err != nil {
		return err
	}
	if isOutdated {
		return replicator.ErrNotServing
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.persistedCount = encodedCount
	return nil
}

// BeginWrite precedes, on the leader, each write and commit of a holder with locks. It keeps them granted until endWrite.
func (s *Service) BeginWrite(holderID uint64) (endWrite func(), _ error) {
	t, err := s.getTermState()
	if err != nil {
		return nil, err
	}
	return t.beginWrite(holderID)
}

func (t *termState) beginWrite(holderID uint64) (endWrite func(), _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.table.heldLocks[holderID]) == 0 {
		return nil, errLocksLost
	}
	t.writeCounts[holderID]++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.writeCounts[holderID]--; t.writeCounts[holderID] == 0 {
			delete(t.writeCounts, holderID)
		}
	}, nil
}

// expireGrants revokes the grants of silent processes. It also persists releases, for which no caller waits: a release
// that an election undoes only delays the next holder until the next renewal.
func (s *Service) expireGrants(ctx context.Context) {
	if t, err := s.getTermState(); err == nil {
		t.breakMixedDeadlocks(s.Machine.Database.RowLocks)
		t.revokeExpiredGrants(timeutil.ReadMonotonicClock() - s.Lease)
		_ = s.persistGrants(ctx, t) // The next call repeats it.
	}
}

func (t *termState) breakMixedDeadlocks(rowLocks *rowlock.Table) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.table.waiting) > 0 {
		t.table.breakMixedDeadlocks(rowLocks.ListSessionWaits())
	}
}

// revokeExpiredGrants applies to the processes that have been silent since expiryTime.
func (t *termState) revokeExpiredGrants(expiryTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.contactTimes, func(_ uint64, contactTime time.Duration) bool { return contactTime < expiryTime })
	isExpired := func(held *grant) bool {
		_, hasContact := t.contactTimes[held.processID]
		return !hasContact && t.startTime < expiryTime
	}
	for _, silent := range slices.Collect(maps.Values(t.table.waiting)) { // A later grant would hide the loss from BeginWrite.
		if isExpired(&silent.grant) {
			t.table.removeWaiter(silent)
		}
	}
	for _, holderID := range slices.Collect(maps.Keys(t.table.heldLocks)) {
		t.revokeGrantsLocked(holderID, isExpired)
	}
}
