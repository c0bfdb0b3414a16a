package syntax

import "strings"

// The precedence levels of operators, from the loosest. The dialects order comparisons and ||
// differently, so each uses only some of them.
const (
	precedenceNone = iota
	precedenceOr
	precedenceAnd
	precedenceNot
	precedenceIs
	precedenceEquality
	precedenceInequality
	precedenceBitwise
	precedenceSum
	precedenceProduct
	precedenceExtraction
	precedenceCollate
	precedenceSign
	precedenceCast
)

// getPrecedence returns the level of the current token as an infix or postfix operator.
func (p *parser) getPrecedence() int {
	chooseLevel := func(inSQLite, inPostgreSQL int) int {
		if p.isPostgreSQL() {
			return inPostgreSQL
		}
		return inSQLite
	}
	switch p.token.Text {
	case "=", "==", "<>", "!=":
		return precedenceEquality
	case "<", "<=", ">", ">=":
		return chooseLevel(precedenceInequality, precedenceEquality)
	case "&", "|", "<<", ">>":
		return precedenceBitwise
	case "+", "-":
		return precedenceSum
	case "*", "/", "%":
		return precedenceProduct
	case "||":
		return chooseLevel(precedenceExtraction, precedenceBitwise)
	case "->", "->>":
		return precedenceExtraction
	case "::":
		return precedenceCast
	}
	switch token := p.token; {
	case token.Kind != KindWord:
		return precedenceNone
	case token.Is("AND"):
		return precedenceAnd
	case token.Is("OR"):
		return precedenceOr
	case token.IsAny("IS", "ISNULL", "NOTNULL"):
		return chooseLevel(precedenceEquality, precedenceIs)
	case isPredicate(token), token.Is("NOT") && (isPredicate(p.peekToken()) || p.peekToken().Is("NULL")):
		return chooseLevel(precedenceEquality, precedenceInequality)
	case p.isPostgreSQL() && (token.Is("ILIKE") || token.Is("NOT") && p.peekToken().Is("ILIKE")):
		return precedenceInequality
	case token.Is("COLLATE"):
		return precedenceCollate
	default:
		return precedenceNone
	}
}

func isPredicate(token Token) bool {
	return token.IsAny("IN", "BETWEEN", "LIKE", "GLOB", "REGEXP", "MATCH")
}

// finishExpression sets the span of e and limits the depth of recursion over the tree.
func (p *parser) finishExpression(start int, e *Expression) *Expression {
	e.Span = p.getSpanFrom(start)
	for _, operand := range e.Operands {
		if operand != nil {
			e.height = max(e.height, operand.height+1)
		}
	}
	checkDepth(int(e.height))
	return e
}

func (p *parser) parseExpression() *Expression { return p.parseOperators(precedenceNone) }

// parseOperators parses an operand and the operators that bind more tightly than minimum.
func (p *parser) parseOperators(minimum int) *Expression {
	p.enterLevel()
	start := p.token.Offset
	left := p.finishExpression(start, p.parseOperand())
	for precedence := p.getPrecedence(); precedence > minimum; precedence = p.getPrecedence() {
		left = p.finishExpression(start, p.parseOperator(left, precedence))
	}
	p.leaveLevel()
	return left
}

