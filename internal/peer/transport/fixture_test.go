package transport

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
	"quorate/internal/security"
)

const (
	testTimeout = 30 * time.Second
	anyAddress  = "127.0.0.1:0"
)

type testPeer struct {
	*Transport
	address     string
	messages    chan raft.Message
	disconnects chan *membership.Process
}

// startPeer starts a peer whose StreamForward handler writes the dialer's node ID and then echoes.
func startPeer(t testing.TB, address string, incarnation byte, configure ...func(*Transport)) *testPeer {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	peer := &testPeer{address: listener.Addr().String(), messages: make(chan raft.Message), disconnects: make(chan *membership.Process, 64)}
	peer.Transport = New(listener, Options{
		ClusterName: "freight",
		Process: &membership.Process{
			NodeID: "n1", Lineage: membership.Lineage{{incarnation}}, Addresses: membership.Addresses{Peer: peer.address},
		},
		Logger: slog.New(slog.DiscardHandler),
		OnMessage: func(message raft.Message) {
			select {
			case peer.messages <- message:
			case <-peer.ctx.Done():
			}
		},
		OnDisconnect: func(process *membership.Process) { peer.disconnects <- process },
		Handlers: map[StreamKind]StreamHandler{StreamForward: func(_ context.Context, conn net.Conn, remote *membership.Process) {
			_, _ = io.WriteString(conn, string(remote.NodeID))
			_, _ = io.Copy(conn, conn)
		}},
	})
	for _, apply := range configure {
		apply(peer.Transport)
	}
	peer.Start()
	t.Cleanup(peer.Close)
	return peer
}

func useTLS(config *tls.Config) func(*Transport) {
	return func(transport *Transport) { transport.options.TLS = config }
}

func useNewSecret(t testing.TB) func(*Transport) {
	t.Helper()
	secretFile := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(security.GenerateSecret()), 0o600))
	config, err := security.NewPeerTLS(security.PeerTLSOptions{SecretFile: secretFile})
	require.NoError(t, err)
	return useTLS(config)
}

func runWithAndWithoutTLS(t *testing.T, test func(t *testing.T, secure func(*Transport))) {
	t.Run("plain", func(t *testing.T) { test(t, useTLS(nil)) })
	t.Run("TLS", func(t *testing.T) { test(t, useNewSecret(t)) })
}

func (p *testPeer) sendTo(recipient *testPeer, message raft.Message) {
	p.Send(recipient.address, message)
	p.Flush()
}

func newHeartbeat(round int) raft.Message {
	return raft.Message{Kind: raft.MessageHeartbeat, Round: raft.Round(round)}
}

func newAppend(round int, data []byte) raft.Message {
	entry := raft.Entry{Index: 1, Term: 1, Kind: raft.EntryCommand, Data: data}
	return raft.Message{Kind: raft.MessageAppend, Term: 1, Round: raft.Round(round), Entries: []raft.Entry{entry}}
}

func receiveFrom[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", value, testTimeout)
	}
	return value
}
