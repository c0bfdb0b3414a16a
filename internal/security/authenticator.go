package security

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/service"
)

// A key derivation takes about 1 ms of CPU, so wrong passwords take at most a tenth of one core.
const (
	derivationsPerSecond = 100
	derivationBurst      = 10
)

// Authenticator checks the clear-text passwords of HTTP Basic authentication against the
// replicated verifiers. It is safe for concurrent use.
type Authenticator struct {
	users       service.Users
	digestSalt  [16]byte
	derivations *rate.Limiter
	entries     sync.Map // User name to *cacheEntry. Only existing users get an entry.
}

type cacheEntry struct {
	// derivationSlot gives each user one position in the queue for derivations, so that wrong
	// passwords for one user do not starve the first login of another.
	derivationSlot chan struct{}
	accepted       atomic.Pointer[acceptedPassword]
}

// acceptedPassword is the salted digest of the normalized password that matched verifier.
type acceptedPassword struct {
	verifier string
	digest   [sha256.Size]byte
}

// NewAuthenticator returns an Authenticator of users.
func NewAuthenticator(users service.Users) *Authenticator {
	authenticator := &Authenticator{users: users, derivations: rate.NewLimiter(derivationsPerSecond, derivationBurst)}
	rand.Read(authenticator.digestSalt[:])
	return authenticator
}

// Authenticate returns the credential of the user if password is correct. A change of the user takes
// effect on the next call. Until a user's password has been accepted once, a call may wait for the
// rate limit on key derivations. It retains neither argument.
func (a *Authenticator) Authenticate(name, password string) (service.Credential, bool) {
	credential, found := a.users.GetCredential(name)
	if !found || len(password) > MaxPasswordBytes {
		return service.Credential{}, false
	}
	entry := a.getEntry(name)
	accepted := entry.getAccepted(credential.Verifier)
	if accepted == nil {
		accepted = a.verifyPassword(entry, normalizePassword(password), credential.Verifier)
	}
	if accepted != nil && (a.matchesDigest(password, accepted) || a.matchesDigest(normalizePassword(password), accepted)) {
		return credential, true
	}
	return service.Credential{}, false
}

func (a *Authenticator) getEntry(name string) *cacheEntry {
	entry, found := a.entries.Load(name)
	if !found {
		entry, _ = a.entries.LoadOrStore(strings.Clone(name), &cacheEntry{derivationSlot: make(chan struct{}, 1)})
	}
	return entry.(*cacheEntry)
}

func (e *cacheEntry) getAccepted(verifier string) *acceptedPassword {
	if accepted := e.accepted.Load(); accepted != nil && accepted.verifier == verifier {
		return accepted
	}
	return nil
}

// verifyPassword returns the password that this or a concurrent call found to match verifier, or nil.
func (a *Authenticator) verifyPassword(entry *cacheEntry, normalizedPassword, verifier string) *acceptedPassword {
	entry.derivationSlot <- struct{}{}
	defer func() { <-entry.derivationSlot }()
	if accepted := entry.getAccepted(verifier); accepted != nil {
		return accepted
	}
	time.Sleep(a.derivations.Reserve().Delay())
	if !matchesVerifier(normalizedPassword, verifier) {
		return nil
	}
	accepted := &acceptedPassword{verifier: verifier, digest: a.computeDigest(normalizedPassword)}
	entry.accepted.Store(accepted)
	return accepted
}

func (a *Authenticator) matchesDigest(password string, accepted *acceptedPassword) bool {
	digest := a.computeDigest(password)
	return subtle.ConstantTimeCompare(digest[:], accepted.digest[:]) == 1
}

func (a *Authenticator) computeDigest(password string) [sha256.Size]byte {
	var buffer [128]byte
	return sha256.Sum256(append(append(buffer[:0], a.digestSalt[:]...), password...))
}
