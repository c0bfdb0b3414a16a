package api

import (
	"crypto/rand"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// TimedKeyPrefix begins an idempotency key that carries the time of its first attempt: the prefix, 13 digits of Unix
// milliseconds, a hyphen and any unique text. A cluster that has forgotten such a key refuses it, and never runs it again.
const TimedKeyPrefix = "qk1-"

// MaxKeyClockLead is how far the time of a key may be ahead of the leader's clock.
const MaxKeyClockLead = time.Minute

// ReasonKeyTime refuses a write, which has not run, because the time in its key is malformed or exceeds MaxKeyClockLead.
const ReasonKeyTime = "key_time"

const keyTimeDigitCount = 13

// NewTimedKey returns a random key for a write whose first attempt is at firstAttempt.
func NewTimedKey(firstAttempt time.Time) string {
	return fmt.Sprintf("%s%013d-%s", TimedKeyPrefix, firstAttempt.UnixMilli(), rand.Text())
}

// IsTimedKey reports whether key has TimedKeyPrefix.
func IsTimedKey(key string) bool { return strings.HasPrefix(key, TimedKeyPrefix) }

// ParseKeyTime returns the Unix milliseconds of a timed key. It returns 0 for any other key, and for a malformed one.
func ParseKeyTime(key string) (unixMilliseconds uint64) {
	rest, isTimed := strings.CutPrefix(key, TimedKeyPrefix)
	if !isTimed || len(rest) <= keyTimeDigitCount || rest[keyTimeDigitCount] != '-' {
		return 0
	}
	unixMilliseconds, _ = strconv.ParseUint(rest[:keyTimeDigitCount], 10, 64) // It is 0 after an error.
	return unixMilliseconds
}
