package rowlock

import (
	"slices"
	"time"

	"quorate/internal/platform/scheduler"
)

// lock is a held lock. Invariant: either holder is set or sharers is not empty.
type lock struct {
	key    Key
	holder *Owner
	// sharers hold the lock in sharedMode.
	sharers     []*Owner
	sharedMode  Mode
	isRevocable bool
	// keyIndex is the index of this grant in holder.keys, or -1 if holder has upgraded a shared lock.
	keyIndex int32
	// outdatedSequence is Grant.OutdatedSequence at grantTime.
	outdatedSequence uint64
	grantTime        time.Time
	// waiters holds the upgrades, and then the other requests in order of arrival.
	waiters []*waiter
}

// waiter is a queued request. Table.mutex guards its fields.
type waiter struct {
	owner *Owner
	mode  Mode
	lock  *lock
	// isAnswered is set when the waiter leaves the queue with the lock, or with result by Reset.
	isAnswered bool
	result     error
	wakeup     scheduler.Signal
}

func (w *waiter) answer(result error) {
	w.isAnswered, w.result, w.owner.waiting = true, result, nil
	w.wakeup.Notify()
}

// covers reports whether owner already holds l in mode or in a stronger one.
func (l *lock) covers(owner *Owner, mode Mode) bool {
	return l.holder == owner || l.holder == nil && l.sharedMode == mode && slices.Contains(l.sharers, owner)
}

// isCompatible reports whether the other holders permit mode to owner.
func (l *lock) isCompatible(owner *Owner, mode Mode) bool {
	if l.holder != nil {
		return l.holder == owner
	}
	return len(l.sharers) == 0 || l.sharedMode == mode || len(l.sharers) == 1 && l.sharers[0] == owner
}

// isGrantable is isCompatible for a request that is not queued. As in PostgreSQL, ModeShared and an upgrade
// overtake the queue. ModeCommutative does not, because a busy counter would never be free.
func (l *lock) isGrantable(owner *Owner, mode Mode) bool {
	return l.isCompatible(owner, mode) && (len(l.waiters) == 0 || mode == ModeShared || slices.Contains(l.sharers, owner))
}

// excludesWrite reports whether a write of owner, which needs mode, must wait. A nil owner ignores all locks.
func (l *lock) excludesWrite(owner *Owner, mode Mode) bool {
	return owner != nil && !l.isCompatible(owner, mode) && (!l.isRevocable || !owner.IgnoresRevocableLocks)
}

func (l *lock) addWaiter(added *waiter) {
	index := len(l.waiters)
	if slices.Contains(l.sharers, added.owner) {
		index = 0
		for index < len(l.waiters) && slices.Contains(l.sharers, l.waiters[index].owner) {
			index++
		}
	}
	l.waiters, added.owner.waiting = slices.Insert(l.waiters, index, added), added
}

func (l *lock) removeWaiter(removed *waiter) {
	l.waiters = slices.DeleteFunc(l.waiters, func(other *waiter) bool { return other == removed })
	removed.owner.waiting = nil
}

// grantLocked requires l.isCompatible. An owner that needs two shared modes receives the exclusive lock.
func (t *Table) grantLocked(l *lock, owner *Owner, mode Mode) {
	l.grantTime = time.Now()
	switch {
	case len(l.sharers) > 0 && l.sharedMode != mode:
		owner.upgrades = append(owner.upgrades, upgrade{len(owner.keys), l.sharedMode})
		owner.setKeys(append(owner.keys, l.key))
		l.holder, l.sharers, l.keyIndex = owner, nil, -1
		l.outdatedSequence = t.changes.getOutdatedSequence(l.key, ModeExclusive)
	case mode.isShared():
		l.sharers, l.sharedMode = append(l.sharers, owner), mode
		owner.setKeys(append(owner.keys, l.key))
	default:
		l.holder, l.isRevocable, l.keyIndex = owner, mode.isRevocable(), int32(len(owner.keys))
		l.outdatedSequence = t.changes.getOutdatedSequence(l.key, mode)
		owner.setKeys(append(owner.keys, l.key))
	}
}

// grantWaitersLocked follows the departure of a holder or of a waiter. It removes a lock that nobody holds.
func (t *Table) grantWaitersLocked(l *lock) {
	for len(l.waiters) > 0 && l.isCompatible(l.waiters[0].owner, l.waiters[0].mode) {
		next := l.waiters[0]
		l.waiters = l.waiters[1:]
		t.grantLocked(l, next.owner, next.mode)
		next.answer(nil)
	}
	if l.holder == nil && len(l.sharers) == 0 {
		delete(t.locks, l.key)
		t.budget.Release(lockBytes)
	}
}

// transferLocked takes held from its exclusive holder and grants it to the first waiters, if any.
func (t *Table) transferLocked(held *lock) {
	held.holder, held.isRevocable = nil, false
	t.grantWaitersLocked(held)
}

// releaseShareLocked reports whether owner has shared held.
func (t *Table) releaseShareLocked(held *lock, owner *Owner) bool {
	index := slices.Index(held.sharers, owner)
	if index < 0 {
		return false
	}
	last := len(held.sharers) - 1
	held.sharers[index], held.sharers[last] = held.sharers[last], nil
	held.sharers = held.sharers[:last]
	t.grantWaitersLocked(held)
	return true
}
