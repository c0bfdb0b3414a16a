package transport

import (
	"context"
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
