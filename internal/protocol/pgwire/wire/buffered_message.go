package wire

import "encoding/binary"

// HasBufferedMessage reports whether ReadMessage would return without reading from its source.
func (r Reader) HasBufferedMessage() bool {
	buffered, _ := r.input.Peek(r.input.Buffered()) // It cannot fail.
	return len(buffered) > lengthBytes && uint64(len(buffered)) > uint64(binary.BigEndian.Uint32(buffered[1:]))
}
