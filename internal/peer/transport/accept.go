package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

const warningInterval = 10 * time.Second

// acceptor is the state that the accepted connections share.
type acceptor struct {
	*Transport
	pendingHandshakes chan struct{}
	warnings          rate.Sometimes
}

func (t *Transport) acceptConnections() {
	maxPendingHandshakes := descriptor.GetBudget().PeerHandshakeCount
	a := &acceptor{t, make(chan struct{}, maxPendingHandshakes), rate.Sometimes{Interval: warningInterval}}
	for {
		accepted, err := t.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			a.warnings.Do(func() { t.options.Logger.Warn("cannot accept a peer connection", "error", err) })
			timeutil.Sleep(t.ctx, redialDelay)
		case len(a.pendingHandshakes) == maxPendingHandshakes:
			a.recordRefusal(accepted, newRefusal("%d handshakes are already pending", maxPendingHandshakes))
			accepted.Close()
		default:
			a.pendingHandshakes <- struct{}{}
			t.goroutines.Go(func() { a.serveConnection(accepted.(*net.TCPConn)) })
		}
	}
}

func (a *acceptor) serveConnection(accepted *net.TCPConn) {
	defer accepted.Close()
	defer context.AfterFunc(a.ctx, func() { accepted.Close() })()
	var kind StreamKind
	conn, err := newPeerConn(accepted)
	if err == nil {
		timeout := time.AfterFunc(handshakeTimeout, func() { accepted.Close() })
		kind, err = a.answerHandshake(conn)
		timeout.Stop()
	}
	<-a.pendingHandshakes
	if err != nil || kind != StreamSnapshot && conn.moveToWorkers() != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(a.ctx, func() { conn.Close() })()
	if kind.carriesMessages() {
		incoming := &messageConn{peerConn: conn, transport: a.Transport}
		scheduler.Run(scheduler.PriorityPeer, func() { incoming.reportEnd(incoming.receiveMessages()) })
	} else {
		a.options.Handlers[kind](a.ctx, conn, conn.remote)
	}
}

func (a *acceptor) answerHandshake(conn *peerConn) (StreamKind, error) {
	if a.options.TLS != nil {
		conn.Conn = tls.Server(conn.socket, a.options.TLS)
	}
	remote, err := a.receiveHello(conn)
	if err == nil && !remote.kind.carriesMessages() && a.options.Handlers[remote.kind] == nil {
		err = newRefusal("stream kind %d is not served", remote.kind)
	}
	if err == nil {
		conn.remote = remote.process
		return remote.kind, a.sendHello(conn, remote.kind, remote.isEarlierFormat)
	}
	if headerErr, found := errors.AsType[tls.RecordHeaderError](err); found && headerErr.Conn != nil {
		conn.Conn = conn.socket // The dialer does not use TLS and can read only a plain refusal.
	}
	err = classifyTLSError(err)
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal {
		a.recordRefusal(conn, err)
		_ = writeHello(conn, hello{isEarlierFormat: remote.isEarlierFormat, refusal: refusal.reason})
	}
	return 0, err
}

func (a *acceptor) recordRefusal(conn net.Conn, reason error) {
	a.refusedConnections.Add(1)
	a.warnings.Do(func() {
		a.options.Logger.Warn("refused a peer connection", "source", conn.RemoteAddr().String(), "error", reason)
	})
}
