package security

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/service"
)

// pencilVerifier was computed for the password "pencil" by an independent implementation.
const pencilVerifier = "SCRAM-SHA-256$4096:W22ZaJ0SNY7soEsUEjb6gQ==$WG5d8oPm3OtcPnkdi4Uo7BkeZkBFzpcXkuLmtbsT4qY=:wfPLwcE6nTWhTAmQ7tl2KeoiWGPlZqQxSrmfPwDl2dU="

type fakeUsers struct {
	service.Users
	credentials map[string]service.Credential
}

func (u fakeUsers) GetCredential(name string) (service.Credential, bool) {
	credential, found := u.credentials[name]
	return credential, found
}

func newCredential(t testing.TB, role api.Role, password string) service.Credential {
	t.Helper()
	verifier, err := NewVerifier(password)
	require.NoError(t, err)
	return service.Credential{Role: role, Verifier: verifier}
}

func expectRole(t testing.TB, authenticator *Authenticator, name, password string, expected api.Role) {
	if actual, isAccepted := authenticator.Authenticate(name, password); actual.Role != expected || isAccepted != (expected != "") {
		t.Errorf("user %q with password %q: role %q, accepted %t, expected role %q", name, password, actual.Role, isAccepted, expected)
	}
}

func TestChangesOfUserOverrideTheCache(t *testing.T) {
	credentials := map[string]service.Credential{"user": {Role: api.RoleAdmin, Verifier: pencilVerifier}}
	authenticator := NewAuthenticator(fakeUsers{credentials: credentials})
	for range 2 {
		expectRole(t, authenticator, "user", "", "")
		expectRole(t, authenticator, "user", "pencil2", "")
		expectRole(t, authenticator, "user", pencilVerifier, "")
		expectRole(t, authenticator, "user", "pencil", api.RoleAdmin)
	}
	credentials["user"] = service.Credential{Role: api.RoleRead, Verifier: pencilVerifier}
	expectRole(t, authenticator, "user", "pencil", api.RoleRead)
	credentials["user"] = newCredential(t, api.RoleWrite, "pen")
	expectRole(t, authenticator, "user", "pencil", "")
	expectRole(t, authenticator, "user", "pen", api.RoleWrite)
	delete(credentials, "user")
	expectRole(t, authenticator, "user", "pen", "")
}

func TestPasswordsAreNormalizedIfPossible(t *testing.T) {
	for stored, presented := range map[string]string{
		"K\u00f6ln": "Ko\u0308ln", "\u2168": "IX", "\xff\x07": "\xff\x07", "\u00ad": "\u00ad",
	} {
		authenticator := NewAuthenticator(fakeUsers{credentials: map[string]service.Credential{"user": newCredential(t,
			api.RoleRead, stored)}})
		expectRole(t, authenticator, "user", "", "")
		expectRole(t, authenticator, "user", presented, api.RoleRead)
		expectRole(t, authenticator, "user", stored, api.RoleRead)
	}
}

func TestWrongPasswordsAreRateLimitedAndStarveNoOtherUser(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credential := service.Credential{Role: api.RoleRead, Verifier: pencilVerifier}
		authenticator := NewAuthenticator(fakeUsers{credentials: map[string]service.Credential{"first": credential, "second": credential}})
		var attempts sync.WaitGroup
		start := time.Now()
		for range derivationBurst + derivationsPerSecond {
			attempts.Go(func() { expectRole(t, authenticator, "first", "wrong", "") })
		}
		synctest.Wait()
		expectRole(t, authenticator, "second", "pencil", api.RoleRead)
		loginDuration := time.Since(start)
		attempts.Wait()
		if totalDuration := time.Since(start); loginDuration > 3*time.Second/derivationsPerSecond || totalDuration < time.Second {
			t.Errorf("login took %v and the wrong passwords %v of simulated time, expected 3 derivations and 1s",
				loginDuration, totalDuration)
		}
	})
}

func TestInvalidPasswordsAndVerifiersAreRefused(t *testing.T) {
	for _, password := range []string{"", strings.Repeat("x", MaxPasswordBytes+1)} {
		if _, err := NewVerifier(password); err == nil {
			t.Errorf("password of %d bytes was accepted", len(password))
		}
	}
	for original, replacement := range map[string]string{"256": "1", "4096": "0", "$4096": "$99999999999", "W22Z": "!", "==$": "==$AAAA"} {
		if _, err := ParseVerifier(strings.Replace(pencilVerifier, original, replacement, 1)); !errors.Is(err, ErrMalformedVerifier) {
			t.Errorf("%q replaced by %q: error %v, expected ErrMalformedVerifier", original, replacement, err)
		}
	}
}

func BenchmarkCachedAuthentication(b *testing.B) {
	authenticator := NewAuthenticator(fakeUsers{credentials: map[string]service.Credential{"user": {Role: api.RoleRead, Verifier: pencilVerifier}}})
	b.ReportAllocs()
	for b.Loop() {
		expectRole(b, authenticator, "user", "pencil", api.RoleRead)
	}
}
