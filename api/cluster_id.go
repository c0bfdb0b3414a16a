package api

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// A recovered cluster's ID has random bytes, a 32-bit generation that is 1 above its predecessor's, and a
// digest of its predecessor's ID. A bootstrapped cluster's ID is random, and so is its generation.
const (
	generationOffset       = 6
	predecessorDigestBytes = 6
	// maxRecoveryCount limits the distance between related generations. Two unrelated IDs are within it with
	// a probability of 2^-28.
	maxRecoveryCount = 16
)

// NewRecoveredClusterID draws the ID of the cluster that `quorate recover` makes of a member of previousID.
func NewRecoveredClusterID(previousID string) (id [16]byte) {
	randomBytes := len(id) - predecessorDigestBytes
	_, _ = rand.Read(id[:randomBytes]) // Documented never to fail.
	binary.BigEndian.PutUint32(id[generationOffset:], getGeneration(previousID)+1)
	copy(id[randomBytes:], digestPredecessor(previousID))
	return id
}

// IsRecoveredFrom reports whether `quorate recover` made the cluster id of a member of previousID.
func IsRecoveredFrom(id, previousID string) bool {
	return strings.HasSuffix(id, hex.EncodeToString(digestPredecessor(previousID)))
}

// IsLaterGeneration reports whether the clusters id and previousID descend from the same bootstrap, and
// id through more runs of `quorate recover`.
func IsLaterGeneration(id, previousID string) bool {
	recoveryCount := getGeneration(id) - getGeneration(previousID)
	// At a distance of 1, the digest also excludes the successor of a sibling.
	return IsRecoveredFrom(id, previousID) || recoveryCount > 1 && recoveryCount <= maxRecoveryCount
}

func getGeneration(id string) uint32 {
	decoded, _ := hex.DecodeString(id)
	if len(decoded) < generationOffset+4 {
		return 0
	}
	return binary.BigEndian.Uint32(decoded[generationOffset:])
}

func digestPredecessor(previousID string) []byte {
	digest := sha256.Sum256([]byte(previousID))
	return digest[:predecessorDigestBytes]
}
