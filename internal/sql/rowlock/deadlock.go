package rowlock

// resolveDeadlockLocked follows the waits from requester, which has just started to wait. Only such a request can
// close a cycle, because a new holder is not waiting. It returns ErrDeadlock for a cycle that it cannot break.
func (t *Table) resolveDeadlockLocked(requester *Owner) error {
	for requester.waiting != nil {
		t.searchCount++
		cycle := t.findCycleLocked(requester, requester, nil)
		if cycle == nil {
			return nil
		}
		if !t.breakCycleLocked(cycle) {
			return ErrDeadlock
		}
	}
	return nil
}

// findCycleLocked extends path by the waits that lead from owner to requester. It returns nil if none do.
func (t *Table) findCycleLocked(owner, requester *Owner, path []*waiter) []*waiter {
	if owner.waiting == nil || owner.searchNumber == t.searchCount {
		return nil
	}
	owner.searchNumber, path = t.searchCount, append(path, owner.waiting)
	for _, holder := range owner.waiting.lock.listHolders() {
		switch holder {
		case owner: // It waits for an upgrade.
		case requester:
			return path
		default:
			if cycle := t.findCycleLocked(holder, requester, path); cycle != nil {
				return cycle
			}
		}
	}
	return nil
}

// breakCycleLocked lets a request overtake its queue if no holder excludes it. Otherwise it transfers a revocable
// lock, or one of an unfinished request, whose row no client has seen. The latest request yields, so the earliest
// one finishes.
func (t *Table) breakCycleLocked(cycle []*waiter) (isBroken bool) {
	var revocable, unreported *lock
	for _, queued := range cycle {
		switch held := queued.lock; {
		case held.isCompatible(queued.owner, queued.mode):
			held.removeWaiter(queued)
			t.grantLocked(held, queued.owner, queued.mode)
			queued.answer(nil)
			return true
		case held.holder == nil:
		case held.isRevocable:
			if revocable == nil || held.holder.requestNumber > revocable.holder.requestNumber {
				revocable = held
			}
		case held.keyIndex >= held.holder.firstRequestedIndex && (unreported == nil || held.holder.requestNumber > unreported.holder.requestNumber):
			unreported = held
		}
	}
	switch {
	case revocable != nil:
		// A write that ran again without the lock would only be refused again.
		revocable.holder.hasYieldedLock = revocable.holder.waiting.mode == ModeWrite
		t.transferLocked(revocable)
	case unreported != nil:
		unreported.holder.hasYieldedLock = true
		t.transferLocked(unreported)
	default:
		return false
	}
	return true
}

// ListSessionWaits returns, by Owner.SessionID, the sessions whose locks each waiting session needs.
func (t *Table) ListSessionWaits() map[uint64][]uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	waits := map[uint64][]uint64{}
	for queued := range t.contention.startTimes {
		if sessionID := queued.owner.SessionID; sessionID != 0 && !queued.isAnswered {
			for _, holder := range queued.lock.listHolders() {
				if holder != queued.owner {
					waits[sessionID] = append(waits[sessionID], holder.SessionID)
				}
			}
		}
	}
	return waits
}

func (l *lock) listHolders() []*Owner {
	if l.holder != nil {
		return []*Owner{l.holder}
	}
	return l.sharers
}
