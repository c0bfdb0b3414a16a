// Package security holds password verification and the TLS configurations of peers and clients.
package security

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"github.com/xdg-go/scram"
	"github.com/xdg-go/stringprep"
)

// MaxPasswordBytes limits the length of a password.
const MaxPasswordBytes = 1024

// The iteration count and the salt length are PostgreSQL's defaults.
const (
	iterationCount = 4096
	saltBytes      = 16
)

// ErrMalformedVerifier is returned by ParseVerifier. It does not quote the verifier, which is secret.
var ErrMalformedVerifier = errors.New("verifier does not have the form SCRAM-SHA-256$ITERATIONS:SALT$STORED_KEY:SERVER_KEY")

var verifierPattern = regexp.MustCompile(`^SCRAM-SHA-256\$([1-9][0-9]{0,5}):([^$:]+)\$([^$:]+):([^$:]+)$`)

// NewVerifier returns a SCRAM-SHA-256 verifier of password with a random salt, in PostgreSQL's
// text format.
func NewVerifier(password string) (string, error) {
	if len(password) == 0 || len(password) > MaxPasswordBytes {
		return "", fmt.Errorf("password has %d bytes, expected 1 to %d", len(password), MaxPasswordBytes)
	}
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	keys, err := deriveKeys(normalizePassword(password), scram.KeyFactors{Salt: string(salt), Iters: iterationCount})
	if err != nil {
		return "", err
	}
	encode := base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterationCount, encode(salt), encode(keys.StoredKey), encode(keys.ServerKey)), nil
}

// ParseVerifier decodes a verifier in PostgreSQL's text format, or returns ErrMalformedVerifier.
func ParseVerifier(verifier string) (scram.StoredCredentials, error) {
	fields := verifierPattern.FindStringSubmatch(verifier)
	if fields == nil {
		return scram.StoredCredentials{}, ErrMalformedVerifier
	}
	iterations, iterationsErr := strconv.Atoi(fields[1])
	salt, saltErr := base64.StdEncoding.DecodeString(fields[2])
	storedKey, storedKeyErr := base64.StdEncoding.DecodeString(fields[3])
	serverKey, serverKeyErr := base64.StdEncoding.DecodeString(fields[4])
	err := errors.Join(iterationsErr, saltErr, storedKeyErr, serverKeyErr)
	if err != nil || len(storedKey) != sha256.Size || len(serverKey) != sha256.Size {
		return scram.StoredCredentials{}, ErrMalformedVerifier
	}
	factors := scram.KeyFactors{Salt: string(salt), Iters: iterations}
	return scram.StoredCredentials{KeyFactors: factors, StoredKey: storedKey, ServerKey: serverKey}, nil
}

// normalizePassword applies SASLprep. Like libpq, it keeps a password that SASLprep rejects as it is.
func normalizePassword(password string) string {
	if normalized, err := stringprep.SASLprep.Prepare(password); err == nil && normalized != "" {
		return normalized
	}
	return password
}

func deriveKeys(normalizedPassword string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClientUnprepped("", normalizedPassword, "")
	if err != nil {
		return scram.StoredCredentials{}, fmt.Errorf("derive SCRAM keys: %w", err)
	}
	return client.GetStoredCredentialsWithError(factors)
}

func matchesVerifier(normalizedPassword, verifier string) bool {
	expected, err := ParseVerifier(verifier)
	if err != nil {
		return false
	}
	actual, err := deriveKeys(normalizedPassword, expected.KeyFactors)
	return err == nil && subtle.ConstantTimeCompare(actual.StoredKey, expected.StoredKey) == 1
}
