package hrana

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// statementKind says what a statement means for its stream.
type statementKind uint8

const (
	kindInvalid statementKind = iota
	kindRead
	kindWrite
	kindBegin
	kindCommit
	kindRollback
	kindSavepoint
	kindRelease
	kindRollbackTo
	// kindPragma reads or sets an element of streamPragmas.
	kindPragma
)

type classification struct {
	kind statementKind
	// failure explains kindInvalid.
	failure *query.Error
	// isReadOnly marks libSQL's BEGIN TRANSACTION READONLY.
	isReadOnly bool
	// operand is the name of a savepoint, or the value to which a PRAGMA is set.
	operand     string
	pragmaIndex int
}

func (e *exchange) classifyStep(current *step) classification {
	if failure := e.resolveSQL(&current.source); failure != nil {
		return classification{failure: failure}
	}
	text, analysis := current.source.text, current.getAnalysis()
	if analysis.HasManyStatements {
		return classification{failure: errManyStatements}
	}
	if analysis.MayControlSession {
		text, _ = syntax.CutStatement(text)
	}
	return classifyStatement(text, analysis)
}

// classifyStatement takes one statement with its analysis. One that may control the session has no semicolon.
func classifyStatement(text string, analysis query.Analysis) classification {
	ordinary := classification{kind: kindRead}
	if analysis.MayWrite {
		ordinary.kind = kindWrite
	}
	if !analysis.MayControlSession {
		return ordinary
	}
	parser := controlParser{scanner: syntax.NewScanner(text)}
	parser.consumeToken()
	var parsed classification
	switch {
	case parser.acceptToken("BEGIN"):
		parsed = parser.parseBegin()
	case parser.acceptToken("COMMIT", "END"):
		parser.acceptToken("TRANSACTION")
		parsed.kind = kindCommit
	case parser.acceptToken("ROLLBACK"):
		parser.acceptToken("TRANSACTION")
		parsed.kind = kindRollback
		if parser.acceptToken("TO") {
			parsed = parser.parseSavepoint(kindRollbackTo)
		}
	case parser.acceptToken("RELEASE"):
		parsed = parser.parseSavepoint(kindRelease)
	case parser.token.Is("SAVEPOINT"):
		parsed = parser.parseSavepoint(kindSavepoint)
	case parser.acceptToken("PRAGMA") && parser.parsePragma(&parsed):
	default:
		return ordinary
	}
	if parser.token.Kind != syntax.KindEnd || parsed.kind == kindInvalid {
		return classification{failure: newSQLError(`near "` + parser.token.Text + `": syntax error`)}
	}
	return parsed
}

// controlParser parses the statements that act on the stream.
type controlParser struct {
	scanner syntax.Scanner
	token   syntax.Token // The next token.
}

func (p *controlParser) consumeToken() syntax.Token {
	consumed := p.token
	p.token = p.scanner.Next()
	return consumed
}

func (p *controlParser) acceptToken(keywordsOrSymbols ...string) bool {
	isMatch := p.token.IsAny(keywordsOrSymbols...)
	if isMatch {
		p.consumeToken()
	}
	return isMatch
}

// parseBegin ignores the locking mode, because a transaction takes no lock on the database.
func (p *controlParser) parseBegin() classification {
	isReadOnly := !p.acceptToken("DEFERRED", "IMMEDIATE", "EXCLUSIVE") && p.acceptToken("READONLY")
	p.acceptToken("TRANSACTION")
	return classification{kind: kindBegin, isReadOnly: isReadOnly || p.acceptToken("READONLY")}
}

func (p *controlParser) parseSavepoint(kind statementKind) classification {
	p.acceptToken("SAVEPOINT")
	if !p.token.IsName() && p.token.Kind != syntax.KindString {
		return classification{}
	}
	return classification{kind: kind, operand: p.consumeToken().Unquote()}
}

// parsePragma reports whether the PRAGMA is an element of streamPragmas.
func (p *controlParser) parsePragma(parsed *classification) bool {
	name := p.consumeToken()
	if p.acceptToken(".") {
		name = p.consumeToken()
	}
	*parsed = classification{kind: kindPragma, pragmaIndex: findStreamPragma(name.Unquote())}
	if hasParenthesis := p.acceptToken("("); hasParenthesis || p.acceptToken("=") {
		if p.acceptToken("-") {
			parsed.operand = "-"
		} else {
			p.acceptToken("+")
		}
		parsed.operand += p.consumeToken().Unquote()
		if parsed.operand == "" || hasParenthesis && !p.acceptToken(")") {
			parsed.kind = kindInvalid
		}
	}
	return parsed.pragmaIndex >= 0
}
