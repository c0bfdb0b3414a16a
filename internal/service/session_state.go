package service

import (
	"context"

	"quorate/internal/query"
)

// TemporarySchemas removes the temporary objects of sessions that have ended, also with their nodes.
type TemporarySchemas interface {
	// RetainSchema keeps the temporary schema of a session for as long as this node is in contact with the cluster.
	RetainSchema(sessionID uint64)
	// ReleaseSchema ends that, and has the schema dropped in the background if it exists.
	ReleaseSchema(database string, sessionID uint64)
	// RunCommitActions runs those of ON COMMIT, and returns their effects on the session.
	RunCommitActions(ctx context.Context, database string, sessionID uint64) ([]query.SettingChange, error)
}

// Notification is the effect of NOTIFY.
type Notification struct {
	Channel, Payload string
	ProcessID        uint32
}

// Notifications delivers the notifications of all nodes in the order of their commits.
type Notifications interface {
	// NewListener returns a listener without channels. Any goroutine calls wake when Listener.Take has a result.
	NewListener(database string, wake func()) Listener
}

// Listener is the subscription of one connection. It is not safe for concurrent use.
type Listener interface {
	// AddChannels subscribes to exactly the notifications that commit after some moment of the call.
	AddChannels(ctx context.Context, channels []string) error
	// KeepChannels removes the other channels, and their notifications. Without channels, the listener has no resources.
	KeepChannels(channels []string)
	// CatchUp returns once Take has every notification that was acknowledged before the call.
	CatchUp(ctx context.Context) error
	// HasResult reports whether Take would return anything.
	HasResult() bool
	// Take removes the notifications that have arrived. After an error some may be missing, and the connection must end.
	Take() ([]Notification, error)
}
