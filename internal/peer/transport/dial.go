package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"quorate/internal/consensus/membership"
)

// handshakeTimeout covers the wait for a name lookup and the TCP, TLS and peer handshakes.
const handshakeTimeout = 3 * time.Second

var errEarlierFormatRequired = errors.New("the peer runs a release before 0.6.0")

// Dial opens a stream to the handler for kind at address, and returns the process that answered.
// The caller closes the stream. ctx limits only the dial.
func (t *Transport) Dial(ctx context.Context, address string, kind StreamKind) (net.Conn, *membership.Process, error) {
	conn, err := t.dialPeer(ctx, address, kind)
	if err == nil && kind == StreamForward {
		err = conn.moveToWorkers()
	}
	if err != nil {
		return nil, nil, err
	}
	return conn, conn.remote, nil
}

func (t *Transport) dialPeer(ctx context.Context, address string, kind StreamKind) (*peerConn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn, err := t.dialWithFormat(ctx, address, kind, false)
	if errors.Is(err, errEarlierFormatRequired) {
		return t.dialWithFormat(ctx, address, kind, true)
	}
	return conn, err
}

func (t *Transport) dialWithFormat(ctx context.Context, address string, kind StreamKind, isEarlierFormat bool) (*peerConn, error) {
	dialed, err := t.dialAddress(ctx, address)
	if err != nil {
		return nil, err
	}
	keepOpen := context.AfterFunc(ctx, func() { dialed.Close() })
	conn, err := newPeerConn(dialed.(*net.TCPConn))
	if err == nil {
		err = t.initiateHandshake(conn, kind, isEarlierFormat)
	}
	if !keepOpen() {
		err = ctx.Err()
	}
	if err != nil {
		dialed.Close()
		return nil, fmt.Errorf("connect to peer %s: %w", address, classifyTLSError(err))
	}
	return conn, nil
}

// dialAddress tries each IP address of the host in address for an equal share of handshakeTimeout.
func (t *Transport) dialAddress(ctx context.Context, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, lookupErr := t.resolver.resolveHost(ctx, host)
	for _, ipAddress := range ipAddresses {
		dialer := net.Dialer{Timeout: handshakeTimeout / time.Duration(len(ipAddresses))}
		conn, dialErr := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress.Unmap().String(), port))
		if dialErr == nil {
			return conn, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, cmp.Or(lookupErr, err)
}

func (t *Transport) initiateHandshake(conn *peerConn, kind StreamKind, isEarlierFormat bool) error {
	if t.options.TLS != nil {
		conn.Conn = tls.Client(conn.socket, t.options.TLS)
	}
	if err := t.sendHello(conn, kind, isEarlierFormat); err != nil {
		return err
	}
	remote, err := t.receiveHello(conn)
	if remote.isEarlierFormat && !isEarlierFormat && t.checkEarlierRelease() == nil {
		return errEarlierFormatRequired
	}
	conn.remote = remote.process
	return err
}

// classifyTLSError turns the errors that show a mismatch of TLS settings into refusals.
func classifyTLSError(err error) error {
	if _, found := errors.AsType[tls.RecordHeaderError](err); found {
		return newRefusal("one side requires mutual TLS and the other does not use it")
	}
	if verificationErr, found := errors.AsType[*tls.CertificateVerificationError](err); found {
		return newRefusal("%v", verificationErr.Err)
	}
	if alert, found := errors.AsType[*net.OpError](err); found && alert.Op == "remote error" {
		return newRefusal("the peer does not accept this node's cluster secret or certificate: %v", alert.Err)
	}
	return err
}
