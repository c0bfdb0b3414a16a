package rowlock

import (
	"context"
	"errors"
	"slices"
	"time"

	"quorate/internal/platform/memory"
	"quorate/internal/query"
)

// Mode says how a request waits and whether its lock can be revoked. Every lock has one holder.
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
)

func (m Mode) isRevocable() bool { return m <= ModeWrite }

// codeBusy is SQLITE_BUSY.
const codeBusy = 5

// ErrDeadlock is the failure of the request that would complete a cycle of waits.
var ErrDeadlock = query.NewError(query.ClassConflict,
	"deadlock detected: the transaction was rolled back, because it and another one each needed a row that the other had locked")

var (
	errSkipped         = errors.New("the advisory lock was skipped")
	errTooManyLocks    = query.NewError(query.ClassLimit, "the transaction needs more than the limit of %d row locks", MaxOwnerLockCount)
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

func newBusyError(format string, arguments ...any) error {
	err := query.NewError(query.ClassSQL, "could not lock a row: "+format, arguments...)
	err.SQLiteCode = codeBusy
	return err
}

// Grant describes the locks of one request, including those that its owner already held.
type Grant struct {
	HasWaited bool
	// OutdatedSequence is the last version that may lack a change to those rows, or 0. A later one may
	// not be published yet.
	OutdatedSequence uint64
}

// Acquire locks keys, which it sorts. The error is a *query.Error or that of ctx; owner then keeps the
// locks that it has received.
func (t *Table) Acquire(ctx context.Context, owner *Owner, keys []Key, mode Mode) (Grant, error) {
	if len(keys) > MaxOwnerLockCount && !mode.isRevocable() { // The caller has stopped collecting them.
		return Grant{}, errTooManyLocks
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
	t.requestCount++
	owner.requestNumber, owner.firstRequestedIndex = t.requestCount, int32(len(owner.keys))
	var grant Grant
	for {
		owner.hasYieldedLock = false
		if err := t.acquireKeysLocked(ctx, owner, keys, mode, &grant); err != nil || !owner.hasYieldedLock {
			return grant, err
		}
	}
}

func (t *Table) acquireKeysLocked(ctx context.Context, owner *Owner, keys []Key, mode Mode, grant *Grant) error {
	for index, key := range keys {
		t.yieldLocked(index)
		held := t.locks[key]
		switch {
		case held != nil && held.holder == owner:
			if held.isRevocable && !mode.isRevocable() { // The exclusive lock belongs to this request.
				held.isRevocable, held.keyIndex = false, owner.firstRequestedIndex
				owner.keys = append(owner.keys, key)
			}
			grant.OutdatedSequence = max(grant.OutdatedSequence, held.outdatedSequence)
			continue
		case held != nil:
			grant.HasWaited = true
			if err := t.waitLocked(ctx, owner, held, mode); errors.Is(err, errSkipped) {
				continue
			} else if err != nil {
				return err
			}
		default:
			if err := t.addLockLocked(owner, key, mode); err != nil && !mode.isRevocable() {
				return err
			}
		}
		if grant.OutdatedSequence = max(grant.OutdatedSequence, t.outdatedSequences[key%changeSlotCount]); owner.hasYieldedLock {
			return nil // Another pass takes the locks in order again.
		}
	}
	return nil
}

func (t *Table) addLockLocked(owner *Owner, key Key, mode Mode) error {
	if len(owner.keys) >= MaxOwnerLockCount {
		return errTooManyLocks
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
	queued, startTime := &waiter{owner: owner, mode: mode, result: make(chan error, 1)}, time.Now().Add(-owner.priorityDelay)
	owner.priorityDelay = 0
	held.waiters, owner.awaited = append(held.waiters, queued), held
	var err error
	if mode != ModeNoWait {
		err = t.resolveDeadlockLocked(owner)
	}
	for err == nil && len(queued.result) == 0 {
		deadline, isLease := t.computeDeadline(owner, held, mode, startTime)
		switch remaining := time.Until(deadline); {
		case remaining > 0:
			// The next holder may have an earlier deadline.
			if isAnswered, result := t.receiveLocked(ctx, queued, min(remaining, LeaseDuration)); isAnswered {
				return result
			}
			err = ctx.Err()
		case held.isRevocable && (isLease || mode != ModeAdvisory): // A revocable lock causes no failure.
			t.transferLocked(held)
		case mode == ModeNoWait:
			err = newBusyError("another transaction holds it, and the statement has NOWAIT")
		default:
			err = NewTimeoutError(t.GetTimeout(owner), mode)
		}
	}
	if len(queued.result) > 0 {
		return <-queued.result
	}
	held.waiters = slices.DeleteFunc(held.waiters, func(other *waiter) bool { return other == queued })
	owner.awaited = nil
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

func (t *Table) receiveLocked(ctx context.Context, queued *waiter, timeout time.Duration) (isAnswered bool, result error) {
	t.mutex.Unlock()
	defer t.mutex.Lock()
	select {
	case result = <-queued.result:
		return true, result
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	return false, nil
}

// resolveDeadlockLocked follows the waits from requester, which has just started to wait. Only such a
// request can close a cycle, because a new holder is not waiting. It breaks a cycle at a revocable lock, or at a
// lock of an unfinished request, whose row no client has seen. The latest request yields, so the earliest one
// finishes. Without either lock it returns ErrDeadlock.
func (t *Table) resolveDeadlockLocked(requester *Owner) error {
	var revocable, unreported *lock
	for held := requester.awaited; held != nil; held = held.holder.awaited {
		if held.isRevocable {
			revocable = held
		} else if held.keyIndex >= held.holder.firstRequestedIndex && (unreported == nil || held.holder.requestNumber > unreported.holder.requestNumber) {
			unreported = held
		}
		if held.holder != requester {
			continue
		}
		switch {
		case revocable != nil:
			t.transferLocked(revocable)
		case unreported != nil:
			unreported.holder.hasYieldedLock = true
			t.transferLocked(unreported)
		default:
			return ErrDeadlock
		}
		break
	}
	return nil
}
