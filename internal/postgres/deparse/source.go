package deparse

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

// sourceNames holds the printed names of a source and its columns.
type sourceNames struct {
	name    string
	columns []string
	// relation is the current definition of ir.Source.Relation.
	relation *catalog.Relation
	// hasColumnAliases says that the names of the columns differ from those that the source supplies.
	hasColumnAliases bool
}

func chooseName(name string, isUsed func(string) bool) string {
	chosen := name
	for suffix := 1; isUsed(chosen); suffix++ {
		chosen = name + "_" + strconv.Itoa(suffix)
	}
	return chosen
}

// makeUnique adds a suffix to each repeated name.
func makeUnique(names []string) []string {
	for index, name := range names {
		if slices.Contains(names[:index], name) {
			names[index] = chooseName(name, func(candidate string) bool { return slices.Contains(names, candidate) })
		}
	}
	return names
}

func (p *printer) getNames(source *ir.Source) *sourceNames {
	if p.sources[source] == nil { // It is the table of an expression.
		p.assignNames(source)
	}
	return p.sources[source]
}

// assignNames gives source a name that no enclosing query uses.
func (p *printer) assignNames(source *ir.Source) {
	names := &sourceNames{name: source.Name, columns: listNames(source.Columns)}
	switch {
	case source.Relation != nil:
		if names.relation = p.Scope.FindRelationByOID(source.Relation.OID); !source.HasAlias {
			names.name = names.relation.Name
		}
		for index, column := range source.Relation.Columns {
			if column.IsDropped || column.Name == names.columns[index] {
				names.columns[index] = names.relation.Columns[index].Name
			} else {
				names.hasColumnAliases = true
			}
		}
	case source.Query != nil:
		names.hasColumnAliases = !slices.Equal(makeUnique(names.columns), listNames(source.Query.Columns))
	case source.CommonTable != nil:
		names.hasColumnAliases = !slices.Equal(makeUnique(names.columns), makeUnique(listNames(source.CommonTable.Columns)))
	default:
		names.columns, names.hasColumnAliases = makeUnique(names.columns), true
	}
	if names.name == "" {
		names.name = "unnamed_subquery"
	}
	names.name = chooseName(names.name, func(candidate string) bool { return slices.Contains(p.usedNames, candidate) })
	p.sources[source], p.usedNames = names, append(p.usedNames, names.name)
}

func (p *printer) printColumn(column *ir.ColumnRef) {
	if table := column.Source.Relation; table != nil && p.Scope.FindTypeByOID(table.OID) != nil { // See UserType.NewValueTable.
		p.write("VALUE")
		return
	}
	names := p.getNames(column.Source)
	if names.relation != nil && column.Index < len(names.relation.Columns) {
		p.addReference(names.relation.OID, column.Index+1)
	}
	if p.qualifiesColumns {
		p.writeName(names.name)
		p.write(".")
	}
	p.writeName(names.columns[column.Index])
}

func (p *printer) printFromItem(item ir.FromItem) {
	join, isJoin := item.(*ir.Join)
	if !isJoin {
		p.printSource(item.(*ir.Source))
		return
	}
	p.printParenthesized(func() {
		p.printFromItem(join.Left)
		keyword := " " + string(join.Kind) + " JOIN "
		if join.Kind == ir.JoinInner {
			keyword = map[bool]string{false: " JOIN ", true: " CROSS JOIN "}[join.Condition == nil]
		}
		p.startLine(joinIndent-clauseIndent, keyword)
		_, isNested := join.Right.(*ir.Join)
		p.writeIf(isNested && p.IsPretty, "(")
		p.printFromItem(join.Right)
		p.writeIf(isNested && p.IsPretty, ")")
		if join.Condition != nil { // USING would depend on the names of the columns.
			p.write(" ON ")
			p.printParenthesized(func() { p.printExpression(join.Condition, false) })
		} else {
			p.writeIf(join.Kind != ir.JoinInner, " ON TRUE")
		}
	})
}

func (p *printer) printSource(source *ir.Source) {
	names, implicitName := p.getNames(source), ""
	p.writeIf(source.IsLateral, "LATERAL ")
	switch {
	case source.Relation != nil:
		p.addReference(names.relation.OID, 0)
		p.writeIf(source.IsOnly, "ONLY ")
		p.write(p.Scope.FormatRelation(names.relation))
		implicitName = names.relation.Name
	case source.CommonTable != nil:
		implicitName = source.CommonTable.Name
		p.writeName(implicitName)
	case source.Query != nil:
		p.write("(")
		p.printQuery(source.Query, nil)
		p.write(")")
	case len(source.Functions) == 1:
		p.printExpression(source.Functions[0], true)
	default:
		p.printArguments("ROWS FROM(", source.Functions, ")")
	}
	p.writeIf(source.HasOrdinality, " WITH ORDINALITY")
	if source.HasAlias || names.name != implicitName || names.hasColumnAliases {
		p.write(" ")
		p.writeName(names.name)
	}
	if names.hasColumnAliases {
		p.printColumnAliases(source, names.columns)
	}
}

// hasColumnDefinitions reports whether the query, and not the function, determines the columns of function.
func hasColumnDefinitions(function ir.Expr) bool {
	call, isCall := function.(*ir.Call)
	return isCall && call.Type == types.Record && len(call.Function.Columns) == 0
}

func (p *printer) printColumnAliases(source *ir.Source, names []string) {
	hasTypes := slices.ContainsFunc(source.Functions, hasColumnDefinitions)
	if hasTypes && (len(source.Functions) > 1 || source.HasOrdinality) {
		p.refuse("a column definition list in ROWS FROM")
	}
	separator := "("
	for index, name := range names {
		if column := source.Columns[index]; !column.IsHidden {
			p.write(separator)
			if p.writeName(name); hasTypes {
				p.write(" ")
				p.writeType(column.Typed)
			}
			separator = ", "
		}
	}
	p.writeIf(separator != "(", ")")
}
