package inference

// parseWrite parses INSERT, REPLACE, UPDATE or DELETE and returns the columns of RETURNING.
func (p *parser) parseWrite(parent *scope) []term {
	verb := p.takeToken()
	if p.acceptToken("OR") {
		p.takeToken()
	}
	p.acceptToken("INTO", "FROM")
	_, table := p.parseQualifiedName()
	target := source{relation: p.resolveRelation(nil, "", table), alias: table}
	if p.acceptToken("AS") {
		target.alias = p.parseName()
	}
	s := &scope{parent: parent, sources: []source{target}}
	switch {
	case verb.Is("UPDATE"):
		p.parseAfterSources(s, func() { p.parseAssignments(s, target.relation) })
	case verb.IsAny("INSERT", "REPLACE"):
		p.parseInsertedRows(parent, table, target.relation)
		s.sources = append(s.sources, source{relation: target.relation, alias: "excluded"})
		p.parseUpserts(s, target.relation)
	}
	p.parseClauses(s)
	if !p.acceptToken("RETURNING") {
		return nil
	}
	return p.parseResultColumns(&scope{parent: parent, sources: []source{{relation: target.relation, alias: table}}})
}

func (p *parser) parseInsertedRows(s *scope, table string, target *relation) {
	columns := selectFields(target, p.parseNameList())
	assignRow := func(row []term) {
		if columns == nil {
			columns = p.getDefaultColumns(table, target, len(row))
		}
		unifyAssignment(term{elements: columns}, term{elements: row})
	}
	if p.acceptToken("VALUES") {
		for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
			assignRow(p.parseParenthesized(s))
		}
	} else if p.isAtQuery() {
		assignRow(p.parseStatement(s, nil))
	}
}

// getDefaultColumns returns the columns that an INSERT without a column list fills, never nil.
func (p *parser) getDefaultColumns(table string, target *relation, valueCount int) []term {
	columns := target.fields
	if valueCount < len(columns) {
		// Unlike SELECT *, table_info omits generated columns.
		names, err := p.schema.QueryStrings("SELECT name FROM pragma_table_info($1)", table)
		p.setError(err)
		columns = selectFields(target, names)
	}
	return append([]term{}, columns...)
}

func selectFields(target *relation, names []string) (fields []term) {
	for _, name := range names {
		field, _ := target.findField(foldName(name))
		fields = append(fields, field)
	}
	return fields
}

func (p *parser) parseUpserts(s *scope, target *relation) {
	for !p.isAtGroupEnd() && !p.isAt("RETURNING") {
		if token := p.takeToken(); token.Is("WHERE") {
			unifyTerms(p.parseExpression(s), boolTerm)
		} else if token.Is("UPDATE") {
			p.parseAssignments(s, target)
		}
	}
}

// parseAssignments parses the next SET clause.
func (p *parser) parseAssignments(s *scope, target *relation) {
	for !p.isAtClause() && !p.acceptToken("SET") {
		p.takeToken()
	}
	for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
		names := p.parseNameList()
		if names == nil {
			names = []string{p.parseName()}
		}
		p.acceptToken("=")
		unifyAssignment(newRowTerm(selectFields(target, names)), p.parseExpression(s))
	}
}
