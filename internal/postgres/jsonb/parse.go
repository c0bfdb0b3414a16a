package jsonb

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"quorate/internal/postgres/numeric"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const escapedCharacters, escapeLetters = "\"\\\b\f\n\r\t/", `"\bfnrt/`

// parser reads JSON text, which must be valid UTF-8.
type parser struct {
	text   []byte
	offset int
	// output is nil if the text is only checked.
	output []byte
}

// AppendParsed appends the document of a JSON text.
func AppendParsed(output, text []byte) (Document, error) {
	if output == nil {
		output = make([]byte, 0, len(text)+8)
	}
	p := parser{text: text, output: output}
	err := p.parseText()
	return p.output, err
}

// Validate checks a value of type json. Unlike jsonb, that permits any number and any \u escape.
func Validate(text []byte) error { return (&parser{text: text}).parseText() }

func newSyntaxError(format string, arguments ...any) error {
	return query.NewSQLError(sqlstate.InvalidTextRepresentation, "invalid input syntax for type json").WithDetail(format, arguments...)
}

func (p *parser) newTokenError(expected string) error {
	if p.offset >= len(p.text) {
		return newSyntaxError("The input string ended unexpectedly.")
	}
	return newSyntaxError(`Expected %s, but found "%.20s".`, expected, p.text[p.offset:])
}

// peek skips white space and returns the next byte, or 0.
func (p *parser) peek() byte {
	for ; p.offset < len(p.text); p.offset++ {
		if character := p.text[p.offset]; character > ' ' || character != ' ' && character != '\n' && character != '\t' && character != '\r' {
			return character
		}
	}
	return 0
}

func (p *parser) parseText() error {
	if err := p.parseValue(0); err != nil {
		return err
	}
	if p.peek(); p.offset < len(p.text) {
		return p.newTokenError("end of input")
	}
	return nil
}

func (p *parser) parseValue(depth int) (err error) {
	p.peek()
	kind, start := Text(p.text[p.offset:]).Kind(), len(p.output)
	if p.output != nil {
		p.output = Begin(p.output, kind)
	}
	switch kind {
	case KindString:
		err = p.parseString()
	case KindNumber:
		err = p.parseNumber()
	case KindArray:
		err = p.parseChildren(']', depth+1)
	case KindObject:
		err = p.parseChildren('}', depth+1)
	default:
		word := [...]string{KindNull: "null", KindFalse: "false", KindTrue: "true"}[kind]
		if !bytes.HasPrefix(p.text[p.offset:], []byte(word)) {
			return p.newTokenError("JSON value")
		}
		p.offset += len(word)
	}
	if err == nil && p.output != nil {
		p.output = Finish(p.output, start)
	}
	return err
}

func (p *parser) parseChildren(closer byte, depth int) error {
	if depth > MaxDepth {
		return NewDepthError()
	}
	if p.offset++; p.peek() == closer {
		p.offset++
		return nil
	}
	for {
		if closer == '}' {
			if p.peek() != '"' {
				return p.newTokenError("string")
			}
			if err := p.parseValue(depth); err != nil {
				return err
			}
			if p.peek() != ':' {
				return p.newTokenError(`":"`)
			}
			p.offset++
		}
		if err := p.parseValue(depth); err != nil {
			return err
		}
		separator := p.peek()
		if separator != ',' && separator != closer {
			return p.newTokenError(`"," or "` + string(closer) + `"`)
		}
		if p.offset++; separator == closer {
			return nil
		}
	}
}

// accept consumes the next byte if it is one of the two.
func (p *parser) accept(first, second byte) bool {
	isAccepted := p.offset < len(p.text) && (p.text[p.offset] == first || p.text[p.offset] == second)
	if isAccepted {
		p.offset++
	}
	return isAccepted
}

func (p *parser) acceptDigits() bool {
	start := p.offset
	for p.offset < len(p.text) && p.text[p.offset]-'0' <= 9 {
		p.offset++
	}
	return p.offset > start
}

func (p *parser) parseNumber() error {
	start := p.offset
	p.accept('-', '-')
	isValid := p.accept('0', '0') || p.acceptDigits()
	if isValid && p.accept('.', '.') {
		isValid = p.acceptDigits()
	}
	if isValid && p.accept('e', 'E') {
		p.accept('+', '-')
		isValid = p.acceptDigits()
	}
	if !isValid {
		p.offset = start
		return p.newTokenError("JSON value")
	}
	if p.output == nil {
		return nil
	}
	var err error
	if p.output, err = numeric.EncodeText(p.output, p.text[start:p.offset]); len(p.output) > 2*query.MaxValueBytes {
		return query.NewSQLError(sqlstate.ProgramLimitExceeded, "the JSON value exceeds the limit of %d MiB", query.MaxValueBytes>>20)
	}
	return err
}

// parseString appends the content of the string at the offset.
func (p *parser) parseString() error {
	p.offset++
	for start := p.offset; p.offset < len(p.text); {
		character := p.text[p.offset]
		if character >= ' ' && character != '"' && character != '\\' {
			p.offset++
			continue
		}
		if character < ' ' {
			return newSyntaxError("Character with value 0x%02x must be escaped.", character)
		}
		if p.output != nil {
			p.output = append(p.output, p.text[start:p.offset]...)
		}
		if character == '"' {
			p.offset++
			return nil
		}
		if err := p.parseEscape(); err != nil {
			return err
		}
		start = p.offset
	}
	return p.newTokenError("")
}

// cutUnicodeEscape reads \uXXXX, or returns -1.
func (p *parser) cutUnicodeEscape() rune {
	const escapeBytes = len(`\uXXXX`)
	if rest := p.text[p.offset:]; len(rest) >= escapeBytes && rest[0] == '\\' && rest[1] == 'u' {
		if number, err := strconv.ParseUint(string(rest[2:escapeBytes]), 16, 16); err == nil {
			p.offset += escapeBytes
			return rune(number)
		}
	}
	return -1
}

func (p *parser) parseEscape() error {
	character := p.cutUnicodeEscape()
	if character < 0 && p.offset+1 < len(p.text) {
		if index := strings.IndexByte(escapeLetters, p.text[p.offset+1]); index >= 0 {
			character, p.offset = rune(escapedCharacters[index]), p.offset+2
		}
	}
	switch {
	case character < 0:
		return newSyntaxError(`Escape sequence "%.2s" is invalid.`, p.text[p.offset:])
	case p.output == nil:
		return nil
	case character == 0:
		return query.NewSQLError(sqlstate.UntranslatableCharacter, "unsupported Unicode escape sequence").WithDetail(`\u0000 cannot be converted to text.`)
	case utf16.IsSurrogate(character):
		if character = utf16.DecodeRune(character, p.cutUnicodeEscape()); character == utf8.RuneError {
			return newSyntaxError("Unicode low surrogate must follow a high surrogate.")
		}
	}
	p.output = utf8.AppendRune(p.output, character)
	return nil
}
