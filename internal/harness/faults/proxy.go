package faults

import (
	"context"
	"net"
	"regexp"
	"sync"
)

const proxyPort = "4012"

// advertisedAddressPattern finds the dialer's host in its unencrypted handshake. The source address of a
// loopback connection does not identify the process.
var advertisedAddressPattern = regexp.MustCompile(`(127\.\d+\.\d+\.\d+):` + proxyPort)

// link is one direction between two hosts.
type link struct{ source, destination string }

// network puts a TCP proxy in front of each peer listener. A blocked link holds its bytes, as TCP does
// across a partition, so they arrive late, possibly after their sender was replaced.
type network struct {
	ctx  context.Context // Its end closes all proxies.
	fail func(error)

	mutex     sync.Mutex
	isProxied map[string]bool
	isBlocked map[link]bool
	changed   chan struct{} // Closed and replaced when isBlocked changes.
}

func newNetwork(ctx context.Context, fail func(error)) *network {
	return &network{ctx: ctx, fail: fail, isProxied: map[string]bool{}, changed: make(chan struct{})}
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

// blockLinks replaces the set of blocked links.
func (n *network) blockLinks(isBlocked map[link]bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	close(n.changed)
	n.isBlocked, n.changed = isBlocked, make(chan struct{})
}

func (n *network) waitUntilOpen(direction link) {
	for n.ctx.Err() == nil {
		n.mutex.Lock()
		isBlocked, changed := n.isBlocked[direction], n.changed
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

func (n *network) relayConnection(accepted net.Conn, host, listenAddress string) {
	defer accepted.Close()
	defer context.AfterFunc(n.ctx, func() { accepted.Close() })()
	handshake := make([]byte, 0, 4096)
	var match [][]byte
	for match == nil {
		length, _ := accepted.Read(handshake[len(handshake):cap(handshake)])
		if length == 0 {
			return
		}
		handshake = handshake[:len(handshake)+length]
		match = advertisedAddressPattern.FindSubmatch(handshake)
	}
	dialerHost := string(match[1])
	n.waitUntilOpen(link{dialerHost, host})
	dialed, err := new(net.Dialer).DialContext(n.ctx, "tcp", listenAddress)
	if err != nil {
		return
	}
	go n.copyBytes(accepted, dialed, nil, link{host, dialerHost})
	n.copyBytes(dialed, accepted, handshake, link{dialerHost, host})
}

// copyBytes sends pending and then the bytes from source, and closes destination at their end.
func (n *network) copyBytes(destination, source net.Conn, pending []byte, direction link) {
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
