package query

import (
	"errors"
	"strings"
)

// keyReuseSuffix identifies the error between nodes and to clients, and cannot change.
const keyReuseSuffix = " was already used by a different request"

// NewKeyReuseError returns the refusal of a write because a different one has taken effect under key.
func NewKeyReuseError(key string) *Error {
	return NewError(ClassInvalid, "idempotency key %q"+keyReuseSuffix, key)
}

// IsKeyReuse reports whether err is a result of NewKeyReuseError, or a copy of one from another node.
func IsKeyReuse(err error) bool {
	queryError, found := errors.AsType[*Error](err)
	return found && queryError.Class == ClassInvalid && strings.HasSuffix(queryError.Message, keyReuseSuffix)
}
