package analyze

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// addSystemColumn appends the system column with the given name, if there is one, to a table.
func addSystemColumn(item *namespaceItem, name string) {
	source := item.source
	switch name {
	case "tableoid", "ctid", "xmin", "xmax", "cmin", "cmax":
		if relation := source.Relation; relation != nil && relation.Kind == catalog.KindTable && (source.Query != nil || name == "tableoid" && relation.Partitioning != nil) {
			refuseFeature(`system column "%s" of a table with partitions or inheritance`, name)
		}
		if !source.IsTable() || slices.ContainsFunc(source.Columns, func(column ir.Column) bool { return column.Name == name }) {
			return
		}
		column := ir.Column{Name: name, Table: source.Relation.OID, IsHidden: true}
		switch {
		case name == "tableoid":
			column.Typed, column.Number = ir.NewTyped(types.ObjectID), ir.TableOIDNumber
		case name == "ctid" && source.Relation.Storage != 0:
			column.Typed, column.Number = ir.NewTyped(types.TID), ir.RowIDNumber
		case name == "xmax" && item.isInsertedRow:
			column.Typed, column.Number = ir.NewTyped(types.XID), ir.LockerNumber
		default:
			refuseFeature(`system column "%s"`, name)
		}
		source.Columns = append(source.Columns, column)
	}
}

// splitName returns the schema and the name of an object from up to three parts.
func splitName(s *scope, parts []string) (schemaName, name string) {
	switch count := len(parts); {
	case count == 1:
		return "", parts[0]
	case count > 3:
		fail(sqlstate.SyntaxError, "improper qualified name (too many dotted names): %s", strings.Join(parts, "."))
	case count == 3 && parts[0] != s.Scope.Name:
		fail(sqlstate.FeatureNotSupported, "cross-database references are not implemented: %s", strings.Join(parts, "."))
	}
	return parts[len(parts)-2], parts[len(parts)-1]
}

// findSchemaOID returns the OID of the named schema, or that of pg_catalog if schemaName is empty.
func findSchemaOID(s *scope, schemaName string) catalog.OID {
	if schemaName == "" {
		return catalog.SystemSchemaOID
	}
	schema := s.Scope.FindSchema(schemaName)
	if schema == nil {
		fail(sqlstate.InvalidSchemaName, `schema "%s" does not exist`, schemaName)
	}
	return schema.OID
}

func resolveQualifier(s *scope, qualifier []string) *namespaceItem {
	schemaName, name := splitName(s, qualifier)
	item := s.findItem(schemaName, name)
	if item == nil {
		fail(sqlstate.UndefinedTable, `missing FROM-clause entry for table "%s"`, name)
	}
	return item
}

func endsWithStar(nodes []*ast.Node) bool {
	return len(nodes) > 0 && nodes[len(nodes)-1].GetAStar() != nil
}

func analyzeColumnRef(s *scope, node *ast.ColumnRef) ir.Expr {
	s.location = node.Location
	if s.clause.forbidsColumns {
		fail(sqlstate.FeatureNotSupported, "cannot use column reference in %s", s.clause.name)
	}
	names := listStrings(node.Fields)
	qualifier, name := names[:len(names)-1], names[len(names)-1]
	if endsWithStar(node.Fields) {
		names = qualifier
	}
	variable, column := findVariable(s, names), findColumnOrRow(s, qualifier, name)
	switch {
	case column != nil && variable != nil && !s.Variables.PrefersColumns():
		failWith(query.NewSQLError(sqlstate.AmbiguousColumn, `column reference "%s" is ambiguous`, strings.Join(names, ".")).
			WithDetail("It could refer to either a PL/pgSQL variable or a table column."))
	case column != nil || variable != nil:
	case len(qualifier) == 1 && name != "" && s.findItem("", qualifier[0]) != nil && hasRowFunction(s, qualifier[0], name):
		// table.function is function(table).
		row := &ast.Node{Node: &ast.Node_ColumnRef{ColumnRef: &ast.ColumnRef{Fields: node.Fields[:1], Location: node.Location}}}
		return analyzeCall(s, &ast.FuncCall{Funcname: node.Fields[1:], Args: []*ast.Node{row}, Location: node.Location})
	case len(qualifier) > 0:
		fail(sqlstate.UndefinedColumn, "column %s.%s does not exist", resolveQualifier(s, qualifier).name, name)
	default:
		fail(sqlstate.UndefinedColumn, `column "%s" does not exist`, name)
	}
	return cmp.Or(column, variable)
}

