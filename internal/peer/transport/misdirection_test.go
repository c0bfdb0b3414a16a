package transport

import (
	"context"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/consensus/membership"
	"quorate/internal/consensus/raft"
	"quorate/internal/harness/require"
)

func TestOutboxFollowsANameThatMovesToAnotherProcess(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		formerHost string
		isMember   bool
		recipient  membership.Incarnation
	}{
		"another member has the IP address": {"other.invalid", true, membership.Incarnation{3}},
		"probe of a member":                 {"other.invalid", true, membership.Incarnation{}},
		"probe of a join address":           {"other.invalid", false, membership.Incarnation{}},
		"predecessor keeps its connection":  {"recipient.invalid", true, membership.Incarnation{3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var port string
			var hasReachedFormer, hasReachedCurrent atomic.Bool
			configurePeer := func(host string, hasMessage *atomic.Bool) func(*Transport) {
				return func(transport *Transport) {
					_, port, _ = net.SplitHostPort(transport.listener.Addr().String())
					transport.options.Process.Addresses.Peer = net.JoinHostPort(host, port)
					transport.options.OnMessage = func(raft.Message) { hasMessage.Store(true) }
				}
			}
			startPeer(t, "127.0.0.2:0", 2, configurePeer(test.formerHost, &hasReachedFormer))
			address := startPeer(t, "127.0.0.3:"+port, 3, configurePeer("recipient.invalid", &hasReachedCurrent)).options.Process.Addresses.Peer
			sender := startPeer(t, anyAddress, 1)
			sender.resolver.lookupHost = func(context.Context, string, string) ([]netip.Addr, error) {
				if hasReachedFormer.Load() {
					return []netip.Addr{netip.MustParseAddr("127.0.0.3")}, nil
				}
				return []netip.Addr{netip.MustParseAddr("127.0.0.2")}, nil
			}
			if test.isMember {
				sender.SetMembers([]string{address})
			}
			require.WaitUntil(t, testTimeout, "a message at the new IP address", func() bool {
				sender.Send(address, raft.Message{Kind: raft.MessageProbe, To: test.recipient})
				sender.Flush()
				return hasReachedCurrent.Load() && sender.GetDialError(address) == nil
			})
		})
	}
}

func TestMemberAddressThatLeadsToAnotherNodeIsReported(t *testing.T) {
	t.Parallel()
	sender, _, address := startNamedPeers(t, func(context.Context, int64) ([]netip.Addr, error) { return loopbackAddress, nil })
	sender.SetMembers([]string{address})
	require.WaitUntil(t, testTimeout, "a dial error", func() bool {
		err := sender.GetDialError(address)
		return err != nil && strings.Contains(err.Error(), "leads to node n1")
	})
}

// startProxy passes each new connection to the address in route.
func startProxy(t *testing.T, route *atomic.Pointer[string]) (address string) {
	listener, err := net.Listen("tcp", anyAddress)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", *route.Load()); err == nil {
				go copyStream(accepted, dialed)
				go copyStream(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

func TestOutboxFollowsAProxyWhoseRouteMovesLate(t *testing.T) {
	t.Parallel()
	var route atomic.Pointer[string]
	var hasReachedCurrent atomic.Bool
	address := startProxy(t, &route)
	configurePeer := func(isCurrent bool) func(*Transport) {
		return func(transport *Transport) {
			transport.options.Process.Addresses.Peer = address
			transport.options.OnMessage = func(raft.Message) { hasReachedCurrent.Store(isCurrent) }
		}
	}
	sender := startPeer(t, anyAddress, 1)
	route.Store(&startPeer(t, anyAddress, 2, configurePeer(false)).address)
	connections := map[*messageConn]bool{}
	sendProbe := func() {
		sender.mutex.Lock()
		if control := sender.outboxes[outboxKey{address, StreamControl}]; control != nil && !control.isClaimed && control.isConnected() {
			connections[control.conn] = true
		}
		sender.mutex.Unlock()
		sender.Send(address, raft.Message{Kind: raft.MessageProbe, To: membership.Incarnation{3}})
		sender.Flush()
	}
	require.WaitUntil(t, testTimeout, "a second connection to the predecessor", func() bool { sendProbe(); return len(connections) > 1 })
	route.Store(&startPeer(t, anyAddress, 3, configurePeer(true)).address)
	require.WaitUntil(t, testTimeout, "a message on the new route", func() bool { sendProbe(); return hasReachedCurrent.Load() })
}
