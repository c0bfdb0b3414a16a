package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// SimplifyKeys removes the parts of GROUP BY and ORDER BY that cannot affect the result, so that an index has their
// order. It follows Rewrite for an executor whose indexes start with the nulls, and that permits ungrouped columns.
func SimplifyKeys(statement *ir.Statement) {
	ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) {
		s := q.Select
		if s == nil || s.GroupingSets != nil || s.HasSetFunctions {
			return
		}
		if len(s.GroupBy) > 1 && len(s.GroupBy) <= maxTermCount && len(q.OrderBy) == 1 {
			removeDependentKeys(s, q.OrderBy[0].Expr)
		}
		if terms := ir.SplitConjunction(s.Where); len(q.OrderBy) > 0 && len(terms) > 0 && !s.IsGrouped {
			if first := &q.OrderBy[0]; ir.AsColumn(first.Expr) != nil && ir.IsImplied(&ir.Test{Typed: trueTerm.Typed, Operand: first.Expr, Predicate: ir.IsNotNull}, terms) {
				first.HasNullsFirst = !first.IsDescending
			}
		}
	}}.WalkStatement(statement)
}

// isUniqueColumn reports whether no two rows of its table have the same value of column, apart from null.
func isUniqueColumn(column *ir.ColumnRef) bool {
	return slices.ContainsFunc(column.Source.Indexes, func(index ir.IndexDefinition) bool {
		definition := index.Relation.Index
		return definition.IsUnique && !definition.IsDeferrable && index.Predicate == nil && len(index.Keys) == 1 && ContainsKey(index.Keys, column)
	})
}

// removeDependentKeys leaves only key in GROUP BY if that identifies a row of a table, and with it the rows of the tables
// whose columns are the other keys.
func removeDependentKeys(s *ir.Select, key ir.Expr) {
	column := asKey(key)
	position := slices.IndexFunc(s.GroupBy, func(other ir.Expr) bool { return isSameColumn(asKey(other), column) })
	if position < 0 || len(s.From) != 1 || !isUniqueColumn(column) || !column.Source.Relation.Columns[column.Index].IsNotNull {
		return
	}
	var joins []*ir.Join
	item := s.From[0]
	for join, isJoin := item.(*ir.Join); isJoin; join, isJoin = item.(*ir.Join) {
		if joins, item = append(joins, join), join.Left; join.Kind != ir.JoinInner && join.Kind != ir.JoinLeft {
			return
		}
	}
	if item != column.Source {
		return
	}
	determined := []*ir.Source{column.Source}
	for _, join := range slices.Backward(joins) {
		source, isSource := join.Right.(*ir.Source)
		usage := ir.GetUsage(join.Condition)
		if isSource && !usage.IsVolatile && !slices.ContainsFunc(usage.FreeSources, func(other *ir.Source) bool { return other != source && !slices.Contains(determined, other) }) &&
			slices.ContainsFunc(ListFixedKeys(source, ir.SplitConjunction(join.Condition)), func(fixed ir.Expr) bool { return asKey(fixed) != nil && isUniqueColumn(asKey(fixed)) }) {
			determined = append(determined, source)
		}
	}
	if !slices.ContainsFunc(s.GroupBy, func(other ir.Expr) bool {
		reference, isColumn := other.(*ir.ColumnRef)
		return !isColumn || !slices.Contains(determined, reference.Source)
	}) {
		s.GroupBy = s.GroupBy[position : position+1]
	}
}
