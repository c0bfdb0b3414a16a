package report

import (
	"errors"
	"slices"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/postgres/vector"
	"quorate/internal/query"
)

var errSeveralRows = errors.New("a scalar subquery has more than one row")

func isCorrelated(expression ir.Expr) bool {
	subquery, isSubquery := expression.(*ir.Subquery)
	return isSubquery && subquery.Source.Query.GetUsage().FreeSources != nil
}

// isJoined reports whether expression is a subquery that is no constant.
func isJoined(expression ir.Expr) bool {
	subquery, isSubquery := expression.(*ir.Subquery)
	return isSubquery && (subquery.Kind != ir.SubqueryScalar || isCorrelated(subquery))
}

func needsJoin(expression ir.Expr) bool { return ir.Contains(expression, isJoined) }

// compileScalarQuery takes an uncorrelated subquery.
func (p *planner) compileScalarQuery(subquery *ir.Subquery) vector.Expression {
	r, columns := p.planQuery(subquery.Source.Query, false)
	p.scalarNodes = append(p.scalarNodes, &Node{"SCALAR SUBQUERY", []*Node{r.node}})
	p.substitutes[subquery] = p.deferConstant(subquery.Type, func() (value query.Value, _ error) {
		result, err := p.execution.Run(r.operator, columns)
		if err != nil {
			return value, err
		}
		rowCount := 0
		err = result.ForEachRow(func(row []query.Value) error {
			if rowCount++; rowCount > 1 {
				return errSeveralRows
			}
			value, _ = types.CutPacked(types.AppendPacked(nil, row[0]))
			return nil
		})
		return value, err
	})
	return p.substitutes[subquery]
}

// joinSubqueries adds the values of the subqueries in expression to r, and makes them their substitutes.
func (p *planner) joinSubqueries(r *relation, expression ir.Expr) {
	ir.Walker{VisitExpr: func(operand ir.Expr) bool {
		if substitute := p.substitutes[operand]; substitute != nil && vector.CanEvaluate(r.operator, substitute) ||
			slices.ContainsFunc(p.groupKeys, func(key groupKey) bool { return ir.Equal(key.expression, operand) }) {
			return false
		}
		if !isJoined(operand) {
			return true
		}
		var value vector.Expression
		if subquery := operand.(*ir.Subquery); subquery.Kind == ir.SubqueryScalar {
			*r, value = p.joinScalarQuery(*r, subquery)
		} else {
			*r, value = p.joinQuantifiedQuery(*r, subquery, markJoin)
		}
		p.substitutes[operand] = value
		return false
	}}.WalkExpr(expression)
}

// applySubqueryTerm returns the rows of r that meet term.
func (p *planner) applySubqueryTerm(r relation, term ir.Expr) relation {
	kind, operand := semiJoin, term
	if negation, _ := term.(*ir.Logical); negation != nil && negation.Operator == ir.Not {
		kind, operand = antiJoin, negation.Operands[0]
	}
	var condition vector.Expression
	if subquery, _ := operand.(*ir.Subquery); subquery != nil && subquery.Kind != ir.SubqueryScalar && p.groupKeys == nil {
		if r, condition = p.joinQuantifiedQuery(r, subquery, kind); condition == nil {
			return r
		} else if kind == antiJoin {
			condition = vector.NewNot(condition)
		}
	} else {
		p.joinSubqueries(&r, term)
		condition = p.compileFor(r, term)
	}
	return r.addFilter([]vector.Expression{condition}, semiJoinSelectivity)
}

// splitCorrelation plans FROM and WHERE of a subquery, except for the terms that read an outer query, which it returns.
func (p *planner) splitCorrelation(q *ir.Query) (r relation, correlated []ir.Expr) {
	s := q.Select
	if s == nil || s.From == nil || s.GroupBy != nil || s.GroupingSets != nil || s.Having != nil || s.HasWindows || s.HasSetFunctions || s.DistinctOn != nil || q.Offset != nil || q.WithTies {
		refuse("a correlated subquery with more than FROM, WHERE and aggregates")
	}
	own := relation{sources: ir.ListSources(s.From...)}
	var local []ir.Expr
	for _, term := range ir.SplitConjunction(s.Where) {
		if own.hasSources(ir.GetUsage(term).FreeSources) {
			local = append(local, term)
		} else {
			correlated = append(correlated, term)
		}
	}
	return p.planFrom(s.From, local), correlated
}

