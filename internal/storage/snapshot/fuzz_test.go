package snapshot

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/zeebo/xxh3"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// scriptedMessage is a message that a test peer sends with a valid checksum.
type scriptedMessage struct {
	kind    messageKind
	payload []byte
}

func encodeScript(messages ...scriptedMessage) (encoded []byte) {
	for _, scripted := range messages {
		content := append(binary.LittleEndian.AppendUint32([]byte{byte(scripted.kind)}, uint32(len(scripted.payload))), scripted.payload...)
		encoded = binary.LittleEndian.AppendUint64(append(encoded, content...), xxh3.Hash(content))
	}
	return encoded
}

// connectToScript returns a connection to a peer that sends messages and discards what it receives.
func connectToScript(messages ...scriptedMessage) net.Conn {
	connection, _ := net.Pipe()
	return wrappedConnection{discardingConnection{connection}, bytes.NewReader(encodeScript(messages...))}
}

type discardingConnection struct{ net.Conn }

func (discardingConnection) Write(source []byte) (int, error) { return len(source), nil }

func TestServeRefusesUnknownProtocolVersion(t *testing.T) {
	connection := connectToScript(scriptedMessage{kindRequest, []byte{hotPagesVersion + 1}})
	require.ErrorIs(t, Serve(t.Context(), connection, newSource(t, 1).Store, ServeOptions{}), ErrUnknownProtocol)
}

func TestOversizedMessageIsRefusedFromItsHeader(t *testing.T) {
	_, err := readMessage(bytes.NewReader([]byte{byte(kindPages), 0xff, 0xff, 0xff, 0xff}))
	require.ErrorIs(t, err, codec.ErrMalformed)
}

func FuzzReadMessage(f *testing.F) {
	f.Add([]byte("\x01\x02\x00\x00\x00abchecksum"))
	f.Fuzz(func(t *testing.T, input []byte) {
		m, err := readMessage(bytes.NewReader(input))
		if errors.Is(err, codec.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return
		}
		if err != nil || !bytes.HasPrefix(input, m.content) {
			t.Fatalf("message = %v with error %v, expected a prefix of %x", m, err, input)
		}
	})
}

func FuzzServe(f *testing.F) {
	source, group := newSource(f, 1), pagestore.Group{Space: 1, PageCount: 1}
	f.Add(appendRequest(nil, request{version: stripeVersion, stripe: stripe{0, 2, pagestore.PageCounts{1: 1}}}), appendHash(appendGroup(nil, group), 5))
	for _, version := range []uint64{checkpointVersion, pullVersion} {
		f.Add(appendRequest(nil, request{version: version, minimumIndex: sourceIndex}), appendHash(appendGroup(nil, group), 5))
	}
	f.Fuzz(func(t *testing.T, payload, hashes []byte) {
		connection := connectToScript(scriptedMessage{kindRequest, payload}, scriptedMessage{kindHashes, hashes})
		err := Serve(t.Context(), connection, source.Store, ServeOptions{})
		decoded, requestErr := decodeRequest(payload)
		if requestErr == nil && (decoded.version == stripeVersion || decoded.version == hotPagesVersion) {
			return // A stripe determines which hashes are valid, and hot pages need none.
		}
		requested, _, hashesErr := decodeHashes(hashes)
		isGroupValid := hashesErr == nil && (decoded.version == pullVersion || requested == group)
		if isValid := requestErr == nil && isGroupValid && decoded.minimumIndex <= sourceIndex; isValid != (err == nil) {
			t.Fatalf("error = %v for a request whose validity is %v", err, isValid)
		}
	})
}

func FuzzFetch(f *testing.F) {
	source, group := newSource(f, 2), pagestore.Group{Space: 1, PageCount: 2}
	export, pages := source.OpenExport(), appendGroup(nil, group)
	require.NoError(f, export.ReadGroup(group, make([]pagestore.Hash, 2), func(page pagestore.StoredPage) { pages = appendPage(pages, page) }))
	f.Add(appendOffer(nil, offer{description: export.Description()}), pages)
	f.Fuzz(func(t *testing.T, offered, pages []byte) {
		destination := newSource(t, 1)
		connection := connectToScript(slices.Repeat([]scriptedMessage{{kindOffer, offered}, {kindPages, pages}}, 2)...)
		if _, err := fetchFromConnection(t.Context(), connection, destination); err != nil {
			require.NoError(t, destination.pages.VerifyLatest(destination.Store))
			return
		}
		for space, pageCount := range destination.LastCheckpoint().PageCounts {
			for number := range pageCount {
				require.NoError(t, destination.Writer().ReadPage(pagestore.Space(space), number, make([]byte, pagestore.PageSize)))
			}
		}
	})
}
