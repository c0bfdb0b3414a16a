// Package snapshot transfers a checkpoint of the page store over a connection. The receiver sends the
// hashes of its intact pages and the source answers with the pages that differ, so one exchange serves
// an empty, an outdated and a corrupt store, and resumes a transfer from any source.
// docs/internals/storage-format.md describes the messages.
package snapshot

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"time"

	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

const (
	// DefaultIdleTimeout is the default time without progress after which a transfer fails.
	DefaultIdleTimeout = 10 * time.Second
	// defaultBytesPerSecond is the default rate limit of one transfer. A higher one raises the
	// latency of nodes that share a disk (journal/decisions/catch-up.md).
	defaultBytesPerSecond = 128 << 20
	// largeStoreBytesPerSecond replaces it if pagestore.PageCounts.IsLarge.
	largeStoreBytesPerSecond = 192 << 20

	// A request for a whole checkpoint has wholeVersion, and one for a stripe has stripeVersion.
	wholeVersion   = 1
	stripeVersion  = 2
	maxStripeCount = 1024
	hashSize       = 8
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
	kindRequest     messageKind = 1 // Receiver: a request.
	kindRefusal     messageKind = 2 // Source: error text. It can replace any other message.
	kindKeepalive   messageKind = 3 // Source: a checkpoint is still being written.
	kindDescription messageKind = 4 // Source: the description of the checkpoint.
	kindHashes      messageKind = 5 // Receiver: the hashes of its pages in one group.
	kindPages       messageKind = 6 // Source: the pages of one group.
)

// stripe selects one of every count groups that hold pageCounts pages.
type stripe struct {
	index, count int
	pageCounts   pagestore.PageCounts
}

func findStripeIndex(group pagestore.Group, stripeCount int) int {
	return int(group.FirstNumber/pagestore.GroupSize) % stripeCount
}

func (s stripe) getGroups() iter.Seq[pagestore.Group] {
	return func(yield func(pagestore.Group) bool) {
		for group := range s.pageCounts.Groups() {
			if findStripeIndex(group, s.count) == s.index && !yield(group) {
				return
			}
		}
	}
}

// request asks for a stripe of any checkpoint or, if stripe is zero, for all of a checkpoint of at
// least minimumIndex.
type request struct {
	minimumIndex uint64
	stripe       stripe
}

func appendRequest(buffer []byte, sent request) []byte {
	if sent.stripe.count == 0 {
		return codec.AppendUint(codec.AppendUint(buffer, wholeVersion), sent.minimumIndex)
	}
	for _, field := range [...]int{stripeVersion, sent.stripe.index, sent.stripe.count} {
		buffer = codec.AppendUint(buffer, uint64(field))
	}
	for _, pageCount := range sent.stripe.pageCounts {
		buffer = codec.AppendUint(buffer, uint64(pageCount))
	}
	return buffer
}

func decodeRequest(payload []byte) (decoded request, err error) {
	reader := codec.NewReader(payload)
	switch version := reader.ReadUint(); version {
	case wholeVersion:
		decoded.minimumIndex = reader.ReadUint()
	case stripeVersion:
		decoded.stripe = readStripe(&reader)
	default:
		return decoded, fmt.Errorf("%w: received %d, expected %d or %d", ErrUnknownProtocol, version, wholeVersion, stripeVersion)
	}
	return decoded, reader.Finish()
}

func readStripe(reader *codec.Reader) stripe {
	index, count := reader.ReadUint(), reader.ReadUint()
	if index >= count || count > maxStripeCount {
		reader.Fail("stripe index is %d of %d, expected a count of at most %d", index, count, maxStripeCount)
	}
	decoded := stripe{index: int(index), count: int(count)}
	for space := range decoded.pageCounts {
		decoded.pageCounts[space] = uint32(min(reader.ReadUint(), math.MaxUint32))
	}
	return decoded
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
