package rowlock

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/platform/scheduler"
	"quorate/internal/query"
)

const (
	// DefaultTimeout is how long a request waits for one holder of a lock.
	DefaultTimeout = 10 * time.Second
	// UnlimitedTimeout stands for PostgreSQL's default of no lock timeout. An idle holder is rolled back much earlier.
	UnlimitedTimeout = 24 * time.Hour
	// LeaseDuration is how long a revocable lock is held before a waiter can take it.
	LeaseDuration = time.Second
	// MaxOwnerLockCount is the default of Owner.MaxLockCount.
	MaxOwnerLockCount = 1 << 20
	// lockBytes is the memory of a lock with its entries in the table and in its owner.
	lockBytes = 176
	// keysPerCriticalSection bounds how long a large request keeps the writer from the table.
	keysPerCriticalSection = 1024
)

var errEpochEnded = query.NewError(query.ClassUnavailable, "not executed: the leader changed during the wait for a row lock")

// Key is a hash of a table's name, and of a row's key or the values of a unique key.
type Key uint64

// TableMask selects the bits of a Key that depend only on the table.
const TableMask Key = 0x3ff << 54

// noKey is the key of no lock, except by a collision.
const noKey Key = 0

// Owner is a transaction or a request. The zero value holds nothing. Table.mutex guards the unexported fields.
type Owner struct {
	// Timeout, if positive, limits the whole wait for each lock, in place of the timeout of the Table.
	Timeout time.Duration
	// IgnoresRevocableLocks affects only Table.AdmitChanges.
	IgnoresRevocableLocks bool
	// SessionID, unless it is 0, identifies the client, which may also have advisory locks. It is set before the first request.
	SessionID uint64
	// IsRelocking is set while a transaction takes the locks that it had under an earlier leader.
	IsRelocking bool
	// MaxLockCount limits the locks of the owner, if it exceeds MaxOwnerLockCount. It is set before the first request.
	MaxLockCount int
	// keys lists the locks that were granted, including revoked ones.
	keys    []Key
	compact compactOwner
	// upgrades lists the elements of keys that have made a shared lock exclusive.
	upgrades []upgrade
	waiting  *waiter
	// searchNumber is Table.searchCount at the last search for a deadlock that has visited the owner.
	searchNumber uint64
	// requestNumber orders the latest requests of all owners. That request has added the keys from firstRequestedIndex on.
	requestNumber       uint64
	firstRequestedIndex int32
	// hasYieldedLock says that the running request has lost one of its locks at a deadlock.
	hasYieldedLock bool
	// priorityDelay is how long the running request has waited for a priority. It counts towards its first wait for a lock.
	priorityDelay time.Duration
	// keyCount is len(keys), for use without the mutex.
	keyCount atomic.Int64
}

func (o *Owner) setKeys(keys []Key) {
	o.keys = keys
	o.keyCount.Store(int64(len(keys)))
}

func (o *Owner) getMaxLockCount() int { return max(o.MaxLockCount, MaxOwnerLockCount) }

type upgrade struct {
	keyIndex   int
	sharedMode Mode
}

// Table holds the locks of one database, and knows which rows have changed recently. It is safe for
// concurrent use.
type Table struct {
	timeout time.Duration
	budget  *memory.Budget

	tracksValues atomic.Bool

	mutex      scheduler.Mutex // Every statement acquires it several times.
	locks      map[Key]*lock
	compact    compactLocks
	priorities []*priority
	pause      context.Context // See PauseGrants. It may be nil.
	// peakLockCount is the greatest size that locks has had. A map never shrinks.
	peakLockCount             int
	requestCount, searchCount uint64
	changes                   recentChanges
	contention                contention
}

// NewTable returns a Table whose requests wait for at most timeout for each holder. Its locks count against budget.
func NewTable(timeout time.Duration, budget *memory.Budget) *Table {
	return &Table{timeout: timeout, budget: budget, mutex: scheduler.NewMutex(), locks: map[Key]*lock{}, contention: contention{startTimes: map[*waiter]time.Time{}}}
}

// GetTimeout returns how long a request of owner waits for one holder.
func (t *Table) GetTimeout(owner *Owner) time.Duration { return cmp.Or(owner.Timeout, t.timeout) }

// yieldLocked lets others use the table during a loop over many keys.
func (t *Table) yieldLocked(keyIndex int) {
	if (keyIndex+1)%keysPerCriticalSection == 0 {
		t.mutex.Unlock()
		runtime.Gosched()
		t.mutex.Lock()
	}
}

// TrackValues makes TracksValues true until Reset.
func (t *Table) TrackValues() { t.tracksValues.Store(true) }

// TracksValues reports whether a write must list ChangeSet.Others, because such locks may exist.
func (t *Table) TracksValues() bool { return t.tracksValues.Load() }

// Release releases the locks of owner. The next conflicting holders of its exclusive and ModeShared ones must read a version after
// outdatedSequence, because a lock can guard other rows than its own.
func (t *Table) Release(owner *Owner, outdatedSequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.releaseLocked(owner, 0, outdatedSequence)
	owner.setKeys(nil)
	owner.upgrades = nil
}

// CountWaiters returns the number of requests that wait for a holder. It visits every lock.
func (t *Table) CountWaiters() (count int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.locks {
		count += len(held.waiters)
	}
	return count
}

