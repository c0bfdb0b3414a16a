package snapshot

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"quorate/internal/platform/codec"
)

const (
	headerSize   = 5 // The kind and the payload length.
	checksumSize = 8
	// maxPayloadBytes exceeds both a group of uncompressed pages and the largest description.
	maxPayloadBytes = 2 << 20
	// maxBurstBytes limits one read or write.
	maxBurstBytes = 256 << 10
	// Short messages wait up to batchDelay to share a write of batchBytes. After the first pass, nearly all are short.
	batchBytes = 56 << 10
	batchDelay = 250 * time.Microsecond
)

// message is a pooled buffer that holds a header and a payload.
type message struct{ content []byte }

var messagePool = sync.Pool{New: func() any { return new(message) }}

// newMessage returns a message to whose content the caller appends the payload.
func newMessage(kind messageKind) *message {
	m := messagePool.Get().(*message)
	m.content = append(m.content[:0], byte(kind), 0, 0, 0, 0)
	return m
}

func (m *message) kind() messageKind { return messageKind(m.content[0]) }
func (m *message) payload() []byte   { return m.content[headerSize:] }
func (m *message) release()          { messagePool.Put(m) }

// stream exchanges checksummed messages. One goroutine may send while another receives.
type stream struct {
	connection   net.Conn
	idleTimeout  time.Duration
	writeLimiter *rate.Limiter
	batch        []byte // Queued messages.
	reader       *bufio.Reader
	// afterRead, if set, can delay the next read.
	afterRead func(byteCount int) error
}

func newStream(connection net.Conn, idleTimeout time.Duration) *stream {
	s := &stream{connection: connection, idleTimeout: idleTimeout, writeLimiter: rate.NewLimiter(rate.Inf, maxBurstBytes)}
	s.reader = bufio.NewReaderSize(s, batchBytes)
	return s
}

func (s *stream) limitWrites(bytesPerSecond float64) {
	// A pause between bursts must stay well below the timeout.
	s.writeLimiter = rate.NewLimiter(rate.Limit(bytesPerSecond), int(min(maxBurstBytes, 1+bytesPerSecond*s.idleTimeout.Seconds()/10)))
}

// extendDeadline restarts the idle timeout of both directions, since each may wait for the other.
func (s *stream) extendDeadline() error {
	return s.connection.SetDeadline(time.Now().Add(s.idleTimeout))
}

// Read implements io.Reader with the idle timeout.
func (s *stream) Read(destination []byte) (int, error) {
	if err := s.extendDeadline(); err != nil {
		return 0, err
	}
	byteCount, err := s.connection.Read(destination[:min(len(destination), maxBurstBytes)])
	if err == nil && s.afterRead != nil {
		err = s.afterRead(byteCount)
	}
	return byteCount, err
}

// sendMessage sends the queued messages and m, which it releases.
func (s *stream) sendMessage(ctx context.Context, m *message) error {
	if err := s.queueMessage(ctx, m); err != nil {
		return err
	}
	return s.flushBatch(ctx)
}

// queueMessage is like sendMessage, but may leave m to a later call or to waitForInput.
func (s *stream) queueMessage(ctx context.Context, m *message) error {
	defer m.release()
	binary.LittleEndian.PutUint32(m.content[1:], uint32(len(m.payload())))
	m.content = binary.LittleEndian.AppendUint64(m.content, xxh3.Hash(m.content))
	if len(s.batch)+len(m.content) > batchBytes {
		if err := s.flushBatch(ctx); err != nil {
			return err
		}
	}
	if len(m.content) > batchBytes {
		return s.writeBursts(ctx, m.content)
	}
	s.batch = append(s.batch, m.content...)
	return nil
}

// waitForInput receives what the caller needs for its next message. It sends the queued ones if that takes long.
func waitForInput[Value any](ctx context.Context, s *stream, inputs <-chan Value) (input Value, err error) {
	if len(s.batch) > 0 && len(inputs) == 0 {
		select {
		case input = <-inputs:
			return input, nil
		case <-time.After(batchDelay):
		}
		if err := s.flushBatch(ctx); err != nil {
			return input, err
		}
	}
	return receiveChannelValue(ctx, inputs)
}

func (s *stream) flushBatch(ctx context.Context) error {
	defer func() { s.batch = s.batch[:0] }()
	return s.writeBursts(ctx, s.batch)
}

func (s *stream) writeBursts(ctx context.Context, content []byte) error {
	for burst := range slices.Chunk(content, s.writeLimiter.Burst()) {
		if err := s.writeLimiter.WaitN(ctx, len(burst)); err != nil {
			return err
		}
		if err := s.extendDeadline(); err != nil {
			return err
		}
		if _, err := s.connection.Write(burst); err != nil {
			return err
		}
	}
	return nil
}

// receiveMessage returns the next message other than a keepalive, which must be of one of expectedKinds.
func (s *stream) receiveMessage(expectedKinds ...messageKind) (*message, error) {
	for {
		m, err := readMessage(s.reader)
		if err != nil {
			return nil, err
		}
		switch {
		case slices.Contains(expectedKinds, m.kind()):
			return m, nil
		case m.kind() == kindKeepalive && expectedKinds[0] == kindDescription:
			m.release()
		case m.kind() == kindRefusal:
			return nil, fmt.Errorf("%w: %.1000q", ErrRefused, m.payload())
		default:
			return nil, fmt.Errorf("%w: message kind %d, expected %d", codec.ErrMalformed, m.kind(), expectedKinds)
		}
	}
}

// receiveValue receives a message of expectedKind. The result of decode must not alias its argument.
func receiveValue[Value any](s *stream, expectedKind messageKind, decode func([]byte) (Value, error)) (value Value, err error) {
	m, err := s.receiveMessage(expectedKind)
	if err != nil {
		return value, err
	}
	defer m.release()
	return decode(m.payload())
}

func readMessage(source io.Reader) (*message, error) {
	m := newMessage(0)
	if _, err := io.ReadFull(source, m.content); err != nil {
		return nil, err
	}
	payloadLength := binary.LittleEndian.Uint32(m.content[1:])
	if payloadLength > maxPayloadBytes {
		return nil, fmt.Errorf("%w: payload length %d exceeds %d", codec.ErrMalformed, payloadLength, maxPayloadBytes)
	}
	checksumOffset := headerSize + int(payloadLength)
	content := slices.Grow(m.content, int(payloadLength)+checksumSize)[:checksumOffset+checksumSize]
	if _, err := io.ReadFull(source, content[headerSize:]); err != nil {
		return nil, err
	}
	m.content = content[:checksumOffset]
	if actual, expected := xxh3.Hash(m.content), binary.LittleEndian.Uint64(content[checksumOffset:]); actual != expected {
		return nil, fmt.Errorf("%w: message checksum is %016x, expected %016x", codec.ErrMalformed, actual, expected)
	}
	return m, nil
}
