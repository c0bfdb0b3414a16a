package lower

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/ir"
)

// selectBuilder holds the clauses of the outermost SELECT so far. Where SQLite cannot do the next phase of a query in
// the same SELECT, nestClauses turns them into a subquery, and expressions then read its columns.
type selectBuilder struct {
	renderer *renderer
	query    *ir.Query
	sources  []*ir.Source
	// pending holds the expressions that the later phases compute.
	pending                    []ir.Expr
	from, where, orderAndLimit string
	// hasAggregates says that the clauses include the grouping.
	hasAggregates bool
	// having holds the terms of HAVING until a SELECT applies them.
	having []ir.Expr
	// distinctKeys holds the SQL by which the clauses group the rows for DISTINCT ON.
	distinctKeys string
	// aggregates is nil until ownsAggregate needs it.
	aggregates map[*ir.Aggregate]bool
}

func renderSelect(r *renderer, q *ir.Query, options queryOptions) string {
	r.copies.addKeys(q)
	s := q.Select
	b := &selectBuilder{renderer: r, query: q, sources: ir.ListSources(s.From...), pending: q.ListOutputs(),
		hasAggregates: s.IsGrouped, having: ir.SplitConjunction(s.Having)}
	terms := splitCondition(s.Where)
	isVolatile := ir.GetUsage(b.pending...).IsVolatile
	b.from = renderFrom(r, fromClause{items: s.From, terms: terms, locks: q.Locks, keepsOrder: isVolatile})
	b.where = renderLockFilter(r, q, terms)
	if (s.IsGrouped || s.IsDistinct || s.HasWindows) && len(b.sources) > 1 && !isVolatile && slices.ContainsFunc(b.sources, r.isUnion) {
		// SQLite joins each part of a UNION ALL by its indexes only in a plain SELECT.
		b.from, _ = nestSources(r, b.sources, " FROM "+b.from+formatClause("WHERE", b.where)+barrier)
		b.where = ""
	}
	if s.IsGrouped {
		if s.HasSetFunctions {
			b.applySetFunctions(s.GroupBy)
		}
		b.applyGrouping()
	}
	if s.HasWindows && (s.HasSetFunctions || b.hasInSubquery(ir.IsWindowCall)) {
		b.nestClauses(b.isInput)
	}
	orderBy := q.OrderBy
	if s.DistinctOn != nil {
		orderBy = b.applyDistinctOn()
	}
	if s.HasSetFunctions {
		b.applySetFunctions(b.pending)
	}
	isDistinct := s.IsDistinct
	if q.WithTies || ir.GetUsage(q.Limit, q.Offset).FreeSources != nil {
		b.applyLimitByRank(orderBy, isDistinct)
		isDistinct = false
	} else if (isVolatile || hasCostlyTargets(q)) && orderBy != nil && !isDistinct && q.Locks == nil {
		// A volatile or costly target that is no key is computed for the rows that the limit keeps, in their order.
		b.pending = s.Targets
		inner := b.collectInputs(func(expression ir.Expr) bool { return b.isInput(expression) || isSortKey(orderBy, expression) })
		b.orderAndLimit = formatClause("ORDER BY", inner.renderSortKeys(orderBy)) + renderLimit(r, q, true)
		b.nestProjection(inner, "")
		b.orderAndLimit = renderLimit(r, &ir.Query{}, options.isBarrier)
	} else {
		b.orderAndLimit = formatClause("ORDER BY", (&projection{renderer: r, expressions: s.Targets}).renderSortKeys(orderBy)) + renderLimit(r, q, options.isBarrier)
	}
	options.isCompared = options.isCompared || isDistinct
	targets := make([]string, len(s.Targets))
	for index, target := range s.Targets {
		targets[index] = formatOutput(renderExpr(r, target), target.GetType().Type, hasAffinity(r, target), options)
	}
	return b.formatSelect(isDistinct, formatTargets(targets), &projection{renderer: r, expressions: s.Targets}) + renderLocks(r, q.Locks)
}

// hasCostlyTargets reports whether q has a limit, and a target with a correlated subquery or a user's function.
func hasCostlyTargets(q *ir.Query) bool {
	return q.Limit != nil && slices.ContainsFunc(q.Select.Targets, func(target ir.Expr) bool {
		return !isSortKey(q.OrderBy, target) && ir.Contains(target, func(operand ir.Expr) bool {
			return isRoutineCall(operand) || ir.IsSubquery(operand) && ir.GetUsage(operand).FreeSources != nil
		})
	})
}

