package rowlock

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// Mode says how a request waits and whether its lock can be shared or revoked.
type Mode uint8

// The modes.
const (
	// ModeAdvisory is revocable. The request continues without the lock instead of failing.
	ModeAdvisory Mode = iota
	// ModeWrite is revocable. It is for a write that is about to run again.
	ModeWrite
	// ModeExclusive lasts until Release.
	ModeExclusive
	// ModeSkipLocked is ModeExclusive for a query with SKIP LOCKED. A result that skips rows is not serializable.
	ModeSkipLocked
	// ModeNoWait is ModeExclusive, but the request fails instead of waiting.
	ModeNoWait
	// ModeShared lasts until Release, and permits other owners in the same mode.
	ModeShared
	// ModeCommutative is like ModeShared, with which it conflicts. It also permits the writes of Table.AdmitChanges.
	ModeCommutative
)

func (m Mode) isShared() bool { return m >= ModeShared }

func (m Mode) isRevocable() bool { return m <= ModeWrite }

// maxWritePassCount ends a request in ModeWrite that keeps losing locks at deadlocks, so that its write can get priority.
const maxWritePassCount = 4

// codeBusy is SQLITE_BUSY.
const codeBusy = 5

// ErrDeadlock is the failure of the request that would complete a cycle of waits.
var ErrDeadlock = query.NewError(query.ClassConflict,
	"deadlock detected: the transaction was rolled back, because it and another one each needed a row that the other had locked")

var (
	// ErrNoWait is the failure of a request that would have to wait.
	ErrNoWait = newBusyError("another transaction holds it, and the statement has NOWAIT")

	errSkipped         = errors.New("the advisory lock was skipped")
	errMemoryExhausted = query.NewError(query.ClassOverloaded, "could not take the row locks: %v", memory.ErrExhausted)
)

const skipLockedHint = "; SKIP LOCKED waits, because skipping rows is not serializable. Claim a row with one statement outside a transaction: " +
	"UPDATE jobs SET state = 'running' WHERE id = (SELECT id FROM jobs WHERE state = 'ready' ORDER BY id LIMIT 1) RETURNING *"

// NewTimeoutError returns the failure of a request in mode that has waited for timeout.
func NewTimeoutError(timeout time.Duration, mode Mode) error {
	hint := ""
	if mode == ModeSkipLocked {
		hint = skipLockedHint
	}
	return newBusyError("another transaction held it for the lock timeout of %v%s", timeout, hint)
}

// NewStarvationError returns the failure of a write whose attempts have each needed other locked rows.
func NewStarvationError(timeout time.Duration) error {
	return newBusyError("other transactions kept locking rows that the write changes, for the lock timeout of %v", timeout)
}

func newLockLimitError(owner *Owner) error {
	return query.NewError(query.ClassLimit, "the transaction needs more than the limit of %d row locks", owner.getMaxLockCount())
}

func newBusyError(format string, arguments ...any) error {
	err := query.NewError(query.ClassSQL, "could not lock a row: "+format, arguments...)
	err.SQLiteCode = codeBusy
	return err
}

// Grant describes the locks of one request, including those that its owner already held.
type Grant struct {
	HasWaited bool
	// OutdatedSequence is the last version that may lack a change to those rows, or 0. A later one may
	// not be published yet. It omits the shared locks that the owner already held.
	OutdatedSequence uint64
}

// Acquire locks keys, which it sorts. The error is a *query.Error or that of ctx; owner then keeps the
// locks that it has received.
func (t *Table) Acquire(ctx context.Context, owner *Owner, keys []Key, mode Mode) (Grant, error) {
	if len(keys) > owner.getMaxLockCount() && !mode.isRevocable() { // The caller has stopped collecting them.
		return Grant{}, newLockLimitError(owner)
	}
	slices.Sort(keys)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.waitForPauseLocked(ctx, owner); err != nil {
		return Grant{}, err
	}
	if err := t.waitForPriorityLocked(ctx, owner, keys, mode); err != nil {
		return Grant{}, err
	}
	if mode == ModeExclusive {
		keys = t.putCountersFirstLocked(keys)
	}
	t.requestCount++
	owner.requestNumber, owner.firstRequestedIndex = t.requestCount, int32(len(owner.keys))
	var grant Grant
	for passCount := 1; ; passCount++ {
		owner.hasYieldedLock = false
		if err := t.acquireKeysLocked(ctx, owner, keys, mode, &grant); err != nil || !owner.hasYieldedLock || mode == ModeWrite && passCount == maxWritePassCount {
			return grant, err
		}
	}
}

