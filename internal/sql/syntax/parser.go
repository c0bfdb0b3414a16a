package syntax

import (
	"strings"

	"quorate/internal/sql/sqlstate"
)

// Limits of Parse.
const (
	maxTokenCount = 1 << 22
	// maxDepth is SQLite's limit on the depth of an expression.
	maxDepth = 1000
)

// Parse returns the tree of one statement as CutStatement returns it. It accepts all that SQLite
// accepts and a little more, which SQLite then refuses. The error is a *sqlstate.Error.
func (d Dialect) Parse(statement string) (Statement, error) {
	p := parser{scanner: d.NewScanner(statement)}
	return p.parseInput()
}

// ListSources returns the names of the tables, views, common tables and table functions that statement
// reads through FROM, JOIN or IN, at any depth. The target of a write is not a source.
func (d Dialect) ListSources(statement string) ([]string, error) {
	var names []string
	p := parser{scanner: d.NewScanner(statement), observeSource: func(name Token) { names = append(names, name.Unquote()) }}
	_, err := p.parseInput()
	return names, err
}

func (p *parser) parseInput() (_ Statement, err error) {
	defer sqlstate.RecoverError(&err)
	p.takeToken()
	parsed := p.parseStatement()
	if p.token.Kind != KindEnd {
		p.failSyntax()
	}
	return parsed, nil
}

// parser is a recursive descent parser. Its methods report an error by panicking with a *sqlstate.Error.
type parser struct {
	scanner Scanner
	token   Token
	// previousEnd is the offset that follows the last consumed token.
	previousEnd       int
	depth, tokenCount int
	// observeSource, unless it is nil, receives the name of each Source that is read.
	observeSource     func(name Token)
	foreignKeyActions []ForeignKeyAction
	hasAutoincrement  bool
	// isLastReferenceDeferred is set if the latest foreign key is INITIALLY DEFERRED.
	isLastReferenceDeferred bool
}

func (p *parser) isPostgreSQL() bool { return p.scanner.dialect == PostgreSQL }

func (p *parser) failSyntax() {
	if p.token.Kind == KindEnd {
		panic(sqlstate.NewError(sqlstate.SyntaxError, "syntax error at end of input"))
	}
	panic(sqlstate.NewError(sqlstate.SyntaxError, "syntax error at or near %.64q", p.token.Text).WithHint("The SQL dialect is SQLite's."))
}

// ErrTokenLimit is the error for a statement for which ExceedsTokenLimit holds.
var ErrTokenLimit = sqlstate.NewError(sqlstate.StatementTooComplex, "the statement exceeds the limit of %d tokens", maxTokenCount)

func (p *parser) takeToken() Token {
	token := p.token
	p.token, p.previousEnd = p.scanner.Next(), token.EndOffset()
	p.tokenCount++
	if p.tokenCount > maxTokenCount {
		panic(ErrTokenLimit)
	}
	if p.token.Kind == KindUnterminated && startsAmbiguousComment(p.token.Text) {
		panic(sqlstate.NewError(sqlstate.SyntaxError, "the comment %.64q is nested, is not closed, or ends with CR alone", p.token.Text).
			WithHint("End each comment with */ before the next /*, or with LF."))
	}
	if p.token.Kind == KindQuotedIdentifier && p.isPostgreSQL() && isSubscript(token, p.token) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "arrays and subscripts are not supported: %.64s%.64s", token.Text, p.token.Text).
			WithHint("Use a JSON array: value ->> 0 reads an element, and id IN (SELECT value FROM json_each($1)) tests membership."))
	}
	return token
}

// isSubscript reports whether PostgreSQL reads token as an array subscript or constructor, where
// SQLite would read a name in brackets, usually an alias.
func isSubscript(previous, token Token) bool {
	if token.Text[0] != '[' || previous.Kind == KindWord && isReserved(previous) && !previous.Is("END") {
		return false
	}
	isAdjacent := previous.EndOffset() == token.Offset && (previous.Kind != KindSymbol || previous.Text == ")")
	return isAdjacent || previous.Is("ARRAY") || previous.Kind != KindSymbol && strings.Trim(token.Text, "[]0123456789: ") == ""
}

// peekToken returns the token after the current one.
func (p *parser) peekToken() Token {
	lookahead := p.scanner
	return lookahead.Next()
}

// acceptToken consumes the current token if it is one of texts.
func (p *parser) acceptToken(texts ...string) bool {
	if !p.token.IsAny(texts...) {
		return false
	}
	p.takeToken()
	return true
}

// acceptPair consumes two tokens if they are first and second.
func (p *parser) acceptPair(first, second string) bool {
	return p.token.Is(first) && p.peekToken().Is(second) && p.acceptToken(first) && p.acceptToken(second)
}