func isSortKey(keys []ir.SortKey, expression ir.Expr) bool {
	return slices.ContainsFunc(keys, func(key ir.SortKey) bool { return key.Expr == expression })
}

// hasAffinity reports whether expression is a column that has the affinity of a stored one.
func hasAffinity(r *renderer, expression ir.Expr) bool {
	reference := ir.AsColumn(expression)
	return reference != nil && r.substitutes[reference] == "" && r.placements[reference.Source].hasAffinity
}

func renderLimit(r *renderer, q *ir.Query, isBarrier bool) string {
	switch {
	case q.Offset != nil || isBarrier:
		return " LIMIT " + renderCount(r, limitKind, q.Limit) + " OFFSET " + renderCount(r, offsetKind, q.Offset)
	case q.Limit != nil:
		return " LIMIT " + renderCount(r, limitKind, q.Limit)
	}
	return ""
}

// formatSelect returns the SELECT with the given list, which computes the expressions of outputs.
func (b *selectBuilder) formatSelect(isDistinct bool, list string, outputs *projection) string {
	if isDistinct {
		list = "DISTINCT " + list
	}
	sql := "SELECT " + list + formatClause("FROM", b.from) + formatClause("WHERE", b.where)
	if b.hasAggregates {
		sql += formatClause("GROUP BY", outputs.renderKeys(b.query.Select.GroupBy)) + formatClause("HAVING", renderFilter(b.renderer, b.having))
	}
	return sql + formatClause("GROUP BY", b.distinctKeys) + b.orderAndLimit
}

// isInput reports whether expression is computed by the clauses so far, rather than from their results.
func (b *selectBuilder) isInput(expression ir.Expr) bool {
	switch node := expression.(type) {
	case *ir.ColumnRef:
		return slices.Contains(b.sources, node.Source)
	case *ir.Row:
		return slices.Contains(b.sources, node.Source) && b.renderer.placements[node.Source].marker != ""
	case *ir.Placeholder:
		return false
	case *ir.Aggregate:
		return b.ownsAggregate(node)
	}
	return b.renderer.substitutes[expression] != "" || slices.Contains(b.query.Select.GroupBy, expression)
}

// ownsAggregate reports whether aggregate belongs to this query, and not to a subquery of it.
func (b *selectBuilder) ownsAggregate(aggregate *ir.Aggregate) bool {
	if aggregate.OuterSource != nil {
		return slices.Contains(b.sources, aggregate.OuterSource)
	}
	if b.aggregates == nil {
		b.aggregates = ir.CollectAggregates(append(b.query.ListOutputs(), b.query.Select.Having))
	}
	return b.aggregates[aggregate]
}

// hasInSubquery reports whether a pending expression that matches is an operand of an ANY or ALL subquery. The SQL may
// then have it inside that subquery, where SQLite would evaluate it for the wrong rows.
func (b *selectBuilder) hasInSubquery(matches func(ir.Expr) bool) bool {
	return slices.ContainsFunc(slices.Concat(b.pending, b.having), func(root ir.Expr) bool {
		return ir.Contains(root, func(operand ir.Expr) bool { return ir.IsSubquery(operand) && ir.Contains(operand, matches) })
	})
}

// nestClauses makes the clauses so far a subquery that computes the parts of the pending expressions that match.
func (b *selectBuilder) nestClauses(matches func(ir.Expr) bool) {
	b.nestProjection(b.collectInputs(matches), "")
}

// nestProjection is nestClauses for given outputs. If extra is not empty, the subquery also computes that SQL, and
// the result is its column.
func (b *selectBuilder) nestProjection(inner *projection, extra string) (extraColumn string) {
	values := renderList(b.renderer, inner.expressions)
	if extra != "" {
		values = append(values, extra)
	}
	if b.hasAggregates && b.query.Select.GroupBy == nil { // Only an aggregate in its list makes a SELECT a grouped one.
		values = append(values, "count(*)")
	}
	// SQLite would copy a subquery to each use of its column.
	if usage := ir.GetUsage(inner.expressions...); b.orderAndLimit == "" && (usage.IsVolatile || usage.Sources != nil) {
		b.orderAndLimit = barrier
	}
	return b.nestQuery(b.formatSelect(false, formatTargets(values), inner), inner)
}

// nestQuery replaces the clauses with sql, which computes the expressions of inner. It returns the next column.
func (b *selectBuilder) nestQuery(sql string, inner *projection) (extraColumn string) {
	alias := b.renderer.newAlias()
	inner.substituteColumns(b.renderer, listColumns(alias, 1, len(inner.expressions)))
	b.from, b.where, b.orderAndLimit, b.hasAggregates, b.having, b.distinctKeys = "("+sql+") AS "+alias, "", "", false, nil, ""
	return formatColumn(alias, len(inner.expressions)+1)
}

