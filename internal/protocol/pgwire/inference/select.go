package inference

import (
	"quorate/internal/sql/syntax"
)

func (p *parser) isAtQuery() bool { return p.isAt("SELECT", "VALUES", "WITH") }

// isAtQueryEnd reports whether the cursor is past the last clause of one SELECT.
func (p *parser) isAtQueryEnd() bool {
	return p.isAtGroupEnd() || p.isAt("UNION", "INTERSECT", "EXCEPT", "RETURNING") || p.isAt("ON") && p.peekAt(1).Is("CONFLICT")
}

func (p *parser) isAtClause() bool {
	return p.isAtQueryEnd() || p.isAt("WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT")
}

// parseStatement returns the result columns of a statement or subquery. If defineRecursion is set,
// it receives the columns of the first SELECT, to which the later ones may refer.
func (p *parser) parseStatement(parent *scope, defineRecursion func([]term)) []term {
	s := &scope{parent: parent}
	if p.acceptToken("EXPLAIN") {
		for p.acceptToken("QUERY", "PLAN", "EXPLAIN") {
		}
		p.parseStatement(s, nil)
		return nil
	}
	if p.acceptToken("WITH") {
		p.parseCommonTables(s)
	}
	if p.isAt("INSERT", "REPLACE", "UPDATE", "DELETE") {
		return p.parseWrite(s)
	}
	fields := p.parseSelect(&scope{parent: s})
	if defineRecursion != nil {
		defineRecursion(fields)
	}
	for p.acceptToken("UNION", "INTERSECT", "EXCEPT") {
		p.acceptToken("ALL")
		p.isCompound = true
		fields = mergeRows(fields, p.parseSelect(&scope{parent: s}))
	}
	return fields
}

func (p *parser) parseCommonTables(s *scope) {
	p.acceptToken("RECURSIVE")
	s.commonTables = map[string]*relation{}
	for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
		name, columnNames := p.parseName(), p.parseNameList()
		for p.acceptToken("AS", "NOT", "MATERIALIZED") {
		}
		defineTable := func(fields []term) { s.commonTables[name] = newRelation(renameFields(fields, columnNames)) }
		p.parseGroup(func() { defineTable(p.parseStatement(s, defineTable)) })
	}
}

func (p *parser) parseSelect(s *scope) (fields []term) {
	if p.acceptToken("VALUES") {
		for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
			fields = mergeRows(fields, p.parseParenthesized(s))
		}
	} else if p.acceptToken("SELECT") {
		p.acceptToken("DISTINCT", "ALL")
		p.parseAfterSources(s, func() { fields = p.parseResultColumns(s) })
		// The remaining clauses may refer to the aliases of result columns.
		s.sources = append(s.sources, source{relation: newRelation(fields)})
		p.parseClauses(s)
	}
	return fields
}

// parseAfterSources parses the FROM clause that follows the list at the cursor, and then calls
// parseList at the start of the list, which refers to those sources.
func (p *parser) parseAfterSources(s *scope, parseList func()) {
	listIndex := p.index
	for !p.isAtClause() {
		if token := p.takeToken(); token.Is("DISTINCT") {
			p.acceptToken("FROM") // IS DISTINCT FROM
		} else if token.Is("FROM") {
			p.parseSources(s)
		}
	}
	endIndex := p.index
	p.index = listIndex
	parseList()
	p.index = max(p.index, endIndex)
}

func (p *parser) parseResultColumns(s *scope) (fields []term) {
	for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
		if p.isAt("*") || p.peekAt(1).Is(".") && p.peekAt(2).Is("*") {
			qualifier, _ := p.parseQualifiedName()
			fields = p.expandStar(fields, s, qualifier)
			continue
		}
		field := p.parseExpression(s)
		field.name = p.parseAlias(field.name)
		fields = append(fields, field)
	}
	return fields
}

func (p *parser) parseAlias(defaultName string) string {
	isKeyword := p.isAtClause() ||
		p.isAt("FROM", "ON", "USING", "JOIN", "NATURAL", "LEFT", "RIGHT", "FULL", "INNER", "CROSS", "INDEXED", "NOT")
	if token := p.peekAt(0); p.acceptToken("AS") || !isKeyword && (token.IsName() || token.Kind == syntax.KindString) {
		return p.parseName()
	}
	return defaultName
}

func (p *parser) parseSources(s *scope) {
	p.parseSource(s)
	for isNatural := false; !p.isAtClause(); {
		switch token := p.takeToken(); {
		case token.Is("NATURAL"):
			isNatural = true
		case token.IsAny(",", "JOIN"):
			p.parseSource(s)
			if isNatural {
				setJoinColumns(s, p.findSharedColumns(s))
			}
			isNatural = false
		case token.Is("USING"):
			setJoinColumns(s, p.parseNameList())
		case token.Is("ON"):
			unifyTerms(p.parseExpression(s), boolTerm)
		}
	}
}

// findSharedColumns returns the columns that the last source of s shares with the earlier ones.
func (p *parser) findSharedColumns(s *scope) (names []string) {
	earlier := &scope{sources: s.sources[:len(s.sources)-1]}
	for _, field := range s.sources[len(s.sources)-1].fields {
		if _, found := p.findLocalColumn(earlier, "", field.name); found {
			names = append(names, field.name)
		}
		if p.err != nil {
			break
		}
	}
	return names
}

func setJoinColumns(s *scope, names []string) {
	joinColumns := make(map[string]bool, len(names))
	for _, name := range names {
		joinColumns[name] = true
	}
	s.sources[len(s.sources)-1].joinColumns = joinColumns
}

// parseSource appends at least one source to s.
func (p *parser) parseSource(s *scope) {
	database, name, columns := "", "", &relation{}
	if p.isAt("(") {
		p.parseGroup(func() {
			if p.isAtQuery() {
				columns = newRelation(p.parseStatement(s.parent, nil))
			} else {
				p.parseSources(s)
			}
		})
	} else if database, name = p.parseQualifiedName(); !p.isAt("(") {
		columns = p.resolveRelation(s, database, name)
	} else {
		p.parseCall(s, name)
		columns = newRelation(tableFunctionFields[name])
	}
	s.sources = append(s.sources, source{relation: columns, alias: p.parseAlias(name)})
}

// parseClauses parses from WHERE to LIMIT.
func (p *parser) parseClauses(s *scope) {
	for !p.isAtQueryEnd() {
		switch token := p.takeToken(); {
		case token.IsAny("WHERE", "HAVING"):
			unifyTerms(p.parseExpression(s), boolTerm)
		case token.IsAny("LIMIT", "OFFSET"):
			for _, count := range p.parseExpressionList(s) {
				unifyTerms(count, integerTerm)
			}
		case token.IsAny("BY", ","):
			p.parseExpressionList(s)
		case token.Is("AS"):
			p.parseWindow(s)
		}
	}
}

// parseWindow parses a parenthesized window definition.
func (p *parser) parseWindow(s *scope) {
	p.parseGroup(func() {
		for !p.isAtGroupEnd() {
			if token := p.takeToken(); token.IsAny("BY", ",") {
				p.parseExpressionList(s)
			} else if token.Kind == syntax.KindParameter {
				unifyTerms(p.getParameter(token), integerTerm) // $1 PRECEDING
			}
		}
	})
}
