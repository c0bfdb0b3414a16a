// Package scan examines PostgreSQL's SQL without a grammar: it splits scripts, classifies statements, extracts
// literals for the plan cache, and guards the parser against input that would exhaust its stack or time.
//
// It assumes standard_conforming_strings. It reports no syntax errors, which are left to Parse.
package scan

import "strings"

// TokenKind is the lexical class of a token.
type TokenKind uint8

// The kinds of tokens.
const (
	// End follows the last token.
	End TokenKind = iota
	// Word is a keyword or an unquoted name.
	Word
	QuotedName
	Number
	// String is a string constant of any form, with its prefix and continuations.
	String
	// Parameter is $ and a number.
	Parameter
	// Operator includes "::".
	Operator
	// Punctuation is any other character.
	Punctuation
	// Unterminated is a string, name or comment that extends to the end of the text.
	Unterminated
)

// Token is one token of a text.
type Token struct {
	Kind   TokenKind
	Offset int
	Text   string
}

// IsWord reports whether t is the unquoted word, which must be in lower case.
func (t Token) IsWord(word string) bool {
	if t.Kind != Word || len(t.Text) != len(word) {
		return false
	}
	for index := range len(word) {
		if toLower(t.Text[index]) != word[index] {
			return false
		}
	}
	return true
}

// IsPunctuation reports whether t is the given character.
func (t Token) IsPunctuation(character byte) bool {
	return t.Kind == Punctuation && t.Text[0] == character
}

// wordBuffer holds a word in lower case. It is longer than every word that this package looks for.
type wordBuffer [40]byte

// fold returns the lower-case text of a Word that fits, and nothing for any other token.
func (b *wordBuffer) fold(t Token) []byte {
	if t.Kind != Word || len(t.Text) > len(b) {
		return nil
	}
	for index := range len(t.Text) {
		b[index] = toLower(t.Text[index])
	}
	return b[:len(t.Text)]
}

func toLower(character byte) byte {
	if character-'A' < 26 {
		return character + 'a' - 'A'
	}
	return character
}

func isSpace(character byte) bool { return character == ' ' || character-'\t' <= '\r'-'\t' }
func isDigit(character byte) bool { return character-'0' <= 9 }
func isWordStart(character byte) bool {
	return (character|0x20)-'a' < 26 || character == '_' || character >= 0x80
}
func isWordPart(character byte) bool { return isWordStart(character) || isDigit(character) }

// Scanner reads the tokens of a text without allocating. It skips white space and comments.
type Scanner struct {
	text   string
	offset int
}

// NewScanner returns a Scanner at the start of text.
func NewScanner(text string) Scanner { return Scanner{text: text} }

// peek returns the byte at index, or 0 after the end.
func (s *Scanner) peek(index int) byte {
	if index < len(s.text) {
		return s.text[index]
	}
	return 0
}

// Next returns the next token.
func (s *Scanner) Next() Token {
	for s.offset < len(s.text) {
		start := s.offset
		kind, end := End, start+1
		switch character := s.text[start]; {
		case isSpace(character):
		case character == '-' && s.peek(end) == '-':
			end = s.skipLineComment(start)
		case character == '/' && s.peek(end) == '*':
			if end = s.skipBlockComment(start); end < 0 {
				kind = Unterminated
			}
		default:
			kind, end = s.scanToken(start)
		}
		if end < 0 {
			kind, end = Unterminated, len(s.text)
		}
		if s.offset = end; kind != End {
			return Token{Kind: kind, Offset: start, Text: s.text[start:end]}
		}
	}
	return Token{Offset: len(s.text)}
}

// scanToken returns a negative end for an unterminated token.
func (s *Scanner) scanToken(start int) (kind TokenKind, end int) {
	switch character := s.text[start]; {
	case isWordStart(character):
		return s.scanWord(start)
	case isDigit(character), character == '.' && isDigit(s.peek(start+1)):
		return Number, s.skipNumber(start)
	case character == '\'':
		return String, s.skipString(start, false)
	case character == '"':
		return QuotedName, s.skipQuoted(start)
	case character == '$':
		return s.scanDollar(start)
	case character == '.' && s.peek(start+1) == '.':
		return Punctuation, start + 2
	case character == ':' && s.peek(start+1) == ':':
		return Operator, start + 2
	case isOperatorPart(character):
		for end = start + 1; isOperatorPart(s.peek(end)) && !strings.HasPrefix(s.text[end:], "--") && !strings.HasPrefix(s.text[end:], "/*"); {
			end++
		}
		return Operator, end
	}
	return Punctuation, start + 1
}

