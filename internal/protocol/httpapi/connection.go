package httpapi

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
	"quorate/internal/service"
)

// The low bits of connection.activity.
const (
	phaseRunning = iota
	phaseReading
	phaseWriting
	phaseMask = 3
)

// lingerTimeout is how long a closing connection discards an unread request. Closing with unread
// input sends a reset, which can make the client miss the response.
const lingerTimeout = time.Second

// connection is an accepted socket, below TLS. It publishes what it is doing, so that one sweeper
// can enforce timeouts and no request touches a timer.
type connection struct {
	net.Conn // Hides the methods of socket that would bypass Read and Write.
	socket   *scheduler.Conn
	set      *connectionSet
	// isSurplus marks a connection beyond the limit, which carries one request that runs no SQL.
	isSurplus bool
	// isAdministering is set once the request of a surplus connection is authorized.
	isAdministering atomic.Bool
	// usesStreams is set from the first libSQL request on.
	usesStreams atomic.Bool
	// isMonitor says that the last request read the state of the node, so that a drain need not wait for another.
	isMonitor atomic.Bool
	// context ends when the connection closes or its client goes away.
	context context.Context
	cancel  context.CancelFunc

	// activity is a phase plus a counter that grows at each change of phase.
	activity atomic.Uint64
	// isIdle is set between requests. Whoever clears it decides between the next request and shutdown.
	isIdle atomic.Bool
	// hasUnreadInput is set until the current request has been read to its end.
	hasUnreadInput atomic.Bool
	// isClosingTLS is set before the close_notify alert, which must not wait for the client.
	isClosingTLS atomic.Bool

	// Guarded by set.mutex.
	sweptActivity uint64
	stalledTime   time.Duration

	// Used only by the goroutine that serves the connection.
	stream           net.Conn // The TLS connection if there is one, and otherwise this connection.
	credentialBuffer []byte
	// client, which context carries, has the user of the last request that authenticated.
	client service.Client
	// recheckRole is set if the request was admitted against outdated users. It follows each read
	// of the body, which the client could otherwise delay until the node has caught up.
	recheckRole func() error
	input       input
}

// waitForRequest reports whether a request has begun to arrive before the connection or the server closed.
func (c *connection) waitForRequest() bool {
	c.isIdle.Store(true)
	return !c.set.isClosing.Load() && c.input.waitForRequest() && c.claimIdle()
}

func (c *connection) claimIdle() bool { return c.isIdle.Swap(false) }

func (c *connection) enterPhase(phase uint64) {
	c.activity.Store((c.activity.Load() | phaseMask) + 1 + phase)
}

func (c *connection) Read(buffer []byte) (int, error) {
	c.enterPhase(phaseReading)
	defer c.enterPhase(phaseRunning)
	return c.socket.Read(buffer)
}

// SetWriteDeadline sets no deadline. Only tls.Conn.Close asks for one, just before its alert.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.isClosingTLS.Store(!deadline.IsZero())
	return nil
}

func (c *connection) Write(content []byte) (writtenCount int, err error) {
	if c.isClosingTLS.Load() {
		return c.socket.TryWrite(content)
	}
	defer c.enterPhase(phaseRunning)
	for writtenCount < len(content) && err == nil {
		c.enterPhase(phaseWriting)
		var count int
		count, err = c.socket.Write(content[writtenCount:min(len(content), writtenCount+chunkBytes)])
		writtenCount += count
	}
	return writtenCount, err
}

func (c *connection) Close() error {
	if c.hasUnreadInput.Swap(false) && c.socket.CloseWrite() == nil && c.socket.SetReadDeadline(time.Now().Add(lingerTimeout)) == nil {
		_, _ = io.Copy(io.Discard, c.socket)
	}
	c.set.remove(c)
	c.abort()
	return nil
}

// abort ends the request in flight. The serving goroutine then calls Close.
func (c *connection) abort() {
	c.cancel()
	c.socket.Close()
}
