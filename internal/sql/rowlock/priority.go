package rowlock

import (
	"context"
	"slices"
	"time"
)

// priority lets a write that needs other locked rows at each attempt precede the new lockers of its tables.
type priority struct {
	owner  *Owner
	tables map[Key]bool // By Key & TableMask.
	ended  chan struct{}
}

func (p *priority) coversAny(keys []Key) bool {
	return slices.ContainsFunc(keys, func(key Key) bool { return p.tables[key&TableMask] })
}

// PrioritizeOwner delays the first request of each other owner in the tables of keys, until the one call of
// endPriority but for at most LeaseDuration.
func (t *Table) PrioritizeOwner(owner *Owner, keys []Key) (endPriority func()) {
	added := &priority{owner: owner, tables: map[Key]bool{}, ended: make(chan struct{})}
	for _, key := range keys {
		added.tables[key&TableMask] = true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.priorities = append(t.priorities, added)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.priorities = slices.DeleteFunc(t.priorities, func(p *priority) bool { return p == added })
		close(added.ended)
	}
}

// waitForPriorityLocked unlocks t.mutex while it waits.
func (t *Table) waitForPriorityLocked(ctx context.Context, owner *Owner, keys []Key, mode Mode) error {
	var deadline <-chan time.Time
	for isExpired := owner.IsRelocking || mode == ModeNoWait; !isExpired; {
		index := slices.IndexFunc(t.priorities, func(p *priority) bool { return p.owner != owner && p.coversAny(keys) && !p.coversAny(owner.keys) })
		if index < 0 {
			return nil
		}
		if deadline == nil {
			deadline = time.After(min(LeaseDuration, t.GetTimeout(owner)))
		}
		ended := t.priorities[index].ended
		t.mutex.Unlock()
		select {
		case <-ended:
		case <-deadline:
			isExpired = true
		case <-ctx.Done():
		}
		t.mutex.Lock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}