// nestOutputs computes all pending expressions in a subquery.
func (b *selectBuilder) nestOutputs(isDistinct bool) {
	inner := &projection{renderer: b.renderer, expressions: b.pending}
	if !isDistinct {
		b.nestProjection(inner, "")
		return
	}
	keys := make([]string, len(b.pending))
	for index, output := range b.pending {
		keys[index] = renderKey(b.renderer, output)
	}
	b.nestQuery(b.formatSelect(true, formatTargets(keys), inner), inner)
}

// applyDistinctOn keeps the first row of each key, and returns the order of the result. It groups the sorted rows:
// SQLite's sort is stable, and it takes the columns that are no aggregates from the first row of a group.
func (b *selectBuilder) applyDistinctOn() (orderBy []ir.SortKey) {
	r, keys := b.renderer, b.query.Select.DistinctOn
	var rowOrder []ir.SortKey
	for _, key := range b.query.OrderBy {
		if slices.Contains(keys, key.Expr) {
			orderBy = append(orderBy, key)
		} else {
			rowOrder = append(rowOrder, key)
		}
	}
	for _, key := range keys {
		if !isSortKey(orderBy, key) {
			orderBy = append(orderBy, ir.SortKey{Expr: key})
		}
	}
	// Set-returning functions run first, unless the query has ORDER BY and no key has one.
	sortKeys := slices.Concat(orderBy, rowOrder)
	if b.query.OrderBy == nil && b.query.Select.HasSetFunctions || slices.ContainsFunc(sortKeys, func(key ir.SortKey) bool { return ir.Contains(key.Expr, ir.IsSetFunction) }) {
		b.applySetFunctions(b.pending)
	}
	isInput := func(expression ir.Expr) bool { return b.isInput(expression) || isSortKey(sortKeys, expression) }
	inner := collectOperands(r, slices.Concat(keys, b.pending), isInput)
	q := b.query
	isStreamed := len(keys) == 1 && isStoredColumn(r, keys[0], keys[0].GetType().Type.Collation) && !q.Select.IsGrouped && !q.Select.HasSetFunctions &&
		q.Limit != nil && !q.WithTies && ir.GetUsage(q.Limit, q.Offset).FreeSources == nil
	b.orderAndLimit = " ORDER BY " + inner.renderSortKeys(sortKeys) + barrier
	if b.nestProjection(inner, ""); isStreamed {
		// SQLite does not sort rows to group them by the first sort key of their subquery. So the groups have the order of
		// the result, and the limit ends the subquery. With COLLATE or NULLS LAST here, it would read all rows first.
		b.distinctKeys = renderExpr(r, keys[0])
		return nil
	}
	groupKeys := make([]string, len(orderBy))
	for index, key := range orderBy {
		groupKeys[index] = renderKey(r, key.Expr)
	}
	if b.distinctKeys = joinList(groupKeys); q.Select.HasSetFunctions {
		b.nestClauses(isInput)
	}
	return orderBy
}

// applyLimitByRank implements WITH TIES, and a limit that reads an outer query, which SQLite does not allow.
func (b *selectBuilder) applyLimitByRank(orderBy []ir.SortKey, isDistinct bool) {
	r, q := b.renderer, b.query
	if q.Locks != nil {
		refuseFeature("a locking clause together with WITH TIES")
	}
	if ir.GetUsage(q.Limit, q.Offset).IsVolatile {
		refuseFeature("a volatile limit that has WITH TIES or reads an outer query")
	}
	b.nestOutputs(isDistinct)
	outputs := &projection{renderer: r, expressions: b.pending}
	window := " OVER (" + renderWindow(r, &ir.Window{OrderBy: orderBy}) + ")"
	values := append(renderList(r, b.pending), "row_number()"+window, "rank()"+window)
	b.nestQuery("SELECT "+formatTargets(values)+" FROM "+b.from, outputs)
	alias := "t" + strconv.Itoa(r.aliasCount)
	number, rank := formatColumn(alias, len(values)-1), formatColumn(alias, len(values))
	if !q.WithTies {
		rank = number
	}
	limit, offset := renderCount(r, limitKind, q.Limit), renderCount(r, offsetKind, q.Offset)
	b.where = number + " > " + offset + " AND (" + limit + " < 0 OR " + limit + " > 0 AND " + rank + " - " + offset + " <= " + limit + ")"
	b.orderAndLimit = " ORDER BY " + number
}
