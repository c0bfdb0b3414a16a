package syntax

// parseDataStatement parses SELECT, INSERT, UPDATE or DELETE.
func (p *parser) parseDataStatement() Statement {
	start := p.token.Offset
	with := p.parseWith()
	switch {
	case p.token.IsAny("INSERT", "REPLACE"):
		return p.parseInsert(p.parseWriteTarget(start, with, "INTO"))
	case p.token.Is("UPDATE"):
		return p.parseUpdate(p.parseWriteTarget(start, with, ""))
	case p.token.Is("DELETE"):
		statement := &Delete{Write: p.parseWriteTarget(start, with, "FROM"), Where: p.parseClause("WHERE")}
		statement.Ordering = p.parseWriteEnd(&statement.Write)
		return statement
	default:
		return p.parseSelectBody(start, with)
	}
}

// parseWriteTarget parses the verb, which ends with preposition, and the table.
func (p *parser) parseWriteTarget(start int, with With, preposition string) Write {
	verbStart := p.takeToken().Offset
	if p.acceptToken("OR") {
		p.expectToken("ROLLBACK", "ABORT", "REPLACE", "FAIL", "IGNORE")
	}
	if preposition != "" {
		p.expectToken(preposition)
	}
	write := Write{Span: Span{Start: start}, With: with, Verb: p.getSpanFrom(verbStart), Table: &Source{}}
	tableStart := p.token.Offset
	write.Table.Schema, write.Table.Name = p.parseQualifiedName()
	p.parseAliasAndHint(write.Table, tableStart)
	return write
}

func (p *parser) parseReturning(write *Write) {
	if p.acceptToken("RETURNING") {
		write.Returning = parseList(p, (*parser).parseResultColumn)
	}
	write.End = p.previousEnd
}

func (p *parser) parseWriteEnd(write *Write) Ordering {
	p.parseReturning(write)
	ordering := p.parseOrdering()
	write.End = p.previousEnd
	return ordering
}

func (p *parser) parseInsert(write Write) *Insert {
	statement := &Insert{Write: write, Columns: p.parseOptionalNames()}
	if !p.acceptPair("DEFAULT", "VALUES") {
		statement.Select = p.parseSelect()
	}
	for p.acceptPair("ON", "CONFLICT") {
		statement.Upserts = append(statement.Upserts, p.parseUpsert())
	}
	p.parseReturning(&statement.Write)
	return statement
}

func (p *parser) parseUpsert() (upsert Upsert) {
	if p.token.Is("(") {
		upsert.Target = parseGroup(p, (*parser).parseOrderTerm)
		upsert.TargetWhere = p.parseClause("WHERE")
	}
	p.expectToken("DO")
	if p.expectToken("NOTHING", "UPDATE").Is("UPDATE") {
		upsert.Assignments = p.parseAssignments()
		upsert.Where = p.parseClause("WHERE")
	}
	return upsert
}

func (p *parser) parseAssignments() []Assignment {
	p.expectToken("SET")
	return parseList(p, func(p *parser) Assignment {
		columns := p.parseOptionalNames()
		if columns == nil {
			columns = []Token{p.parseName()}
		}
		p.expectToken("=", "==")
		return Assignment{Columns: columns, Value: p.parseExpression()}
	})
}

func (p *parser) parseUpdate(write Write) *Update {
	statement := &Update{Write: write, Assignments: p.parseAssignments()}
	if p.acceptToken("FROM") {
		statement.From = p.parseSources()
	}
	statement.Where = p.parseClause("WHERE")
	statement.Ordering = p.parseWriteEnd(&statement.Write)
	return statement
}
