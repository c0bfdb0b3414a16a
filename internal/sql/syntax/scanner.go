// Package syntax tokenizes SQL text by SQLite's lexical rules, splits it into statements, and
// classifies and parses them. Every function runs in linear time.
package syntax

import "strings"

// maxOpenParentheses exceeds the depth of SQLite's parser stack (2,500) and maxDepth, so no statement that
// reaches it can run. The Scanner ends there, which bounds the stacks and the time of every pass over its tokens.
const maxOpenParentheses = 4096

const cancellationIntervalBytes = 1 << 16

// Scanner returns the tokens of SQL text. It skips white space and comments and does not allocate.
type Scanner struct {
	text    string
	offset  int
	dialect Dialect
	// isInComment is set if text ends inside a block comment, which SQLite accepts.
	isInComment bool
	// openParenthesisCount counts those since the last semicolon.
	openParenthesisCount int32
	// statementTokenLimit, unless it is 0, is the number of tokens after which scanStatement returns.
	statementTokenLimit int32
	// done, once it is closed, ends the text at the next multiple of cancellationIntervalBytes.
	done <-chan struct{}
}

// NewScanner returns a Scanner at the start of text.
func NewScanner(text string) Scanner { return SQLite.NewScanner(text) }

// NewScanner returns a Scanner with the lexical rules of d at the start of text.
func (d Dialect) NewScanner(text string) Scanner { return Scanner{text: text, dialect: d} }

// Next returns the next token, or a token of KindEnd at the end of the text.
func (s *Scanner) Next() Token {
	start := s.offset
	s.skipSpace()
	rest := s.text[s.offset:]
	var kind Kind
	var length int
	if s.dialect == PostgreSQL {
		kind, length = measurePostgreSQLToken(rest)
	} else {
		kind, length = measureToken(rest)
	}
	if kind == KindSymbol && s.countOpenParentheses(rest[0]) > maxOpenParentheses {
		kind, length = KindUnterminated, len(rest)
	}
	token := Token{Kind: kind, Text: rest[:length], Offset: s.offset}
	s.offset += length
	if s.done != nil && s.offset/cancellationIntervalBytes != start/cancellationIntervalBytes {
		select {
		case <-s.done:
			s.offset = len(s.text)
		default:
		}
	}
	return token
}

// countOpenParentheses returns the number of parentheses that are open after symbol, the next token.
func (s *Scanner) countOpenParentheses(symbol byte) int32 {
	switch symbol {
	case '(':
		s.openParenthesisCount++
	case ')':
		s.openParenthesisCount = max(s.openParenthesisCount-1, 0)
	case ';':
		s.openParenthesisCount = 0
	}
	return s.openParenthesisCount
}

func (s *Scanner) skipSpace() {
	const byteOrderMark = "\xef\xbb\xbf"
	for s.offset < len(s.text) {
		switch rest := s.text[s.offset:]; {
		case isSpace(rest[0]):
			s.offset++
		case strings.HasPrefix(rest, byteOrderMark):
			s.offset += len(byteOrderMark)
		case rest[0] != '-' && rest[0] != '/', s.dialect == PostgreSQL && startsAmbiguousComment(rest):
			return
		case strings.HasPrefix(rest, "--"):
			_, after, _ := strings.Cut(rest, "\n")
			s.offset = len(s.text) - len(after)
		case strings.HasPrefix(rest, "/*"):
			_, after, isClosed := strings.Cut(rest[2:], "*/")
			s.offset, s.isInComment = len(s.text)-len(after), !isClosed
		default:
			return
		}
	}
}

// measureToken returns the kind and byte length of the token at the start of text.
func measureToken(text string) (Kind, int) {
	if text == "" {
		return KindEnd, 0
	}
	switch first, second := text[0], getByte(text, 1); {
	case first|0x20 == 'x' && second == '\'':
		return measureDelimited(text, 2, '\'', KindBlob)
	case isDigit(first), first == '.' && isDigit(second):
		return KindNumber, measureNumber(text)
	case first == '$', first == ':', first == '@', first == '#':
		return measureNamedParameter(text)
	case isIdentifierByte(first):
		return KindWord, skipBytes(text, 1, isIdentifierByte)
	case first == '\'':
		return measureQuoted(text, KindString)
	case first == '"', first == '`':
		return measureQuoted(text, KindQuotedIdentifier)
	case first == '[':
		return measureDelimited(text, 1, ']', KindQuotedIdentifier)
	case first == '?':
		return KindParameter, skipBytes(text, 1, isDigit)
	default:
		return KindSymbol, measureSymbol(text)
	}
}

func measureDelimited(text string, start int, delimiter byte, kind Kind) (Kind, int) {
	index := strings.IndexByte(text[start:], delimiter)
	if index < 0 {
		return KindUnterminated, len(text)
	}
	return kind, start + index + 1
}

// measureQuoted measures a token that text[0] delimits, in which a doubled delimiter is an escape.
func measureQuoted(text string, kind Kind) (Kind, int) {
	for length := 0; ; {
		kind, length = measureDelimited(text, length+1, text[0], kind)
		if getByte(text, length) != text[0] {
			return kind, length
		}
	}
}

func measureNumber(text string) int {
	isDigitOrSeparator := func(character byte) bool { return isDigit(character) || character == '_' }
	length := skipBytes(text, 0, isDigitOrSeparator)
	if getByte(text, length) == '.' {
		length = skipBytes(text, length+1, isDigitOrSeparator)
	}
	sign := getByte(text, length+1)
	if getByte(text, length)|0x20 == 'e' && (sign == '+' || sign == '-') && isDigit(getByte(text, length+2)) {
		length += 2
	}
	return skipBytes(text, length, isIdentifierByte)
}

// measureNamedParameter includes the Tcl suffixes that SQLite accepts: "::name" and "(text)".
func measureNamedParameter(text string) (Kind, int) {
	length := skipBytes(text, 1, isIdentifierByte)
	if length == 1 {
		return KindSymbol, 1
	}
	for strings.HasPrefix(text[length:], "::") {
		length = skipBytes(text, length+2, isIdentifierByte)
	}
	if getByte(text, length) == '(' {
		length = skipBytes(text, length, func(character byte) bool { return character != ')' && !isSpace(character) })
		if getByte(text, length) == ')' {
			length++
		}
	}
	return KindParameter, length
}

func measureSymbol(text string) int {
	if strings.HasPrefix(text, "->>") {
		return 3
	}
	switch text[:min(2, len(text))] {
	case "->", "||", "<=", ">=", "<>", "!=", "==", "<<", ">>":
		return 2
	}
	return 1
}

// getByte returns text[index], or 0 past the end of text.
func getByte(text string, index int) byte {
	if index < len(text) {
		return text[index]
	}
	return 0
}

func skipBytes(text string, index int, isSkipped func(byte) bool) int {
	for index < len(text) && isSkipped(text[index]) {
		index++
	}
	return index
}

func isSpace(character byte) bool { return character == ' ' || '\t' <= character && character <= '\r' }

func isDigit(character byte) bool { return '0' <= character && character <= '9' }

func isIdentifierByte(character byte) bool {
	lower := character | 0x20
	return 'a' <= lower && lower <= 'z' || isDigit(character) || character == '_' || character == '$' || character >= 0x80
}
