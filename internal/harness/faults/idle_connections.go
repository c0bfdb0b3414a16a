package faults

import (
	"context"
	"io"
	"net"
	"time"

	"quorate/internal/harness/localcluster"
	"quorate/internal/platform/timeutil"
)

const (
	idleConnectionCount = 36
	redialDelay         = 50 * time.Millisecond
)

// maintainIdleConnections keeps idleConnectionCount connections open to each process of node, until ctx ends.
func maintainIdleConnections(ctx context.Context, node *localcluster.Node) {
	for timeutil.Sleep(ctx, redialDelay) {
		if node.IsRunning() {
			holdIdleConnections(ctx, node.HTTPAddress())
		}
	}
}

// holdIdleConnections returns when a dial fails, the server closes the last connection or ctx ends.
func holdIdleConnections(parent context.Context, address string) {
	ctx, closeConnections := context.WithCancel(parent)
	defer closeConnections()
	var last net.Conn
	for range idleConnectionCount {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		last = connection
	}
	_, _ = io.Copy(io.Discard, last)
}
