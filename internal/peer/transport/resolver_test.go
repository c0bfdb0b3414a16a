package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/timeutil"
)

var (
	errLookup       = errors.New("the name server failed")
	loopbackAddress = []netip.Addr{netip.MustParseAddr("127.0.0.1")}
)

// startNamedPeers returns a sender whose n-th lookup calls lookupHost, a recipient, and its address
// with a host name.
func startNamedPeers(t *testing.T, lookupHost func(ctx context.Context, n int64) ([]netip.Addr, error)) (_, _ *testPeer, address string) {
	var lookupCount atomic.Int64
	sender, recipient := startPeer(t, anyAddress, 1), startPeer(t, anyAddress, 2)
	sender.resolver.lookupHost = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		return lookupHost(ctx, lookupCount.Add(1))
	}
	_, port, err := net.SplitHostPort(recipient.address)
	require.NoError(t, err)
	return sender, recipient, net.JoinHostPort("recipient.invalid", port)
}

func (p *testPeer) dialAndClose(address string) error {
	conn, _, err := p.Dial(p.ctx, address, StreamForward)
	if err != nil {
		return err
	}
	return conn.Close()
}

func TestLookupMayOutlastTheDialTimeout(t *testing.T) {
	t.Parallel()
	sender, _, address := startNamedPeers(t, func(ctx context.Context, _ int64) ([]netip.Addr, error) {
		if !timeutil.Sleep(ctx, handshakeTimeout+handshakeTimeout/10) {
			return nil, ctx.Err()
		}
		return loopbackAddress, nil
	})
	if sender.dialAndClose(address) != nil {
		require.NoError(t, sender.dialAndClose(address))
	}
}

func TestDialUsesLastAddressWhileLookupsFailOrHang(t *testing.T) {
	t.Parallel()
	var isHanging atomic.Bool
	sender, _, address := startNamedPeers(t, func(ctx context.Context, n int64) ([]netip.Addr, error) {
		if n == 1 {
			return loopbackAddress, nil
		}
		if n > 2 {
			isHanging.Store(true)
			<-ctx.Done()
		}
		return nil, errLookup
	})
	require.WaitUntil(t, testTimeout, "a third lookup", func() bool {
		require.NoError(t, sender.dialAndClose(address))
		return isHanging.Load()
	})
}

func TestFailedLookupIsNotRepeatedForEachDial(t *testing.T) {
	const dialCount = 100
	sender, _, address := startNamedPeers(t, func(_ context.Context, n int64) ([]netip.Addr, error) {
		if n == dialCount/2 {
			t.Errorf("%d lookups for at most %d dials", n, dialCount)
		}
		return nil, errLookup
	})
	for range dialCount {
		if err := sender.dialAndClose(address); !errors.Is(err, errLookup) {
			t.Fatalf("error = %v, expected %v", err, errLookup)
		}
	}
}

type lineChannel chan string

func (c lineChannel) Write(line []byte) (int, error) {
	c <- string(line)
	return len(line), nil
}

func TestDialFailureOfBulkOutboxIsReportedUntilItConnects(t *testing.T) {
	sender, recipient, address := startNamedPeers(t, func(_ context.Context, n int64) ([]netip.Addr, error) {
		if n == 1 {
			return nil, errLookup
		}
		return loopbackAddress, nil
	})
	lines := make(lineChannel, 100)
	sender.options.Logger = slog.New(slog.NewTextHandler(lines, nil))
	sender.Send(address, newAppend(1, nil))
	sender.Flush()
	if line := receiveFrom(t, lines); !strings.Contains(line, errLookup.Error()) || !errors.Is(sender.GetDialError(address), errLookup) {
		t.Fatalf("log line %q and dial error %v, expected %v", line, sender.GetDialError(address), errLookup)
	}
	require.WaitUntil(t, testTimeout, "no dial error", func() bool {
		sender.Send(address, newAppend(2, nil))
		sender.Flush()
		return sender.GetDialError(address) == nil
	})
	receiveFrom(t, recipient.messages)
}
