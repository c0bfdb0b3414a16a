package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// CorrelateGroupedJoins makes a grouped subquery lateral if a query needs only the groups of a few rows of one table,
// and an index finds each group. It follows Rewrite for an executor that joins by nested loops.
func CorrelateGroupedJoins(statement *ir.Statement) {
	ir.Walker{EntersSubqueries: true, VisitQuery: func(q *ir.Query) {
		s := q.Select
		if s == nil || len(s.From) != 1 {
			return
		}
		var joins []*ir.Join
		item := s.From[0]
		for join, isJoin := item.(*ir.Join); isJoin && join.Kind == ir.JoinLeft; join, isJoin = item.(*ir.Join) {
			joins, item = append(joins, join), join.Left
		}
		outer, isSource := item.(*ir.Source)
		if joins == nil || !isSource || !outer.IsTable() || !needsFewRows(q, outer) {
			return
		}
		for _, join := range slices.Backward(joins) {
			if source, isSource := join.Right.(*ir.Source); !isSource || !correlateGroups(source, outer, ir.SplitConjunction(join.Condition)) {
				return // This join may repeat the rows of outer, and with them the work for their groups.
			}
		}
	}}.WalkStatement(statement)
}

// needsFewRows reports whether q ends early in an index of outer, or searches one for a value.
func needsFewRows(q *ir.Query, outer *ir.Source) bool {
	s := q.Select
	b := &block{from: []ir.FromItem{outer}, sources: []*ir.Source{outer}, where: &s.Where}
	return b.estimateSelectivity(ir.ListSources(s.From...)) >= selectsKey || q.Limit != nil && !s.IsGrouped && !s.HasWindows &&
		(q.OrderBy == nil || isIndexed(q.OrderBy[0].Expr, b.sources))
}

// correlateGroups returns false unless terms equate the only grouping key of source with a unique key of outer.
func correlateGroups(source, outer *ir.Source, terms []ir.Expr) bool {
	q := source.Query
	if q == nil || q.Select == nil || len(q.Select.GroupBy) != 1 || q.With != nil || q.Limit != nil || q.Offset != nil || q.GetUsage().FreeSources != nil {
		return false
	}
	for _, term := range terms {
		for _, c := range ListComparisons([]*ir.Source{source}, []ir.Expr{term}) {
			column, value := asKey(c.Key), asKey(c.Value)
			if !c.IsEquality || column == nil || value == nil || value.Source != outer || !isIndexed(q.Select.Targets[column.Index], ir.ListSources(q.Select.From...)) ||
				!isUniqueColumn(value) {
				continue
			}
			restrictQuery(q, column.Index, func(key ir.Expr) ir.Expr {
				return replaceOperand(term, slices.Index(term.(*ir.Call).Arguments, c.Key), &ir.Cast{Typed: c.Key.GetType(), Operand: key, Method: ir.CastRelabel})
			})
			source.IsLateral = true
			return true
		}
	}
	return false
}
