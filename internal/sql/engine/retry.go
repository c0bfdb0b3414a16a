package engine

import (
	"errors"

	"quorate/internal/sql/query"
)

// GetMaxRetryIndex returns the last log index at which a command is certain to find the
// idempotency key of any entry from sinceIndex on. An entry adds at most one key.
func (e *Engine) GetMaxRetryIndex(sinceIndex uint64) uint64 {
	return sinceIndex + e.limits.idempotency.CountRetainedKeys()
}

func newKeyReuseError(key string) *query.Error {
	return query.NewError(query.ClassInvalid, "idempotency key %q was already used by a different request", key)
}

// IsKeyReuseError reports whether err is the refusal of a command because a different one has
// taken effect under key.
func IsKeyReuseError(err error, key string) bool {
	refusal, found := errors.AsType[*query.Error](err)
	return found && *refusal == *newKeyReuseError(key)
}
