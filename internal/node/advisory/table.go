package advisory

import (
	"slices"

	"quorate/internal/platform/codec"
	"quorate/internal/platform/mutation"
	"quorate/internal/query"
	"quorate/internal/service"
)

// maxGrantCount bounds the record that each grant rewrites. PostgreSQL's default is 6,400.
const maxGrantCount = 10000

var (
	errDeadlock = &query.Error{Class: query.ClassConflict, Code: "40P01", Message: "deadlock detected",
		Details: query.Details{Detail: "Sessions wait for each other's locks."}}
	errTooManyLocks = &query.Error{Class: query.ClassLimit, Code: "53200", Message: "the cluster has too many advisory locks"}
)

// grant is a lock that a holder has, or waits for.
type grant struct {
	lock service.AdvisoryLock
	// version is that of the latest message of processID that has asked for the grant.
	processID, holderID, version uint64
}

type waiter struct {
	grant
	// dequeued is closed when the waiter leaves the queue. The other fields are then final.
	dequeued                chan struct{}
	isGranted, isDeadlocked bool
}

// lockState is the state of one key, in both modes.
type lockState struct {
	grants []grant
	// waiters is in the order of arrival.
	waiters []*waiter
}

// table holds the grants and waiters of one leader. It has no I/O, clock or mutex.
type table struct {
	// locks has no empty element. Its keys have IsShared unset.
	locks map[service.AdvisoryLock]*lockState
	// heldLocks has the locks of each holder's grants, and waiting the only waiter of each holder.
	heldLocks  map[uint64]map[service.AdvisoryLock]bool
	waiting    map[uint64]*waiter
	grantCount int
	// changeCount counts the changes of the grants.
	changeCount uint64
}

func newTable() *table {
	return &table{locks: map[service.AdvisoryLock]*lockState{}, heldLocks: map[uint64]map[service.AdvisoryLock]bool{}, waiting: map[uint64]*waiter{}}
}

func removeMode(lock service.AdvisoryLock) service.AdvisoryLock {
	lock.IsShared = false
	return lock
}

func (g *grant) conflictsWith(other *grant) bool {
	return g.holderID != other.holderID && (!g.lock.IsShared || !other.lock.IsShared)
}

func (t *table) getState(lock service.AdvisoryLock) *lockState {
	state := t.locks[removeMode(lock)]
	if state == nil {
		state = &lockState{}
		t.locks[removeMode(lock)] = state
	}
	return state
}

// findGrant requires that the holder has lock.
func (t *table) findGrant(holderID uint64, lock service.AdvisoryLock) (state *lockState, index int) {
	state = t.locks[removeMode(lock)]
	return state, slices.IndexFunc(state.grants, func(held grant) bool { return held.holderID == holderID && held.lock == lock })
}

// listBlockers returns the holders that keep requested from being granted. earlier are the waiters before it. As in
// PostgreSQL, a holder of the key passes them, because they may be waiting for it.
func (s *lockState) listBlockers(requested *grant, earlier []*waiter) (holderIDs []uint64) {
	for index := range s.grants {
		if held := &s.grants[index]; held.conflictsWith(requested) {
			holderIDs = append(holderIDs, held.holderID)
		} else if held.holderID == requested.holderID {
			earlier = nil
		}
	}
	for _, ahead := range earlier {
		if ahead.conflictsWith(requested) {
			holderIDs = append(holderIDs, ahead.holderID)
		}
	}
	return holderIDs
}

func (t *table) addGrant(added grant) {
	state := t.getState(added.lock)
	if t.heldLocks[added.holderID] == nil {
		t.heldLocks[added.holderID] = map[service.AdvisoryLock]bool{}
	}
	state.grants, t.heldLocks[added.holderID][added.lock] = append(state.grants, added), true
	t.grantCount++
	t.changeCount++
}

// acquire grants a lock, or with waits queues it. The caller must pass a returned waiter to removeWaiter.
func (t *table) acquire(requested grant, waits bool) (isGranted bool, _ *waiter, _ error) {
	if t.heldLocks[requested.holderID][requested.lock] { // The request is repeated.
		state, index := t.findGrant(requested.holderID, requested.lock)
		state.grants[index].version = max(state.grants[index].version, requested.version)
		return true, nil, nil
	}
	if previous := t.waiting[requested.holderID]; previous != nil {
		if previous.version > requested.version {
			return false, nil, nil // Its sender has given up.
		}
		t.removeWaiter(previous)
	}
	if t.grantCount >= maxGrantCount {
		return false, nil, errTooManyLocks
	}
	state := t.getState(requested.lock)
	blockers := state.listBlockers(&requested, state.waiters)
	switch {
	case len(blockers) == 0 || mutation.IsEnabled(mutation.ShareAdvisoryLocks):
		t.addGrant(requested)
		return true, nil, nil
	case !waits:
		return false, nil, nil
	case len(t.heldLocks[requested.holderID]) > 0 && t.isWaitingFor(blockers, requested.holderID, nil): // The first test spares a search of the queue.
		return false, nil, errDeadlock
	}
	queued := &waiter{grant: requested, dequeued: make(chan struct{})}
	state.waiters, t.waiting[requested.holderID] = append(state.waiters, queued), queued
	return false, queued, nil
}

