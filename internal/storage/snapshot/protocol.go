// Package snapshot transfers a checkpoint of the page store over a connection. The receiver sends the
// hashes of its intact pages and the source answers with the pages that differ, so one exchange serves
// an empty, an outdated and a corrupt store, and resumes a transfer from any source.
// docs/storage-format.md describes the messages.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

const (
	// DefaultIdleTimeout is the default time without progress after which a transfer fails.
	DefaultIdleTimeout = 10 * time.Second
	// DefaultBytesPerSecond is the default rate limit of one transfer. It leaves room for the logs and
	// checkpoints of five nodes on one disk of 218 MB/s.
	DefaultBytesPerSecond = 160 << 20

	protocolVersion = 1
	hashSize        = 8
)

var (
	// ErrRefused is wrapped by the error of Fetch if the source reported a failure.
	ErrRefused = errors.New("snapshot source refused")
	// ErrUnknownProtocol is wrapped by the error of Serve for a protocol version that it does not speak.
	ErrUnknownProtocol = errors.New("unknown snapshot protocol version")
)

// messageKind is the first byte of a message. The values are part of the protocol.
type messageKind byte

const (
	kindRequest     messageKind = 1 // Receiver: protocol version and minimum index.
	kindRefusal     messageKind = 2 // Source: error text. It can replace any other message.
	kindKeepalive   messageKind = 3 // Source: a checkpoint is still being written.
	kindDescription messageKind = 4 // Source: the description of the checkpoint.
	kindHashes      messageKind = 5 // Receiver: the hashes of its pages in one group.
	kindPages       messageKind = 6 // Source: the pages of one group.
)

func appendRequest(buffer []byte, minimumIndex uint64) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, protocolVersion), minimumIndex)
}

func decodeRequest(payload []byte) (minimumIndex uint64, err error) {
	reader := codec.NewReader(payload)
	if version := reader.ReadUint(); version != protocolVersion {
		return 0, fmt.Errorf("%w: received %d, expected %d", ErrUnknownProtocol, version, protocolVersion)
	}
	minimumIndex = reader.ReadUint()
	return minimumIndex, reader.Finish()
}

func decodeDescription(payload []byte) (pagestore.Description, error) {
	reader := codec.NewReader(payload)
	description := pagestore.ReadDescription(&reader)
	return description, reader.Finish()
}

func appendGroup(buffer []byte, group pagestore.Group) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, uint64(group.Space)), uint64(group.FirstNumber))
}

// newGroupReader returns a reader of what follows the group at the start of payload. The reader has
// failed if that group is not the expected one.
func newGroupReader(payload []byte, expected pagestore.Group) codec.Reader {
	reader := codec.NewReader(payload)
	if space, number := reader.ReadUint(), reader.ReadUint(); space != uint64(expected.Space) || number != uint64(expected.FirstNumber) {
		reader.Fail("group starts at page %d of space %d, expected page %d of space %d",
			number, space, expected.FirstNumber, expected.Space)
	}
	return reader
}

func appendHash(buffer []byte, hash pagestore.Hash) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(hash))
}

func readHash(reader *codec.Reader) pagestore.Hash {
	var encoded [hashSize]byte
	copy(encoded[:], reader.ReadFixed(hashSize))
	return pagestore.Hash(binary.LittleEndian.Uint64(encoded[:]))
}

func decodeHashes(payload []byte, group pagestore.Group) ([]pagestore.Hash, error) {
	reader := newGroupReader(payload, group)
	hashes := make([]pagestore.Hash, group.PageCount)
	for position := range hashes {
		hashes[position] = readHash(&reader)
	}
	return hashes, reader.Finish()
}

func appendPage(buffer []byte, page pagestore.StoredPage) []byte {
	return codec.AppendBytes(appendHash(buffer, page.Hash), page.Record)
}

// decodePages returns pages whose records alias payload.
func decodePages(payload []byte, group pagestore.Group) ([]pagestore.StoredPage, error) {
	reader := newGroupReader(payload, group)
	pages := make([]pagestore.StoredPage, group.PageCount)
	for position := range pages {
		pages[position] = pagestore.StoredPage{Hash: readHash(&reader), Record: reader.ReadBytes()}
	}
	return pages, reader.Finish()
}
