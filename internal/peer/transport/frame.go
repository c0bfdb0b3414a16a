package transport

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"quorate/internal/consensus/raft"
	"quorate/internal/platform/codec"
)

// A frame is its payload after a little-endian length.
const (
	lengthBytes = 4
	// maxMessageBytes has room for the largest log entry and the entries batched before it.
	maxMessageBytes = 128 << 20
)

func appendMessageFrame(buffer []byte, message *raft.Message) []byte {
	start := len(buffer)
	buffer = raft.AppendMessage(binary.LittleEndian.AppendUint32(buffer, 0), message)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-lengthBytes))
	return buffer
}

// readFrame returns the next payload. It reuses the capacity of buffer and does not read ahead.
func readFrame(reader io.Reader, buffer []byte, maxBytes uint32) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], lengthBytes)[:lengthBytes]
	if _, err := io.ReadFull(reader, buffer); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(buffer)
	if length > maxBytes {
		return nil, fmt.Errorf("%w: frame of %d bytes exceeds %d", codec.ErrMalformed, length, maxBytes)
	}
	buffer = slices.Grow(buffer[:0], int(length))[:length]
	_, err := io.ReadFull(reader, buffer)
	return buffer, err
}
