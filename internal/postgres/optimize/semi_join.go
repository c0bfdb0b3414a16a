package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/query"
)

// selectivity tells how few rows an index finds before any join.
type selectivity uint8

const (
	selectsAll selectivity = iota
	selectsRange
	selectsKey
	selectsUniqueKey
)

// estimateSelectivity returns the best of the sources of b. It ignores comparisons with ignored.
func (b *block) estimateSelectivity(ignored []*ir.Source) (best selectivity) {
	nullable := ir.ListNullableSources(b.from...)
	b.visitSources(func(source *ir.Source, terms []ir.Expr, _ *ir.Expr) {
		if slices.Contains(nullable, source) {
			return
		}
		comparisons := slices.DeleteFunc(ListComparisons([]*ir.Source{source}, terms), func(c Comparison) bool {
			return slices.ContainsFunc(c.ValueSources, func(other *ir.Source) bool {
				return slices.Contains(b.sources, other) || slices.Contains(ignored, other)
			})
		})
		var fixed []ir.Expr
		for _, c := range comparisons {
			if c.IsEquality || c.IsList {
				fixed = append(fixed, c.Key)
			}
		}
		for _, c := range comparisons {
			switch {
			case !IsIndexKey(source, c.Key, fixed):
			case c.IsEquality || c.IsList:
				best = max(best, selectsKey)
			default:
				best = max(best, selectsRange)
			}
		}
		if slices.ContainsFunc(source.Indexes, func(index ir.IndexDefinition) bool {
			return index.Relation.Index.IsUnique && !slices.ContainsFunc(index.Keys, func(key ir.Expr) bool { return !ContainsKey(fixed, key) })
		}) {
			best = selectsUniqueKey
		}
	})
	return best
}

// chooseSemiJoins gives each IN and EXISTS of WHERE the form that is faster: EXISTS searches the subquery for each row,
// and IN reads the subquery once and can search for its rows.
func (b *block) chooseSemiJoins() {
	for _, term := range ir.SplitConjunction(*b.where) {
		subquery, isSubquery := term.(*ir.Subquery)
		if !isSubquery || subquery.Kind != ir.SubqueryExists && subquery.Kind != ir.SubqueryAny {
			continue
		}
		q := subquery.Source.Query
		s := q.Select
		if s == nil || s.From == nil || s.IsGrouped || s.DistinctOn != nil || s.HasWindows || s.HasSetFunctions || q.With != nil || q.Locks != nil ||
			q.Limit != nil && (subquery.Kind == ir.SubqueryAny || !isPositive(q.Limit)) || q.Offset != nil || ir.GetUsage(term).IsVolatile {
			continue
		}
		inner := &block{from: s.From, sources: ir.ListSources(s.From...), where: &s.Where}
		if subquery.Kind == ir.SubqueryExists {
			b.convertExists(subquery, inner)
		} else {
			b.convertMembership(subquery, inner)
		}
	}
}

func isPositive(limit ir.Expr) bool {
	if cast, isCast := limit.(*ir.Cast); isCast {
		limit = cast.Operand
	}
	constant, isLiteral := limit.(*ir.Const)
	if isLiteral {
		constant.Pin()
	}
	return isLiteral && constant.Value.Kind() == query.KindInteger && constant.Value.Integer() > 0
}

func isIndexed(key ir.Expr, sources []*ir.Source) bool {
	column := ir.AsColumn(key)
	return column != nil && slices.Contains(sources, column.Source) && IsIndexKey(column.Source, key, nil)
}

// convertExists makes an IN of a subquery that is more selective than b, and that reads b only in equalities.
func (b *block) convertExists(subquery *ir.Subquery, inner *block) {
	innerSelectivity := inner.estimateSelectivity(b.sources)
	if innerSelectivity <= b.estimateSelectivity(nil) || innerSelectivity == selectsRange || b.isLimited && innerSelectivity < selectsUniqueKey {
		return
	}
	selection := &ir.Select{From: inner.from}
	q := &ir.Query{Select: selection}
	source := &ir.Source{Query: q}
	var pairs []ir.Expr
	isSearchable := false
	for _, term := range ir.SplitConjunction(*inner.where) {
		if !ir.GetUsage(term).References(b.sources...) {
			addTerm(&selection.Where, term)
			continue
		}
		comparisons := ListComparisons(inner.sources, []ir.Expr{term})
		if len(comparisons) != 1 || !comparisons[0].IsEquality || term.(*ir.Call).Operator == nil {
			return
		}
		c := comparisons[0]
		selection.Targets, q.Columns = append(selection.Targets, c.Key), append(q.Columns, ir.Column{Typed: c.Key.GetType()})
		source.Columns = q.Columns
		call := term.(*ir.Call)
		left, right := call.Operator.Left, call.Operator.Right
		if call.Arguments[0] == c.Key {
			left, right = right, left
		}
		pair := newComparison("=", left, right, c.Value, source.NewRef(len(pairs)))
		if pair == nil {
			return
		}
		pairs, isSearchable = append(pairs, pair), isSearchable || isIndexed(c.Value, b.sources)
	}
	if isSearchable && !q.GetUsage().References(b.sources...) {
		subquery.Kind, subquery.Source, subquery.Condition = ir.SubqueryAny, source, ir.NewLogical(ir.And, pairs...)
	}
}

// convertMembership makes an EXISTS of a subquery that reads b, or that is less selective than b and has an index.
func (b *block) convertMembership(subquery *ir.Subquery, inner *block) {
	q, isSearchable := subquery.Source.Query, false
	var terms []ir.Expr
	for index, term := range ir.SplitConjunction(subquery.Condition) {
		pair, isCall := term.(*ir.Call)
		if !isCall || pair.Function.Native != "=" || ir.AsColumn(pair.Arguments[1]) == nil {
			return
		}
		key := &ir.Cast{Typed: pair.Arguments[1].GetType(), Operand: q.Select.Targets[index], Method: ir.CastRelabel}
		terms, isSearchable = append(terms, replaceOperand(pair, 1, key)), isSearchable || isIndexed(key, inner.sources)
	}
	outerSelectivity := b.estimateSelectivity(nil)
	if q.GetUsage().References(b.sources...) || isSearchable && outerSelectivity >= selectsKey && outerSelectivity > inner.estimateSelectivity(nil) {
		condition := ir.NewLogical(ir.And, append(ir.SplitConjunction(*inner.where), terms...)...)
		subquery.Kind, subquery.Condition = ir.SubqueryExists, nil
		subquery.Source = &ir.Source{Query: &ir.Query{Select: &ir.Select{From: inner.from, Where: condition}}}
	}
}
