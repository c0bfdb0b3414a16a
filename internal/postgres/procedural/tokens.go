package procedural

import (
	"slices"
	"strings"

	"quorate/internal/postgres/scan"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// tokenReader reads the tokens of a body. Its methods report an error by panicking with a syntaxFailure.
type tokenReader struct {
	text string
	// tokens ends with one of the kind scan.End.
	tokens []scan.Token
	index  int
}

type syntaxFailure struct{ err error }

func failParsing(code sqlstate.Code, format string, arguments ...any) {
	panic(syntaxFailure{query.NewSQLError(code, format, arguments...)})
}

func refuseSyntax(feature string) {
	failParsing(sqlstate.FeatureNotSupported, "%s is not supported in PL/pgSQL", feature)
}

// newTokenReader also recognizes the two operators that SQL's tokens split.
func newTokenReader(text string) *tokenReader {
	r := &tokenReader{text: text}
	for start, scanner := 0, scan.NewScanner(text); ; {
		token := scanner.Next()
		token.Offset += start
		if rest := text[token.Offset:]; strings.HasPrefix(rest, "..") || strings.HasPrefix(rest, ":=") {
			token.Kind, token.Text, start = scan.Operator, rest[:2], token.Offset+2
			scanner = scan.NewScanner(text[start:])
		}
		if r.tokens = append(r.tokens, token); token.Kind == scan.End {
			return r
		}
	}
}

// matchesAt reports whether the token at the given distance is one of the symbols or lower-case words.
func (r *tokenReader) matchesAt(distance int, texts ...string) bool {
	token := r.tokens[min(r.index+distance, len(r.tokens)-1)]
	return slices.ContainsFunc(texts, func(text string) bool {
		return token.IsWord(text) || (token.Kind == scan.Operator || token.Kind == scan.Punctuation) && token.Text == text
	})
}

func (r *tokenReader) peekToken() scan.Token { return r.tokens[r.index] }

// acceptToken skips the next token if it is one of texts.
func (r *tokenReader) acceptToken(texts ...string) bool {
	isMatch := r.matchesAt(0, texts...)
	if isMatch {
		r.index++
	}
	return isMatch
}

func (r *tokenReader) failAtToken() {
	if r.peekToken().Kind == scan.End {
		failParsing(sqlstate.SyntaxError, "syntax error at end of input")
	}
	failParsing(sqlstate.SyntaxError, `syntax error at or near "%.100s"`, r.peekToken().Text)
}

func (r *tokenReader) expectToken(texts ...string) {
	if !r.acceptToken(texts...) {
		r.failAtToken()
	}
}

func (r *tokenReader) isAtName() bool {
	kind := r.peekToken().Kind
	return kind == scan.Word || kind == scan.QuotedName || kind == scan.Parameter
}

func (r *tokenReader) readName() string {
	names, isValid := types.SplitIdentifiers(r.peekToken().Text, '.')
	if !r.isAtName() || !isValid {
		r.failAtToken()
	}
	r.index++
	return names[0]
}

func (r *tokenReader) readTarget() target {
	names := target{r.readName()}
	for r.acceptToken(".") {
		names = append(names, r.readName())
	}
	return names
}

func (r *tokenReader) readTargets() (targets []target) {
	for hasMore := true; hasMore; hasMore = r.acceptToken(",") {
		targets = append(targets, r.readTarget())
	}
	return targets
}

// readTextUntil returns the text before the next of terminators outside of brackets. It may be empty.
func (r *tokenReader) readTextUntil(terminators ...string) string {
	start, end := r.peekToken().Offset, r.peekToken().Offset
	for depth := 0; depth > 0 || !r.matchesAt(0, terminators...); r.index++ {
		token := r.peekToken()
		switch end = token.Offset + len(token.Text); {
		case token.Kind == scan.End || token.Kind == scan.Unterminated || token.IsPunctuation(';'):
			r.failAtToken()
		case r.matchesAt(0, "(", "["):
			depth++
		case r.matchesAt(0, ")", "]"):
			depth--
		}
	}
	return r.text[start:end]
}

// newFragment checks the syntax of sql.
func newFragment(sql string) *fragment {
	if _, err := scan.Parse(sql); err != nil {
		unpositioned := *query.ConvertError(err)
		unpositioned.Position = 0
		panic(syntaxFailure{&unpositioned})
	}
	return &fragment{sql}
}

func (r *tokenReader) readExpression(terminators ...string) *fragment {
	text := r.readTextUntil(terminators...)
	if text == "" {
		r.failAtToken()
	}
	return newFragment("SELECT " + text)
}
