package jsonpath

import (
	"regexp"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenSymbol
	tokenWord
	tokenString
	tokenVariable
	tokenInteger
	tokenFraction
)

type token struct {
	kind tokenKind
	text string
}

const (
	blanks     = " \t\n\r\f"
	delimiters = `?%$.[]{}()|&!=<>@#,*:-+/\"` + blanks
)

var (
	numberPattern = regexp.MustCompile(strings.NewReplacer("DIGITS", "[0-9](?:_?[0-9])*", "INTEGER", "(?:0|[1-9](?:_?[0-9])*)").Replace(
		`^(?:0[xX][0-9a-fA-F](?:_?[0-9a-fA-F])*|0[oO][0-7](?:_?[0-7])*|0[bB][01](?:_?[01])*|(?:INTEGER(?:\.(?:DIGITS)?)?|\.DIGITS)(?:[eE][-+]?DIGITS)?)`))
	escapePattern = regexp.MustCompile(`^\\(?:x([0-9a-fA-F]{2})|u([0-9a-fA-F]{4})|u\{([0-9a-fA-F]{1,6})\})`)
)

// scanner reports an error by a panic with a *query.Error, which Parse recovers.
type scanner struct {
	rest    string
	current token
}

func (s *scanner) fail() {
	if s.current.kind == tokenEnd {
		panic(query.NewSQLError(sqlstate.SyntaxError, "syntax error at end of jsonpath input"))
	}
	panic(query.NewSQLError(sqlstate.SyntaxError, `syntax error at or near "%.100s" of jsonpath input`, s.current.text))
}

func (s *scanner) startsWord(offset int) bool {
	return offset < len(s.rest) && strings.IndexByte(delimiters, s.rest[offset]) < 0
}

func (s *scanner) skipBlanks() {
	for s.rest = strings.TrimLeft(s.rest, blanks); strings.HasPrefix(s.rest, "/*"); s.rest = strings.TrimLeft(s.rest, blanks) {
		var isClosed bool
		if _, s.rest, isClosed = strings.Cut(s.rest[2:], "*/"); !isClosed {
			panic(query.NewSQLError(sqlstate.SyntaxError, "unexpected end of comment at end of jsonpath input"))
		}
	}
}

// advance returns the current token, and reads the next.
func (s *scanner) advance() (previous token) {
	previous = s.current
	s.skipBlanks()
	switch number := numberPattern.FindString(s.rest); {
	case s.rest == "":
		s.current = token{}
	case number != "":
		s.current = token{tokenInteger, number}
		if !strings.ContainsAny(number, "xX") && strings.ContainsAny(number, ".eE") {
			s.current.kind = tokenFraction
		}
		if s.rest = s.rest[len(number):]; s.startsWord(0) {
			s.fail()
		}
	case strings.HasPrefix(s.rest, `$"`):
		s.rest = s.rest[2:]
		s.current = token{tokenVariable, s.readText(true)}
	case s.rest[0] == '$' && s.startsWord(1):
		length := 1
		for s.startsWord(length) {
			length++
		}
		s.current, s.rest = token{tokenVariable, s.rest[1:length]}, s.rest[length:]
	case s.rest[0] == '"':
		s.rest = s.rest[1:]
		s.current = token{tokenString, s.readText(true)}
	case s.startsWord(0) || s.rest[0] == '\\':
		s.current = token{tokenWord, s.readText(false)}
	default:
		length := 1
		if len(s.rest) > 1 && strings.Contains(" && || ** <= >= == <> != ", " "+s.rest[:2]+" ") {
			length = 2
		}
		s.current, s.rest = token{tokenSymbol, strings.Replace(s.rest[:length], "<>", "!=", 1)}, s.rest[length:]
	}
	return previous
}

// readText reads a word, or a string after its opening quote.
func (s *scanner) readText(isQuoted bool) string {
	var text []byte
	for {
		switch {
		case strings.HasPrefix(s.rest, `\`):
			text = s.appendEscape(text)
		case !isQuoted && !s.startsWord(0):
			return string(text)
		case s.rest == "":
			panic(query.NewSQLError(sqlstate.SyntaxError, "unterminated quoted string at end of jsonpath input"))
		case s.rest[0] == '"':
			s.rest = s.rest[1:]
			return string(text)
		default:
			text, s.rest = append(text, s.rest[0]), s.rest[1:]
		}
	}
}

func (s *scanner) appendEscape(text []byte) []byte {
	const letters, characters = "bfnrtv", "\b\f\n\r\t\v"
	if len(s.rest) < 2 {
		s.fail()
	}
	if character := s.rest[1]; character != 'x' && character != 'u' {
		if index := strings.IndexByte(letters, character); index >= 0 {
			character = characters[index]
		}
		s.rest = s.rest[2:]
		return append(text, character)
	}
	character := s.readCodePoint()
	if utf16.IsSurrogate(character) {
		var low rune
		if strings.HasPrefix(s.rest, `\u`) {
			low = s.readCodePoint()
		}
		if character = utf16.DecodeRune(character, low); character == utf8.RuneError {
			panic(query.NewSQLError(sqlstate.InvalidTextRepresentation, "invalid input syntax for type jsonpath").
				WithDetail("Unicode low surrogate must follow a high surrogate."))
		}
	}
	switch {
	case character == 0:
		panic(query.NewSQLError(sqlstate.UntranslatableCharacter, "unsupported Unicode escape sequence").WithDetail(`\u0000 cannot be converted to text.`))
	case character > utf8.MaxRune:
		panic(query.NewSQLError(sqlstate.SyntaxError, "invalid Unicode code point"))
	}
	return utf8.AppendRune(text, character)
}

func (s *scanner) readCodePoint() rune {
	groups := escapePattern.FindStringSubmatch(s.rest)
	if groups == nil {
		panic(query.NewSQLError(sqlstate.SyntaxError, `invalid escape sequence at or near "%.6s" of jsonpath input`, s.rest))
	}
	s.rest = s.rest[len(groups[0]):]
	number, _ := strconv.ParseUint(groups[1]+groups[2]+groups[3], 16, 24)
	return rune(number)
}

// isAt reports whether the current token is a symbol, or a keyword in any case.
func (s *scanner) isAt(text string) bool {
	isKeyword := text[0] >= 'a' && text[0] <= 'z'
	return (s.current.kind == tokenSymbol && !isKeyword || s.current.kind == tokenWord && isKeyword) && len(s.current.text) == len(text) && strings.EqualFold(s.current.text, text)
}

func (s *scanner) accept(text string) bool {
	if !s.isAt(text) {
		return false
	}
	s.advance()
	return true
}

func (s *scanner) expect(text string) {
	if !s.accept(text) {
		s.fail()
	}
}

func (s *scanner) expectKind(kind tokenKind) string {
	if s.current.kind != kind {
		s.fail()
	}
	return s.advance().text
}
