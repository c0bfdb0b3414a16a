package syntax

import (
	"strings"

	"quorate/internal/sql/sqlstate"
)

// maxColumnCount is SQLite's limit on the columns of a table or index.
const maxColumnCount = 2000

func (p *parser) parseCreate(start int) Statement {
	p.acceptToken("TEMP", "TEMPORARY")
	switch {
	case p.acceptToken("TABLE"):
		return p.parseCreateTable(start)
	case p.token.IsAny("UNIQUE", "INDEX"):
		return p.parseCreateIndex(start)
	case p.acceptToken("VIEW"):
		view := &CreateView{}
		view.IfNotExists, view.Name = p.parseCreatedName()
		view.Columns = p.parseOptionalNames()
		p.expectToken("AS")
		view.Select = p.parseSelect()
		view.Span = p.getSpanFrom(start)
		return view
	case p.acceptToken("TRIGGER"):
		return p.parseCreateTrigger(start)
	default:
		return p.parseCreateVirtualTable(start)
	}
}

func (p *parser) parseCreatedName() (ifNotExists bool, name Token) {
	ifNotExists = p.acceptPair("IF", "NOT")
	if ifNotExists {
		p.expectToken("EXISTS")
	}
	_, name = p.parseQualifiedName()
	return ifNotExists, name
}

func (p *parser) parseDrop(start int) *Drop {
	drop := &Drop{Object: p.expectToken("TABLE", "VIEW", "INDEX", "TRIGGER")}
	if drop.Object.Is("INDEX") && p.peekToken().Kind != KindEnd {
		drop.Concurrently = p.acceptSpan("CONCURRENTLY")
	}
	drop.IfExists = p.acceptPair("IF", "EXISTS")
	drop.Schema, drop.Name = p.parseQualifiedName()
	drop.Span = p.getSpanFrom(start)
	return drop
}

func (p *parser) parseCreateIndex(start int) *CreateIndex {
	index := &CreateIndex{IsUnique: p.acceptToken("UNIQUE")}
	p.expectToken("INDEX")
	if p.isPostgreSQL() || !p.peekToken().Is("ON") {
		index.Concurrently = p.acceptSpan("CONCURRENTLY")
	}
	index.IfNotExists, index.Name = p.parseCreatedName()
	p.expectToken("ON")
	index.Table = p.parseName()
	index.Columns = parseGroup(p, (*parser).parseOrderTerm)
	index.Where = p.parseClause("WHERE")
	index.Span = p.getSpanFrom(start)
	return index
}

func (p *parser) parseCreateTrigger(start int) *CreateTrigger {
	trigger := &CreateTrigger{}
	_, trigger.Name = p.parseCreatedName()
	if !p.acceptPair("INSTEAD", "OF") {
		p.acceptToken("BEFORE", "AFTER")
	}
	trigger.Event = p.expectToken("INSERT", "UPDATE", "DELETE")
	if p.acceptToken("OF") {
		trigger.Columns = parseList(p, (*parser).parseName)
	}
	p.expectToken("ON")
	_, trigger.Table = p.parseQualifiedName()
	if p.acceptPair("FOR", "EACH") {
		p.expectToken("ROW")
	}
	trigger.When = p.parseClause("WHEN")
	p.expectToken("BEGIN")
	for len(trigger.Body) == 0 || !p.acceptToken("END") {
		trigger.Body = append(trigger.Body, p.parseDataStatement())
		p.expectToken(";")
	}
	trigger.Span = p.getSpanFrom(start)
	return trigger
}

func (p *parser) parseAlterTable(start int) Statement {
	_, table := p.parseQualifiedName()
	if p.acceptToken("DROP") && !p.token.Is("CONSTRAINT") {
		p.acceptToken("COLUMN")
		column := p.parseName()
		return &DropColumn{Span: p.getSpanFrom(start), Table: table, Column: column}
	}
	if !p.acceptToken("ADD") {
		return p.skipStatement(start)
	}
	statement := &AddColumn{Table: table, Column: &ColumnDefinition{}}
	if p.token.IsAny("CONSTRAINT", "CHECK") {
		p.parseColumnConstraints(statement.Column)
	} else {
		p.acceptToken("COLUMN")
		statement.Column = p.parseColumnDefinition()
	}
	statement.Span = p.getSpanFrom(start)
	return statement
}

