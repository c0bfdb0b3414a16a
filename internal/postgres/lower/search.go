package lower

import (
	"slices"

	"quorate/internal/postgres/catalog"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/types"
)

var trueConstant = &ir.Const{Typed: ir.NewTyped(types.Bool), Value: types.NewBool(true)}

// isPlainKey reports whether key is still a column once SQLite has flattened the subqueries, so that it can be indexed.
func isPlainKey(r *renderer, key ir.Expr) bool {
	reference := ir.AsColumn(key)
	// SQLite builds no temporary index on a column of an index that it cannot use for the query.
	if reference != nil && reference.Source.IsTable() && !optimize.IsIndexKey(reference.Source, key, nil) &&
		slices.ContainsFunc(r.statement.Database.ListIndexes(reference.Source.Relation.OID), func(index *catalog.Relation) bool {
			return slices.ContainsFunc(index.Index.Keys, func(indexKey catalog.IndexKey) bool { return indexKey.Column == reference.Index+1 })
		}) {
		return false
	}
	return reference != nil && (optimize.GetInlinedQuery(reference.Source) == nil ||
		optimize.MatchesOrigin(key, func(origin *ir.ColumnRef, _ *ir.Select) bool {
			return origin.Source.Functions == nil && isPlainKey(r, origin)
		}))
}

// isCompound reports whether item consists of several tables. SQLite computes all of its rows if it is the right side
// of a LEFT JOIN, however few rows the left side has.
func isCompound(r *renderer, item ir.FromItem) bool {
	source, isSource := item.(*ir.Source)
	switch {
	case !isSource:
		return true
	case source.IsTable():
		return r.changes[source.Relation.OID] != nil
	}
	q := optimize.GetInlinedQuery(source)
	return q != nil && (q.SetOperation != nil || q.Select != nil && (len(q.Select.From) > 1 || len(q.Select.From) == 1 && isCompound(r, q.Select.From[0])))
}

// isUnion reports whether SQLite reads source as a UNION ALL.
func (r *renderer) isUnion(source *ir.Source) bool {
	if source.IsTable() {
		return r.changes[source.Relation.OID] != nil
	}
	q := optimize.GetInlinedQuery(source)
	return q != nil && q.SetOperation != nil && q.SetOperation.Operator == ir.Union && q.SetOperation.IsAll
}

// hasIndexedJoinKey reports whether an index finds the rows of one of sources that match a row of other sources.
func hasIndexedJoinKey(sources []*ir.Source, terms []ir.Expr) bool {
	return slices.ContainsFunc(sources, func(source *ir.Source) bool {
		return slices.ContainsFunc(optimize.ListComparisons([]*ir.Source{source}, terms), func(c optimize.Comparison) bool {
			return c.IsEquality && c.ValueSources != nil && !slices.Contains(sources, c.ValueSources[0]) && optimize.IsIndexKey(source, c.Key, optimize.ListFixedKeys(source, terms))
		})
	})
}

// isCorrelated reports whether the value of c comes only from outer queries, or from the current row of a recursion.
func isCorrelated(r *renderer, from *fromClause, c optimize.Comparison) bool {
	return c.ValueSources != nil && !slices.ContainsFunc(c.ValueSources, func(source *ir.Source) bool {
		return slices.Contains(from.sources, source) && !isSelfReference(r, source)
	})
}

func listAllTerms(item ir.FromItem, terms []ir.Expr) []ir.Expr {
	if join, isJoin := item.(*ir.Join); isJoin {
		return listAllTerms(join.Right, listAllTerms(join.Left, slices.Concat(terms, ir.SplitConjunction(join.Condition))))
	}
	return terms
}

func findCorrelatedIndex(r *renderer, from *fromClause) bool {
	if len(from.sources) < 2 { // planSearch looks at the indexes of its own source.
		return false
	}
	terms := from.terms
	for _, item := range from.items {
		terms = listAllTerms(item, terms)
	}
	return slices.ContainsFunc(from.sources, func(source *ir.Source) bool {
		return slices.ContainsFunc(optimize.ListComparisons([]*ir.Source{source}, terms), func(c optimize.Comparison) bool {
			return isCorrelated(r, from, c) && optimize.IsIndexKey(source, c.Key, optimize.ListFixedKeys(source, terms))
		})
	})
}

// search describes a subquery over a source on which SQLite can build a temporary index. It does that once for each
// statement, and only if it expects enough lookups. Otherwise the subquery just streams the rows.
type search struct {
	// keys holds the join keys that are not plain columns, and filters the conditions on the source alone.
	keys, filters []ir.Expr
}

