package syntax

import (
	"iter"
	"strings"
)

// Kind is the lexical class of a token.
type Kind uint8

// The token kinds.
const (
	// KindEnd marks the end of the text.
	KindEnd Kind = iota
	// KindWord is a keyword or an unquoted identifier.
	KindWord
	// KindQuotedIdentifier is "name", `name` or [name].
	KindQuotedIdentifier
	// KindString is 'text'.
	KindString
	// KindBlob is x'00ff'.
	KindBlob
	// KindNumber is an integer or real literal without a sign.
	KindNumber
	// KindParameter is ?, ?1, $1, $name, :name or @name.
	KindParameter
	// KindSymbol is an operator, a punctuation mark or a byte that starts no other token.
	KindSymbol
	// KindUnterminated is a quoted token that the text ends in, or the rest of a text that exceeds maxOpenParentheses.
	KindUnterminated
	// KindEscapeString is E'text', in the dialect PostgreSQL.
	KindEscapeString
)

// Token is one token of SQL text.
type Token struct {
	Kind Kind
	// Text is the token as written, with its quotes.
	Text string
	// Offset is the byte index of Text in the scanned text.
	Offset int
}

// Is reports whether t is the given symbol or, ignoring case, the given ASCII keyword.
func (t Token) Is(keywordOrSymbol string) bool {
	// Equal lengths exclude the non-ASCII letters that EqualFold folds to ASCII ones.
	return len(t.Text) == len(keywordOrSymbol) && strings.EqualFold(t.Text, keywordOrSymbol)
}

// IsAny reports whether Is holds for any of the arguments.
func (t Token) IsAny(keywordsOrSymbols ...string) bool {
	for _, candidate := range keywordsOrSymbols {
		if t.Is(candidate) {
			return true
		}
	}
	return false
}

// IsName reports whether t is a word or a quoted identifier.
func (t Token) IsName() bool { return t.Kind == KindWord || t.Kind == KindQuotedIdentifier }

// IsString reports whether t is a string literal.
func (t Token) IsString() bool { return t.Kind == KindString || t.Kind == KindEscapeString }

// EndOffset returns the byte index that follows t in the scanned text.
func (t Token) EndOffset() int { return t.Offset + len(t.Text) }

// Unquote returns the content of a string or quoted identifier, and Text for any other token.
func (t Token) Unquote() string {
	if t.Kind == KindEscapeString {
		return decodeEscapes(t.Text[2 : len(t.Text)-1])
	}
	if t.Kind != KindString && t.Kind != KindQuotedIdentifier {
		return t.Text
	}
	quote, content := t.Text[:1], t.Text[1:len(t.Text)-1]
	if quote == "[" {
		return content
	}
	return strings.ReplaceAll(content, quote+quote, quote)
}

// Tokenize returns all tokens of text, without the token of KindEnd.
func Tokenize(text string) []Token {
	var tokens []Token
	scanner := NewScanner(text)
	for token := scanner.Next(); token.Kind != KindEnd; token = scanner.Next() {
		tokens = append(tokens, token)
	}
	return tokens
}

// ListPlaceholders returns the parameter tokens of text.
func ListPlaceholders(text string) iter.Seq[Token] {
	return func(yield func(Token) bool) {
		scanner := NewScanner(text)
		for token := scanner.Next(); token.Kind != KindEnd; token = scanner.Next() {
			if token.Kind == KindParameter && !yield(token) {
				return
			}
		}
	}
}

// QuoteIdentifier returns name as a quoted identifier.
func QuoteIdentifier(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// QuoteString returns text as a string literal.
func QuoteString(text string) string { return "'" + strings.ReplaceAll(text, "'", "''") + "'" }
