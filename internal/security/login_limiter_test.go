package security

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/service"
)

func acceptPassword() bool { return true }
func rejectPassword() bool { return false }

type testDirectory struct{}

func (testDirectory) HasStrongPassword(name string) bool { return name == "strong" }

func (testDirectory) GetCredential(name string) (service.Credential, bool) {
	return service.Credential{}, !strings.HasPrefix(name, "unknown")
}

func newTestLimiter() *LoginLimiter { return NewLoginLimiter(testDirectory{}) }

func exhaustLimit(t *testing.T, limiter *LoginLimiter, address, user string) {
	for range failureBurst {
		require.ErrorIs(t, limiter.CheckLogin(address, user, rejectPassword), ErrWrongPassword)
	}
}

func TestFailuresLimitOnlyTheirOwnSource(t *testing.T) {
	for _, addresses := range [][3]string{ // The first two are one source.
		{"192.0.2.1:1", "[::ffff:192.0.2.1]:2", "192.0.2.2:1"},
		{"[2001:db8::1]:1", "[2001:db8::2]:1", "[2001:db8:0:1::1]:1"},
		{"127.0.0.2:1", "127.9.9.9:1", "127.0.0.1:1"},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newTestLimiter()
			exhaustLimit(t, limiter, addresses[0], "clerk")
			require.ErrorIs(t, limiter.CheckLogin(addresses[1], "clerk", acceptPassword), ErrTooManyFailures)
			require.NoError(t, limiter.CheckLogin(addresses[2], "clerk", acceptPassword))
			time.Sleep(failureInterval)
			for range 2000 {
				require.NoError(t, limiter.CheckLogin(addresses[1], "clerk", acceptPassword))
			}
			require.ErrorIs(t, limiter.CheckLogin(addresses[0], "clerk", rejectPassword), ErrWrongPassword)
			require.ErrorIs(t, limiter.CheckLogin(addresses[0], "clerk", rejectPassword), ErrTooManyFailures)
		})
	}
}

func TestFailuresLimitNoOtherUserAtTheSameSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		exhaustLimit(t, limiter, "192.0.2.1:1", "clerk")
		for index := range 5000 {
			require.NoError(t, limiter.CheckLogin("192.0.2.1:1", fmt.Sprint("clerk", index), acceptPassword))
		}
	})
}

func TestCharactersThatNormalizationRemovesAddNoStrength(t *testing.T) {
	if password := "invoices" + strings.Repeat("\u00ad\ufe00\ufe01", 3); IsStrongPassword(password) {
		t.Errorf("%q is strong, although it equals %q", password, normalizePassword(password))
	}
}

func TestConcurrentFailuresLimitAWeakPasswordButNotAStrongOne(t *testing.T) {
	for user, expected := range map[string]error{"clerk": ErrTooManyFailures, "strong": nil} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newTestLimiter()
			require.ErrorIs(t, limiter.CheckLogin("192.0.2.1:1", user, func() bool {
				exhaustLimit(t, limiter, "192.0.2.1:2", user)
				return true
			}), expected)
		})
	}
}

func TestFloodOfSourcesAndNamesKeepsTheTableBoundedAndResetsNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		exhaustLimit(t, limiter, "192.0.2.1:1", "clerk")
		for index := range maxLimiterCount + 1 {
			address := fmt.Sprintf("[2001:db8:%x:%x::]:1", index>>16, index&0xffff)
			require.ErrorIs(t, limiter.CheckLogin(address, address, rejectPassword), ErrWrongPassword)
			require.ErrorIs(t, limiter.CheckLogin("192.0.2.1:1", fmt.Sprint("unknown", index), rejectPassword), ErrWrongPassword)
		}
		require.NoError(t, limiter.CheckLogin("192.0.2.1:1", "driver", acceptPassword))
		entryCount := max(len(limiter.knownUsers), len(limiter.unknownUsers))
		if err := limiter.CheckLogin("192.0.2.1:1", "clerk", acceptPassword); !errors.Is(err, ErrTooManyFailures) || entryCount > maxLimiterCount {
			t.Errorf("error = %v with %d entries, expected ErrTooManyFailures and at most %d", err, entryCount, maxLimiterCount)
		}
	})
}

// Releases before 0.4.0 recorded no strength, and a SCRAM proof does not reveal it.
func TestGuesserLocksOutNoStrongPasswordOfAnEarlierRelease(t *testing.T) {
	limiter := newTestLimiter()
	exhaustLimit(t, limiter, "192.0.2.1:1", "unrecorded")
	require.KnownBug(t, "core-27", limiter.CheckLogin("192.0.2.1:2", "unrecorded", acceptPassword))
}