// planSearch returns nil if SQLite finds the rows of source efficiently by itself, or if nothing would help it.
func planSearch(r *renderer, from *fromClause, source *ir.Source, isVirtual bool, terms []ir.Expr) *search {
	if from.locks != nil && source.IsTable() || isSelfReference(r, source) {
		return nil
	}
	sources := []*ir.Source{source}
	if slices.Contains(r.hints.Temporary, source) {
		return newSearch(sources, terms)
	} else if slices.Contains(r.hints.Ordered, source) {
		return nil
	}
	comparisons := optimize.ListComparisons(sources, terms)
	joins := slices.DeleteFunc(slices.Clone(comparisons), func(c optimize.Comparison) bool { return c.ValueSources == nil })
	isHelpful := isVirtual && len(from.sources) > 1
	if len(joins) > 0 {
		fixed := optimize.ListFixedKeys(source, terms)
		needsCorrelatedIndex := !from.hasCorrelatedIndex && slices.ContainsFunc(joins, func(c optimize.Comparison) bool { return c.IsEquality && isCorrelated(r, from, c) })
		if slices.ContainsFunc(joins, func(c optimize.Comparison) bool {
			return optimize.IsIndexKey(source, c.Key, fixed) && (!needsCorrelatedIndex || isCorrelated(r, from, c))
		}) {
			preferRangeJoin(r, source, terms, joins)
			return nil
		}
		joins = slices.DeleteFunc(joins, func(c optimize.Comparison) bool { return !c.IsEquality })
		canBeOuterLoop := func(c optimize.Comparison) bool {
			return !slices.Contains(from.nullable, source) && len(c.ValueSources) == 1 && slices.Contains(from.sources, c.ValueSources[0])
		}
		isSearchable := slices.ContainsFunc(joins, func(c optimize.Comparison) bool {
			return isPlainKey(r, c.Key) || canBeOuterLoop(c) && (isPlainKey(r, c.Value) || optimize.IsIndexKey(c.ValueSources[0], c.Value, nil))
		})
		// SQLite might index only the plain ones.
		hasMixedKeys := slices.ContainsFunc(joins, func(c optimize.Comparison) bool { return isPlainKey(r, c.Key) }) && listComputedKeys(sources, terms) != nil
		// For each row of the other side, SQLite would search an index for the constants, however many rows they match.
		repeatsSearch := slices.ContainsFunc(comparisons, func(c optimize.Comparison) bool {
			return c.ValueSources == nil && optimize.IsIndexKey(source, c.Key, fixed)
		}) &&
			!slices.ContainsFunc(joins, func(c optimize.Comparison) bool {
				return canBeOuterLoop(c) && optimize.IsIndexKey(c.ValueSources[0], c.Value, nil)
			})
		isHelpful = isHelpful || len(joins) > 0 && (needsCorrelatedIndex || isVirtual || !isSearchable || hasMixedKeys || repeatsSearch)
	}
	if !isHelpful || ir.GetUsage(source.Functions...).FreeSources != nil || source.Query != nil && source.Query.GetUsage().FreeSources != nil {
		return nil
	}
	return newSearch(sources, terms)
}

// preferRangeJoin keeps SQLite from building a temporary index on the constants of terms, whose matches it would read
// for each row of the other side, if an index serves joins and none of them is an equality.
func preferRangeJoin(r *renderer, source *ir.Source, terms []ir.Expr, joins []optimize.Comparison) {
	if !source.IsTable() || slices.ContainsFunc(joins, func(c optimize.Comparison) bool { return c.IsEquality }) {
		return
	}
	for _, term := range terms {
		comparisons := optimize.ListComparisons([]*ir.Source{source}, []ir.Expr{term})
		if len(comparisons) == 1 && comparisons[0].IsEquality && ir.AsColumn(comparisons[0].Key) != nil && !isIndexKeyAnywhere(ir.AsColumn(comparisons[0].Key)) &&
			!slices.ContainsFunc(source.Indexes, func(index ir.IndexDefinition) bool { return index.Predicate != nil }) {
			r.hints.Unindexed = append(slices.Clip(r.hints.Unindexed), term)
		}
	}
}

func newSearch(sources []*ir.Source, terms []ir.Expr) *search {
	plan := &search{keys: listComputedKeys(sources, terms)}
	for _, term := range terms {
		if usage := ir.GetUsage(term); slices.Equal(usage.FreeSources, sources) && !usage.IsVolatile {
			plan.filters = append(plan.filters, term)
		}
	}
	return plan
}

// listComputedKeys returns the keys of the equality joins of sources that are not plain columns.
func listComputedKeys(sources []*ir.Source, terms []ir.Expr) (keys []ir.Expr) {
	for _, c := range optimize.ListComparisons(sources, terms) {
		if c.IsEquality && c.ValueSources != nil && ir.AsColumn(c.Key) == nil {
			keys = append(keys, c.Key)
		}
	}
	return keys
}
