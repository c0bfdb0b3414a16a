package httpapi

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"quorate/internal/platform/codec"
	"quorate/internal/protocol/jsontext"
	"quorate/internal/query"
)

// jsonScanner reads JSON tokens from valid UTF-8. It unescapes strings in place, so its results
// alias input and it allocates nothing. After the first error every method finds the end of input.
type jsonScanner struct {
	input  []byte
	offset int
	err    error
}

func (s *jsonScanner) fail(format string, arguments ...any) {
	if s.err == nil {
		failure := query.NewError(query.ClassInvalid, format, arguments...)
		failure.Message = "request body at byte " + strconv.Itoa(s.offset) + ": " + failure.Message
		s.err = failure
	}
	s.offset = len(s.input)
}

// peekByte skips white space and returns the next byte, or 0 at the end of input.
func (s *jsonScanner) peekByte() byte {
	for ; s.offset < len(s.input); s.offset++ {
		if next := s.input[s.offset]; next != ' ' && next != '\n' && next != '\r' && next != '\t' {
			return next
		}
	}
	return 0
}

func (s *jsonScanner) acceptByte(expected byte) bool {
	if s.peekByte() != expected {
		return false
	}
	s.offset++
	return true
}

func (s *jsonScanner) requireByte(expected byte) {
	if !s.acceptByte(expected) {
		s.fail("expected %q", expected)
	}
}

// continueSequence consumes the comma or the closing byte that follows an element.
func (s *jsonScanner) continueSequence(closing byte) bool {
	if s.acceptByte(',') {
		return true
	}
	if !s.acceptByte(closing) {
		s.fail("expected ',' or %q", closing)
	}
	return false
}

// acceptText does not skip white space.
func (s *jsonScanner) acceptText(text string) bool {
	if !strings.HasPrefix(codec.AliasString(s.input[s.offset:]), text) {
		return false
	}
	s.offset += len(text)
	return true
}

// readNumber returns a number as written, and whether it has neither fraction nor exponent.
func (s *jsonScanner) readNumber() (text string, isInteger bool) {
	s.peekByte()
	start := s.offset
	s.acceptText("-")
	if !s.acceptText("0") {
		s.requireDigits()
	}
	integerEnd := s.offset
	if s.acceptText(".") {
		s.requireDigits()
	}
	if s.acceptText("e") || s.acceptText("E") {
		if !s.acceptText("+") {
			s.acceptText("-")
		}
		s.requireDigits()
	}
	if s.err != nil {
		return "", false
	}
	return codec.AliasString(s.input[start:s.offset]), s.offset == integerEnd
}

func (s *jsonScanner) requireDigits() {
	start := s.offset
	for s.offset < len(s.input) && isDigit(s.input[s.offset]) {
		s.offset++
	}
	if s.offset == start {
		s.fail("expected a digit")
	}
}

func (s *jsonScanner) readString() []byte {
	if !s.acceptByte('"') {
		s.fail("expected a string")
		return nil
	}
	// No escape is shorter than its content, so appending never overtakes s.offset.
	content := s.readLiteralRun()
	for !s.acceptText(`"`) {
		if !s.acceptText(`\`) {
			s.fail("a string is unterminated or contains an unescaped control character")
			return nil
		}
		content = utf8.AppendRune(content, s.readEscape())
		content = append(content, s.readLiteralRun()...)
	}
	return content
}

func (s *jsonScanner) readLiteralRun() []byte {
	start := s.offset
	s.offset += jsontext.CountLiteralBytes(codec.AliasString(s.input[start:]))
	return s.input[start:s.offset]
}

// readEscape reads what follows a backslash.
func (s *jsonScanner) readEscape() rune {
	if s.offset < len(s.input) {
		if index := strings.IndexByte(jsontext.EscapeLetters, s.input[s.offset]); index >= 0 {
			s.offset++
			return rune(jsontext.EscapedBytes[index])
		}
	}
	character := s.readCodeUnit()
	if !utf16.IsSurrogate(character) {
		return character
	}
	if bytes.HasPrefix(s.input[s.offset:], []byte(`\u`)) {
		s.offset++
		if pair := utf16.DecodeRune(character, s.readCodeUnit()); pair != utf8.RuneError {
			return pair
		}
	}
	s.fail(`the surrogate \u%04x has no partner`, character)
	return 0
}

func (s *jsonScanner) readCodeUnit() rune {
	const digitCount = 4
	if s.acceptText("u") && len(s.input)-s.offset >= digitCount {
		if unit, err := strconv.ParseUint(codec.AliasString(s.input[s.offset:s.offset+digitCount]), 16, 16); err == nil {
			s.offset += digitCount
			return rune(unit)
		}
	}
	s.fail("invalid escape sequence")
	return 0
}

func isDigit(character byte) bool { return '0' <= character && character <= '9' }
