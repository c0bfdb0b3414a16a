package security

import (
	"errors"
	"hash/maphash"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A source may try failureBurst wrong passwords for a user, and then one in each failureInterval.
	failureBurst    = 20
	failureInterval = 6 * time.Second
	maxLimiterCount = 1 << 16

	minStrongPasswordBytes, minStrongDistinctBytes = 24, 10
)

// The errors of LoginLimiter.CheckLogin.
var (
	ErrWrongPassword   = errors.New("the user name or password is wrong")
	ErrTooManyFailures = errors.New("too many logins of this user from this address have failed; check the password and retry in 6 s")
)

// IsStrongPassword reports whether password has the length and variety of a generated one.
func IsStrongPassword(password string) bool {
	distinctBytes := slices.Compact(slices.Sorted(slices.Values([]byte(password))))
	return len(password) >= minStrongPasswordBytes && len(distinctBytes) >= minStrongDistinctBytes
}

// LoginLimiter bounds the rate at which one source can guess a user's password. It is safe for concurrent
// use. A nil LoginLimiter has no limit.
type LoginLimiter struct {
	hasStrongPassword func(user string) bool
	seed              maphash.Seed

	mutex    sync.Mutex
	limiters map[loginKey]*rate.Limiter // Only a failure adds an entry.
}

type loginKey struct {
	source netip.Prefix
	// userHash is short, so that one source cannot fill the table with invented names.
	userHash uint8
}

// NewLoginLimiter returns a LoginLimiter that never refuses the right password of a user for whom
// hasStrongPassword is true. No achievable rate of guesses finds such a password.
func NewLoginLimiter(hasStrongPassword func(user string) bool) *LoginLimiter {
	return &LoginLimiter{hasStrongPassword: hasStrongPassword, seed: maphash.MakeSeed(), limiters: map[loginKey]*rate.Limiter{}}
}

// getSource returns the addresses that the host with the TCP address can choose from freely.
func getSource(address string) netip.Prefix {
	parsed, _ := netip.ParseAddrPort(address) // All invalid addresses are one source.
	host := parsed.Addr().Unmap()
	bitCount := min(host.BitLen(), 64)
	if host.IsLoopback() && host != netip.AddrFrom4([4]byte{127, 0, 0, 1}) {
		bitCount = 8
	}
	return netip.PrefixFrom(host, bitCount).Masked()
}

// CheckLogin returns nil if the client at address may log in as user. Beyond the limit, its result for a password
// that is not strong does not depend on verifyPassword.
func (l *LoginLimiter) CheckLogin(address, user string, verifyPassword func() bool) error {
	if l == nil {
		return getLoginError(verifyPassword())
	}
	key, isStrong := loginKey{getSource(address), uint8(maphash.String(l.seed, user))}, l.hasStrongPassword(user)
	l.mutex.Lock()
	wasExhausted := l.isExhaustedLocked(key)
	l.mutex.Unlock()
	if wasExhausted && !isStrong {
		return ErrTooManyFailures
	}
	isValid := verifyPassword()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isExhaustedLocked(key) && (!isValid || !isStrong) { // Concurrent guesses have all passed the first check.
		return ErrTooManyFailures
	}
	if !isValid {
		l.recordFailureLocked(key)
	}
	return getLoginError(isValid)
}

func getLoginError(isValid bool) error {
	if isValid {
		return nil
	}
	return ErrWrongPassword
}

func (l *LoginLimiter) isExhaustedLocked(key loginKey) bool {
	limiter := l.limiters[key]
	return limiter != nil && limiter.Tokens() < 1
}

func (l *LoginLimiter) recordFailureLocked(key loginKey) {
	if l.limiters[key] == nil {
		if len(l.limiters) >= maxLimiterCount {
			l.evictLimitersLocked()
		}
		l.limiters[key] = rate.NewLimiter(rate.Every(failureInterval), failureBurst)
	}
	l.limiters[key].Allow()
}

// evictLimitersLocked removes the half with the fewest recent failures.
func (l *LoginLimiter) evictLimitersLocked() {
	for minTokenCount, now := failureBurst, time.Now(); len(l.limiters) > maxLimiterCount/2; minTokenCount /= 2 {
		maps.DeleteFunc(l.limiters, func(_ loginKey, limiter *rate.Limiter) bool {
			return len(l.limiters) > maxLimiterCount/2 && int(limiter.TokensAt(now)) >= minTokenCount
		})
	}
}