// CountGrants returns an argument for ReleaseLaterGrants.
func (t *Table) CountGrants(owner *Owner) int { return int(owner.keyCount.Load()) }

// ReleaseLaterGrants releases the locks that owner has received since CountGrants. A lock that it has upgraded since is shared again.
func (t *Table) ReleaseLaterGrants(owner *Owner, grantCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for last := len(owner.upgrades) - 1; last >= 0 && owner.upgrades[last].keyIndex >= grantCount; last-- {
		undone := owner.upgrades[last]
		if held := t.locks[owner.keys[undone.keyIndex]]; held != nil && held.holder == owner {
			held.holder, held.sharers, held.sharedMode = nil, []*Owner{owner}, undone.sharedMode
			t.grantWaitersLocked(held)
		}
		owner.keys[undone.keyIndex], owner.upgrades = noKey, owner.upgrades[:last]
	}
	t.releaseLocked(owner, grantCount, 0)
	owner.setKeys(owner.keys[:grantCount])
}

// ReleaseUnusedGrants releases those of keys that owner has locked exclusively since CountGrants. It must not have changed their rows.
func (t *Table) ReleaseUnusedGrants(owner *Owner, grantCount int, keys []Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, key := range keys {
		t.yieldLocked(index)
		if found, holder := t.findCompactLock(key); holder == owner && !found.isShared && int(found.keyIndex) >= grantCount {
			t.removeCompactLock(key, owner)
		} else if held := t.locks[key]; held != nil && held.holder == owner && int(held.keyIndex) >= grantCount {
			t.transferLocked(held)
		}
	}
}

// ReleaseShares releases those of keys that owner holds in a shared mode.
func (t *Table) ReleaseShares(owner *Owner, keys []Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, key := range keys {
		if held := t.findLockLocked(key); held != nil {
			t.releaseShareLocked(held, owner)
		}
	}
}

func (t *Table) releaseLocked(owner *Owner, firstIndex int, outdatedSequence uint64) {
	for index, key := range owner.keys[firstIndex:] {
		t.yieldLocked(index)
		if _, holder := t.findCompactLock(key); holder == owner {
			t.removeCompactLock(key, owner)
			t.changes.recordChangeOfAllKeys(outdatedSequence)
			continue
		}
		held := t.locks[key]
		if held != nil && outdatedSequence > 0 && held.holder == nil && held.sharedMode == ModeShared {
			t.changes.recordChange(key, ModeShared, outdatedSequence)
		}
		if held != nil && t.releaseShareLocked(held, owner) {
			continue
		}
		if outdatedSequence > 0 {
			t.changes.recordChange(key, ModeExclusive, outdatedSequence)
		}
		if held != nil && held.holder == owner {
			t.transferLocked(held)
		}
	}
	if len(t.locks) < keysPerCriticalSection && t.peakLockCount > 16*keysPerCriticalSection {
		t.locks, t.peakLockCount = maps.Collect(maps.All(t.locks)), len(t.locks)
	}
}

// Reset discards every lock and fails every waiter.
func (t *Table) Reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.locks {
		for _, failed := range held.waiters {
			failed.answer(errEpochEnded)
		}
	}
	t.budget.Release(lockBytes * int64(len(t.locks)))
	clear(t.locks)
	t.discardCompactLocks()
	t.tracksValues.Store(false)
}

// AdmitChanges reports whether no other owner holds a lock that conflicts with changes, and if so records that they
// happen after the version with outdatedSequence. A nil owner is always admitted.
func (t *Table) AdmitChanges(owner *Owner, changes *ChangeSet, outdatedSequence uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPaused := t.isPausedLocked(owner)
	isExcluded := func(key Key, mode Mode) bool {
		if t.holdsCompactLock(owner, key, mode) {
			return false
		}
		held := t.findLockLocked(key)
		return held == nil && isPaused || held != nil && held.excludesWrite(owner, mode)
	}
	if changes.filter != nil && !changes.IsLockedByOwner {
		if isPaused && len(changes.Keys) == 0 { // The wait for any key lasts until the end of the pause.
			changes.Keys = append(changes.Keys, noKey)
		}
		t.expandFilteredLocks(owner, changes)
		for key, held := range t.locks {
			if held.excludesWrite(owner, ModeCommutative) && changes.matchesFilter(key) {
				changes.Keys = append(changes.Keys, key)
			} else if held.excludesWrite(owner, ModeShared) && changes.matchesFilter(key^useMask) {
				changes.Others = append(changes.Others, Request{key, ModeShared})
			}
		}
	}
	// An increment has revealed nothing of its row, so an update can precede it.
	if changes.Blocker = nil; slices.ContainsFunc(changes.Keys, func(key Key) bool { return isExcluded(key, ModeCommutative) }) {
		return false
	}
	for _, request := range changes.Others {
		if isExcluded(request.Key, request.Mode) {
			changes.Blocker = new(request)
			return false
		}
	}
	for _, key := range changes.Keys {
		t.changes.recordChange(key, ModeExclusive, outdatedSequence)
	}
	for _, request := range changes.Others {
		t.changes.recordChange(request.Key, request.Mode, outdatedSequence)
	}
	if changes.ChangesDefinition {
		t.changes.definitionSequence = max(t.changes.definitionSequence, outdatedSequence)
	}
	if changes.filter != nil {
		t.changes.recordChangeOfAllKeys(outdatedSequence)
	}
	return true
}
