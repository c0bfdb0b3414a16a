package types

import (
	"bytes"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// codec holds the formats and the modifier rules of a type. Its functions never receive a domain.
type codec struct {
	parseText, parseBinary   func(c *Context, t *Type, input []byte) (Value, error)
	appendText, appendBinary func(c *Context, t *Type, output []byte, value Value) ([]byte, error)
}

// ParseText converts the text format of t. It checks that input is UTF-8, and applies no modifier.
func (t *Type) ParseText(c *Context, input []byte) (Value, error) {
	if t.codec == nil {
		return Value{}, t.NewUnsupportedError()
	}
	if err := CheckEncoding(input); err != nil {
		return Value{}, err
	}
	return t.codec.parseText(c, t.GetBase(), input)
}

// ParseTextWithModifier is ParseText followed by ApplyModifier for an assignment. The modifier of an interval also
// gives the unit of a number that has none.
func (t *Type) ParseTextWithModifier(c *Context, input []byte, modifier Modifier) (value Value, err error) {
	if t.GetBase() == Interval && CheckEncoding(input) == nil {
		value, err = parseInterval(c, input, modifier)
	} else {
		value, err = t.ParseText(c, input)
	}
	if err != nil {
		return Value{}, err
	}
	return t.ApplyModifier(value, modifier, false)
}

// ParseBinary converts the binary format of t. It applies no modifier.
func (t *Type) ParseBinary(c *Context, input []byte) (Value, error) {
	if t.codec == nil {
		return Value{}, t.NewUnsupportedError()
	}
	return t.codec.parseBinary(c, t.GetBase(), input)
}

// AppendText appends the text format of value to output.
func (t *Type) AppendText(c *Context, output []byte, value Value) ([]byte, error) {
	if t.codec == nil {
		return output, t.NewUnsupportedError()
	}
	return t.codec.appendText(c, t.GetBase(), output, value)
}

// AppendBinary appends the binary format of value to output.
func (t *Type) AppendBinary(c *Context, output []byte, value Value) ([]byte, error) {
	if t.codec == nil {
		return output, t.NewUnsupportedError()
	}
	return t.codec.appendBinary(c, t.GetBase(), output, value)
}

// NewUnsupportedError returns the refusal of a type that is not implemented.
func (t *Type) NewUnsupportedError() error {
	return query.NewSQLError(sqlstate.FeatureNotSupported, "type %s is not supported", t.SQLName)
}

// CheckEncoding refuses text that is not UTF-8 or that contains a NUL character.
func CheckEncoding(text []byte) error {
	if utf8.Valid(text) && bytes.IndexByte(text, 0) < 0 {
		return nil
	}
	for {
		character, size := utf8.DecodeRune(text)
		if character == 0 || character == utf8.RuneError && size == 1 {
			return query.NewSQLError(sqlstate.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8": 0x%02x`, text[0])
		}
		text = text[size:]
	}
}

// maxQuotedBytes bounds the input that an error message repeats.
const maxQuotedBytes = 1000

func abbreviateInput(input []byte) []byte {
	if len(input) <= maxQuotedBytes {
		return input
	}
	return append(bytes.ToValidUTF8(input[:maxQuotedBytes], nil), "..."...)
}

func newSyntaxError(t *Type, input []byte) *query.Error {
	return query.NewSQLError(sqlstate.InvalidTextRepresentation, `invalid input syntax for type %s: "%s"`, t.SQLName, abbreviateInput(input))
}

func newBinaryError(t *Type) error {
	return query.NewSQLError(sqlstate.InvalidBinaryRepresentation, "incorrect binary data format for type %s", t.SQLName)
}

// checkBinaryLength verifies the size of a binary value of a fixed length.
func checkBinaryLength(t *Type, input []byte) error {
	switch {
	case len(input) < int(t.Length):
		return query.NewSQLError(sqlstate.ProtocolViolation, "insufficient data left in message")
	case len(input) > int(t.Length):
		return newBinaryError(t)
	}
	return nil
}

func isSpace(character byte) bool { return character == ' ' || character-'\t' <= '\r'-'\t' }
func isDigit(character byte) bool { return character-'0' <= 9 }

func trimLeadingSpace(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// trimSpace removes ASCII white space only.
func trimSpace(text []byte) []byte {
	text = trimLeadingSpace(text)
	for len(text) > 0 && isSpace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}

// CheckSize refuses a value of byteCount bytes if SQLite could not hold it.
func CheckSize(byteCount int) error {
	if byteCount > query.MaxValueBytes || byteCount < 0 {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the value exceeds the limit of %d MiB", query.MaxValueBytes>>20)
	}
	return nil
}

// CheckOutput follows each element of a format that can be far larger than its value, such as that of nested records.
func (c *Context) CheckOutput(output []byte) error {
	const maxUnreservedBytes = 1 << 20
	switch {
	case len(output) <= maxUnreservedBytes:
	case len(output) > 2*query.MaxValueBytes:
		return CheckSize(len(output))
	case c != nil && c.ReserveOutput != nil:
		return c.ReserveOutput(len(output))
	}
	return nil
}

// checkItemCount bounds the pairs of an hstore and the ranges of a multirange in an input. Decoded, they take about 20 times their text.
func checkItemCount(t *Type, count int) error {
	const maxItemCount = 1 << 18
	if count > maxItemCount {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "an input of type %s exceeds the limit of %d items", t, maxItemCount)
	}
	return nil
}
