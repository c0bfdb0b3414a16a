package syntax

import "strings"

func isSelectKeyword(token Token) bool { return token.IsAny("SELECT", "VALUES", "WITH") }

func (p *parser) isAtSelect() bool { return isSelectKeyword(p.token) }

func (p *parser) parseSubquery() *Select {
	p.expectToken("(")
	query := p.parseSelect()
	p.expectToken(")")
	return query
}

func (p *parser) parseSelect() *Select {
	p.enterLevel()
	defer p.leaveLevel()
	start := p.token.Offset
	return p.parseSelectBody(start, p.parseWith())
}

func (p *parser) parseWith() With {
	if !p.acceptToken("WITH") {
		return With{}
	}
	return With{IsRecursive: p.acceptToken("RECURSIVE"), Tables: parseList(p, (*parser).parseCommonTable)}
}

func (p *parser) parseCommonTable() CommonTable {
	table := CommonTable{Name: p.parseName(), Columns: p.parseOptionalNames()}
	p.expectToken("AS")
	start := p.token.Offset
	p.acceptToken("NOT")
	p.acceptToken("MATERIALIZED")
	table.Hint = p.getSpanFrom(start)
	table.Select = p.parseSubquery()
	return table
}

func (p *parser) parseSelectBody(start int, with With) *Select {
	query := &Select{With: with, Cores: []*Core{p.parseCore()}}
	for p.token.IsAny("UNION", "INTERSECT", "EXCEPT") {
		operator := strings.ToUpper(p.takeToken().Text)
		if p.acceptToken("ALL") {
			operator += " ALL"
		}
		query.Operators = append(query.Operators, operator)
		query.Cores = append(query.Cores, p.parseCore())
	}
	query.Ordering = p.parseOrdering()
	lockStart := p.token.Offset
	if p.isAtLock() {
		for p.token.IsName() && !p.token.IsAny("LIMIT", "OFFSET") || p.token.Is(",") {
			query.LockTokens = append(query.LockTokens, p.takeToken())
		}
	}
	query.Lock = p.getSpanFrom(lockStart)
	if query.Limit == nil && p.token.Is("LIMIT") { // The two clauses may come in either order.
		limits := p.parseOrdering()
		query.Limit, query.Offset = limits.Limit, limits.Offset
	}
	query.Span = p.getSpanFrom(start)
	return query
}

func (p *parser) isAtLock() bool {
	return p.token.Is("FOR") && p.peekToken().IsAny("UPDATE", "SHARE", "NO", "KEY")
}

func (p *parser) parseOrdering() Ordering {
	ordering := Ordering{OrderBy: p.parseOrderBy(), Limit: p.parseClause("LIMIT")}
	if ordering.Limit != nil && p.acceptToken(",") {
		ordering.Offset, ordering.Limit = ordering.Limit, p.parseExpression()
	} else if ordering.Limit != nil {
		ordering.Offset = p.parseClause("OFFSET")
	}
	return ordering
}

func (p *parser) parseOrderBy() []OrderTerm {
	if !p.acceptPair("ORDER", "BY") {
		return nil
	}
	return parseList(p, (*parser).parseOrderTerm)
}

func (p *parser) parseOrderTerm() OrderTerm {
	expression := p.parseExpression()
	start := p.token.Offset
	isDescending := !p.acceptToken("ASC") && p.acceptToken("DESC")
	hasNullOrder := p.acceptToken("NULLS")
	if hasNullOrder {
		p.expectToken("FIRST", "LAST")
	}
	return OrderTerm{Expression: expression, Direction: p.getSpanFrom(start), IsDescending: isDescending, HasNullOrder: hasNullOrder}
}

func (p *parser) parseCore() *Core {
	if p.acceptToken("VALUES") {
		return &Core{Rows: parseList(p, func(p *parser) []*Expression { return parseGroup(p, (*parser).parseExpression) })}
	}
	p.expectToken("SELECT")
	core := &Core{IsDistinct: !p.acceptToken("ALL") && p.acceptToken("DISTINCT")}
	core.Columns = parseList(p, (*parser).parseResultColumn)
	core.ColumnsEnd = p.previousEnd
	if p.acceptToken("FROM") {
		core.From = p.parseSources()
	}
	core.Where = p.parseClause("WHERE")
	if p.acceptPair("GROUP", "BY") {
		core.GroupBy = parseList(p, (*parser).parseExpression)
	}
	core.Having = p.parseClause("HAVING")
	if p.acceptToken("WINDOW") {
		core.Windows = parseList(p, (*parser).parseNamedWindow)
	}
	return core
}

func (p *parser) parseResultColumn() ResultColumn {
	if p.acceptToken("*") {
		return ResultColumn{}
	}
	if lookahead := p.scanner; lookahead.Next().Is(".") && lookahead.Next().Is("*") {
		table := p.parseName()
		p.acceptPair(".", "*")
		return ResultColumn{Table: table}
	}
	return ResultColumn{Expression: p.parseExpression(), Alias: p.parseAlias()}
}

func isJoinKeyword(token Token) bool {
	return token.IsAny("NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS")
}

func (p *parser) parseAlias() Token {
	if p.acceptToken("AS") {
		return p.parseName()
	}
	if p.token.Kind == KindString && p.isPostgreSQL() { // It would hide a literal such as B'101'.
		p.failSyntax()
	}
	if lookahead := p.scanner; !p.isAtName() || isJoinKeyword(p.token) || p.token.Is("INDEXED") || p.isAtLock() ||
		p.token.Is("WINDOW") && lookahead.Next().IsName() && lookahead.Next().Is("AS") {
		return Token{}
	}
	return p.takeToken()
}

func (p *parser) parseSources() []*Source {
	p.enterLevel()
	defer p.leaveLevel()
	sources := []*Source{p.parseSource()}
	for p.token.IsAny(",", "JOIN") || isJoinKeyword(p.token) {
		operator := ""
		for count := 0; count < 3 && isJoinKeyword(p.token); count++ {
			operator += p.takeToken().Text + " "
		}
		operator += p.expectToken(",", "JOIN").Text
		source := p.parseSource()
		source.Operator = strings.ToUpper(operator)
		if p.acceptToken("USING") {
			source.Using = parseGroup(p, (*parser).parseName)
		} else if !p.peekToken().Is("CONFLICT") {
			source.On = p.parseClause("ON")
		}
		sources = append(sources, source)
	}
	return sources
}

func (p *parser) parseSource() *Source {
	source, start := &Source{}, p.token.Offset
	switch {
	case p.token.Is("(") && isSelectKeyword(p.peekToken()):
		source.Select = p.parseSubquery()
	case p.acceptToken("("):
		source.Nested = p.parseSources()
		p.expectToken(")")
	default:
		p.parseTableCall(source)
	}
	p.parseAliasAndHint(source, start)
	return source
}

func (p *parser) parseTableCall(source *Source) {
	source.Schema, source.Name = p.parseQualifiedName()
	if p.observeSource != nil {
		p.observeSource(source.Name)
	}
	if !p.token.Is("(") {
		return
	}
	source.IsCall = true
	if !p.acceptPair("(", ")") {
		source.Arguments = parseGroup(p, (*parser).parseExpression)
	}
}

func (p *parser) parseAliasAndHint(source *Source, start int) {
	source.Alias = p.parseAlias()
	hintStart := p.token.Offset
	if !p.acceptPair("NOT", "INDEXED") && p.acceptPair("INDEXED", "BY") {
		p.parseName()
	}
	source.IndexHint, source.Span = p.getSpanFrom(hintStart), p.getSpanFrom(start)
}
