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

// chooseSemiJoins gives each IN and EXISTS of WHERE the form that is likely to be faster: EXISTS searches the subquery
// for each row, and IN reads the subquery once and can search for its rows.
func (b *block) chooseSemiJoins() {
	for _, term := range ir.SplitConjunction(*b.where) {
		subquery := asSemiJoin(term)
		if subquery == nil {
			continue
		}
		s := subquery.Source.Query.Select
		inner := &block{from: s.From, sources: ir.ListSources(s.From...), where: &s.Where}
		if subquery.Kind == ir.SubqueryExists {
			b.convertExists(subquery, inner)
		} else {
			b.convertMembership(subquery, inner)
		}
	}
}

// hoistAntiJoins copies to b each NOT EXISTS of a semi-join that does not read the semi-join's sources. If it is false,
// the subquery would evaluate it for each of its rows. The original stays, since other expressions can share the subquery.
func (b *block) hoistAntiJoins() {
	terms := ir.SplitConjunction(*b.where)
	var hoisted []ir.Expr
	for _, term := range terms {
		if subquery := asSemiJoin(term); subquery != nil {
			inner := subquery.Source.Query.Select
			for _, condition := range ir.SplitConjunction(inner.Where) {
				if isPlainAntiJoin(condition) && !ir.GetUsage(condition).References(ir.ListSources(inner.From...)...) {
					hoisted = append(hoisted, condition)
				}
			}
		}
	}
	if hoisted != nil {
		*b.where = ir.NewLogical(ir.And, append(hoisted, terms...)...)
	}
}

// isPlainAntiJoin reports whether term is a NOT EXISTS that reads one table. Copies of nested ones would multiply.
func isPlainAntiJoin(term ir.Expr) bool {
	negation, isLogical := term.(*ir.Logical)
	if !isLogical || negation.Operator != ir.Not {
		return false
	}
	subquery := asSemiJoin(negation.Operands[0])
	if subquery == nil || subquery.Kind != ir.SubqueryExists {
		return false
	}
	sources := subquery.Source.Query.GetUsage().Sources
	return len(sources) == 1 && sources[0].IsTable()
}

// asSemiJoin returns nil unless term is an EXISTS or an ANY whose subquery only joins and filters.
func asSemiJoin(term ir.Expr) *ir.Subquery {
	subquery, isSubquery := term.(*ir.Subquery)
	if !isSubquery || subquery.Kind != ir.SubqueryExists && subquery.Kind != ir.SubqueryAny {
		return nil
	}
	q := subquery.Source.Query
	s := q.Select
	if s == nil || s.From == nil || s.IsGrouped || s.DistinctOn != nil || s.HasWindows || s.HasSetFunctions || q.With != nil || q.Locks != nil ||
		q.Limit != nil && (subquery.Kind == ir.SubqueryAny || !isPositive(q.Limit)) || q.Offset != nil || ir.GetUsage(term).IsVolatile {
		return nil
	}
	return subquery
}

// ListSemiJoinForms returns the forms of a term of WHERE with EXISTS and with an IN that does not read outer. Either
// may be nil. They share their sources, so a statement can have only one.
func ListSemiJoinForms(term ir.Expr, outer []*ir.Source) (exists, membership *ir.Subquery) {
	if exists = asSemiJoin(term); exists != nil && exists.Kind == ir.SubqueryAny {
		exists = buildExists(exists)
	}
	if exists == nil {
		return nil, nil
	}
	return exists, buildMembership(exists, outer)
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

// convertExists makes an IN of a subquery that is more selective than b.
func (b *block) convertExists(subquery *ir.Subquery, inner *block) {
	innerSelectivity := inner.estimateSelectivity(b.sources)
	if innerSelectivity <= b.estimateSelectivity(nil) || innerSelectivity == selectsRange || b.isLimited && innerSelectivity < selectsUniqueKey {
		return
	}
	if membership := buildMembership(subquery, b.sources); membership != nil && slices.ContainsFunc(ir.SplitConjunction(membership.Condition), func(pair ir.Expr) bool {
		return isIndexed(pair.(*ir.Call).Arguments[0], b.sources)
	}) {
		*subquery = *membership
	}
}

// buildMembership returns nil unless the subquery of exists reads outer, and only in equalities.
func buildMembership(exists *ir.Subquery, outer []*ir.Source) *ir.Subquery {
	inner := exists.Source.Query.Select
	selection := &ir.Select{From: inner.From}
	q := &ir.Query{Select: selection}
	source := &ir.Source{Query: q}
	var pairs []ir.Expr
	for _, term := range ir.SplitConjunction(inner.Where) {
		if !ir.GetUsage(term).References(outer...) {
			addTerm(&selection.Where, term)
			continue
		}
		comparisons := ListComparisons(ir.ListSources(inner.From...), []ir.Expr{term})
		if len(comparisons) != 1 || !comparisons[0].IsEquality || term.(*ir.Call).Operator == nil {
			return nil
		}
		c := comparisons[0]
		selection.Targets, q.Columns = append(selection.Targets, c.Key), append(q.Columns, ir.Column{Typed: c.Key.GetType()})
		source.Columns = q.Columns
		call := term.(*ir.Call)
		left, right := call.Operator.Left, call.Operator.Right
		if call.Arguments[0] == c.Key {
			left, right = right, left
		}
		pair := NewComparison("=", left, right, c.Value, source.NewRef(len(pairs)))
		if pair == nil {
			return nil
		}
		pairs = append(pairs, pair)
	}
	if pairs == nil || q.GetUsage().References(outer...) {
		return nil
	}
	return &ir.Subquery{Typed: exists.Typed, Kind: ir.SubqueryAny, Source: source, Condition: ir.NewLogical(ir.And, pairs...)}
}

// convertMembership makes an EXISTS of a subquery that reads b, or that is less selective than b and has an index.
func (b *block) convertMembership(subquery *ir.Subquery, inner *block) {
	q, exists, outerSelectivity := subquery.Source.Query, buildExists(subquery), b.estimateSelectivity(nil)
	isSearchable := slices.ContainsFunc(q.Select.Targets, func(target ir.Expr) bool { return isIndexed(target, inner.sources) })
	if exists != nil && (q.GetUsage().References(b.sources...) || isSearchable && outerSelectivity >= selectsKey && outerSelectivity > inner.estimateSelectivity(nil)) {
		*subquery = *exists
	}
}

// buildExists returns nil unless membership compares only with native equalities.
func buildExists(membership *ir.Subquery) *ir.Subquery {
	inner := membership.Source.Query.Select
	terms := ir.SplitConjunction(inner.Where)
	for index, term := range ir.SplitConjunction(membership.Condition) {
		pair, isCall := term.(*ir.Call)
		if !isCall || pair.Function.Native != "=" || ir.AsColumn(pair.Arguments[1]) == nil {
			return nil
		}
		terms = append(terms, replaceOperand(pair, 1, &ir.Cast{Typed: pair.Arguments[1].GetType(), Operand: inner.Targets[index], Method: ir.CastRelabel}))
	}
	q := &ir.Query{Select: &ir.Select{From: inner.From, Where: ir.NewLogical(ir.And, terms...)}}
	return &ir.Subquery{Typed: membership.Typed, Kind: ir.SubqueryExists, Source: &ir.Source{Query: q}}
}
