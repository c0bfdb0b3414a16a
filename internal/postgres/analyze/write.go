package analyze

import (
	"cmp"
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// analyzeWrite analyzes an INSERT, an UPDATE or a DELETE in a new scope under parent.
func analyzeWrite(parent *scope, node *ast.Node) *ir.Write {
	s, write := parent.newChild(), &ir.Write{}
	switch content := node.GetNode().(type) {
	case *ast.Node_InsertStmt:
		analyzeInsert(s, write, content.InsertStmt)
	case *ast.Node_UpdateStmt:
		update := content.UpdateStmt
		write.Verb, write.With, write.Target = ir.Update, analyzeWith(s, update.WithClause), resolveTarget(s, update.Relation)
		analyzeSearch(s, write, update.FromClause, update.WhereClause)
		analyzeReturning(s, write, update.ReturningClause)
		write.Assignments = analyzeAssignments(s, write.Target, update.TargetList)
	case *ast.Node_DeleteStmt:
		deletion := content.DeleteStmt
		write.Verb, write.With, write.Target = ir.Delete, analyzeWith(s, deletion.WithClause), resolveTarget(s, deletion.Relation)
		analyzeSearch(s, write, deletion.UsingClause, deletion.WhereClause)
		analyzeReturning(s, write, deletion.ReturningClause)
	default:
		refuseNode(node)
	}
	if s.view != nil {
		write.Views = s.view.relations
	}
	for index, value := range write.Returning {
		write.Returning[index] = resolveUnknown(s, value)
		write.Columns[index].Typed = write.Returning[index].GetType()
	}
	return write
}

// resolveTarget returns the table. For a view it also sets s.view.
func resolveTarget(s *scope, node *ast.RangeVar) *ir.Source {
	switch relation := resolveRelation(s, node); {
	case relation.Kind == catalog.KindSequence:
		fail(sqlstate.WrongObjectType, `cannot change sequence "%s"`, relation.Name)
	case relation.IsSystem():
		refuseFeature(`changing the system catalog "%s"`, relation.Name)
	case relation.Query != nil:
		if s.view = resolveWrittenView(s, relation); node.Alias != nil {
			if s.view.name = node.Alias.Aliasname; node.Alias.Colnames != nil {
				refuseFeature("changing a view that renames the columns of another view")
			}
		}
		return s.view.table
	case relation.Kind != catalog.KindTable:
		refuseFeature(`changing the rows of "%s"`, relation.Name)
	default:
		return applyAlias(newTableSource(s, relation), node.Alias)
	}
	return nil
}

func analyzeSearch(s *scope, write *ir.Write, from []*ast.Node, where *ast.Node) {
	target := addTarget(s, write.Target)
	target.forbidsLateral = true
	write.From = analyzeFromClause(s, from)
	target.forbidsLateral = false
	write.Where = analyzeCondition(s, clause{name: "WHERE"}, where)
	if filters := s.view.listFilters(); filters != nil {
		write.Where = newLogical(ir.And, slices.Concat(filters, ir.SplitConjunction(write.Where))...)
	}
}

func analyzeReturning(s *scope, write *ir.Write, node *ast.ReturningClause) {
	if node == nil {
		return
	}
	former := &ir.Source{Name: "old", Relation: write.Target.Relation, Columns: slices.Clone(write.Target.Columns)}
	oldItem := &namespaceItem{source: former, needsQualifier: true}
	newItem := &namespaceItem{source: write.Target, needsQualifier: true}
	if write.Verb == ir.Delete {
		oldItem.source, newItem.unsupportedFeature = write.Target, "the new row in RETURNING of a DELETE"
	}
	if s.view != nil {
		oldItem.unsupportedFeature, newItem.unsupportedFeature = "the old row of a view", "the new row of a view"
	}
	items := s.items
	for _, item := range node.Options {
		option, named := item.GetReturningOption(), newItem
		if option.Option == ast.ReturningOptionKind_RETURNING_OPTION_OLD {
			named = oldItem
		}
		if named.name != "" {
			fail(sqlstate.SyntaxError, "OLD or NEW cannot be specified multiple times")
		}
		named.name = option.Value
		s.addItem(named, 0)
	}
	for name, item := range map[string]*namespaceItem{"old": oldItem, "new": newItem} {
		if item.name == "" && s.findItem("", name) == nil {
			item.name = name
			s.addItem(item, 0)
		}
	}
	if write.Returning, write.Columns = analyzeTargets(s, clause{name: "RETURNING"}, node.Exprs); write.Returning == nil {
		fail(sqlstate.SyntaxError, "RETURNING must have at least one column")
	}
	if s.items = items; ir.GetUsage(write.Returning...).References(former) {
		write.Former = former
	}
}

func buildDefault(s *scope, column *catalog.Column) ir.Expr {
	columnType := getColumnType(s, column)
	switch {
	case column.Identity != "":
		return coerceToColumn(s, buildCall(s, "nextval", newInteger(types.Regclass, int64(column.IdentitySequence))), columnType, column.Name)
	case column.Default != nil:
		storedScope, value := s.analyzeStored(column.Default, nil)
		return coerceToColumn(storedScope, value, columnType, column.Name)
	}
	if columnType.Type.Base == nil {
		return newNull(columnType)
	}
	domain := s.Scope.FindTypeByOID(column.Type).Domain
	value := buildDefault(s, &catalog.Column{Name: column.Name, Type: domain.Base, Modifier: domain.Modifier, Default: domain.Default})
	return coerceToColumn(s, value, columnType, column.Name)
}

func newGeneratedError(column *catalog.Column, format string) *query.Error {
	err := query.NewSQLError(sqlstate.GeneratedAlways, format, column.Name)
	if column.Generated != nil {
		return err.WithDetail(`Column "%s" is a generated column.`, column.Name)
	}
	return err.WithDetail(`Column "%s" is an identity column defined as GENERATED ALWAYS.`, column.Name)
}

func analyzeAssignments(s *scope, target *ir.Source, nodes []*ast.Node) (assignments []ir.Assignment) {
	s.clause = clause{name: "UPDATE"}
	var wholeColumns []*catalog.Column
	for _, node := range nodes {
		item := node.GetResTarget()
		value := analyzeAssignedValue(s, item.Val)
		column := findTargetColumn(s, target.Relation, item)
		index := column.Number - 1
		previous := slices.IndexFunc(assignments, func(other ir.Assignment) bool { return other.Index == index })
		if slices.Contains(wholeColumns, column) || previous >= 0 && item.Indirection == nil {
			fail(sqlstate.SyntaxError, `multiple assignments to same column "%s"`, column.Name)
		}
		switch {
		case value == nil && item.Indirection != nil:
			fail(sqlstate.FeatureNotSupported, "cannot set an array element to DEFAULT")
		case value != nil && (column.Generated != nil || column.Identity == catalog.IdentityAlways):
			failWith(newGeneratedError(column, `column "%s" can only be updated to DEFAULT`))
		case column.Generated != nil:
		case previous >= 0:
			assignments[previous].Value = assignElement(s, assignments[previous].Value, item, value)
		case item.Indirection != nil:
			assignments = append(assignments, ir.Assignment{Index: index, Value: assignElement(s, target.NewRef(index), item, value)})
		case value == nil:
			assignments = append(assignments, ir.Assignment{Index: index, Value: buildDefault(s, column)})
		default:
			assignments = append(assignments, ir.Assignment{Index: index, Value: coerceToColumn(s, value, target.Columns[index].Typed, column.Name)})
		}
		if item.Indirection == nil {
			wholeColumns = append(wholeColumns, column)
		}
	}
	for index, assignment := range assignments { // A domain over an array constrains the result of all its element assignments.
		if domain := assignment.Value.GetType().Type; domain.Base != nil {
			assignments[index].Value = coerceToDomain(s, assignment.Value, domain, builtin.CastAssignment)
		}
	}
	return assignments
}

// analyzeAssignedValue returns nil for DEFAULT.
func analyzeAssignedValue(s *scope, node *ast.Node) ir.Expr {
	multiple := node.GetMultiAssignRef()
	switch {
	case node.GetSetToDefault() != nil:
		return nil
	case multiple == nil:
		return analyzeExpr(s, node)
	}
	checkCount := func(count int) {
		if count != int(multiple.Ncolumns) {
			fail(sqlstate.SyntaxError, "number of columns does not match number of values")
		}
	}
	if row := multiple.Source.GetRowExpr(); row != nil {
		if slices.ContainsFunc(row.Args, func(value *ast.Node) bool { return endsWithStar(value.GetColumnRef().GetFields()) }) {
			values := analyzeExpandedList(s, row.Args)
			checkCount(len(values))
			return values[multiple.Colno-1]
		}
		checkCount(len(row.Args))
		return analyzeAssignedValue(s, row.Args[multiple.Colno-1])
	}
	link := multiple.Source.GetSubLink()
	if link.GetSubLinkType() != ast.SubLinkType_EXPR_SUBLINK {
		fail(sqlstate.FeatureNotSupported, "source for a multiple-column UPDATE item must be a sub-SELECT or ROW() expression")
	}
	// Each column runs the subquery, which must therefore give the same row each time.
	source := newQuerySource(analyzeQuery(s, link.Subselect.GetSelectStmt()))
	if checkCount(len(source.Columns)); source.Query.GetUsage().IsVolatile {
		refuseFeature("a volatile subquery as the source of several columns")
	}
	return newScalarSubquery(projectSource(source, []ir.Expr{source.NewRef(int(multiple.Colno) - 1)}))
}

func assignElement(s *scope, array ir.Expr, item *ast.ResTarget, value ir.Expr) ir.Expr {
	if slices.ContainsFunc(item.Indirection, func(step *ast.Node) bool { return cmp.Or(step.GetAIndices(), &ast.A_Indices{IsSlice: true}).IsSlice }) {
		refuseFeature(`an assignment to a field or a slice of column "%s"`, item.Name)
	}
	if array.GetType().Type == types.Name {
		refuseFeature("an assignment to a subscript of type name")
	}
	subscript := analyzeArraySubscript(s, array, item.Indirection)
	subscript.Replacement = coerceToColumn(s, value, subscript.Typed, item.Name)
	subscript.Typed = array.GetType()
	return subscript
}
