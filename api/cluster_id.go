package api

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// predecessorDigestBytes is the size of the end of a recovered cluster's ID that derives from its predecessor's ID.
const predecessorDigestBytes = 6

// NewRecoveredClusterID draws the ID of the cluster that `quorate recover` makes of a member of previousID.
func NewRecoveredClusterID(previousID string) (id [16]byte) {
	randomBytes := len(id) - predecessorDigestBytes
	_, _ = rand.Read(id[:randomBytes]) // Documented never to fail.
	copy(id[randomBytes:], digestPredecessor(previousID))
	return id
}

// IsRecoveredFrom reports whether `quorate recover` made the cluster id of a member of previousID.
func IsRecoveredFrom(id, previousID string) bool {
	return strings.HasSuffix(id, hex.EncodeToString(digestPredecessor(previousID)))
}

func digestPredecessor(previousID string) []byte {
	digest := sha256.Sum256([]byte(previousID))
	return digest[:predecessorDigestBytes]
}
