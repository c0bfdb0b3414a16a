package client

import (
	"crypto/rand"
	"sync/atomic"
	"time"

	"quorate/api"
)

// opaqueKeyPeriod is how long a client avoids timed keys after the cluster has refused a new one.
const opaqueKeyPeriod = time.Minute

// keySource generates idempotency keys. A cluster refuses a timed key if this host's clock is far off, or if a restore has just
// finished. The source then uses keys without a time, which the marks of their attempts still protect.
type keySource struct {
	refusedAt atomic.Pointer[time.Time]
}

func (s *keySource) assignKey(call *call) {
	call.idempotencyKey, call.hasGeneratedKey = api.NewTimedKey(time.Now()), true
	if refusedAt := s.refusedAt.Load(); refusedAt != nil && time.Since(*refusedAt) < opaqueKeyPeriod {
		call.idempotencyKey = rand.Text()
	}
	if call.handleGeneratedKey != nil {
		call.handleGeneratedKey(call.idempotencyKey)
	}
}

// reviewFirstRefusal handles failure, the prompt answer to an attempt of call that no attempt with an unknown outcome preceded.
// It reports whether call has never run, and has been prepared for another attempt.
func (s *keySource) reviewFirstRefusal(call *call, failure *Error) (isRepeatable bool) {
	isLate := failure.Reason == api.ReasonLateRetry
	switch {
	case !api.IsTimedKey(call.idempotencyKey):
		return isLate // A restore has outdated the mark.
	case call.hasGeneratedKey && (isLate || failure.Reason == api.ReasonKeyTime):
		s.refusedAt.Store(new(time.Now()))
		s.assignKey(call)
		return true
	}
	// The caller may have sent its key before, so only a newer mark is worth one more attempt.
	isRepeatable, call.hasRenewedMark = isLate && !call.hasRenewedMark, call.hasRenewedMark || isLate
	return isRepeatable
}