// isWaitingFor reports whether any of holderIDs waits, directly or through others, for targetID. rowWaits is a result of
// rowlock.Table.ListSessionWaits.
func (t *table) isWaitingFor(holderIDs []uint64, targetID uint64, rowWaits map[uint64][]uint64) bool {
	for isVisited := map[uint64]bool{}; len(holderIDs) > 0; {
		holderID := holderIDs[0]
		if holderIDs = holderIDs[1:]; holderID == targetID {
			return true
		}
		if !isVisited[holderID] {
			isVisited[holderID] = true
			holderIDs = append(append(holderIDs, t.listWaitedHolders(holderID)...), rowWaits[holderID]...)
		}
	}
	return false
}

// listWaitedHolders returns nil unless the holder waits for an advisory lock.
func (t *table) listWaitedHolders(holderID uint64) []uint64 {
	blocked := t.waiting[holderID]
	if blocked == nil {
		return nil
	}
	state := t.locks[removeMode(blocked.lock)]
	return state.listBlockers(&blocked.grant, state.waiters[:slices.Index(state.waiters, blocked)])
}

// breakMixedDeadlocks fails a waiter in each cycle that includes a wait for a row. Some waiter of such a cycle holds that row.
func (t *table) breakMixedDeadlocks(rowWaits map[uint64][]uint64) {
	rowHolders := map[uint64]bool{}
	for _, holderIDs := range rowWaits {
		for _, holderID := range holderIDs {
			rowHolders[holderID] = true
		}
	}
	for holderID := range rowHolders {
		if blocked := t.waiting[holderID]; blocked != nil && t.isWaitingFor(t.listWaitedHolders(holderID), holderID, rowWaits) {
			blocked.isDeadlocked = true
			t.removeWaiter(blocked)
		}
	}
}

// removeWaiter does nothing if removed has left the queue.
func (t *table) removeWaiter(removed *waiter) {
	if t.waiting[removed.holderID] == removed {
		delete(t.waiting, removed.holderID)
		close(removed.dequeued)
		state := t.locks[removeMode(removed.lock)]
		state.waiters = slices.DeleteFunc(state.waiters, func(queued *waiter) bool { return queued == removed })
		t.grantWaiters(removed.lock)
	}
}

// grantWaiters follows each removal from the state of lock.
func (t *table) grantWaiters(lock service.AdvisoryLock) {
	state := t.locks[removeMode(lock)]
	remaining := state.waiters[:0]
	for _, next := range state.waiters {
		// One earlier waiter suffices: it or its blocker is exclusive, and so conflicts with next.
		if len(state.listBlockers(&next.grant, remaining[:min(len(remaining), 1)])) > 0 {
			remaining = append(remaining, next)
			continue
		}
		delete(t.waiting, next.holderID)
		t.addGrant(next.grant)
		next.isGranted = true
		close(next.dequeued)
	}
	clear(state.waiters[len(remaining):])
	if state.waiters = remaining; len(state.grants) == 0 && len(remaining) == 0 {
		delete(t.locks, removeMode(lock))
	}
}

// revokeGrants removes those of a holder for which shouldRevoke returns true.
func (t *table) revokeGrants(holderID uint64, shouldRevoke func(*grant) bool) {
	var revoked []service.AdvisoryLock
	for lock := range t.heldLocks[holderID] {
		if state, index := t.findGrant(holderID, lock); shouldRevoke(&state.grants[index]) {
			state.grants, revoked = slices.Delete(state.grants, index, index+1), append(revoked, lock)
			delete(t.heldLocks[holderID], lock)
			t.grantCount--
			t.changeCount++
		}
	}
	if len(t.heldLocks[holderID]) == 0 {
		delete(t.heldLocks, holderID)
	}
	for _, lock := range revoked {
		if t.locks[removeMode(lock)] != nil {
			t.grantWaiters(lock)
		}
	}
}

// recordFormatVersion starts the encoding of the grants.
const recordFormatVersion = 1

// encodeGrants returns nil if there are none.
func (t *table) encodeGrants() (encoded []byte) {
	for _, state := range t.locks {
		for _, held := range state.grants {
			if encoded == nil {
				encoded = codec.AppendUint(make([]byte, 0, 48*t.grantCount), recordFormatVersion)
			}
			encoded = codec.AppendInt(codec.AppendString(encoded, held.lock.Database), held.lock.Key)
			encoded = codec.AppendBool(codec.AppendBool(encoded, held.lock.IsPair), held.lock.IsShared)
			encoded = codec.AppendUint(codec.AppendUint(codec.AppendUint(encoded, held.processID), held.holderID), held.version)
		}
	}
	return encoded
}

func decodeTable(encoded []byte) (*table, error) {
	t, reader := newTable(), codec.NewReader(encoded)
	if len(encoded) > 0 {
		if format := reader.ReadUint(); format != recordFormatVersion {
			reader.Fail("the advisory locks have format version %d, expected %d", format, recordFormatVersion)
		}
	}
	for reader.Len() > 0 && reader.Err() == nil {
		lock := service.AdvisoryLock{Database: reader.ReadString(), Key: reader.ReadInt(), IsPair: reader.ReadBool(), IsShared: reader.ReadBool()}
		t.addGrant(grant{lock: lock, processID: reader.ReadUint(), holderID: reader.ReadUint(), version: reader.ReadUint()})
	}
	t.changeCount = 0
	return t, reader.Err()
}
