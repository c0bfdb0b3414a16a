package query

import "strings"

// lateRetryPrefix identifies the error between nodes and to clients, and cannot change.
const lateRetryPrefix = "outcome unknown: the retry was not run, because its idempotency key may have been evicted"

// NewLateRetryError returns the refusal of a request whose RetrySinceIndex is outside the retained keys.
func NewLateRetryError(sinceIndex uint64) error {
	return NewError(ClassOutcomeUnknown, lateRetryPrefix+" since log index %d", sinceIndex)
}

// IsLateRetry reports whether err is a result of NewLateRetryError, or a copy of one from another process.
func IsLateRetry(err error) bool {
	return err != nil && strings.HasPrefix(err.Error(), lateRetryPrefix)
}

// IsRetryable reports whether c describes only one attempt, which the client is expected to repeat.
func (c Class) IsRetryable() bool {
	return c == ClassConflict || c == ClassUnavailable || c == ClassOverloaded || c == ClassCanceled
}
