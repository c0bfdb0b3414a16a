// Package codec holds the primitives of the binary disk and wire formats: varints and
// length-prefixed byte strings, as in the protocol buffers wire format but without field tags.
package codec

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// AppendUint appends value as a varint.
func AppendUint(buffer []byte, value uint64) []byte { return protowire.AppendVarint(buffer, value) }

// AppendInt appends value as a zigzag varint.
func AppendInt(buffer []byte, value int64) []byte {
	return AppendUint(buffer, protowire.EncodeZigZag(value))
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	return AppendUint(buffer, protowire.EncodeBool(value))
}

// AppendBytes appends value after its length.
func AppendBytes(buffer, value []byte) []byte { return protowire.AppendBytes(buffer, value) }

// AppendString appends value after its length.
func AppendString(buffer []byte, value string) []byte { return protowire.AppendString(buffer, value) }

// Reader decodes values from a byte slice. After the first error every read returns a zero value,
// so a caller checks Finish once at the end.
type Reader struct {
	remaining []byte
	err       error
}

// NewReader returns a Reader of data.
func NewReader(data []byte) Reader { return Reader{remaining: data} }

// Fail records a decoding error unless one is already recorded.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.err == nil {
		r.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	r.remaining = nil
}

// ReadUint reads a varint.
func (r *Reader) ReadUint() uint64 {
	value, length := protowire.ConsumeVarint(r.remaining)
	if length < 0 {
		r.Fail("varint: %v", protowire.ParseError(length))
		return 0
	}
	r.remaining = r.remaining[length:]
	return value
}

// ReadInt reads a zigzag varint.
func (r *Reader) ReadInt() int64 { return protowire.DecodeZigZag(r.ReadUint()) }

// ReadBool reads a boolean.
func (r *Reader) ReadBool() bool { return r.ReadUint() != 0 }

// ReadCount reads the length of a list whose elements each take at least one byte.
func (r *Reader) ReadCount() int {
	count := r.ReadUint()
	if count > uint64(len(r.remaining)) {
		r.Fail("count %d exceeds the %d remaining bytes", count, len(r.remaining))
		return 0
	}
	return int(count)
}

// ReadFixed reads length bytes. The result aliases the input.
func (r *Reader) ReadFixed(length int) []byte {
	if length > len(r.remaining) {
		r.Fail("length %d exceeds the %d remaining bytes", length, len(r.remaining))
		return nil
	}
	value := r.remaining[:length:length]
	r.remaining = r.remaining[length:]
	return value
}

// ReadBytes reads a length-prefixed byte string. The result aliases the input.
func (r *Reader) ReadBytes() []byte { return r.ReadFixed(r.ReadCount()) }

// ReadString reads a length-prefixed string.
func (r *Reader) ReadString() string { return string(r.ReadBytes()) }

// Len returns the number of unread bytes, which is 0 after an error.
func (r *Reader) Len() int { return len(r.remaining) }

// Err returns the first error.
func (r *Reader) Err() error { return r.err }

// Finish returns the first error, or an error if unread bytes remain.
func (r *Reader) Finish() error {
	if len(r.remaining) > 0 {
		r.Fail("%d trailing bytes", len(r.remaining))
	}
	return r.err
}
