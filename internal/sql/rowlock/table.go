// Package rowlock queues the transactions that need the same row. Its locks exist only on the leader
// and serve only progress: the validation at commit decides whether a transaction takes effect.
package rowlock

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"sync"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

const (
	// DefaultTimeout is how long a request waits for one holder of a lock.
	DefaultTimeout = 10 * time.Second
	// LeaseDuration is how long a revocable lock is held before a waiter can take it.
	LeaseDuration = time.Second
	// MaxOwnerLockCount limits the locks of one owner.
	MaxOwnerLockCount = 1 << 20
	// lockBytes is the memory of a lock with its entries in the table and in its owner.
	lockBytes = 144
	// keysPerCriticalSection bounds how long a large request keeps the writer from the table.
	keysPerCriticalSection = 1024

	changeSlotCount = 1 << 15
)

var errEpochEnded = query.NewError(query.ClassUnavailable, "not executed: the leader changed during the wait for a row lock")

// Key is a hash of a table's name and a row's rowid or primary key.
type Key uint64

// TableMask selects the bits of a Key that depend only on the table.
const TableMask Key = 0x3ff << 54

// Owner is a transaction or a request. The zero value holds nothing. Table.mutex guards the unexported fields.
type Owner struct {
	// Timeout, if positive, limits the whole wait for each lock, in place of the timeout of the Table.
	Timeout time.Duration
	// IgnoresRevocableLocks affects only Table.AdmitChanges.
	IgnoresRevocableLocks bool
	// IsRelocking is set while a transaction takes the locks that it had under an earlier leader.
	IsRelocking bool
	// keys lists the locks that were granted, including revoked ones.
	keys    []Key
	awaited *lock
	// requestNumber orders the latest requests of all owners. That request has added the keys from firstRequestedIndex on.
	requestNumber       uint64
	firstRequestedIndex int32
	// hasYieldedLock says that the running request has lost one of its locks at a deadlock.
	hasYieldedLock bool
	// priorityDelay is how long the running request has waited for a priority. It counts towards its first wait for a lock.
	priorityDelay time.Duration
}

// lock is a held lock. Invariant: holder is not nil.
type lock struct {
	key         Key
	holder      *Owner
	isRevocable bool
	// keyIndex is the index of this grant in holder.keys.
	keyIndex int32
	// outdatedSequence is Grant.OutdatedSequence at grantTime.
	outdatedSequence uint64
	grantTime        time.Time
	waiters          []*waiter // In order of arrival.
}

type waiter struct {
	owner  *Owner
	mode   Mode
	result chan error // It receives one value when the waiter leaves the queue with the lock, or by Reset.
}

// Table holds the locks of one database, and knows which rows have changed recently. It is safe for
// concurrent use.
type Table struct {
	timeout time.Duration
	budget  *memory.Budget

	mutex      sync.Mutex
	locks      map[Key]*lock
	priorities []*priority
	pause      context.Context // See PauseGrants. It may be nil.
	// peakLockCount is the greatest size that locks has had. A map never shrinks.
	peakLockCount int
	requestCount  uint64
	// outdatedSequences holds, for the keys that share a slot, the last version that may lack a change.
	outdatedSequences [changeSlotCount]uint64
}

// NewTable returns a Table whose requests wait for at most timeout for each holder. Its locks count against budget.
func NewTable(timeout time.Duration, budget *memory.Budget) *Table {
	return &Table{timeout: timeout, budget: budget, locks: map[Key]*lock{}}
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

func (t *Table) grantLocked(l *lock, owner *Owner, mode Mode) {
	l.keyIndex, l.outdatedSequence = int32(len(owner.keys)), t.outdatedSequences[l.key%changeSlotCount]
	l.holder, l.isRevocable, l.grantTime = owner, mode.isRevocable(), time.Now()
	owner.keys, owner.awaited = append(owner.keys, l.key), nil
}

// transferLocked takes held from its holder and grants it to the first waiter, if any.
func (t *Table) transferLocked(held *lock) {
	if len(held.waiters) == 0 {
		delete(t.locks, held.key)
		t.budget.Release(lockBytes)
		return
	}
	next := held.waiters[0]
	held.waiters = held.waiters[1:]
	t.grantLocked(held, next.owner, next.mode)
	next.result <- nil
}

// Release releases the locks of owner. Their next holders must read a version after outdatedSequence,
// because a lock can guard other rows than its own.
func (t *Table) Release(owner *Owner, outdatedSequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordChangesLocked(owner.keys, outdatedSequence)
	for index, key := range owner.keys {
		t.yieldLocked(index)
		if held := t.locks[key]; held != nil && held.holder == owner {
			t.transferLocked(held)
		}
	}
	owner.keys = nil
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
			failed.owner.awaited = nil
			failed.result <- errEpochEnded
		}
	}
	t.budget.Release(lockBytes * int64(len(t.locks)))
	clear(t.locks)
}

func (t *Table) recordChangesLocked(keys []Key, outdatedSequence uint64) {
	for _, key := range keys {
		slot := &t.outdatedSequences[key%changeSlotCount]
		*slot = max(*slot, outdatedSequence)
	}
}

// AdmitChanges reports whether no other owner holds one of changes, and if so records that they change
// after the version with outdatedSequence. A nil owner is always admitted.
func (t *Table) AdmitChanges(owner *Owner, changes *ChangeSet, outdatedSequence uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isPaused := t.isPausedLocked(owner)
	if changes.filter != nil {
		for key, held := range t.locks {
			if held.excludesOwner(owner) && changes.matchesFilter(key) {
				changes.Keys = append(changes.Keys, key)
			}
		}
	}
	for _, key := range changes.Keys {
		if held := t.locks[key]; held == nil && isPaused || held != nil && held.excludesOwner(owner) {
			return false
		}
	}
	t.recordChangesLocked(changes.Keys, outdatedSequence)
	for slot := 0; changes.filter != nil && slot < changeSlotCount; slot++ {
		t.outdatedSequences[slot] = max(t.outdatedSequences[slot], outdatedSequence)
	}
	return true
}

func (l *lock) excludesOwner(owner *Owner) bool {
	return owner != nil && l.holder != owner && (!l.isRevocable || !owner.IgnoresRevocableLocks)
}
