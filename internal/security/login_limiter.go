package security

import (
	"errors"
	"hash/maphash"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/service"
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
	password = strings.TrimRight(normalizePassword(password), "\x00") // HMAC pads its key with zeros.
	distinctBytes := slices.Compact(slices.Sorted(slices.Values([]byte(password))))
	return len(password) >= minStrongPasswordBytes && len(distinctBytes) >= minStrongDistinctBytes
}

// UserDirectory describes the users to a LoginLimiter.
type UserDirectory interface {
	GetCredential(name string) (service.Credential, bool)
	HasStrongPassword(name string) bool
}

// LoginLimiter bounds the rate at which one source can guess a user's password. It is safe for concurrent
// use. A nil LoginLimiter has no limit.
type LoginLimiter struct {
	users UserDirectory
	seed  maphash.Seed

	mutex sync.Mutex
	// Unknown names have the same limit, so that it does not reveal which users exist. Their table is separate,
	// so that they evict no entry of a user.
	knownUsers, unknownUsers limiterTable
}

// limiterTable gets an entry only after a failure.
type limiterTable map[loginKey]*rate.Limiter

type loginKey struct {
	source   netip.Prefix
	userHash uint64
}

// NewLoginLimiter returns a LoginLimiter that never refuses a right password that is known to be strong. No
// achievable rate of guesses finds such a password.
func NewLoginLimiter(users UserDirectory) *LoginLimiter {
	return &LoginLimiter{users: users, seed: maphash.MakeSeed(), knownUsers: limiterTable{}, unknownUsers: limiterTable{}}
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
	key, isStrong := loginKey{getSource(address), maphash.String(l.seed, user)}, l.users.HasStrongPassword(user)
	table := l.unknownUsers
	if _, isKnown := l.users.GetCredential(user); isKnown {
		table = l.knownUsers
	}
	l.mutex.Lock()
	wasExhausted := table.isExhausted(key)
	l.mutex.Unlock()
	if wasExhausted && !isStrong {
		return ErrTooManyFailures
	}
	isValid := verifyPassword()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if table.isExhausted(key) && (!isValid || !isStrong) { // Concurrent guesses have all passed the first check.
		return ErrTooManyFailures
	}
	if !isValid {
		table.recordFailure(key)
	}
	return getLoginError(isValid)
}

func getLoginError(isValid bool) error {
	if isValid {
		return nil
	}
	return ErrWrongPassword
}

func (t limiterTable) isExhausted(key loginKey) bool {
	limiter := t[key]
	return limiter != nil && limiter.Tokens() < 1
}

func (t limiterTable) recordFailure(key loginKey) {
	if t[key] == nil {
		if len(t) >= maxLimiterCount {
			t.evictLimiters()
		}
		t[key] = rate.NewLimiter(rate.Every(failureInterval), failureBurst)
	}
	t[key].Allow()
}

// evictLimiters removes the half with the fewest recent failures.
func (t limiterTable) evictLimiters() {
	for minTokenCount, now := failureBurst, time.Now(); len(t) > maxLimiterCount/2; minTokenCount /= 2 {
		maps.DeleteFunc(t, func(_ loginKey, limiter *rate.Limiter) bool {
			return len(t) > maxLimiterCount/2 && int(limiter.TokensAt(now)) >= minTokenCount
		})
	}
}
