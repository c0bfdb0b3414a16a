package snapshot

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"

	"golang.org/x/time/rate"

	"quorate/internal/harness/require"
	"quorate/internal/platform/codec"
	"quorate/internal/storage/pagestore"
)

// scriptedMessage is a message that a test peer sends with a valid checksum.
type scriptedMessage struct {
	kind    messageKind
	payload []byte
}

// connectToScript returns a connection to a peer that sends messages and discards what it receives.
func connectToScript(t *testing.T, messages ...scriptedMessage) net.Conn {
	var recorder recordingConnection
	connection, peerConnection := net.Pipe()
	recorder.Conn = peerConnection
	for _, scripted := range messages {
		m := newMessage(scripted.kind)
		m.content = append(m.content, scripted.payload...)
		require.NoError(t, newStream(&recorder, DefaultIdleTimeout, rate.Inf).sendMessage(t.Context(), m))
	}
	return wrappedConnection{&recordingConnection{Conn: connection}, &recorder.written}
}

type recordingConnection struct {
	net.Conn
	written bytes.Buffer
}

func (c *recordingConnection) Write(source []byte) (int, error) { return c.written.Write(source) }

func TestServeRefusesUnknownProtocolVersion(t *testing.T) {
	connection := connectToScript(t, scriptedMessage{kindRequest, []byte{stripeVersion + 1}})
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
	f.Add(appendRequest(nil, request{stripe: stripe{0, 2, pagestore.PageCounts{1: 1}}}), appendHash(appendGroup(nil, group), 5))
	f.Add(appendRequest(nil, request{minimumIndex: sourceIndex}), appendHash(appendGroup(nil, group), 5))
	f.Fuzz(func(t *testing.T, payload, hashes []byte) {
		connection := connectToScript(t, scriptedMessage{kindRequest, payload}, scriptedMessage{kindHashes, hashes})
		err := Serve(t.Context(), connection, source.Store, ServeOptions{})
		decoded, requestErr := decodeRequest(payload)
		if requestErr == nil && decoded.stripe.count > 0 {
			return // The stripe determines which hashes are valid.
		}
		_, hashesErr := decodeHashes(hashes, group)
		if isValid := requestErr == nil && hashesErr == nil && decoded.minimumIndex <= sourceIndex; isValid != (err == nil) {
			t.Fatalf("error = %v for a request whose validity is %v", err, isValid)
		}
	})
}

func FuzzFetch(f *testing.F) {
	source, group := newSource(f, 2), pagestore.Group{Space: 1, PageCount: 2}
	export, pages := source.OpenExport(), appendGroup(nil, group)
	require.NoError(f, export.ReadGroup(group, make([]pagestore.Hash, 2), func(page pagestore.StoredPage) { pages = appendPage(pages, page) }))
	f.Add(pagestore.AppendDescription(nil, export.Description()), pages)
	f.Fuzz(func(t *testing.T, description, pages []byte) {
		destination := newSource(t, 1)
		connection := connectToScript(t, scriptedMessage{kindDescription, description}, scriptedMessage{kindPages, pages})
		if _, err := Fetch(t.Context(), connection, destination.Store, FetchOptions{}); err != nil {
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
