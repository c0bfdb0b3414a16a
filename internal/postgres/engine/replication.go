package engine

import "quorate/internal/query/change"

// GetReplicationState implements introspect.Session.
func (e *Executor) GetReplicationState() (index uint64, slots []change.Slot, err error) {
	return e.connection.GetReplicationState()
}