// isOperatorPart reports whether character can occur in an operator. A run of them is one token here, although
// PostgreSQL splits a trailing sign from some.
func isOperatorPart(character byte) bool {
	switch character {
	case '+', '-', '*', '/', '<', '>', '=', '~', '!', '@', '#', '%', '^', '&', '|', '`', '?':
		return true
	}
	return false
}

func (s *Scanner) scanWord(start int) (TokenKind, int) {
	switch letter, next := toLower(s.text[start]), s.peek(start+1); {
	case next == '\'' && (letter == 'e' || letter == 'b' || letter == 'x' || letter == 'n'):
		return String, s.skipString(start+1, letter == 'e')
	case next == '&' && letter == 'u' && s.peek(start+2) == '\'':
		return String, s.skipString(start+2, false)
	case next == '&' && letter == 'u' && s.peek(start+2) == '"':
		return QuotedName, s.skipQuoted(start + 2)
	}
	end := start + 1
	for end < len(s.text) && (isWordPart(s.text[end]) || s.text[end] == '$') {
		end++
	}
	return Word, end
}

// skipNumber includes letters that follow, which make a radix, an exponent or a syntax error.
func (s *Scanner) skipNumber(start int) int {
	end, hasPoint, isDecimal := start, false, true
	for ; ; end++ {
		switch character := s.peek(end); {
		case isDigit(character), character == '_':
		case character == '.' && isDecimal && !hasPoint && s.peek(end+1) != '.':
			hasPoint = true
		case toLower(character) == 'e' && isDecimal && (s.peek(end+1) == '+' || s.peek(end+1) == '-') && isDigit(s.peek(end+2)):
			end, isDecimal = end+1, false
		case isWordStart(character):
			isDecimal = false
		default:
			return end
		}
	}
}

func (s *Scanner) scanDollar(start int) (TokenKind, int) {
	end := start + 1
	if isDigit(s.peek(end)) {
		for isDigit(s.peek(end)) {
			end++
		}
		return Parameter, end
	}
	for isWordPart(s.peek(end)) {
		end++
	}
	if s.peek(end) != '$' {
		return Punctuation, start + 1
	}
	delimiter := s.text[start : end+1]
	length := strings.Index(s.text[end+1:], delimiter)
	if length < 0 {
		return String, -1
	}
	return String, end + 1 + length + len(delimiter)
}

// skipQuoted returns the end of the text that the quote at start opens. Two quotes stand for one.
func (s *Scanner) skipQuoted(start int) int {
	for end := start + 1; ; end++ {
		length := strings.IndexByte(s.text[end:], s.text[start])
		if length < 0 {
			return -1
		}
		if end += length + 1; s.peek(end) != s.text[start] {
			return end
		}
	}
}

func (s *Scanner) skipEscaped(start int) int {
	for end := start + 1; end < len(s.text); end++ {
		switch character := s.text[end]; {
		case character == '\\', character == '\'' && s.peek(end+1) == '\'':
			end++
		case character == '\'':
			return end + 1
		}
	}
	return -1
}

// skipString includes each further part that follows after a line break.
func (s *Scanner) skipString(start int, hasEscapes bool) (end int) {
	for {
		if hasEscapes {
			end = s.skipEscaped(start)
		} else {
			end = s.skipQuoted(start)
		}
		if end < 0 {
			return end
		}
		hasLineBreak := false
		for start = end; ; {
			if character := s.peek(start); isSpace(character) {
				start, hasLineBreak = start+1, hasLineBreak || character == '\n' || character == '\r'
			} else if character == '-' && s.peek(start+1) == '-' {
				start = s.skipLineComment(start)
			} else {
				break
			}
		}
		if !hasLineBreak || s.peek(start) != '\'' {
			return end
		}
	}
}

func (s *Scanner) skipLineComment(start int) int {
	if length := strings.IndexAny(s.text[start:], "\r\n"); length >= 0 {
		return start + length
	}
	return len(s.text)
}

// skipBlockComment counts nested comments.
func (s *Scanner) skipBlockComment(start int) int {
	depth := 0
	for end := start; end+1 < len(s.text); end++ {
		switch s.text[end : end+2] {
		case "/*":
			depth, end = depth+1, end+1
		case "*/":
			if depth, end = depth-1, end+1; depth == 0 {
				return end + 1
			}
		}
	}
	return -1
}
