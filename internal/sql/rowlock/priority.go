package rowlock

import (
	"context"
	"slices"
	"time"
)

// priority lets a write that needs other locked rows at each attempt precede the new lockers of its tables.
type priority struct {
	owner    *Owner
	tables   map[Key]bool // By Key & TableMask.
	ended    chan struct{}
	maxDelay time.Duration
	// isOvertaken says that an exclusive request has stopped waiting for the priority.
	isOvertaken bool
}

func (p *priority) coversAny(keys []Key) bool {
	return slices.ContainsFunc(keys, func(key Key) bool { return p.tables[key&TableMask] })
}

// PrioritizeOwner delays the first request of each other owner in the tables of keys, until the one call of
// endPriority. It delays an exclusive request for at most maxDelay, and any other for at most LeaseDuration.
// endPriority reports whether an exclusive request has continued before it.
func (t *Table) PrioritizeOwner(owner *Owner, keys []Key, maxDelay time.Duration) (endPriority func() (isOvertaken bool)) {
	added := &priority{owner: owner, tables: map[Key]bool{}, ended: make(chan struct{}), maxDelay: maxDelay}
	for _, key := range keys {
		added.tables[key&TableMask] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.priorities = append(t.priorities, added)
	return func() bool {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.priorities = slices.DeleteFunc(t.priorities, func(p *priority) bool { return p == added })
		close(added.ended)
		return added.isOvertaken
	}
}

// isDelayedLocked reports whether waitForPriorityLocked would delay a request for key.
func (t *Table) isDelayedLocked(owner *Owner, key Key) bool {
	return !owner.IsRelocking && slices.ContainsFunc(t.priorities, func(p *priority) bool {
		return p.owner != owner && p.tables[key&TableMask] && !p.coversAny(owner.keys)
	})
}

// hasWaitersLocked reports whether a request waits for a lock of owner.
func (t *Table) hasWaitersLocked(owner *Owner) bool {
	return slices.ContainsFunc(owner.keys, func(key Key) bool {
		held := t.locks[key]
		return held != nil && held.covers(owner, held.sharedMode) && len(held.waiters) > 0
	})
}

// waitForPriorityLocked unlocks t.mutex while it waits. An owner that others wait for is delayed for only
// LeaseDuration, because the write may be waiting for them.
func (t *Table) waitForPriorityLocked(ctx context.Context, owner *Owner, keys []Key, mode Mode) error {
	owner.priorityDelay = 0
	if len(t.priorities) == 0 || owner.IsRelocking {
		return nil
	}
	isDelaying := func(p *priority) bool { return p.owner != owner && p.coversAny(keys) && !p.coversAny(owner.keys) }
	for startTime := time.Now(); ; {
		var longest *priority
		for _, p := range t.priorities {
			if isDelaying(p) && (longest == nil || p.maxDelay > longest.maxDelay) {
				longest = p
			}
		}
		if longest == nil {
			return nil
		}
		maxDelay := longest.maxDelay
		if mode.isRevocable() || t.hasWaitersLocked(owner) {
			maxDelay = LeaseDuration
		}
		remaining := min(maxDelay, t.GetTimeout(owner)/2) - time.Since(startTime) // The other half is for the row.
		if remaining <= 0 || mode == ModeNoWait {
			for _, p := range t.priorities {
				p.isOvertaken = p.isOvertaken || !mode.isRevocable() && isDelaying(p)
			}
			return nil
		}
		t.mutex.Unlock()
		select {
		case <-longest.ended:
		case <-time.After(min(remaining, LeaseDuration)):
		case <-ctx.Done():
		}
		t.mutex.Lock()
		owner.priorityDelay = time.Since(startTime)
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}
