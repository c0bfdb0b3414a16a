package types

import (
	"bytes"
	"encoding/hex"
	"strconv"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var byteaCodec = &codec{
	parseText: func(_ *Context, _ *Type, input []byte) (Value, error) {
		if digits, isHexadecimal := bytes.CutPrefix(input, []byte(`\x`)); isHexadecimal {
			return DecodeHexadecimal(digits)
		}
		return DecodeEscapedBytes(input)
	},
	parseBinary: func(_ *Context, _ *Type, input []byte) (Value, error) { return query.NewBlob(input), nil },
	appendText: func(c *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		if c.EscapesBytea {
			return AppendEscapedBytes(output, value.Bytes(), func(character byte) bool { return character < ' ' || character > '~' }), nil
		}
		return hex.AppendEncode(append(output, `\x`...), value.Bytes()), nil
	},
	appendBinary: appendBytes,
}

// DecodeHexadecimal returns a bytea. White space may separate the pairs of digits.
func DecodeHexadecimal(digits []byte) (Value, error) {
	content := make([]byte, 0, len(digits)/2)
	for len(digits) > 0 {
		var err error
		start := len(content)
		if content, err = hex.AppendDecode(content, digits); err == nil {
			break
		}
		digits = digits[2*(len(content)-start):]
		rest := bytes.TrimLeft(digits, " \t\r\n")
		if len(rest) == len(digits) {
			return Value{}, query.NewSQLError(sqlstate.InvalidParameterValue, `invalid hexadecimal data: "%.2s"`, digits)
		}
		digits = rest
	}
	return query.NewBlob(content), nil
}

// DecodeEscapedBytes returns the bytea of a text in which a backslash precedes another one or three octal digits.
func DecodeEscapedBytes(text []byte) (Value, error) {
	content := make([]byte, 0, len(text))
	for {
		plain, rest, hasEscape := bytes.Cut(text, []byte(`\`))
		if content = append(content, plain...); !hasEscape {
			return query.NewBlob(content), nil
		}
		if len(rest) > 0 && rest[0] == '\\' {
			content, text = append(content, '\\'), rest[1:]
			continue
		}
		number, err := strconv.ParseUint(string(rest[:min(len(rest), 3)]), 8, 8)
		if err != nil || len(rest) < 3 {
			return Value{}, query.NewSQLError(sqlstate.InvalidTextRepresentation, "invalid input syntax for type bytea")
		}
		content, text = append(content, byte(number)), rest[3:]
	}
}

// AppendEscapedBytes is the inverse of DecodeEscapedBytes.
func AppendEscapedBytes(output, content []byte, needsEscape func(byte) bool) []byte {
	for _, character := range content {
		switch {
		case character == '\\':
			output = append(output, `\\`...)
		case needsEscape(character):
			output = append(output, '\\', '0'+character>>6, '0'+character>>3&7, '0'+character&7)
		default:
			output = append(output, character)
		}
	}
	return output
}

const uuidBytes = 16

var uuidCodec = &codec{
	parseText: parseUUIDText, appendBinary: appendBytes,
	parseBinary: func(_ *Context, t *Type, input []byte) (Value, error) {
		return query.NewBlob(input), checkBinaryLength(t, input)
	},
	appendText: func(_ *Context, _ *Type, output []byte, value Value) ([]byte, error) {
		const digits = "0123456789abcdef"
		for index, octet := range value.Bytes() {
			if index == 4 || index == 6 || index == 8 || index == 10 {
				output = append(output, '-')
			}
			output = append(output, digits[octet>>4], digits[octet&15])
		}
		return output, nil
	},
}

// parseUUIDText accepts braces, and a hyphen after any group of four digits.
func parseUUIDText(_ *Context, t *Type, input []byte) (Value, error) {
	text, content := input, make([]byte, uuidBytes)
	if len(text) > 2 && text[0] == '{' && text[len(text)-1] == '}' {
		text = text[1 : len(text)-1]
	}
	for index := range content {
		if index > 0 && index%2 == 0 && len(text) > 0 && text[0] == '-' {
			text = text[1:]
		}
		if len(text) < 2 {
			return Value{}, newSyntaxError(t, input)
		}
		high, low := decodeDigit(text[0]), decodeDigit(text[1])
		if high|low > 15 {
			return Value{}, newSyntaxError(t, input)
		}
		content[index], text = byte(high<<4|low), text[2:]
	}
	if len(text) > 0 {
		return Value{}, newSyntaxError(t, input)
	}
	return query.NewBlob(content), nil
}
