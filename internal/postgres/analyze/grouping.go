package analyze

import (
	"slices"

	"github.com/sqlc-dev/oliphant/ast"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/sql/sqlstate"
)

// maxGroupingSetCount is below the 500 terms of a compound query in SQLite. PostgreSQL allows 4,096.
const maxGroupingSetCount = 256

func analyzeGroupBy(s *scope, q *ir.Query, node *ast.SelectStmt) {
	sets := [][]int{{}}
	for _, item := range node.GroupClause {
		sets = multiplySets(sets, expandGroupingItem(s, q, item))
	}
	for index, set := range sets {
		slices.Sort(set)
		sets[index] = slices.Compact(set)
	}
	if node.GroupDistinct {
		slices.SortFunc(sets, slices.Compare)
		sets = slices.CompactFunc(sets, slices.Equal)
	}
	if q.Select.IsGrouped = true; len(sets) > 1 {
		q.Select.GroupingSets = sets
		for index, key := range q.Select.GroupBy {
			if findEqual(q.Select.GroupBy, key) != index {
				refuseFeature("grouping sets over two equal result columns")
			}
		}
	}
}

// multiplySets returns the union of each pair of sets.
func multiplySets(left, right [][]int) (product [][]int) {
	if len(left)*len(right) > maxGroupingSetCount {
		fail(sqlstate.StatementTooComplex, "too many grouping sets present (maximum %d)", maxGroupingSetCount)
	}
	for _, first := range left {
		for _, second := range right {
			product = append(product, slices.Concat(first, second))
		}
	}
	return product
}

// expandGroupingItem adds the keys of node to GroupBy, and returns its sets of indexes.
func expandGroupingItem(s *scope, q *ir.Query, node *ast.Node) (sets [][]int) {
	set := node.GetGroupingSet()
	if set == nil {
		return [][]int{addGroupKeys(s, q, node)}
	}
	if set.Kind != ast.GroupingSetKind_GROUPING_SET_SETS {
		sets = [][]int{{}}
	}
	for _, item := range set.Content {
		switch set.Kind {
		case ast.GroupingSetKind_GROUPING_SET_ROLLUP:
			sets = slices.Insert(sets, 0, slices.Concat(sets[0], addGroupKeys(s, q, item)))
		case ast.GroupingSetKind_GROUPING_SET_CUBE:
			sets = multiplySets(sets, [][]int{addGroupKeys(s, q, item), {}})
		default:
			sets = append(sets, expandGroupingItem(s, q, item)...)
		}
	}
	return sets
}

func addGroupKeys(s *scope, q *ir.Query, node *ast.Node) (indexes []int) {
	if row := node.GetRowExpr(); row.GetRowFormat() == ast.CoercionForm_COERCE_IMPLICIT_CAST {
		for _, item := range row.Args {
			indexes = append(indexes, addGroupKeys(s, q, item)...)
		}
		return indexes
	}
	key := resolveKey(s, q, clause{name: "GROUP BY", allowsSetFunctions: true}, node)
	requireComparable(key.GetType().Type, "equality")
	switch {
	case ir.Contains(key, ir.IsGroupAggregate):
		fail(sqlstate.GroupingError, "aggregate functions are not allowed in GROUP BY")
	case ir.Contains(key, ir.IsWindowCall):
		fail(sqlstate.WindowingError, "window functions are not allowed in GROUP BY")
	}
	index := findEqual(q.Select.GroupBy, key)
	// Two equal targets are separate keys.
	if index < 0 || !slices.Contains(q.Select.GroupBy, key) && slices.Contains(q.Select.Targets, key) && slices.Contains(q.Select.Targets, q.Select.GroupBy[index]) {
		index, q.Select.GroupBy = len(q.Select.GroupBy), append(q.Select.GroupBy, key)
	}
	return []int{index}
}

// checkGrouping verifies that a grouped query computes only what is the same for all rows of a group.
func checkGrouping(s *scope, q *ir.Query) {
	selection := q.Select
	isOwn := ir.CollectAggregates(append(q.ListOutputs(), selection.Having))
	var walker ir.Walker
	walker = ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		switch expression := expression.(type) {
		case *ir.Const:
			return false
		case *ir.Grouping:
			if !ir.GetUsage(expression).References(s.sources...) {
				return false
			}
			if slices.ContainsFunc(expression.Keys, func(key ir.Expr) bool { return findEqual(selection.GroupBy, key) < 0 }) {
				fail(sqlstate.GroupingError, "arguments to GROUPING must be grouping expressions of the associated query level")
			}
		case *ir.Aggregate:
			// An aggregate of a subquery reads the sources of that subquery.
			if expression.Window == nil && (slices.Contains(s.sources, expression.OuterSource) || isOwn[expression]) {
				if expression.IsWithinGroup {
					for _, argument := range expression.Arguments {
						walker.WalkExpr(argument)
					}
				}
				return false
			}
		case *ir.ColumnRef:
			if slices.Contains(s.sources, expression.Source) && findEqual(selection.GroupBy, expression) < 0 && !isGroupedByKey(selection, expression.Source) {
				fail(sqlstate.GroupingError, `column "%s.%s" must appear in the GROUP BY clause or be used in an aggregate function`,
					expression.Source.Name, expression.Source.Columns[expression.Index].Name)
			}
		}
		return findEqual(selection.GroupBy, expression) < 0
	}}
	s.location = -1
	for _, output := range append(q.ListOutputs(), selection.Having) {
		walker.WalkExpr(output)
	}
}

// isGroupedByKey reports whether every grouping set has the primary key of source.
func isGroupedByKey(selection *ir.Select, source *ir.Source) bool {
	if source.Relation == nil || source.Relation.Kind != catalog.KindTable {
		return false
	}
	key := source.Relation.FindPrimaryKey()
	if key == nil && source.Relation.Bound != nil { // A partition has the key and the column numbers of its parent.
		key = source.Query.Select.From[0].(*ir.Source).Relation.FindPrimaryKey()
	} else if !source.IsTable() && source.Relation.Bound == nil {
		return false
	}
	if key == nil || key.IsDeferrable {
		return false
	}
	for _, number := range key.Columns {
		index := findEqual(selection.GroupBy, source.NewRef(number-1))
		if index < 0 || slices.ContainsFunc(selection.GroupingSets, func(set []int) bool { return !slices.Contains(set, index) }) {
			return false
		}
	}
	return true
}
