package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// applyGrouping nests the grouping where the later phases cannot share its SELECT.
func (b *selectBuilder) applyGrouping() {
	s := b.query.Select
	if b.applyExtrema() {
		return
	}
	// SQLite groups a query without GROUP BY only if its select list has an aggregate.
	isImplicit := s.GroupBy == nil && !slices.ContainsFunc(s.Targets, hasCertainAggregate)
	if s.GroupingSets == nil && !isImplicit && !s.HasSetFunctions && !b.hasInSubquery(ir.IsGroupAggregate) &&
		!ir.HasOuterAggregate(slices.Concat(b.pending, b.having), b.sources) {
		return
	}
	having := b.having
	if s.GroupingSets != nil && s.Having != nil { // A key may be the whole conjunction.
		having = []ir.Expr{s.Having}
	}
	roots := slices.Concat(b.pending, having)
	inner := collectOperands(b.renderer, roots, func(expression ir.Expr) bool {
		_, isGrouping := expression.(*ir.Grouping)
		return !ir.IsWindowCall(expression) && b.isInput(expression) ||
			s.GroupingSets != nil && (isGrouping && ir.GetUsage(expression).References(b.sources...) || findGroupKey(s, expression) >= 0)
	})
	if b.having = nil; s.GroupingSets == nil {
		b.nestProjection(inner, "")
	} else {
		b.nestQuery(b.renderGroupingSets(inner), inner)
	}
	b.where = renderFilter(b.renderer, having)
}

// applyExtrema gives each min and max a subquery, if the query has only those and indexes have their keys. SQLite
// searches an index only for a single one.
func (b *selectBuilder) applyExtrema() bool {
	r, s := b.renderer, b.query.Select
	if s.GroupBy != nil || s.GroupingSets != nil || s.Having != nil || s.HasSetFunctions || s.HasWindows || len(b.sources) != 1 || !b.sources[0].IsTable() {
		return false
	}
	aggregates := b.collectInputs(b.isInput).expressions
	fixed := optimize.ListFixedKeys(b.sources[0], ir.SplitConjunction(s.Where))
	if len(aggregates) < 2 || b.query.GetUsage().IsVolatile || slices.ContainsFunc(aggregates, func(expression ir.Expr) bool {
		aggregate, isAggregate := expression.(*ir.Aggregate)
		return !isAggregate || aggregate.Function.Native != "min" && aggregate.Function.Native != "max" || aggregate.Filter != nil ||
			!optimize.IsIndexKey(b.sources[0], aggregate.Arguments[0], fixed)
	}) {
		return false
	}
	for _, aggregate := range aggregates {
		r.setSubstitute(aggregate, "(SELECT "+renderExpr(r, aggregate)+" FROM "+b.from+formatClause("WHERE", b.where)+")")
	}
	b.from, b.where, b.hasAggregates = "(SELECT 1)", "", false
	return true
}

// hasCertainAggregate reports whether SQLite sees an aggregate in target. It may simplify other nodes away.
func hasCertainAggregate(target ir.Expr) bool {
	switch node := target.(type) {
	case *ir.Aggregate:
		return ir.IsGroupAggregate(node)
	case *ir.Cast:
		return hasCertainAggregate(node.Operand)
	case *ir.Call:
		return slices.ContainsFunc(node.Arguments, hasCertainAggregate)
	case *ir.Choice:
		return slices.ContainsFunc(node.Operands, hasCertainAggregate)
	}
	return false
}

// findGroupKey returns the index in s.GroupBy of the key that expression is, or -1.
func findGroupKey(s *ir.Select, expression ir.Expr) int {
	if _, isConstant := expression.(*ir.Const); isConstant {
		return slices.Index(s.GroupBy, expression)
	}
	return slices.IndexFunc(s.GroupBy, func(key ir.Expr) bool { return ir.Equal(key, expression) })
}

// renderGroupingSets groups the rows once for each set, and returns the union of the results.
func (b *selectBuilder) renderGroupingSets(inner *projection) string {
	r, s := b.renderer, b.query.Select
	if b.query.GetUsage().IsVolatile {
		refuseFeature("a volatile function in a query with grouping sets")
	}
	with := ""
	if len(b.sources) > 1 { // The sets share one run of the join.
		name, alias := r.newAlias(), r.newAlias()
		columns := collectOperands(r, slices.Concat(s.GroupBy, inner.expressions), matchSources(b.sources...))
		with = "WITH " + name + " AS MATERIALIZED (SELECT " + formatTargets(renderList(r, columns.expressions)) + " FROM " + b.from + formatClause("WHERE", b.where) + ") "
		columns.substituteColumns(r, listColumns(alias, 1, len(columns.expressions)))
		b.from, b.where = name+" AS "+alias, ""
	}
	keys := make([]string, len(s.GroupBy))
	for index, key := range s.GroupBy {
		keys[index] = (&projection{renderer: r}).renderKey(key)
	}
	values, terms := renderList(r, inner.expressions), make([]string, len(s.GroupingSets))
	for setIndex, set := range s.GroupingSets {
		outputs := slices.Clone(values)
		for index, expression := range inner.expressions {
			if grouping, isGrouping := expression.(*ir.Grouping); isGrouping {
				mask := 0
				for _, key := range grouping.Keys {
					if mask <<= 1; !slices.Contains(set, findGroupKey(s, key)) {
						mask++
					}
				}
				outputs[index] = strconv.Itoa(mask)
			} else if key := findGroupKey(s, expression); key >= 0 && !slices.Contains(set, key) {
				outputs[index] = "NULL"
			}
		}
		var setKeys []string
		for _, index := range set {
			setKeys = append(setKeys, keys[index])
		}
		terms[setIndex] = "SELECT " + formatTargets(append(outputs, "count(*)")) + formatClause("FROM", b.from) + formatClause("WHERE", b.where) +
			formatClause("GROUP BY", joinList(setKeys))
	}
	return with + strings.Join(terms, " UNION ALL ")
}
