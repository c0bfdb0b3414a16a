package query

import (
	"errors"

	"quorate/api"
)

// Reason is the cause of an Error, for code that acts on it. The constants are persisted and cannot change.
type Reason uint8

// The reasons. A node treats an unknown one like ReasonNone.
const (
	ReasonNone Reason = iota
	// ReasonKeyReuse refuses a write because a different one has taken effect under its idempotency key.
	ReasonKeyReuse
	// ReasonLateRetry refuses a request whose RetrySinceIndex or key time is outside the retained keys.
	ReasonLateRetry
	// ReasonWrongCluster refuses a request that names another cluster.
	ReasonWrongCluster
	// ReasonKeyTime refuses a write because the time in its idempotency key is malformed or too far ahead.
	ReasonKeyTime
	// ReasonPositionLost refuses a position of the change feed from which no stream can continue.
	ReasonPositionLost
	// ReasonPartiallyExecuted fails a batched statement whose earlier batches have changed rows.
	ReasonPartiallyExecuted
)

var namesByReason = map[Reason]string{
	ReasonKeyReuse: api.ReasonKeyReuse, ReasonLateRetry: api.ReasonLateRetry, ReasonWrongCluster: api.ReasonWrongCluster,
	ReasonKeyTime: api.ReasonKeyTime, ReasonPositionLost: api.ReasonPositionLost,
	ReasonPartiallyExecuted: api.ReasonPartiallyExecuted,
}

// String returns the name under which clients see r, which is empty for ReasonNone.
func (r Reason) String() string { return namesByReason[r] }

// GetReason returns the reason of the *Error that err wraps, or ReasonNone.
func GetReason(err error) Reason {
	if queryError, found := errors.AsType[*Error](err); found {
		return queryError.Reason
	}
	return ReasonNone
}

// WithReason sets the reason and returns e, which must not be shared yet.
func (e *Error) WithReason(reason Reason) *Error {
	e.Reason = reason
	return e
}

// NewKeyReuseError returns an error with ReasonKeyReuse.
func NewKeyReuseError(key string) *Error {
	return NewError(ClassInvalid, "idempotency key %q"+keyReuseSuffix, key).WithReason(ReasonKeyReuse)
}

// IsKeyReuse reports whether err has ReasonKeyReuse.
func IsKeyReuse(err error) bool { return GetReason(err) == ReasonKeyReuse }

// NewLateRetryError returns an error with ReasonLateRetry.
func NewLateRetryError(sinceIndex uint64) error {
	return NewError(ClassOutcomeUnknown, lateRetryPrefix+" since log index %d", sinceIndex).WithReason(ReasonLateRetry)
}

// IsLateRetry reports whether err has ReasonLateRetry.
func IsLateRetry(err error) bool { return GetReason(err) == ReasonLateRetry }