func (p *parser) parseOperator(left *Expression, precedence int) *Expression {
	e := &Expression{Kind: ExpressionBinary, IsNegated: p.acceptToken("NOT"), Operands: append(make([]*Expression, 0, 2), left)}
	e.Name = strings.ToUpper(p.takeToken().Text)
	switch e.Name {
	case "::":
		e.Kind, e.Name = ExpressionCast, p.parseShortTypeName()
		return e
	case "COLLATE":
		e.Kind, e.Token = ExpressionCollate, p.parseName()
		return e
	case "ISNULL", "NOTNULL", "NULL":
		e.IsNegated, e.Name = e.Name != "ISNULL", "IS"
		e.Operands = append(e.Operands, &Expression{Token: Token{Kind: KindWord, Text: "NULL"}})
		return e
	case "IN":
		e.Kind = ExpressionIn
		p.parseMembers(e)
		return e
	case "IS":
		hasNot := p.acceptToken("NOT")
		if p.isPostgreSQL() && p.token.IsAny("NULL", "TRUE", "FALSE") { // These are postfix operators there.
			precedence = precedenceCast
		}
		e.IsNegated = hasNot != p.acceptPair("DISTINCT", "FROM")
	case "BETWEEN":
		e.Kind, e.Operands = ExpressionBetween, append(e.Operands, p.parseOperators(precedenceAnd))
		p.expectToken("AND")
	case "LIKE", "ILIKE", "GLOB", "REGEXP", "MATCH":
		e.Kind = ExpressionMatch
	case "==":
		e.Name = "="
	case "!=":
		e.Name = "<>"
	}
	e.Operands = append(e.Operands, p.parseOperators(precedence))
	if e.Kind == ExpressionMatch && p.acceptToken("ESCAPE") {
		e.Operands = append(e.Operands, p.parseOperators(precedence))
	}
	if p.isPostgreSQL() && (e.Name == "||" || e.Name == "-") {
		return p.moveExtractionsOutward(e)
	}
	return e
}

// moveExtractionsOutward turns a || (b -> c) into (a || b) -> c, and a - ('key' -> c) into
// (a - 'key') -> c, as PostgreSQL reads them. In arithmetic, -> keeps SQLite's higher precedence.
func (p *parser) moveExtractionsOutward(e *Expression) *Expression {
	isExtraction := func(e *Expression) bool { return e.Kind == ExpressionBinary && strings.HasPrefix(e.Name, "->") }
	outermost := e.Operands[1]
	if !isExtraction(outermost) {
		return e
	}
	innermost := outermost
	for isExtraction(innermost.Operands[0]) {
		innermost = innermost.Operands[0]
	}
	if e.Name == "-" && innermost.Operands[0].Kind != ExpressionLiteral {
		return e
	}
	outermost.height += e.Operands[0].height + 1
	e.Span = Span{e.Operands[0].Start, innermost.Operands[0].End}
	e.Operands[1], innermost.Operands[0] = innermost.Operands[0], e
	return outermost
}

// parseMembers parses what follows IN. A table name becomes a query of that table.
func (p *parser) parseMembers(e *Expression) {
	if !p.acceptToken("(") {
		source := &Source{}
		p.parseTableCall(source)
		e.Select = &Select{Cores: []*Core{{Columns: []ResultColumn{{}}, From: []*Source{source}}}}
		return
	}
	if p.isAtSelect() {
		e.Select = p.parseSelect()
	} else if !p.token.Is(")") {
		e.Operands = append(e.Operands, parseList(p, (*parser).parseExpression)...)
	}
	p.expectToken(")")
	if len(e.Operands) == 2 { // Further parentheses do not make a lone subquery a scalar.
		member := e.Operands[1]
		for member.Kind == ExpressionRow && len(member.Operands) == 1 {
			member = member.Operands[0]
		}
		if member.Kind == ExpressionSubquery {
			e.Operands, e.Select = e.Operands[:1], member.Select
		}
	}
}

func (p *parser) parseOperand() *Expression {
	switch token := p.token; {
	case token.Kind == KindParameter:
		return &Expression{Kind: ExpressionParameter, Token: p.takeToken()}
	case token.Kind == KindNumber, token.Kind == KindBlob, token.Kind == KindEscapeString, token.Kind == KindString && !p.peekToken().Is("."),
		token.IsAny("NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"):
		return &Expression{Token: p.takeToken()}
	case token.Is("~") && p.isPostgreSQL():
		return p.parseUnary(precedenceBitwise)
	case token.IsAny("-", "+", "~"):
		return p.parseUnary(precedenceSign)
	case token.Is("NOT"):
		return p.parseUnary(precedenceNot)
	case token.Is("(") && isSelectKeyword(p.peekToken()):
		return &Expression{Kind: ExpressionSubquery, Select: p.parseSubquery()}
	case token.Is("("):
		return &Expression{Kind: ExpressionRow, Operands: parseGroup(p, (*parser).parseExpression)}
	case p.acceptToken("EXISTS"):
		return &Expression{Kind: ExpressionExists, Select: p.parseSubquery()}
	case p.acceptToken("CASE"):
		return p.parseCase()
	default:
		return p.parseNamedOperand(p.parseName())
	}
}

