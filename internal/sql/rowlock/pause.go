package rowlock

import (
	"context"
	"errors"

	"quorate/internal/query"
)

// PauseGrants treats every free row as locked until pause ends, except for an Owner with IsRelocking. Requests
// wait for that in every Mode. They fail if the cause of the end has query.ClassUnavailable.
func (t *Table) PauseGrants(pause context.Context) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pause = pause
}

// IsPaused reports whether the pause of PauseGrants is in effect.
func (t *Table) IsPaused() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.pause != nil && t.pause.Err() == nil
}

func (t *Table) isPausedLocked(owner *Owner) bool {
	if t.pause != nil && t.pause.Err() != nil {
		t.pause = nil
	}
	return t.pause != nil && owner != nil && !owner.IsRelocking
}

// waitForPauseLocked unlocks t.mutex while it waits.
func (t *Table) waitForPauseLocked(ctx context.Context, owner *Owner) error {
	if !t.isPausedLocked(owner) {
		return nil
	}
	pause := t.pause
	t.mutex.Unlock()
	defer t.mutex.Lock()
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-pause.Done():
	}
	if cause, found := errors.AsType[*query.Error](context.Cause(pause)); found && cause.Class == query.ClassUnavailable {
		return errEpochEnded
	}
	return nil
}
