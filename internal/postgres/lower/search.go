package lower

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
)

var trueConstant = &ir.Const{Typed: ir.NewTyped(types.Bool), Value: types.NewBool(true)}

// comparison is a term that compares an expression over some sources with a value that does not depend on them.
type comparison struct {
	key, value ir.Expr
	// valueSources holds the sources that value reads.
	valueSources []*ir.Source
	isEquality   bool
}

// listComparisons returns the terms with which SQLite could search sources.
func listComparisons(sources []*ir.Source, terms []ir.Expr) (comparisons []comparison) {
	for _, term := range terms {
		var sides []ir.Expr
		isEquality := false
		if call, isCall := term.(*ir.Call); isCall && call.Function.Native != "" && call.Function.Native != "<>" {
			sides, isEquality = call.Arguments, call.Function.Native == "="
		} else if list, isList := term.(*ir.Quantified); isList && !list.IsAll && list.Comparison.Function.Native == "=" {
			sides = []ir.Expr{list.Comparison.Arguments[0], list.Array}
		}
		for index, key := range sides {
			keyUsage, valueUsage := ir.GetUsage(key), ir.GetUsage(sides[1-index])
			isOwn := keyUsage.FreeSources != nil && !slices.ContainsFunc(keyUsage.FreeSources, func(source *ir.Source) bool { return !slices.Contains(sources, source) })
			if isOwn && !keyUsage.IsVolatile && !valueUsage.IsVolatile && !valueUsage.References(sources...) {
				comparisons = append(comparisons, comparison{key, sides[1-index], valueUsage.FreeSources, isEquality})
			}
		}
	}
	return comparisons
}

// listFixedKeys returns the expressions over source that terms restrict to one value.
func listFixedKeys(source *ir.Source, terms []ir.Expr) (keys []ir.Expr) {
	for _, c := range listComparisons([]*ir.Source{source}, terms) {
		if c.isEquality {
			keys = append(keys, c.key)
		}
	}
	return keys
}

// containsKey reports whether an element of keys has the stored values and the collation of sought.
func containsKey(keys []ir.Expr, sought ir.Expr) bool {
	return slices.ContainsFunc(keys, func(key ir.Expr) bool {
		return key.GetType().Type.Collation == sought.GetType().Type.Collation && ir.Equal(ir.StripRelabeling(key), ir.StripRelabeling(sought))
	})
}

// isIndexKey reports whether an index finds the rows of source by key, given the values of the expressions fixed. It
// follows a column into the subqueries that SQLite flattens.
func isIndexKey(source *ir.Source, key ir.Expr, fixed []ir.Expr) bool {
	if reference := asColumn(key); reference != nil && source.IsTable() && source.Columns[reference.Index].Number == ir.RowIDNumber {
		return true
	}
	for _, index := range source.Indexes {
		for _, indexKey := range index.Keys {
			if containsKey([]ir.Expr{key}, indexKey) {
				return true
			}
			if !containsKey(fixed, indexKey) {
				break
			}
		}
	}
	return matchesOrigin(key, func(origin *ir.ColumnRef, s *ir.Select) bool {
		return isIndexKey(origin.Source, origin, listFixedKeys(origin.Source, ir.SplitConjunction(s.Where)))
	})
}

// getInlinedQuery returns the query that SQLite reads in the place of source, or nil.
func getInlinedQuery(source *ir.Source) *ir.Query {
	if table := source.CommonTable; table != nil && !table.IsRecursive && !table.IsMaterialized && table.ReferenceCount == 1 {
		return table.Query
	}
	return source.Query
}

