package faults

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"quorate/internal/peer/transport"
)

const (
	proxyPort   = "4012"
	clusterName = "faults"
)

// link is one direction between two hosts.
type link struct{ source, destination string }

// connection is one direction of the connections of one kind between two hosts.
type connection struct {
	link
	kind transport.StreamKind
}

// network puts a TCP proxy in front of each peer listener. A blocked link holds its bytes, as TCP does
// across a partition, so they arrive late, possibly after their sender was replaced.
type network struct {
	ctx  context.Context // Its end closes all proxies.
	fail func(error)
	// peerTLS, if set before the first proxy starts, terminates TLS on both sides, so that a proxy can
	// read the peer handshake.
	peerTLS *tls.Config

	mutex               sync.Mutex
	isProxied           map[string]bool
	isBlocked           map[link]bool
	isConnectionBlocked map[connection]bool
	changed             chan struct{} // Closed and replaced by blockLinks.
}

func newNetwork(ctx context.Context, fail func(error)) *network {
	return &network{
		ctx: ctx, fail: fail, isProxied: map[string]bool{}, isConnectionBlocked: map[connection]bool{}, changed: make(chan struct{}),
	}
}

// getProxyAddress starts the proxy for listenAddress on first use.
func (n *network) getProxyAddress(listenAddress string) string {
	host, _, _ := net.SplitHostPort(listenAddress)
	address := net.JoinHostPort(host, proxyPort)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isProxied[host] {
		return address
	}
	n.isProxied[host] = true
	listener, err := net.Listen("tcp", address)
	if err != nil {
		n.fail(err)
		return address
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				n.fail(err) // Without effect once n.ctx has ended.
				return
			}
			go n.relayConnection(accepted, host, listenAddress)
		}
	}()
	return address
}

// blockLinks replaces the set of blocked links, and unblocks every single connection.
func (n *network) blockLinks(isBlocked map[link]bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.isConnectionBlocked)
	close(n.changed)
	n.isBlocked, n.changed = isBlocked, make(chan struct{})
}

func (n *network) blockConnection(blocked connection) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isConnectionBlocked[blocked] = true
}

func (n *network) waitUntilOpen(direction connection) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		isBlocked, changed := n.isBlocked[direction.link] || n.isConnectionBlocked[direction], n.changed
		n.mutex.Unlock()
		if !isBlocked {
			return
		}
		select {
		case <-changed:
		case <-n.ctx.Done():
		}
	}
}

func (n *network) relayConnection(socket net.Conn, host, listenAddress string) {
	defer socket.Close()
	defer context.AfterFunc(n.ctx, func() { socket.Close() })()
	accepted := socket
	if n.peerTLS != nil {
		accepted = tls.Server(socket, n.peerTLS)
	}
	// The source address of a loopback connection does not identify the process, but its handshake does.
	var handshake bytes.Buffer
	dialer, kind, err := transport.IdentifyDialer(io.TeeReader(accepted, &handshake), clusterName)
	if err != nil {
		return
	}
	dialerHost, _, _ := net.SplitHostPort(dialer.Addresses.Peer)
	forward, backward := connection{link{dialerHost, host}, kind}, connection{link{host, dialerHost}, kind}
	n.waitUntilOpen(forward)
	dialed, err := new(net.Dialer).DialContext(n.ctx, "tcp", listenAddress)
	if err != nil {
		return
	}
	if n.peerTLS != nil {
		dialed = tls.Client(dialed, n.peerTLS)
	}
	go n.copyBytes(accepted, dialed, nil, backward)
	n.copyBytes(dialed, accepted, handshake.Bytes(), forward)
}

// copyBytes sends pending and then the bytes from source, and closes destination at their end.
func (n *network) copyBytes(destination, source net.Conn, pending []byte, direction connection) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		if _, err := destination.Write(pending); err != nil {
			return
		}
		length, err := source.Read(buffer)
		if n.waitUntilOpen(direction); err != nil {
			return
		}
		pending = buffer[:length]
	}
}
