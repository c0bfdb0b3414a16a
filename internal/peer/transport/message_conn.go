package transport

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
	"quorate/internal/platform/descriptor"
	"quorate/internal/platform/scheduler"
)

// readsPerSocketOption separates the calls of DelayAcknowledgements on one connection.
const readsPerSocketOption = 64

// errClosedWithNotice ends a connection whose dialer sent the empty frame that announces an idle close.
var errClosedWithNotice = errors.New("idle connection closed")

// messageConn is either end of an outbox's connection.
type messageConn struct {
	*peerConn
	transport *Transport
	// cause is the first error, which closed the connection.
	cause atomic.Pointer[error]
	// hasOutdatedRoute says that a later dial of the same address has reached another process.
	hasOutdatedRoute atomic.Bool
}

// dialMessageConn also watches the connection. The acceptor writes nothing, so a read returns when it ends.
func (t *Transport) dialMessageConn(key outboxKey) (*messageConn, error) {
	dialed, err := t.dialPeer(t.ctx, key.address, key.kind)
	if err != nil {
		return nil, err
	}
	conn := &messageConn{peerConn: dialed, transport: t}
	t.goroutines.Go(func() {
		// The peer learns of this process's death from the reset of this connection.
		defer descriptor.CloseFirstOnExit(conn.socket.Conn.(syscall.Conn))()
		defer context.AfterFunc(t.ctx, func() { conn.Close() })()
		_, err := conn.Read(make([]byte, 1))
		conn.reportEnd(cmp.Or(err, codec.ErrMalformed))
	})
	return conn, nil
}

// flushingReader calls Flush before each read, so that the answers to all received messages share their writes.
type flushingReader struct {
	conn      *messageConn
	readCount int
}

func (r *flushingReader) Read(buffer []byte) (int, error) {
	if r.readCount++; r.readCount%readsPerSocketOption == 0 && r.conn.polled != nil {
		// Nothing travels the other way, so the kernel would otherwise answer each message with a packet of its own.
		_ = r.conn.polled.DelayAcknowledgements() // Read reports a closed connection.
	}
	scheduler.Yield() // Other peers' messages may have arrived too.
	r.conn.transport.Flush()
	return r.conn.Read(buffer)
}

// receiveMessages runs until the connection ends, and returns the cause.
func (c *messageConn) receiveMessages() error {
	reader := bufio.NewReaderSize(&flushingReader{conn: c}, maxInlineBytes)
	defer c.transport.Flush()
	var buffer []byte
	for {
		frame, err := readFrame(reader, buffer, maxMessageBytes)
		if err != nil {
			return err
		}
		if len(frame) == 0 {
			return errClosedWithNotice
		}
		message, err := raft.DecodeMessage(frame)
		if err != nil {
			return err
		}
		if buffer = frame; len(message.Entries) > 0 {
			buffer = nil // The entries alias the frame.
		}
		message.From = c.remote
		c.transport.receivedBytes.Add(uint64(lengthBytes + len(frame)))
		c.transport.options.OnMessage(message)
	}
}

func (c *messageConn) closeOnError(err error) {
	if err != nil && c.cause.CompareAndSwap(nil, new(err)) {
		c.Close()
	}
}

// reportEnd runs on the reading goroutine, so that no callback runs within Flush. It reports only
// what the remote host did: a timeout says nothing about its process.
func (c *messageConn) reportEnd(readErr error) {
	c.closeOnError(readErr)
	switch cause := *c.cause.Load(); {
	case c.transport.ctx.Err() != nil:
	case errors.Is(cause, io.EOF), errors.Is(cause, io.ErrUnexpectedEOF), errors.Is(cause,
		syscall.ECONNRESET), errors.Is(cause, syscall.EPIPE):
		c.transport.options.OnDisconnect(c.remote)
	case errors.Is(cause, codec.ErrMalformed):
		c.transport.options.Logger.Warn("peer sent a malformed message", "peer", c.remote.NodeID, "error", cause)
	}
}

func (c *messageConn) closeWithNotice() {
	c.cause.Store(&errClosedWithNotice)
	defer c.Close()
	c.socket.isNonblocking.Store(true)
	_, _ = c.Write(make([]byte, lengthBytes)) // After a failure there is nobody to notify.
}