// matchesOrigin reports whether key is a column of a subquery that SQLite can flatten, and whether each SELECT of that
// subquery supplies it from a column that matches.
func matchesOrigin(key ir.Expr, matches func(*ir.ColumnRef, *ir.Select) bool) bool {
	reference := asColumn(key)
	var matchesQuery func(q *ir.Query) bool
	matchesQuery = func(q *ir.Query) bool {
		if operation := q.SetOperation; operation != nil {
			return operation.Operator == ir.Union && operation.IsAll && matchesQuery(operation.Left) && matchesQuery(operation.Right)
		}
		s := q.Select
		if s == nil || s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || q.Limit != nil || q.Offset != nil || q.Locks != nil {
			return false
		}
		origin := asColumn(s.Targets[reference.Index])
		return origin != nil && matches(origin, s)
	}
	return reference != nil && getInlinedQuery(reference.Source) != nil && matchesQuery(getInlinedQuery(reference.Source))
}

// isPlainKey reports whether key is still a column once SQLite has flattened the subqueries, so that it can be indexed.
func isPlainKey(key ir.Expr) bool {
	reference := asColumn(key)
	return reference != nil && (getInlinedQuery(reference.Source) == nil ||
		matchesOrigin(key, func(origin *ir.ColumnRef, _ *ir.Select) bool {
			return origin.Source.Functions == nil && isPlainKey(origin)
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
	q := getInlinedQuery(source)
	return q != nil && (q.SetOperation != nil || q.Select != nil && (len(q.Select.From) > 1 || len(q.Select.From) == 1 && isCompound(r, q.Select.From[0])))
}

// hasIndexedJoinKey reports whether an index finds the rows of one of sources that match a row of other sources.
func hasIndexedJoinKey(sources []*ir.Source, terms []ir.Expr) bool {
	return slices.ContainsFunc(sources, func(source *ir.Source) bool {
		return slices.ContainsFunc(listComparisons([]*ir.Source{source}, terms), func(c comparison) bool {
			return c.isEquality && c.valueSources != nil && !slices.Contains(sources, c.valueSources[0]) && isIndexKey(source, c.key, listFixedKeys(source, terms))
		})
	})
}

// isCorrelated reports whether the value of c comes only from outer queries, or from the current row of a recursion.
func (c comparison) isCorrelated(r *renderer, from *fromClause) bool {
	return c.valueSources != nil && !slices.ContainsFunc(c.valueSources, func(source *ir.Source) bool {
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
		return slices.ContainsFunc(listComparisons([]*ir.Source{source}, terms), func(c comparison) bool {
			return c.isCorrelated(r, from) && isIndexKey(source, c.key, listFixedKeys(source, terms))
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
	joins := slices.DeleteFunc(listComparisons(sources, terms), func(c comparison) bool { return c.valueSources == nil })
	isHelpful := isVirtual && len(from.sources) > 1
	if len(joins) > 0 {
		fixed := listFixedKeys(source, terms)
		isCorrelated := !from.hasCorrelatedIndex && slices.ContainsFunc(joins, func(c comparison) bool { return c.isEquality && c.isCorrelated(r, from) })
		if slices.ContainsFunc(joins, func(c comparison) bool {
			return isIndexKey(source, c.key, fixed) && (!isCorrelated || c.isCorrelated(r, from))
		}) {
			return nil
		}
		joins = slices.DeleteFunc(joins, func(c comparison) bool { return !c.isEquality })
		isSearchable := slices.ContainsFunc(joins, func(c comparison) bool {
			canBeOuterLoop := !slices.Contains(from.nullable, source) && len(c.valueSources) == 1 && slices.Contains(from.sources, c.valueSources[0])
			return isPlainKey(c.key) || canBeOuterLoop && (isPlainKey(c.value) || isIndexKey(c.valueSources[0], c.value, nil))
		})
		isHelpful = isHelpful || len(joins) > 0 && (isCorrelated || isVirtual || !isSearchable)
	}
	if !isHelpful || ir.GetUsage(source.Functions...).FreeSources != nil || source.Query != nil && source.Query.GetUsage().FreeSources != nil {
		return nil
	}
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
	for _, c := range listComparisons(sources, terms) {
		if c.isEquality && c.valueSources != nil && asColumn(c.key) == nil {
			keys = append(keys, c.key)
		}
	}
	return keys
}
