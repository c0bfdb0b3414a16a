package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"reflect"
	"strings"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/harness/require"
)

func TestStreamNamesBothProcessesAndEndsWithTheTransport(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, secure func(*Transport)) {
		dialer, acceptor := startPeer(t, anyAddress, 1, secure), startPeer(t, anyAddress, 2, secure)
		conn, remote, err := dialer.Dial(t.Context(), strings.Replace(acceptor.address, "127.0.0.1", "localhost", 1), StreamForward)
		if err != nil || !reflect.DeepEqual(remote, acceptor.options.Process) {
			t.Fatalf("remote process %+v with error %v, expected %+v", remote, err, acceptor.options.Process)
		}
		defer conn.Close()
		actual := make([]byte, len("n1 echo"))
		_, writeErr := io.WriteString(conn, " echo")
		if _, err := io.ReadFull(conn, actual); string(actual) != "n1 echo" {
			t.Fatalf("read %q with error %v, expected the node ID and the echo", actual, errors.Join(writeErr, err))
		}
		acceptor.Close()
		if _, err := conn.Read(actual); !errors.Is(err, io.EOF) {
			t.Fatalf("error %v after Close, expected EOF", err)
		}
	})
}

func TestMismatchedPeerIsRefusedWithTheReason(t *testing.T) {
	plain, secret := useTLS(nil), useNewSecret(t)
	skipVerification := func(transport *Transport) {
		useNewSecret(t)(transport)
		transport.options.TLS.VerifyConnection = nil
	}
	for name, test := range map[string]struct {
		dialer, acceptor func(*Transport)
		kind             StreamKind
		expected         string
	}{
		"cluster name": {
			func(transport *Transport) { transport.options.ClusterName = "billing" },
			plain,
			StreamForward,
			`cluster name "billing", expected "freight"`,
		},
		"stream kind":                          {plain, plain, 99, "stream kind 99"},
		"dialer without TLS":                   {plain, secret, StreamForward, "requires mutual TLS"},
		"acceptor without TLS":                 {secret, plain, StreamForward, "requires mutual TLS"},
		"other secret":                         {useNewSecret(t), secret, StreamForward, "not valid under this cluster's secret"},
		"other secret, dialer does not verify": {skipVerification, secret, StreamForward, "does not accept this node's cluster secret"},
	} {
		t.Run(name, func(t *testing.T) {
			dialer, acceptor := startPeer(t, anyAddress, 1, test.dialer), startPeer(t, anyAddress, 2, test.acceptor)
			_, _, err := dialer.Dial(t.Context(), acceptor.address, test.kind)
			if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), test.expected) {
				t.Fatalf("error %v, expected a refusal with %q", err, test.expected)
			}
			require.WaitUntil(t, testTimeout, "one refused connection", func() bool {
				return acceptor.GetStatistics().RefusedConnections == 1
			})
		})
	}
}

func encodeSampleHello(t testing.TB) []byte {
	var encoded bytes.Buffer
	process := &membership.Process{NodeID: "n1", Lineage: membership.Lineage{{1}}, Addresses: membership.Addresses{Peer: "n1:4002"}}
	require.NoError(t, writeHello(&encoded, hello{clusterName: "freight", process: process}))
	return encoded.Bytes()
}

func dialAndWrite(t *testing.T, peer *testPeer, data []byte) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", peer.address)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	if _, err := conn.Write(data); err != nil {
		t.Fatal(err)
	}
	return conn
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	encoded := encodeSampleHello(t)
	encoded[len(helloMagic)+lengthBytes] = 77
	_, err := readHello(dialAndWrite(t, startPeer(t, anyAddress, 1), encoded), "freight")
	if !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "format version 77") {
		t.Fatalf("error %v, expected a refusal that names version 77", err)
	}
}

func TestMalformedFrameClosesTheConnectionWithoutDisconnectReport(t *testing.T) {
	peer := startPeer(t, anyAddress, 1)
	for _, frame := range [][]byte{{255, 255, 255, 255}, {1, 0, 0, 0, 99}} {
		if _, err := io.ReadAll(dialAndWrite(t, peer, append(encodeSampleHello(t), frame...))); err != nil {
			t.Fatalf("frame %x: %v", frame, err)
		}
	}
	if reportCount := len(peer.disconnects); reportCount != 0 {
		t.Fatalf("%d disconnect reports, expected 0", reportCount)
	}
}

func TestPendingHandshakesAreLimited(t *testing.T) {
	peer := startPeer(t, anyAddress, 1)
	require.WaitUntil(t, testTimeout, "a refused connection", func() bool {
		for range 32 {
			dialAndWrite(t, peer, nil)
		}
		return peer.GetStatistics().RefusedConnections > 0
	})
}

func FuzzReadHello(f *testing.F) {
	f.Add(encodeSampleHello(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		remote, err := readHello(bytes.NewReader(data), "freight")
		if err == nil && (remote.clusterName != "freight" || len(remote.process.Lineage) == 0) {
			t.Fatalf("accepted hello %+v of process %+v", remote, remote.process)
		}
	})
}