// joinQuantifiedQuery takes EXISTS, ANY or ALL, and semiJoin, antiJoin or markJoin. It returns the value of the
// subquery, or nil if the join has selected the rows already.
func (p *planner) joinQuantifiedQuery(outer relation, subquery *ir.Subquery, kind joinKind) (relation, vector.Expression) {
	source, q := subquery.Source, subquery.Source.Query
	var inner relation
	var terms []ir.Expr
	switch {
	case subquery.Kind == ir.SubqueryArray:
		refuse("ARRAY with a subquery")
	case !isCorrelated(subquery):
		inner, p.cost.canEndEarly = p.planSource(source, nil), p.cost.canEndEarly || subquery.Kind == ir.SubqueryExists
	default:
		if inner, terms = p.splitCorrelation(q); q.Select.IsGrouped || q.Limit != nil && (subquery.Kind != ir.SubqueryExists || p.evaluateCount(q.Limit, 1) == 0) {
			refuse("an aggregate or a LIMIT in a correlated EXISTS or IN")
		}
		if subquery.Kind != ir.SubqueryExists {
			var columns []*vector.Column
			for _, target := range q.Select.Targets {
				columns = append(columns, p.project(&inner, target))
			}
			p.columns[source], inner.sources = columns, append(slices.Clip(inner.sources), source)
		}
	}
	isNegated := subquery.Kind == ir.SubqueryAll
	if subquery.Kind != ir.SubqueryExists {
		p.joinSubqueries(&outer, subquery.Condition)
		pairs := ir.SplitConjunction(subquery.Condition)
		if isNegated {
			pairs = []ir.Expr{negateInequality(subquery.Condition)}
			kind = map[joinKind]joinKind{semiJoin: antiJoin, antiJoin: semiJoin, markJoin: markJoin}[kind]
		}
		if kind != semiJoin && slices.ContainsFunc(pairs, func(pair ir.Expr) bool { return p.mayBeNull(pair) }) {
			if keys, others := splitKeys(pairs, inner.sources); isCorrelated(subquery) || len(keys) != 1 || others != nil {
				refuse("this use of a comparison with a subquery that can be NULL")
			}
			kind = membershipJoin
		}
		terms = append(terms, pairs...)
	}
	if kind == semiJoin || kind == antiJoin {
		return p.join(kind, outer, inner, terms, nil), nil
	}
	mark := p.execution.NewColumn(types.Bool)
	if outer = p.join(kind, outer, inner, terms, mark); isNegated {
		return outer, vector.NewNot(mark)
	}
	return outer, mark
}

// negateInequality returns NOT condition, as an equality if it can.
func negateInequality(condition ir.Expr) ir.Expr {
	if call, _ := condition.(*ir.Call); call != nil && call.Function.Native == "<>" && call.Operator != nil {
		if operator := findOperator("=", call.Operator.Left, call.Operator.Right); operator != nil {
			return &ir.Call{Typed: call.Typed, Function: operator.Function, Operator: operator, Arguments: call.Arguments}
		}
	}
	return ir.NewLogical(ir.Not, condition)
}

// mayBeNull is false only for a native comparison of columns of tables that are NOT NULL, and for its negation.
func (p *planner) mayBeNull(condition ir.Expr) bool {
	if negation, _ := condition.(*ir.Logical); negation != nil && negation.Operator == ir.Not {
		condition = negation.Operands[0]
	}
	call, _ := condition.(*ir.Call)
	return call == nil || call.Function.Native == "" || slices.ContainsFunc(call.Arguments, func(argument ir.Expr) bool {
		column := ir.AsColumn(argument)
		for column != nil && p.groupKeys == nil && !slices.Contains(p.nullableSources, column.Source) {
			if source := column.Source; source.IsTable() {
				return column.Index >= len(source.Relation.Columns) || !source.Relation.Columns[column.Index].IsNotNull
			} else if source.Query == nil || source.Query.Select == nil || source.Query.Select.GroupingSets != nil || column.Index >= len(source.Query.Select.Targets) {
				break
			}
			column = ir.AsColumn(column.Source.Query.Select.Targets[column.Index])
		}
		return true
	})
}

// joinScalarQuery computes a correlated subquery for each value of the keys by which it is correlated.
func (p *planner) joinScalarQuery(outer relation, subquery *ir.Subquery) (relation, vector.Expression) {
	q := subquery.Source.Query
	if s := q.Select; s != nil && s.IsGrouped && p.evaluateCount(q.Limit, 1) > 0 {
		joined := p.joinAggregates(outer, q)
		p.joinSubqueries(&joined, s.Targets[0])
		return joined, p.compileFor(joined, s.Targets[0])
	}
	inner, correlated := p.splitCorrelation(q)
	pairs, others := splitKeys(correlated, inner.sources)
	target, limit := q.Select.Targets[0], p.evaluateCount(q.Limit, unlimitedCount)
	if others != nil || q.Select.IsDistinct || limit == 0 {
		refuse("a scalar subquery that is correlated by more than equalities")
	}
	left, right := joinSide{relation: outer, rows: vector.UnmatchedRows}, joinSide{}
	var storedKeys []int
	for _, pair := range pairs {
		left.keys, right.keys = append(left.keys, p.project(&left.relation, pair.left)), append(right.keys, p.project(&inner, pair.right))
		if column := ir.AsColumn(pair.right); column != nil && getCollation(column) == getCollation(pair.right) {
			storedKeys = append(storedKeys, column.Index)
		}
	}
	value := p.project(&inner, target)
	switch source := inner.sources[0]; {
	case len(inner.sources) == 1 && source.IsTable() && isUniqueKey(source, storedKeys...):
	case limit == 1:
		order := p.projectSortKeys(&inner, q.OrderBy)
		inner, p.cost.canEndEarly = p.selectFirstRows(inner, right.keys, order), true
	default:
		call := vector.AggregateCall{Kind: vector.General, Function: builtin.OnlyRow, Arguments: []vector.Expression{value}, Result: p.execution.NewColumn(value.Type)}
		inner, value = p.aggregate(inner, right.keys, []vector.AggregateCall{call}), call.Result
	}
	right.relation = inner
	joined := p.joinOnColumns(leftOuterJoin, left, right, nil, nil, outer.rowCount)
	joined.sources = outer.sources
	return joined, value
}
