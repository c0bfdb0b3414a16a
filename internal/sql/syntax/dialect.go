package syntax

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// Dialect selects lexical rules and operator precedence.
type Dialect uint8

// The dialects.
const (
	// SQLite is the dialect of the engine and of stored definitions.
	SQLite Dialect = iota
	// PostgreSQL is SQLite's grammar with what PostgreSQL's drivers write into statements: :: casts,
	// E'...' strings and typed literals. Operators have PostgreSQL's precedence.
	PostgreSQL
)

// measurePostgreSQLToken is measureToken for the dialect PostgreSQL.
func measurePostgreSQLToken(text string) (Kind, int) {
	switch prefix := text[:min(2, len(text))]; {
	case prefix == "::":
		return KindSymbol, 2
	case prefix == "--", prefix == "/*": // The scanner has skipped every comment that is not ambiguous.
		return KindUnterminated, len(text)
	case prefix == "E'", prefix == "e'":
		return measureEscapeString(text)
	case getByte(text, 0) == '$' && isDigit(getByte(text, 1)):
		return KindParameter, skipBytes(text, 1, isIdentifierByte)
	default:
		return measureToken(text)
	}
}

// startsAmbiguousComment reports whether text starts with a comment that ends elsewhere in PostgreSQL than in SQLite.
func startsAmbiguousComment(text string) bool {
	if rest, isBlock := strings.CutPrefix(text, "/*"); isBlock {
		end := strings.Index(rest, "*/")
		return end < 0 || strings.Contains(rest[:end+1], "/*")
	}
	if !strings.HasPrefix(text, "--") {
		return false
	}
	comment, _, _ := strings.Cut(text, "\n")
	return hidesFollowingLine(comment)
}

func measureEscapeString(text string) (Kind, int) {
	for index := 2; index < len(text); index++ {
		if text[index] == '\\' || strings.HasPrefix(text[index:], "''") {
			index++
		} else if text[index] == '\'' {
			return KindEscapeString, index + 1
		}
	}
	return KindUnterminated, len(text)
}

// decodeEscapes returns the value of E'content'. An invalid escape yields invalid UTF-8.
func decodeEscapes(content string) string {
	decoded := make([]byte, 0, len(content))
	for content != "" {
		length := 1
		switch content[0] {
		case '\\':
			decoded, length = appendEscape(decoded, content)
		case '\'':
			decoded, length = append(decoded, '\''), 2
		default:
			decoded = append(decoded, content[0])
		}
		content = content[length:]
	}
	return string(decoded)
}

// appendEscape decodes the escape at the start of text and returns its length.
func appendEscape(decoded []byte, text string) ([]byte, int) {
	const hexDigits = "0123456789abcdefABCDEF"
	readDigits := func(start, maxCount int, digits string, base int) (uint64, int) {
		field := text[start:min(start+maxCount, len(text))]
		field = field[:len(field)-len(strings.TrimLeft(field, digits))]
		value, _ := strconv.ParseUint(field, base, 32)
		return value, start + len(field)
	}
	switch letter := text[1]; {
	case '0' <= letter && letter <= '7':
		value, length := readDigits(1, 3, hexDigits[:8], 8)
		return append(decoded, byte(value)), length
	case letter == 'x' && strings.IndexByte(hexDigits, getByte(text, 2)) >= 0:
		value, length := readDigits(2, 2, hexDigits, 16)
		return append(decoded, byte(value)), length
	case letter == 'u', letter == 'U':
		digitCount := 4 << strings.IndexByte("uU", letter)
		value, length := readDigits(2, digitCount, hexDigits, 16)
		if length != 2+digitCount || !utf8.ValidRune(rune(value)) {
			return append(decoded, 0xff), length
		}
		return utf8.AppendRune(decoded, rune(value)), length
	default:
		if index := strings.IndexByte("bfnrt", letter); index >= 0 {
			letter = "\b\f\n\r\t"[index]
		}
		return append(decoded, letter), 2
	}
}
