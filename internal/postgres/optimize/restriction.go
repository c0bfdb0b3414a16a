package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// distributeRestrictions copies into the subquery of source each comparison with constants that holds for one of its
// columns, or for a column that equals one.
func distributeRestrictions(source *ir.Source, terms []ir.Expr, _ *ir.Expr) {
	q := GetInlinedQuery(source)
	if q == nil || len(terms) > maxTermCount {
		return
	}
	if source.IsLateral {
		distributeJoinTerms(source, terms)
	}
	if !hasBlockingPhase(q) {
		return
	}
	for _, term := range terms {
		column, index := findRestrictedColumn(term)
		if column == nil {
			continue
		}
		for _, equal := range listEqualColumns(column, terms) {
			if equal.Source == source {
				restrictQuery(q, equal.Index, func(key ir.Expr) ir.Expr {
					return replaceOperand(term, index, &ir.Cast{Typed: getOperandType(term, index), Operand: key, Method: ir.CastRelabel})
				})
			}
		}
	}
}

// distributeJoinTerms copies into a lateral subquery the equalities of its columns with the sources that it reads.
func distributeJoinTerms(source *ir.Source, terms []ir.Expr) {
	usage := source.Query.GetUsage()
	for _, term := range terms {
		for _, c := range ListComparisons([]*ir.Source{source}, []ir.Expr{term}) {
			column := asKey(c.Key)
			if !c.IsEquality || column == nil || c.ValueSources == nil || ir.Contains(c.Value, ir.IsSubquery) ||
				slices.ContainsFunc(c.ValueSources, func(other *ir.Source) bool { return !usage.References(other) }) {
				continue
			}
			restrictQuery(source.Query, column.Index, func(key ir.Expr) ir.Expr {
				return replaceOperand(term, slices.Index(term.(*ir.Call).Arguments, c.Key), &ir.Cast{Typed: c.Key.GetType(), Operand: key, Method: ir.CastRelabel})
			})
		}
	}
}

func getOperandType(term ir.Expr, index int) ir.Typed {
	if list, isList := term.(*ir.Quantified); isList {
		term = list.Comparison
	}
	return term.(*ir.Call).Arguments[index].GetType()
}

// hasBlockingPhase reports whether q, or a subquery that it flattens, needs all rows before it returns one.
func hasBlockingPhase(q *ir.Query) bool {
	if operation := q.SetOperation; operation != nil {
		return !operation.IsAll || hasBlockingPhase(operation.Left) || hasBlockingPhase(operation.Right)
	}
	s := q.Select
	return s != nil && (s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || slices.ContainsFunc(ir.ListSources(s.From...), func(source *ir.Source) bool {
		return GetInlinedQuery(source) != nil && hasBlockingPhase(GetInlinedQuery(source))
	}))
}

// listEqualColumns returns column, and those with the same stored values in each row that meets terms.
func listEqualColumns(column *ir.ColumnRef, terms []ir.Expr) []*ir.ColumnRef {
	columns := []*ir.ColumnRef{column}
	for next := 0; next < len(columns); next++ {
		for _, term := range terms {
			call, isCall := term.(*ir.Call)
			for index := 0; isCall && call.Function.Native == "=" && index < 2; index++ {
				other := asKey(call.Arguments[1-index])
				if other != nil && isSameColumn(asKey(call.Arguments[index]), columns[next]) &&
					!slices.ContainsFunc(columns, func(known *ir.ColumnRef) bool { return isSameColumn(known, other) }) {
					columns = append(columns, other)
				}
			}
		}
	}
	return columns
}

// restrictQuery adds the result of restrict for the column of q with the given index.
func restrictQuery(q *ir.Query, index int, restrict func(key ir.Expr) ir.Expr) {
	if operation := q.SetOperation; operation != nil {
		restrictQuery(operation.Left, index, restrict)
		restrictQuery(operation.Right, index, restrict)
		return
	}
	s := q.Select
	if s == nil || q.Limit != nil || q.Offset != nil || q.Locks != nil || s.GroupingSets != nil || s.HasSetFunctions {
		return
	}
	key := asKey(s.Targets[index])
	hasKey := func(keys []ir.Expr) bool { return ContainsKey(keys, key) }
	if key == nil || s.IsGrouped && !hasKey(s.GroupBy) || s.DistinctOn != nil && !hasKey(s.DistinctOn) ||
		q.GetUsage().IsVolatile || slices.ContainsFunc(q.ListOutputs(), func(output ir.Expr) bool {
		return ir.Contains(output, func(operand ir.Expr) bool {
			return ir.IsWindowCall(operand) && !hasKey(operand.(*ir.Aggregate).Window.PartitionBy)
		})
	}) {
		return
	}
	addTerm(&s.Where, restrict(key.Source.NewRef(key.Index)))
}
