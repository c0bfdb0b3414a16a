package session

import (
	"quorate/internal/query"
	"quorate/internal/query/change"
	"quorate/internal/sql/sqlstate"
)

// ErrUnpublishedState refuses a question about the log position of a version that may not be committed.
var ErrUnpublishedState = query.NewSQLError(sqlstate.FeatureNotSupported, "reading log positions or replication slots beside a write is not supported")

// GetReplicationState implements engine.Connection.
func (c *postgresConnection) GetReplicationState() (index uint64, slots []change.Slot, err error) {
	if getState := c.session.postgres.config.GetReplicationState; getState != nil {
		return getState()
	}
	return 0, nil, ErrUnpublishedState
}
