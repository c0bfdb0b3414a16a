package wire

import (
	"bytes"
	"encoding/binary"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/sqlstate"
)

// Fields reads the fields of a message body. Strings and slices alias the body. After a read past
// the end, every read returns a zero value and Finish returns an error.
type Fields struct {
	rest      []byte
	hasFailed bool
}

// NewFields returns a Fields at the start of body.
func NewFields(body []byte) Fields { return Fields{rest: body} }

// Rest returns the unread bytes.
func (f *Fields) Rest() []byte { return f.rest }

// ReadBytes reads length bytes.
func (f *Fields) ReadBytes(length int) []byte {
	if length < 0 || length > len(f.rest) {
		f.rest, f.hasFailed = nil, true
		return nil
	}
	data := f.rest[:length:length]
	f.rest = f.rest[length:]
	return data
}

// ReadString reads a string that ends with NUL.
func (f *Fields) ReadString() string {
	text := f.ReadBytes(bytes.IndexByte(f.rest, 0))
	f.ReadBytes(1)
	return codec.AliasString(text)
}

// ReadCount reads an unsigned 16-bit integer.
func (f *Fields) ReadCount() int {
	if data := f.ReadBytes(2); data != nil {
		return int(binary.BigEndian.Uint16(data))
	}
	return 0
}

// ReadInt32 reads a signed 32-bit integer.
func (f *Fields) ReadInt32() int {
	if data := f.ReadBytes(4); data != nil {
		return int(int32(binary.BigEndian.Uint32(data)))
	}
	return 0
}

// ReadParameter reads one parameter of a Bind message.
func (f *Fields) ReadParameter() (data []byte, isNull bool) {
	if length := f.ReadInt32(); length != -1 {
		return f.ReadBytes(length), false
	}
	return nil, true
}

// ReadFormats reads a counted list of format codes, each of which must be 0 or 1.
func (f *Fields) ReadFormats() Formats {
	formats := f.ReadBytes(2 * f.ReadCount())
	for index := 0; index < len(formats); index += 2 {
		f.hasFailed = f.hasFailed || binary.BigEndian.Uint16(formats[index:]) > 1
	}
	return formats
}

// Finish returns an error unless the reads consumed exactly the body of the named message.
func (f *Fields) Finish(messageName string) error {
	if f.hasFailed || len(f.rest) > 0 {
		return sqlstate.NewError(sqlstate.ProtocolViolation, "malformed %s message", messageName)
	}
	return nil
}

// Formats holds 16-bit format codes: none for text, one for all values, or one for each value.
type Formats []byte

// CanDescribe reports whether f is valid for valueCount values.
func (f Formats) CanDescribe(valueCount int) bool { return len(f) <= 2 || len(f) == 2*valueCount }

// IsBinary returns the format of the value at index.
func (f Formats) IsBinary(index int) bool { return len(f) > 0 && f[min(2*index+1, len(f)-1)] == 1 }