func (p *parser) parseCreateTable(start int) *CreateTable {
	table := &CreateTable{}
	table.IfNotExists, table.Name = p.parseCreatedName()
	if p.acceptToken("AS") {
		table.Select = p.parseSelect()
	} else {
		p.parseTableElements(table)
		table.Actions, table.HasAutoincrement = p.foreignKeyActions, p.hasAutoincrement
	}
	table.Span = p.getSpanFrom(start)
	return table
}

func (p *parser) parseTableElements(table *CreateTable) {
	isAtConstraint := func() bool { return p.token.IsAny("CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN") }
	p.expectToken("(")
	for hasNext := true; hasNext; hasNext = p.acceptToken(",") {
		if p.token.Is("LIKE") && p.isPostgreSQL() { // SQLite would take it for a column.
			p.failSyntax()
		}
		if !isAtConstraint() {
			table.Columns = append(table.Columns, p.parseColumnDefinition())
		}
		for isAtConstraint() {
			p.parseTableConstraint(table)
		}
	}
	p.expectToken(")")
	for hasNext := p.token.Kind == KindWord; hasNext; hasNext = p.acceptToken(",") {
		if p.acceptPair("WITHOUT", "ROWID") {
			table.WithoutRowid = true
		} else {
			p.expectToken("STRICT")
			table.IsStrict = true
		}
	}
}

func (p *parser) parseTableConstraint(table *CreateTable) {
	switch keyword := p.takeToken(); {
	case keyword.Is("CONSTRAINT"):
		p.parseName()
	case keyword.Is("CHECK"):
		table.Checks = append(table.Checks, p.parseEnclosedExpression())
	case keyword.Is("UNIQUE"), keyword.Is("PRIMARY") && p.acceptToken("KEY"):
		columns := p.parseKeyColumns(table)
		table.UniqueKeys = append(table.UniqueKeys, columns)
		for _, column := range columns {
			column.IsInUniqueKey, column.IsPrimaryKey = true, column.IsPrimaryKey || keyword.Is("PRIMARY")
		}
	default:
		p.expectToken("KEY")
		columns := p.parseKeyColumns(table)
		for _, column := range columns {
			column.IsInForeignKey = true
		}
		p.expectToken("REFERENCES")
		if isFullMatch := p.parseReference(columns); isFullMatch {
			table.FullMatchKeys = append(table.FullMatchKeys, columns)
		}
		p.acceptDeferrable(true)
	}
	p.skipConflictClause()
}

func (p *parser) parseKeyColumns(table *CreateTable) (columns []*ColumnDefinition) {
	for _, name := range parseGroup(p, (*parser).parseKeyColumn) {
		for _, column := range table.Columns[:min(len(table.Columns), maxColumnCount)] {
			if strings.EqualFold(column.Name.Unquote(), name) {
				columns = append(columns, column)
				break
			}
		}
	}
	return columns
}

func (p *parser) parseKeyColumn() string {
	key := p.parseOrderTerm().Expression
	p.hasAutoincrement = p.acceptToken("AUTOINCREMENT") || p.hasAutoincrement
	for key.Kind == ExpressionCollate || key.Kind == ExpressionRow {
		key = key.Operands[0]
	}
	return key.Token.Unquote()
}

func (p *parser) parseEnclosedExpression() *Expression {
	p.expectToken("(")
	expression := p.parseExpression()
	p.expectToken(")")
	return expression
}

func (p *parser) parseColumnDefinition() *ColumnDefinition {
	column := &ColumnDefinition{Name: p.parseName(), Type: p.parseTypeName()}
	p.parseColumnConstraints(column)
	column.Span = p.getSpanFrom(column.Name.Offset)
	return column
}

