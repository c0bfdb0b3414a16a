package syntax

import "strings"

// parseCall parses what follows "name(".
func (p *parser) parseCall(name Token) *Expression {
	e := &Expression{Kind: ExpressionCall, Name: strings.ToLower(name.Unquote()), Call: &Call{}}
	switch {
	case name.Is("CAST"):
		e = &Expression{Kind: ExpressionCast, Operands: []*Expression{p.parseExpression()}}
		p.expectToken("AS")
		e.Name = p.parseTypeName().GetText(p.scanner.text)
	case name.Is("RAISE"):
		e = &Expression{Kind: ExpressionRaise, Token: p.expectToken("IGNORE", "ROLLBACK", "ABORT", "FAIL")}
		if message := p.parseClause(","); message != nil {
			e.Operands = []*Expression{message}
		}
	case name.Is("EXTRACT") && p.isPostgreSQL():
		field := &Expression{Token: Token{Kind: KindString, Text: QuoteString(p.parseName().Unquote())}}
		p.expectToken("FROM")
		e.Operands = []*Expression{field, p.parseExpression()}
	case name.Text == `"time"` && p.isPostgreSQL(): // In quotes it is a cast there.
		p.failSyntax()
	case p.acceptToken("*"):
		e.Call.HasStar = true
	default:
		e.Call.IsDistinct = !p.acceptToken("ALL") && p.acceptToken("DISTINCT")
		if !p.token.IsAny(")", "ORDER") {
			e.Operands = parseList(p, (*parser).parseExpression)
		}
		e.Call.OrderBy = p.parseOrderBy()
	}
	p.expectToken(")")
	if e.Call != nil {
		p.parseCallClauses(e.Call)
	}
	return e
}

func (p *parser) parseCallClauses(call *Call) {
	if p.acceptPair("FILTER", "(") {
		p.expectToken("WHERE")
		call.Filter = p.parseExpression()
		p.expectToken(")")
	}
	if !p.token.Is("OVER") {
		return
	}
	if next := p.peekToken(); next.Is("(") {
		p.takeToken()
		call.Over = p.parseWindow()
	} else if next.IsName() && !isReserved(next) {
		p.takeToken()
		call.Over = &Window{Base: p.takeToken(), IsReference: true}
	}
}

func (p *parser) parseNamedWindow() *Window {
	name := p.parseName()
	p.expectToken("AS")
	window := p.parseWindow()
	window.Name = name
	return window
}

func (p *parser) parseWindow() *Window {
	window := &Window{}
	p.expectToken("(")
	if p.isAtName() && !p.token.IsAny("PARTITION", "ROWS", "RANGE", "GROUPS") {
		window.Base = p.takeToken()
	}
	if p.acceptPair("PARTITION", "BY") {
		window.PartitionBy = parseList(p, (*parser).parseExpression)
	}
	window.OrderBy = p.parseOrderBy()
	start := p.token.Offset
	if p.acceptToken("ROWS", "RANGE", "GROUPS") {
		if p.acceptToken("BETWEEN") {
			p.parseFrameBound(window)
			p.expectToken("AND")
		}
		p.parseFrameBound(window)
		if p.acceptToken("EXCLUDE") && !p.acceptPair("NO", "OTHERS") && !p.acceptPair("CURRENT", "ROW") {
			p.expectToken("GROUP", "TIES")
		}
	}
	window.Frame = p.getSpanFrom(start)
	p.expectToken(")")
	return window
}

func (p *parser) parseFrameBound(window *Window) {
	if p.acceptPair("CURRENT", "ROW") {
		return
	}
	if !p.acceptToken("UNBOUNDED") {
		window.FrameOffsets = append(window.FrameOffsets, p.parseExpression())
	}
	p.expectToken("PRECEDING", "FOLLOWING")
}