// hasRowFunction reports whether exactly one function with the given name takes a whole row of the named item.
func hasRowFunction(s *scope, itemName, name string) bool {
	site := callSite{name: name, arguments: []ir.Expr{findColumnOrRow(s, []string{itemName}, "")}}
	return len(overload.SelectCandidates(site.listCandidates(s), listTypes(site.arguments))) == 1
}

// findColumnOrRow returns nil if no source has the column. name is empty for *.
func findColumnOrRow(s *scope, qualifier []string, name string) ir.Expr {
	if len(qualifier) == 0 {
		for level := s; level != nil; level = level.parent {
			if column := level.findLocalColumn(name); column != nil {
				return column
			}
		}
		qualifier, name = []string{name}, ""
	}
	switch item := s.findItem(splitName(s, qualifier)); {
	case item == nil:
		return nil
	case name == "":
		return buildWholeRow(s, item)
	default:
		return item.findColumn(name, nil)
	}
}

func buildWholeRow(s *scope, item *namespaceItem) ir.Expr {
	source := item.source
	if source != nil && len(source.Functions) == 1 && !source.HasOrdinality && !overload.IsRecord(source.Functions[0].GetType().Type) {
		return source.NewRef(0)
	}
	row := newRow(item.listColumns())
	if row.Source = source; source != nil && source.Relation != nil && source.Relation.RowType != 0 {
		if rowType := s.Scope.GetType(source.Relation.RowType); rowType != nil {
			row.Typed = ir.NewTyped(rowType)
		}
	}
	return row
}

func newRow(fields []namedExpr) *ir.Row {
	row := &ir.Row{Typed: ir.NewTyped(types.Record)}
	row.Fields = make([]ir.Column, len(fields))
	for index, field := range fields {
		row.Values, row.Fields[index] = append(row.Values, field.expr), ir.Column{Typed: field.expr.GetType(), Name: field.name}
	}
	return row
}

// expandStar returns the columns of *, table.* or (record).*, and false for any other node.
func expandStar(s *scope, node *ast.Node) (columns []namedExpr, isStar bool) {
	if indirection := node.GetAIndirection(); endsWithStar(indirection.GetIndirection()) {
		return expandRecord(applyIndirection(s, analyzeExpr(s, indirection.Arg), indirection.Indirection[:len(indirection.Indirection)-1])), true
	}
	reference := node.GetColumnRef()
	if !endsWithStar(reference.GetFields()) {
		return nil, false
	}
	s.location = reference.Location
	if count := len(reference.Fields); count > 1 {
		qualifier := listStrings(reference.Fields[:count-1])
		if variable := findVariable(s, qualifier); variable != nil && s.findItem(splitName(s, qualifier)) == nil {
			return expandRecord(variable), true
		}
		return resolveQualifier(s, qualifier).listColumns(), true
	}
	if len(s.items) == 0 {
		fail(sqlstate.SyntaxError, "SELECT * with no tables specified is not valid")
	}
	return listVisibleColumns(s.items), true
}

func expandRecord(record ir.Expr) (columns []namedExpr) {
	for index, field := range requireFields(record) {
		columns = append(columns, namedExpr{field.Name, selectField(record, index, field)})
	}
	return columns
}

func listVisibleColumns(items []*namespaceItem) (columns []namedExpr) {
	for _, item := range items {
		if !item.needsQualifier {
			columns = append(columns, item.listColumns()...)
		}
	}
	return columns
}
