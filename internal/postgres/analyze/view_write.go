package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// writtenView is a view that is the target of a write, which goes to its one table.
type writtenView struct {
	name  string
	table *ir.Source
	// relations holds the view and those under it.
	relations []*catalog.Relation
	// columns and filters are expressions over table.
	columns []namedExpr
	filters []ir.Expr
	// conditions holds the WHERE of each of relations, or nil.
	conditions []ir.Expr
}

// resolveWrittenView fails unless view is automatically updatable.
func resolveWrittenView(s *scope, view *catalog.Relation) *writtenView {
	node := parseQuery(view.Query.SQL)
	if len(node.FromClause) != 1 || node.FromClause[0].GetRangeVar() == nil || node.WithClause != nil || node.DistinctClause != nil ||
		node.GroupClause != nil || node.HavingClause != nil || node.LimitCount != nil || node.LimitOffset != nil {
		failNotUpdatable(view)
	}
	inner := s.newStoredScope(view.Query).newChild()
	written := &writtenView{name: view.Name, table: resolveTarget(inner, node.FromClause[0].GetRangeVar())}
	addTarget(inner, written.table)
	inner.selection = &ir.Select{}
	analyzeWindowClause(inner, node.WindowClause)
	targets, _ := analyzeTargets(inner, newOutputClause("SELECT"), node.TargetList)
	if inner.selection.IsGrouped || inner.selection.HasWindows || inner.selection.HasSetFunctions {
		failNotUpdatable(view)
	}
	for index, column := range view.Columns {
		if !column.IsDropped {
			written.columns = append(written.columns, namedExpr{column.Name, resolveUnknown(inner, targets[index])})
		}
	}
	condition := analyzeCondition(inner, clause{name: "WHERE"}, node.WhereClause)
	written.filters = slices.Concat(inner.view.listFilters(), ir.SplitConjunction(condition))
	if written.relations, written.conditions = []*catalog.Relation{view}, []ir.Expr{condition}; inner.view != nil {
		written.relations, written.conditions = append(written.relations, inner.view.relations...), append(written.conditions, inner.view.conditions...)
	}
	return written
}

// ListWritableColumns returns the names of the columns of view that a write can assign. It returns nil if view is not
// automatically updatable.
func ListWritableColumns(c Context, view *catalog.Relation) []string {
	names, _ := runAnalysis(c, func(s *scope) (names []string) {
		written := resolveWrittenView(s, view)
		for _, column := range written.columns {
			if written.isTableColumn(column.expr) {
				names = append(names, column.name)
			}
		}
		return names
	})
	return names
}

func (v *writtenView) isTableColumn(expression ir.Expr) bool {
	reference, isReference := expression.(*ir.ColumnRef)
	return isReference && reference.Index < len(v.table.Relation.Columns)
}

// listChecks returns the conditions that a new row must meet, from the innermost view on.
func (v *writtenView) listChecks() (checks []ir.Check) {
	isCascaded := false
	for index, relation := range v.relations {
		if isCascaded = isCascaded || relation.CheckOption == "CASCADED"; v.conditions[index] != nil && (isCascaded || relation.CheckOption != "") {
			checks = slices.Insert(checks, 0, ir.Check{Relation: relation, Condition: v.conditions[index]})
		}
	}
	return checks
}

func failNotUpdatable(view *catalog.Relation) {
	fail(sqlstate.ObjectNotInPrerequisiteState, `cannot change view "%s", which is not automatically updatable`, view.Name)
}

// listFilters accepts a nil view.
func (v *writtenView) listFilters() []ir.Expr {
	if v == nil {
		return nil
	}
	return v.filters
}

// findDefaultSource returns the column whose default applies to column of the table: a partition has its own. v may be nil.
func (v *writtenView) findDefaultSource(column *catalog.Column) *catalog.Column {
	if v != nil && v.relations[len(v.relations)-1].Bound != nil {
		return v.relations[len(v.relations)-1].GetColumn(column.Number)
	}
	return column
}

// addViewFilters restricts condition, which may be nil, to the rows of the view that s writes.
func addViewFilters(s *scope, condition ir.Expr) ir.Expr {
	if filters := s.view.listFilters(); filters != nil {
		return ir.NewLogical(ir.And, slices.Concat(filters, ir.SplitConjunction(condition))...)
	}
	return condition
}

// addTarget makes the columns of the table or view that s writes visible.
func addTarget(s *scope, table *ir.Source) *namespaceItem {
	item := s.addSource(table)
	if s.view != nil {
		item.name, item.source, item.joinColumns = s.view.name, nil, s.view.columns
	}
	return item
}

// getTableColumn returns the column of the table for that of v with the given index.
func (v *writtenView) getTableColumn(index int) *catalog.Column {
	if !v.isTableColumn(v.columns[index].expr) {
		fail(sqlstate.FeatureNotSupported, `cannot write column "%s" of view "%s", which is not a column of its table`, v.columns[index].name, v.name)
	}
	return &v.table.Relation.Columns[v.columns[index].expr.(*ir.ColumnRef).Index]
}

func findTargetColumn(s *scope, table *catalog.Relation, node *ast.ResTarget) *catalog.Column {
	s.location = node.Location
	column, relationName := table.FindColumn(node.Name), table.Name
	if v := s.view; v != nil {
		if index := slices.IndexFunc(v.columns, func(c namedExpr) bool { return c.name == node.Name }); index >= 0 {
			return v.getTableColumn(index)
		}
		column, relationName = nil, v.name
	}
	if column == nil {
		fail(sqlstate.UndefinedColumn, `column "%s" of relation "%s" does not exist`, node.Name, relationName)
	}
	return column
}
