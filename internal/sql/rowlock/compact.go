package rowlock

import "time"

const (
	// minCompactKeyIndex is the number of grants from which the further locks of an owner are compact.
	minCompactKeyIndex = 1 << 14
	// compactLockBytes is the memory of a compact lock with its entry in its owner.
	compactLockBytes = 48
)

// compactLock is a lock that only one owner has needed so far. It has no pointers, so that millions of them cost the garbage
// collector nothing. It becomes a lock when another owner, or another mode, needs its key.
type compactLock struct {
	keyIndex int32
	// ownerIndex is that in compactLocks.owners.
	ownerIndex uint16
	isShared   bool
}

// compactLocks holds the compact locks of a Table. Invariant: none of their keys is in Table.locks.
type compactLocks struct {
	locks map[Key]compactLock
	// owners has a nil element for each unused index. ownerCount counts the others.
	owners     []*Owner
	ownerCount int
}

// compactOwner is the part of an Owner that concerns its compact locks.
type compactOwner struct {
	lockCount int
	// The next two fields are valid while lockCount is positive. outdatedSequence is the highest lock.outdatedSequence.
	ownerIndex       uint16
	outdatedSequence uint64
}

// tryToAddCompactLock returns false if the lock must be an ordinary one.
func (t *Table) tryToAddCompactLock(owner *Owner, key Key, mode Mode) (isAdded bool, _ error) {
	c := &t.compact
	if len(owner.keys) < minCompactKeyIndex || mode != ModeExclusive && mode != ModeShared {
		return false, nil
	}
	if !t.budget.TryAcquire(compactLockBytes) {
		return false, errMemoryExhausted
	}
	if owner.compact.lockCount == 0 {
		t.addCompactOwner(owner)
	}
	owner.compact.lockCount++
	owner.compact.outdatedSequence = max(owner.compact.outdatedSequence, t.changes.getOutdatedSequence(key, mode))
	c.locks[key] = compactLock{keyIndex: int32(len(owner.keys)), ownerIndex: owner.compact.ownerIndex, isShared: mode == ModeShared}
	owner.setKeys(append(owner.keys, key))
	return true, nil
}

// addCompactOwner cannot run out of indexes, because 65,536 such owners would have a billion ordinary locks.
func (t *Table) addCompactOwner(owner *Owner) {
	c, index := &t.compact, 0
	if c.ownerCount++; c.ownerCount == 1 {
		c.locks = map[Key]compactLock{}
		t.changes.startKeepingDisplacedKeys()
	}
	for index < len(c.owners) && c.owners[index] != nil {
		index++
	}
	if index == len(c.owners) {
		c.owners = append(c.owners, nil)
	}
	c.owners[index], owner.compact = owner, compactOwner{ownerIndex: uint16(index)}
}

func (t *Table) removeCompactLock(key Key, owner *Owner) {
	c := &t.compact
	delete(c.locks, key)
	t.budget.Release(compactLockBytes)
	if owner.compact.lockCount--; owner.compact.lockCount > 0 {
		return
	}
	c.owners[owner.compact.ownerIndex] = nil
	if c.ownerCount--; c.ownerCount == 0 {
		t.discardCompactLocks()
	}
}

func (t *Table) discardCompactLocks() {
	for _, owner := range t.compact.owners {
		if owner != nil {
			owner.compact = compactOwner{}
		}
	}
	t.budget.Release(compactLockBytes * int64(len(t.compact.locks)))
	t.compact = compactLocks{}
	t.changes.stopKeepingDisplacedKeys()
}

// findCompactLock returns a nil owner if key has no compact lock.
func (t *Table) findCompactLock(key Key) (compactLock, *Owner) {
	if t.compact.ownerCount > 0 {
		if found, exists := t.compact.locks[key]; exists {
			return found, t.compact.owners[found.ownerIndex]
		}
	}
	return compactLock{}, nil
}

// holdsCompactLock reports whether owner has a compact lock of key that covers mode.
func (t *Table) holdsCompactLock(owner *Owner, key Key, mode Mode) bool {
	found, holder := t.findCompactLock(key)
	return holder != nil && holder == owner && (!found.isShared || mode == ModeShared)
}

// findLockLocked returns the lock of key, or nil. It makes a compact lock an ordinary one.
func (t *Table) findLockLocked(key Key) *lock {
	found, holder := t.findCompactLock(key)
	if holder == nil {
		return t.locks[key]
	}
	expanded := &lock{key: key, holder: holder, keyIndex: found.keyIndex, outdatedSequence: holder.compact.outdatedSequence, grantTime: time.Now()}
	if found.isShared {
		expanded.holder, expanded.sharers, expanded.sharedMode = nil, []*Owner{holder}, ModeShared
	}
	t.removeCompactLock(key, holder)
	t.budget.Acquire(lockBytes)
	t.locks[key] = expanded
	return expanded
}

// expandFilteredLocks makes one compact lock an ordinary one if changes, which has a filter, may conflict with any.
func (t *Table) expandFilteredLocks(owner *Owner, changes *ChangeSet) {
	if owner == nil || owner.compact.lockCount == len(t.compact.locks) {
		return
	}
	for key, found := range t.compact.locks {
		if t.compact.owners[found.ownerIndex] != owner && (changes.matchesFilter(key) || !found.isShared && changes.matchesFilter(key^useMask)) {
			t.findLockLocked(key)
			return
		}
	}
}