func (p *parser) parseColumnConstraints(column *ColumnDefinition) {
	for followsReference := false; ; {
		if p.token.IsAny("PRIMARY", "UNIQUE", "AUTOINCREMENT") {
			column.KeyKeywords, followsReference = append(column.KeyKeywords, strings.ToUpper(p.token.Text)), false
		}
		switch {
		case p.acceptToken("CONSTRAINT"):
			p.parseName()
		case p.acceptToken("COLLATE"):
			column.Collation = p.parseName()
		case p.acceptPair("PRIMARY", "KEY"):
			column.IsPrimaryKey, column.IsDescending = true, !p.acceptToken("ASC") && p.acceptToken("DESC")
		case p.acceptPair("NOT", "NULL"):
			column.IsNotNull = true
		case p.acceptToken("UNIQUE"):
			column.IsInUniqueKey = true
		case p.acceptToken("AUTOINCREMENT"):
			p.hasAutoincrement = true
		case p.acceptToken("NULL"), p.acceptPair("GENERATED", "ALWAYS"), p.acceptDeferrable(followsReference):
		case p.acceptToken("CHECK"):
			column.Checks = append(column.Checks, p.parseEnclosedExpression())
		case p.acceptToken("DEFAULT"):
			p.parseDefault(column)
		case p.acceptToken("REFERENCES"):
			column.IsInForeignKey, followsReference = true, true
			p.parseReference([]*ColumnDefinition{column})
		case p.acceptToken("AS"):
			column.Generated = p.parseEnclosedExpression()
			column.Storage = p.acceptSpan("STORED", "VIRTUAL")
		default:
			return
		}
		p.skipConflictClause()
	}
}

// parseDefault accepts arithmetic without parentheses, but leaves a COLLATE clause to the column.
func (p *parser) parseDefault(column *ColumnDefinition) {
	column.Default = p.parseOperators(precedenceInequality)
	for column.Default.Kind == ExpressionCollate {
		column.Collation, column.Default = column.Default.Token, column.Default.Operands[0]
	}
}

func (p *parser) skipConflictClause() {
	if p.acceptPair("ON", "CONFLICT") {
		p.takeToken()
	}
}

func (p *parser) parseReference(columns []*ColumnDefinition) (isFullMatch bool) {
	parent := p.parseName()
	p.isLastReferenceDeferred = false
	var parentColumns []string
	if p.token.Is("(") {
		parentColumns = parseGroup(p, (*parser).parseKeyColumn)
	}
	for index, column := range columns {
		column.References = append(column.References, ColumnReference{parent, parentColumns, index})
	}
	for p.token.IsAny("ON", "MATCH") {
		if p.takeToken().Is("ON") {
			event := p.expectToken("DELETE", "UPDATE", "INSERT")
			if !event.Is("INSERT") && p.token.IsAny("CASCADE", "SET") {
				p.foreignKeyActions = append(p.foreignKeyActions, ForeignKeyAction{parent, columns, parentColumns, event.Is("DELETE"), p.token.Is("CASCADE"), isFullMatch})
			}
			p.acceptToken("SET", "NO")
		}
		isFullMatch = p.takeToken().Is("FULL") || isFullMatch
	}
	return isFullMatch
}

// acceptDeferrable refuses, in the dialect PostgreSQL, a clause that does not follow REFERENCES unless it
// changes nothing. SQLite applies it to the preceding foreign key, even that of another column.
func (p *parser) acceptDeferrable(followsReference bool) bool {
	isDeferrable := p.token.Is("DEFERRABLE")
	if !p.acceptToken("DEFERRABLE") && !p.acceptPair("NOT", "DEFERRABLE") {
		return false
	}
	if p.isPostgreSQL() && !followsReference && (isDeferrable || p.isLastReferenceDeferred) {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "DEFERRABLE is supported only for a foreign key").
			WithHint("Remove the clause. To swap unique values, first move one to an unused value."))
	}
	p.isLastReferenceDeferred = p.acceptToken("INITIALLY") && p.expectToken("DEFERRED", "IMMEDIATE").Is("DEFERRED")
	return true
}