func (p *parser) parseUnary(precedence int) *Expression {
	name := strings.ToUpper(p.takeToken().Text)
	return &Expression{Kind: ExpressionUnary, Name: name, Operands: []*Expression{p.parseOperators(precedence)}}
}

func (p *parser) parseNamedOperand(name Token) *Expression {
	if p.acceptToken("(") {
		return p.parseCall(name)
	}
	if p.token.Kind == KindString && p.isPostgreSQL() && name.IsAny("DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "INTERVAL", "UUID", "JSON",
		"JSONB", "NUMERIC", "DECIMAL", "BOOLEAN", "BOOL", "BYTEA", "TEXT", "INT", "INTEGER", "BIGINT") ||
		name.Is("TIMESTAMP") && p.token.IsAny("WITH", "WITHOUT") && p.isPostgreSQL() {
		return p.parseTypedLiteral(name)
	}
	e := &Expression{Kind: ExpressionColumn, Token: name}
	for count := 0; count < 2 && p.acceptToken("."); count++ {
		e.Name, e.Token = e.Token.Unquote(), p.parseName()
	}
	return e
}

// parseTypedLiteral parses the rest of a form such as DATE '2026-03-01' as a cast.
func (p *parser) parseTypedLiteral(name Token) *Expression {
	p.skipTimeZone()
	e := &Expression{Kind: ExpressionCast, Name: p.getSpanFrom(name.Offset).GetText(p.scanner.text)}
	e.Operands = []*Expression{p.parseOperators(precedenceCast)}
	p.refuseIntervalField()
	return e
}

// refuseIntervalField keeps the DAY of INTERVAL '1' DAY from passing for an alias.
func (p *parser) refuseIntervalField() {
	if p.token.IsAny("YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND") {
		p.failSyntax()
	}
}

func (p *parser) parseCase() *Expression {
	e := &Expression{Kind: ExpressionCase, Operands: []*Expression{nil}}
	if !p.token.Is("WHEN") {
		e.Operands[0] = p.parseExpression()
	}
	for hasBranch := true; hasBranch; hasBranch = p.token.Is("WHEN") {
		p.expectToken("WHEN")
		e.Operands = append(e.Operands, p.parseExpression())
		p.expectToken("THEN")
		e.Operands = append(e.Operands, p.parseExpression())
	}
	e.Operands = append(e.Operands, p.parseClause("ELSE"))
	p.expectToken("END")
	return e
}

// parseTypeName parses any number of names and optional modifiers, as SQLite does.
func (p *parser) parseTypeName() Span {
	start := p.token.Offset
	for p.isAtName() && (!p.token.Is("GENERATED") || !p.peekToken().IsAny("ALWAYS", "BY")) {
		p.takeToken()
	}
	if p.token.Offset > start {
		p.skipTypeModifiers()
	}
	return p.getSpanFrom(start)
}

// parseShortTypeName parses the type after ::, which an alias may follow.
func (p *parser) parseShortTypeName() string {
	name := p.parseName()
	if name.IsAny("DOUBLE", "CHARACTER", "CHAR", "NCHAR") {
		p.acceptToken("PRECISION", "VARYING")
	} else if name.Is("INTERVAL") {
		p.refuseIntervalField()
	}
	p.skipTypeModifiers()
	return p.getSpanFrom(name.Offset).GetText(p.scanner.text)
}

func (p *parser) skipTypeModifiers() {
	if p.token.Is("(") {
		parseGroup(p, (*parser).parseExpression)
	}
	p.skipTimeZone()
}

func (p *parser) skipTimeZone() {
	if p.acceptPair("WITH", "TIME") || p.acceptPair("WITHOUT", "TIME") {
		p.expectToken("ZONE")
	}
}
