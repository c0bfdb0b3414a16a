package pgwire

import (
	"net"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/platform/memory"
	"quorate/internal/protocol/pgwire/wire"
	"quorate/internal/query"
)

const (
	initialBufferBytes  = 1 << 10
	flushThresholdBytes = 64 << 10
	maxPooledBytes      = 256 << 10
	maxHeldBytes        = query.MaxWriteResultBytes
	// writeTimeout limits how long a client that does not read can hold a running statement.
	writeTimeout = time.Minute
	// closeTimeout limits the write of a fatal error.
	closeTimeout = time.Second
)

var bufferPool = sync.Pool{New: func() any { return new(make([]byte, 0, initialBufferBytes)) }}

// output buffers the messages to a client. An idle connection holds no buffer.
type output struct {
	// socket is the TLS connection if there is one.
	socket net.Conn
	buffer []byte
	pooled *[]byte
	// flushCount changes whenever offsets into buffer become invalid.
	flushCount uint64
	// heldMemory, if set, raises the threshold of flushIfFull to maxHeldBytes while it can grow with buffer.
	heldMemory *memory.Reservation
	// err is the first write error. It ends the connection.
	err error
}

func (o *output) acquireBuffer() {
	o.pooled = bufferPool.Get().(*[]byte)
	o.buffer = *o.pooled
}

// releaseBuffer requires that the buffer is empty.
func (o *output) releaseBuffer() {
	if cap(o.buffer) <= maxPooledBytes {
		*o.pooled = o.buffer
		bufferPool.Put(o.pooled)
	}
	o.buffer, o.pooled = nil, nil
}

func (o *output) appendEncoded(message string) { o.buffer = append(o.buffer, message...) }

func (o *output) appendMessage(message pgproto3.BackendMessage) {
	o.buffer = wire.AppendMessage(o.buffer, message)
}

func (o *output) appendParameterStatus(name, value string) {
	o.buffer = wire.AppendParameterStatus(o.buffer, name, value)
}

func (o *output) flushBuffer() error {
	if o.err == nil && len(o.buffer) > 0 {
		_, o.err = o.socket.Write(o.buffer)
	}
	o.buffer = o.buffer[:0]
	o.flushCount++
	return o.err
}

func (o *output) flushWithTimeout(timeout time.Duration) error {
	_ = o.socket.SetWriteDeadline(time.Now().Add(timeout))
	err := o.flushBuffer()
	_ = o.socket.SetWriteDeadline(time.Time{})
	return err
}

func (o *output) flushIfFull() error {
	length := len(o.buffer)
	if length < flushThresholdBytes || o.heldMemory != nil && length < maxHeldBytes && o.heldMemory.RaiseTo(int64(cap(o.buffer))) {
		return nil
	}
	return o.flushWithTimeout(writeTimeout)
}
