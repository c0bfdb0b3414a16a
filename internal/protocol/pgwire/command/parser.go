package command

import (
	"strings"

	"quorate/internal/sql/syntax"
)

// parser is a cursor with one token of lookahead.
type parser struct {
	scanner syntax.Scanner
	token   syntax.Token
	// hasFailed is set once a required token was missing.
	hasFailed bool
	// isPostgres selects the grammar of a PostgreSQL database.
	isPostgres bool
	// baseOffset is the offset in the statement of the text that scanner reads.
	baseOffset int
}

func newParser(statement string, isPostgres bool) parser {
	p := parser{scanner: syntax.PostgreSQL.NewScanner(statement), isPostgres: isPostgres}
	p.takeToken()
	return p
}

func (p *parser) takeToken() syntax.Token {
	token := p.token
	p.token = p.scanner.Next()
	return token
}

// acceptKeyword returns the element of keywords that it has consumed, or "".
func (p *parser) acceptKeyword(keywords ...string) string {
	for _, keyword := range keywords {
		if p.acceptToken(keyword) {
			return keyword
		}
	}
	return ""
}

// acceptToken consumes the next token if it is one of texts.
func (p *parser) acceptToken(texts ...string) bool {
	if !p.token.IsAny(texts...) {
		return false
	}
	p.takeToken()
	return true
}

// acceptSequence consumes all of texts in order, or nothing.
func (p *parser) acceptSequence(texts ...string) bool {
	lookahead := *p
	for _, text := range texts {
		if !lookahead.acceptToken(text) {
			return false
		}
	}
	*p = lookahead
	return true
}

func (p *parser) requireCondition(isMet bool) { p.hasFailed = p.hasFailed || !isMet }

// isComplete reports whether the whole statement was parsed.
func (p *parser) isComplete() bool { return !p.hasFailed && p.token.Kind == syntax.KindEnd }

// parseIdentifier folds an unquoted identifier to lower case, as PostgreSQL does.
func (p *parser) parseIdentifier() string {
	token := p.takeToken()
	p.requireCondition(token.IsName() && token.Unquote() != "")
	if token.Kind == syntax.KindWord {
		return strings.ToLower(token.Text)
	}
	return token.Unquote()
}
