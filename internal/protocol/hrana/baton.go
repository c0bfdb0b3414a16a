package hrana

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	mathrand "math/rand/v2"
	"strings"

	"github.com/zeebo/xxh3"

	"quorate/internal/clientsession"
	"quorate/internal/platform/codec"
	"quorate/internal/query"
)

// A baton continues a stream in the next HTTP request. Its prefix names one of two versioned formats.
//
// A resident baton is "r1." + incarnation + "." + 128 random bits. It names a stream with a transaction or
// stored SQL in the registry of that process, and is valid once.
//
// A portable baton is "p1." + base64(nonce, portableState, checksum over these and the user name). It is
// the whole state of any other stream, so a pooled connection survives idle periods and node failures.
// It needs no signature, because it grants nothing that a new stream lacks.
const (
	residentBatonPrefix = "r1."
	portableBatonPrefix = "p1."
	nonceBytes          = 8
	checksumBytes       = 8
)

// portableState is the part of a stream that needs no memory on a node.
type portableState struct {
	counters query.Counters
	pragmas  clientsession.PragmaSet
	// hasFailedCommit makes the ROLLBACK that clients send after a failed COMMIT succeed.
	hasFailedCommit bool
}

func newResidentBaton(incarnation string) string {
	return residentBatonPrefix + incarnation + "." + rand.Text()
}

// findBatonOwner returns the incarnation in a resident baton, and "" for any other text.
func findBatonOwner(baton string) string {
	rest, isResident := strings.CutPrefix(baton, residentBatonPrefix)
	if !isResident {
		return ""
	}
	incarnation, _, _ := strings.Cut(rest, ".")
	return incarnation
}

func encodePortableBaton(state portableState, userName string) string {
	content := binary.LittleEndian.AppendUint64(make([]byte, 0, 64), mathrand.Uint64()) // Successive batons must differ.
	content = codec.AppendInt(codec.AppendInt(content, state.counters.LastInsertID), state.counters.ChangeCount)
	content = codec.AppendUint(content, uint64(state.pragmas))
	content = codec.AppendBool(content, state.hasFailedCommit)
	content = binary.LittleEndian.AppendUint64(content, computeChecksum(content, userName))
	return portableBatonPrefix + base64.RawURLEncoding.EncodeToString(content)
}

func decodePortableBaton(baton, userName string) (portableState, error) {
	text, isPortable := strings.CutPrefix(baton, portableBatonPrefix)
	content, err := base64.RawURLEncoding.Strict().DecodeString(text)
	end := len(content) - checksumBytes
	if !isPortable || err != nil || end < nonceBytes || binary.LittleEndian.Uint64(content[end:]) != computeChecksum(content[:end], userName) {
		return portableState{}, errStreamExpired
	}
	reader := codec.NewReader(content[nonceBytes:end])
	state := portableState{
		counters: query.Counters{LastInsertID: reader.ReadInt(), ChangeCount: reader.ReadInt()},
		pragmas:  clientsession.PragmaSet(reader.ReadUint()), hasFailedCommit: reader.ReadBool(),
	}
	if reader.Finish() != nil {
		return portableState{}, errStreamExpired
	}
	return state, nil
}

func computeChecksum(content []byte, userName string) uint64 {
	return xxh3.HashSeed(content, xxh3.HashString(userName))
}