// putCountersFirstLocked returns keys, with those that are held in ModeCommutative before the others. Their holders also
// have other keys of the same rows in ModeShared, which overtakes a queue, so a wait for those might never end.
func (t *Table) putCountersFirstLocked(keys []Key) []Key {
	var counterKeys []Key
	for index, key := range keys {
		t.yieldLocked(index)
		if held := t.locks[key]; held != nil && held.holder == nil && held.sharedMode == ModeCommutative {
			counterKeys = append(counterKeys, key)
		}
	}
	if len(counterKeys) == 0 {
		return keys
	}
	return append(counterKeys, keys...) // The second request for a key finds it held.
}

// TryAcquire takes all of requests, or none if Acquire would have to wait. Its error is that of Acquire.
func (t *Table) TryAcquire(owner *Owner, requests []Request) (_ Grant, isGranted bool, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, request := range requests {
		if t.yieldLocked(index); t.holdsCompactLock(owner, request.Key, request.Mode) {
			continue
		}
		held := t.findLockLocked(request.Key)
		if held != nil && held.covers(owner, request.Mode) {
			continue
		}
		if held != nil && !held.isGrantable(owner, request.Mode) || t.isPausedLocked(owner) || t.isDelayedLocked(owner, request.Key) {
			return Grant{}, false, nil
		}
	}
	var grant Grant
	owner.firstRequestedIndex = int32(len(owner.keys))
	for index, request := range requests {
		t.yieldLocked(index)
		if isHeld, err := t.takeIfFreeLocked(owner, request.Key, request.Mode, &grant); !isHeld || err != nil {
			return grant, false, err
		}
	}
	return grant, true, nil
}

// IsLocked reports whether a request of owner for key in mode would have to wait for another owner.
func (t *Table) IsLocked(owner *Owner, key Key, mode Mode) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.holdsCompactLock(owner, key, mode) {
		return false
	}
	held := t.findLockLocked(key)
	return held != nil && !held.covers(owner, mode) && !held.isGrantable(owner, mode)
}

// takeIfFreeLocked returns false if owner must wait. A revocable request continues without a lock that exceeds a limit.
func (t *Table) takeIfFreeLocked(owner *Owner, key Key, mode Mode, grant *Grant) (isHeld bool, _ error) {
	if t.holdsCompactLock(owner, key, mode) {
		grant.OutdatedSequence = max(grant.OutdatedSequence, owner.compact.outdatedSequence)
		return true, nil
	}
	held := t.findLockLocked(key)
	switch {
	case held == nil:
		if err := t.addLockLocked(owner, key, mode); err != nil && !mode.isRevocable() {
			return false, err
		}
	case held.holder == owner:
		if held.isRevocable && !mode.isRevocable() { // The exclusive lock belongs to this request.
			held.isRevocable, held.keyIndex = false, owner.firstRequestedIndex
			owner.setKeys(append(owner.keys, key))
		}
		grant.OutdatedSequence = max(grant.OutdatedSequence, held.outdatedSequence)
		return true, nil
	case held.covers(owner, mode):
		return true, nil
	case held.isGrantable(owner, mode):
		t.grantLocked(held, owner, mode)
		if held.holder == owner {
			mode = ModeExclusive
		}
	default:
		return false, nil
	}
	grant.OutdatedSequence = max(grant.OutdatedSequence, t.changes.getOutdatedSequence(key, mode))
	return true, nil
}

