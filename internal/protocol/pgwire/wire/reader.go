// Package wire frames the messages of PostgreSQL's protocol 3.0. It reads and writes the messages
// of a prepared request without allocation, and leaves the others to pgproto3.
package wire

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"slices"

	"quorate/internal/sql/sqlstate"
)

const (
	bufferBytes = 4 << 10
	lengthBytes = 4
	// minGrowthBytes is how much memory a length field can claim before the bytes arrive.
	minGrowthBytes = 128 << 10
)

// Reader reads messages from a client. A body is valid until the next call of a method.
type Reader struct {
	input       *bufio.Reader
	reservation *reservation
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) Reader {
	return Reader{bufio.NewReaderSize(source, bufferBytes), new(reservation)}
}

// HasBufferedInput reports whether bytes of a further message have been received.
func (r Reader) HasBufferedInput() bool { return r.input.Buffered() > 0 }

// PeekType waits for the next message and returns its type without consuming it.
func (r Reader) PeekType() (byte, error) {
	header, err := r.input.Peek(1)
	if err != nil {
		return 0, err
	}
	return header[0], nil
}

// ReadMessage returns the type and body of the next message.
func (r Reader) ReadMessage(maxBodyBytes int) (messageType byte, body []byte, err error) {
	if messageType, err = r.input.ReadByte(); err != nil {
		return 0, nil, err
	}
	body, err = r.ReadBody(maxBodyBytes)
	return messageType, body, err
}

// ReadBody reads a length and the body that follows it. A startup message consists of these.
func (r Reader) ReadBody(maxBodyBytes int) ([]byte, error) {
	header, err := r.readBytes(lengthBytes)
	if err != nil {
		return nil, err
	}
	switch length := int(int32(binary.BigEndian.Uint32(header))); {
	case length < lengthBytes:
		return nil, sqlstate.NewFatal(sqlstate.ProtocolViolation, "invalid message length %d", length)
	case length-lengthBytes > maxBodyBytes:
		return nil, sqlstate.NewFatal(sqlstate.ProgramLimitExceeded, "message of %d bytes exceeds the limit of %d bytes",
			length-lengthBytes, maxBodyBytes)
	case length-lengthBytes > bufferBytes:
		return r.readLargeBody(length - lengthBytes)
	case !r.reservation.addMessage(length - lengthBytes):
		return nil, r.refuseBody(length - lengthBytes)
	default:
		return r.readBytes(length - lengthBytes)
	}
}

func (r Reader) refuseBody(remainingBytes int) error {
	_, err := r.input.Discard(remainingBytes)
	return cmp.Or[error](err, ErrMemoryExhausted)
}

// readBytes requires that length is at most bufferBytes.
func (r Reader) readBytes(length int) ([]byte, error) {
	data, err := r.input.Peek(length)
	if err == nil {
		_, err = r.input.Discard(length)
	}
	return data, err
}

// readLargeBody reserves and allocates memory as the bytes arrive.
func (r Reader) readLargeBody(length int) ([]byte, error) {
	var data []byte
	earlierBytes := r.reservation.messageBytes
	for start := 0; start < length; start = len(data) {
		count := min(length-start, max(start, minGrowthBytes))
		if !r.reservation.addMessage(count) {
			if start > 0 {
				r.reservation.Resize(max(earlierBytes-unbudgetedBytes, 0))
			}
			return nil, r.refuseBody(length - start)
		}
		data = slices.Grow(data, count)[:start+count]
		if _, err := io.ReadFull(r.input, data[start:]); err != nil {
			return nil, err
		}
	}
	return data, nil
}
