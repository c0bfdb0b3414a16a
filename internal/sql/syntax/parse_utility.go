package syntax

// Maintenance is ANALYZE or REINDEX. Name is absent if it applies to the whole database.
type Maintenance struct {
	Span
	Keyword, Schema, Name Token
}

// CreateVirtualTable is a CREATE VIRTUAL TABLE statement.
type CreateVirtualTable struct {
	Span
	Module Token
	// Options holds the arguments of the form name = value.
	Options []ModuleOption
}

// ModuleOption is one argument of the module of a virtual table.
type ModuleOption struct{ Name, Value Token }

func (p *parser) parseMaintenance(start int) *Maintenance {
	statement := &Maintenance{Keyword: p.takeToken()}
	if p.token.Kind != KindEnd {
		statement.Schema, statement.Name = p.parseQualifiedName()
	}
	statement.Span = p.getSpanFrom(start)
	return statement
}

func (p *parser) parseCreateVirtualTable(start int) *CreateVirtualTable {
	p.expectToken("VIRTUAL")
	p.expectToken("TABLE")
	p.parseCreatedName()
	p.expectToken("USING")
	table := &CreateVirtualTable{Module: p.parseName()}
	for p.token.Kind != KindEnd { // SQLite passes any tokens to the module.
		if name := p.takeToken(); p.acceptToken("=") {
			table.Options = append(table.Options, ModuleOption{name, p.token})
		}
	}
	table.Span = p.getSpanFrom(start)
	return table
}
