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

	// A request has pullVersion or hotPagesVersion.
	// Release 0.5.0 sends checkpointVersion for a whole checkpoint and stripeVersion for a stripe.
	checkpointVersion = 1
	stripeVersion     = 2
	pullVersion       = 3
	hotPagesVersion   = 4
	maxStripeCount    = 1024
	hashSize          = 8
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
	kindRequest          messageKind = 1  // Receiver: a request.
	kindRefusal          messageKind = 2  // Source: error text. It can replace any other message.
	kindKeepalive        messageKind = 3  // Source: a checkpoint is still being written.
	kindDescription      messageKind = 4  // Source: the description of the checkpoint.
	kindHashes           messageKind = 5  // Receiver: the hashes of its pages in one group.
	kindPages            messageKind = 6  // Source: the pages of one group.
	kindRefresh          messageKind = 7  // Receiver: the minimum index of the next offer.
	kindOffer            messageKind = 8  // Source: the version from which it answers the following groups.
	kindCompressedPages  messageKind = 9  // Source: the payload of kindPages as a Zstandard frame.
	kindBitmap           messageKind = 10 // Source: a part of the bitmap of its hot pages.
	kindUnverifiedHashes messageKind = 11 // Receiver: kindHashes, but the source need not verify the records.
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

// request starts a transfer. It has a stripe if version is stripeVersion, and otherwise a minimumIndex.
type request struct {
	version      uint64
	minimumIndex uint64
	stripe       stripe
}

func appendRequest(buffer []byte, sent request) []byte {
	buffer = codec.AppendUint(buffer, sent.version)
	if sent.version != stripeVersion {
		return codec.AppendUint(buffer, sent.minimumIndex)
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(sent.stripe.index)), uint64(sent.stripe.count))
	for _, pageCount := range sent.stripe.pageCounts {
		buffer = codec.AppendUint(buffer, uint64(pageCount))
	}
	return buffer
}

func decodeRequest(payload []byte) (decoded request, err error) {
	reader := codec.NewReader(payload)
	switch decoded.version = reader.ReadUint(); decoded.version {
	case checkpointVersion, pullVersion, hotPagesVersion:
		decoded.minimumIndex = reader.ReadUint()
	case stripeVersion:
		decoded.stripe = readStripe(&reader)
	default:
		return decoded, fmt.Errorf("%w: received %d, expected %d to %d", ErrUnknownProtocol, decoded.version, checkpointVersion, hotPagesVersion)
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

// offer describes a source's pinned version, and the limits that it asks the receiver to keep.
type offer struct {
	description    pagestore.Description
	bytesPerSecond int64 // It is 0 without a limit.
	thresholds     latencyThresholds
}

func appendOffer(buffer []byte, sent offer) []byte {
	buffer = pagestore.AppendDescription(buffer, sent.description)
	limits := sent.thresholds.limits
	for _, field := range [...]int64{sent.bytesPerSecond, int64(limits[0]), int64(limits[1]), int64(sent.thresholds.sampleCount)} {
		buffer = codec.AppendUint(buffer, uint64(field))
	}
	return buffer
}

func decodeOffer(payload []byte) (offer, error) {
	reader := codec.NewReader(payload)
	readField := func() int64 { return int64(min(reader.ReadUint(), math.MaxInt64)) }
	decoded := offer{description: pagestore.ReadDescription(&reader), bytesPerSecond: readField()}
	decoded.thresholds = latencyThresholds{latencies{time.Duration(readField()), time.Duration(readField())}, int(readField())}
	return decoded, reader.Finish()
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

// decodeHashes returns a group and the receiver's hash of each of its pages.
func decodeHashes(payload []byte) (pagestore.Group, []pagestore.Hash, error) {
	reader := codec.NewReader(payload)
	space, number := reader.ReadUint(), reader.ReadUint()
	pageCount := reader.Len() / hashSize
	if space >= pagestore.SpaceCount || number > math.MaxUint32 || number%pagestore.GroupSize != 0 || pageCount == 0 || pageCount > pagestore.GroupSize {
		reader.Fail("no group has %d pages from page %d of space %d", pageCount, number, space)
		return pagestore.Group{}, nil, reader.Err()
	}
	hashes := make([]pagestore.Hash, pageCount)
	for position := range hashes {
		hashes[position] = readHash(&reader)
	}
	return pagestore.Group{Space: pagestore.Space(space), FirstNumber: uint32(number), PageCount: pageCount}, hashes, reader.Finish()
}

// These take the place of the record of an unreadable page. They are too short for any other.
const lostPageMarker, damagedPageMarker = "\x00", "\x01"

func appendPage(buffer []byte, page pagestore.StoredPage) []byte {
	if page.IsLost {
		page.Record = []byte(lostPageMarker)
	} else if page.IsUnreadable {
		page.Record = []byte(damagedPageMarker)
	}
	return codec.AppendBytes(appendHash(buffer, page.Hash), page.Record)
}

// decodePages returns pages whose records alias payload.
func decodePages(payload []byte, group pagestore.Group) ([]pagestore.StoredPage, error) {
	reader := newGroupReader(payload, group)
	pages := make([]pagestore.StoredPage, group.PageCount)
	for position := range pages {
		pages[position] = pagestore.StoredPage{Hash: readHash(&reader), Record: reader.ReadBytes()}
		if page := &pages[position]; string(page.Record) == lostPageMarker || string(page.Record) == damagedPageMarker {
			page.Record, page.IsUnreadable, page.IsLost = nil, true, string(page.Record) == lostPageMarker
		}
	}
	return pages, reader.Finish()
}