func (p *parser) expectToken(texts ...string) Token {
	if !p.token.IsAny(texts...) {
		p.failSyntax()
	}
	return p.takeToken()
}

// getSpanFrom returns the span from start to the last consumed token, or an empty one after that token.
func (p *parser) getSpanFrom(start int) Span { return Span{min(start, p.previousEnd), p.previousEnd} }

// acceptSpan consumes the current token if it is one of texts, and returns its span.
func (p *parser) acceptSpan(texts ...string) Span {
	start := p.token.Offset
	p.acceptToken(texts...)
	return p.getSpanFrom(start)
}

func checkDepth(depth int) {
	if depth > maxDepth {
		panic(sqlstate.NewError(sqlstate.StatementTooComplex, "the statement exceeds the limit of %d levels of nesting", maxDepth))
	}
}

func (p *parser) enterLevel() {
	p.depth++
	checkDepth(p.depth)
}

func (p *parser) leaveLevel() { p.depth-- }

// reservedWords lists, by length, the keywords that SQLite never takes for a name.
var reservedWords = func() (words [len("AUTOINCREMENT") + 1][]string) {
	for word := range strings.FieldsSeq(`ADD ALL ALTER AND AS AUTOINCREMENT BETWEEN CASE CHECK COLLATE COMMIT CONSTRAINT
		CREATE DEFAULT DEFERRABLE DELETE DISTINCT DROP ELSE ESCAPE EXCEPT EXISTS FOREIGN FROM GROUP HAVING IN INDEX INSERT
		INTERSECT INTO IS ISNULL JOIN LIMIT NOT NOTHING NOTNULL NULL ON OR ORDER PRIMARY REFERENCES RETURNING SELECT SET
		TABLE THEN TO TRANSACTION UNION UNIQUE UPDATE USING VALUES WHEN WHERE`) {
		words[len(word)] = append(words[len(word)], word)
	}
	return words
}()

func isReserved(token Token) bool {
	if len(token.Text) >= len(reservedWords) {
		return false
	}
	for _, word := range reservedWords[len(token.Text)] {
		if word[0] == token.Text[0]&^0x20 && token.Is(word) {
			return true
		}
	}
	return false
}

// isAtName includes a string, which SQLite accepts wherever only a name can stand.
func (p *parser) isAtName() bool {
	return p.token.Kind == KindWord && !isReserved(p.token) || p.token.Kind == KindQuotedIdentifier || p.token.Kind == KindString
}

func (p *parser) parseName() Token {
	if !p.isAtName() {
		p.failSyntax()
	}
	return p.takeToken()
}

func (p *parser) parseQualifiedName() (schema, name Token) {
	name = p.parseName()
	if p.acceptToken(".") {
		return name, p.parseName()
	}
	return Token{}, name
}

func parseList[T any](p *parser, parseElement func(*parser) T) []T {
	elements := append(make([]T, 0, 2), parseElement(p))
	for p.acceptToken(",") {
		elements = append(elements, parseElement(p))
	}
	return elements
}

// parseGroup parses a list in parentheses.
func parseGroup[T any](p *parser, parseElement func(*parser) T) []T {
	p.expectToken("(")
	elements := parseList(p, parseElement)
	p.expectToken(")")
	return elements
}

func (p *parser) parseOptionalNames() []Token {
	if !p.token.Is("(") {
		return nil
	}
	return parseGroup(p, (*parser).parseName)
}

// parseClause returns the expression that follows keyword, or nil without keyword.
func (p *parser) parseClause(keyword string) *Expression {
	if !p.acceptToken(keyword) {
		return nil
	}
	return p.parseExpression()
}

func (p *parser) parseStatement() Statement {
	start := p.token.Offset
	switch {
	case p.acceptToken("EXPLAIN"):
		p.acceptPair("QUERY", "PLAN")
		p.enterLevel()
		explain := &Explain{Prefix: p.getSpanFrom(start), Statement: p.parseStatement()}
		explain.Span = p.getSpanFrom(start)
		return explain
	case p.acceptToken("CREATE"):
		return p.parseCreate(start)
	case p.acceptPair("ALTER", "TABLE"):
		return p.parseAlterTable(start)
	case p.acceptToken("DROP"):
		return p.parseDrop(start)
	case p.token.IsAny("ANALYZE", "REINDEX"):
		return p.parseMaintenance(start)
	case p.token.IsAny("PRAGMA", "VACUUM", "ATTACH", "DETACH", "BEGIN", "COMMIT", "END", "ROLLBACK", "SAVEPOINT", "RELEASE"):
		return p.skipStatement(start)
	default:
		return p.parseDataStatement()
	}
}

func (p *parser) skipStatement(start int) *Other {
	for p.token.Kind != KindEnd {
		p.takeToken()
	}
	return &Other{p.getSpanFrom(start)}
}
