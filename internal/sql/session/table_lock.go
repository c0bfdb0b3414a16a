package session

import (
	"quorate/internal/postgres/engine"
	"quorate/internal/sql/rowlock"
)

// AcquireTableLock implements engine.Connection.
func (c *postgresConnection) AcquireTableLock(name string, mode rowlock.TableMode, failsIfLocked bool) error {
	s := c.session
	if s.isPrivateTable(name) {
		return nil
	}
	if failsIfLocked {
		s.locks.policy = PolicyNoWait
	}
	requests := rowlock.AppendTableRequests(nil, s.Changes.GetTable(name).GetLockKey(), mode)
	s.locks.tableLocks = append(s.locks.tableLocks, requests...)
	keysByMode := map[rowlock.Mode][]rowlock.Key{}
	for _, request := range requests {
		s.ChangedRows.AddOther(request)
		keysByMode[request.Mode] = append(keysByMode[request.Mode], request.Key)
	}
	for _, keyMode := range []rowlock.Mode{rowlock.ModeExclusive, rowlock.ModeShared, rowlock.ModeCommutative} {
		if keys := keysByMode[keyMode]; keys != nil && s.Locker != nil {
			if err := s.Locker.LockRows(LockRequest{Keys: keys, Mode: keyMode, IsTable: true, FailsIfLocked: failsIfLocked}); err != nil {
				return engine.DeliveryError{Cause: err}
			}
		}
	}
	return nil
}

// ExcludeOnlyWrites implements engine.Connection.
func (c *postgresConnection) ExcludeOnlyWrites(name string) error {
	c.session.ChangedRows.ChangesDefinition = true
	return c.AcquireTableLock(name, rowlock.TableShareRowExclusive, false)
}