func (t *Table) acquireKeysLocked(ctx context.Context, owner *Owner, keys []Key, mode Mode, grant *Grant) error {
	for index, key := range keys {
		t.yieldLocked(index)
		isHeld, err := t.takeIfFreeLocked(owner, key, mode, grant)
		if err == nil && !isHeld {
			grant.HasWaited = true
			if err = t.waitLocked(ctx, owner, t.locks[key], mode); errors.Is(err, errSkipped) {
				continue
			}
			grant.OutdatedSequence = max(grant.OutdatedSequence, t.changes.getOutdatedSequence(key, mode))
		}
		if err != nil || owner.hasYieldedLock { // Another pass takes the locks in order again.
			return err
		}
	}
	return nil
}

func (t *Table) addLockLocked(owner *Owner, key Key, mode Mode) error {
	if len(owner.keys) >= owner.getMaxLockCount() {
		return newLockLimitError(owner)
	}
	if isAdded, err := t.tryToAddCompactLock(owner, key, mode); isAdded || err != nil {
		return err
	}
	if !t.budget.TryAcquire(lockBytes) {
		return errMemoryExhausted
	}
	added := &lock{key: key}
	t.grantLocked(added, owner, mode)
	t.locks[key] = added
	t.peakLockCount = max(t.peakLockCount, len(t.locks))
	return nil
}

// waitLocked returns nil once owner has received held. It unlocks t.mutex while it waits.
func (t *Table) waitLocked(ctx context.Context, owner *Owner, held *lock, mode Mode) error {
	queued, startTime := &waiter{owner: owner, mode: mode, lock: held}, time.Now().Add(-owner.priorityDelay)
	owner.priorityDelay = 0
	held.addWaiter(queued)
	t.contention.startTimes[queued] = startTime
	defer delete(t.contention.startTimes, queued)
	var err error
	if mode != ModeNoWait {
		err = t.resolveDeadlockLocked(owner)
	}
	for err == nil && !queued.isAnswered {
		deadline, isLease := t.computeDeadline(owner, held, mode, startTime)
		switch remaining := time.Until(deadline); {
		case remaining > 0:
			err = t.sleepLocked(ctx, queued, min(remaining, LeaseDuration)) // The next holder may have an earlier deadline.
		case held.isRevocable && (isLease || mode != ModeAdvisory): // A revocable lock causes no failure.
			t.transferLocked(held)
		case mode == ModeNoWait:
			err = ErrNoWait
		default:
			err = NewTimeoutError(t.GetTimeout(owner), mode)
		}
	}
	if queued.isAnswered {
		return queued.result
	}
	held.removeWaiter(queued)
	t.grantWaitersLocked(held)
	if mode == ModeAdvisory && ctx.Err() == nil {
		return errSkipped
	}
	return err
}

// computeDeadline returns the end of the wait for the present holder, and whether that is the end of its
// lease. Without Owner.Timeout, a queue that advances never times out.
func (t *Table) computeDeadline(owner *Owner, held *lock, mode Mode, startTime time.Time) (_ time.Time, isLease bool) {
	leaseEnd, ownerDeadline := held.grantTime.Add(LeaseDuration), startTime.Add(owner.Timeout)
	switch {
	case mode == ModeNoWait:
		return startTime, false
	case (held.isRevocable || mode == ModeAdvisory) && (owner.Timeout <= 0 || leaseEnd.Before(ownerDeadline)):
		return leaseEnd, true
	case owner.Timeout > 0:
		return ownerDeadline, false
	case held.grantTime.After(startTime):
		return held.grantTime.Add(t.timeout), false
	default:
		return startTime.Add(t.timeout), false
	}
}

// sleepLocked returns after an answer, after timeout, or with the error of ctx. A waiting task occupies no thread.
func (t *Table) sleepLocked(ctx context.Context, queued *waiter, timeout time.Duration) error {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	defer time.AfterFunc(timeout, queued.wakeup.Notify).Stop()
	return queued.wakeup.Wait(ctx)
}
