package optimize

import (
	"slices"

	"quorate/internal/postgres/ir"
)

// Comparison is a term that compares an expression over some sources with a value that does not depend on them.
type Comparison struct {
	Key, Value ir.Expr
	// ValueSources holds the sources that Value reads.
	ValueSources []*ir.Source
	// Neither is set for a range.
	IsEquality, IsList bool
}

// maxTermCount bounds the terms of a condition that the rewrites consider, since their work is quadratic in it.
const maxTermCount = 256

// ListComparisons returns the terms with which an index could search sources.
func ListComparisons(sources []*ir.Source, terms []ir.Expr) (comparisons []Comparison) {
	for _, term := range terms[:min(len(terms), maxTermCount)] {
		var sides []ir.Expr
		isEquality, isList := false, false
		if call, isCall := term.(*ir.Call); isCall && call.Function.Native != "" && call.Function.Native != "<>" {
			sides, isEquality = call.Arguments, call.Function.Native == "="
		} else if list, isQuantified := term.(*ir.Quantified); isQuantified && !list.IsAll && list.Comparison.Function.Native == "=" {
			sides, isList = []ir.Expr{list.Comparison.Arguments[0], list.Array}, true
		}
		for index, key := range sides {
			keyUsage, valueUsage := ir.GetUsage(key), ir.GetUsage(sides[1-index])
			isOwn := keyUsage.FreeSources != nil && !slices.ContainsFunc(keyUsage.FreeSources, func(source *ir.Source) bool { return !slices.Contains(sources, source) })
			if isOwn && !keyUsage.IsVolatile && !valueUsage.IsVolatile && !valueUsage.References(sources...) {
				comparisons = append(comparisons, Comparison{key, sides[1-index], valueUsage.FreeSources, isEquality, isList})
			}
		}
	}
	return comparisons
}

// ListFixedKeys returns the expressions over source that terms restrict to one value.
func ListFixedKeys(source *ir.Source, terms []ir.Expr) (keys []ir.Expr) {
	for _, c := range ListComparisons([]*ir.Source{source}, terms) {
		if c.IsEquality {
			keys = append(keys, c.Key)
		}
	}
	return keys
}

// ContainsKey reports whether an element of keys has the stored values and the collation of sought.
func ContainsKey(keys []ir.Expr, sought ir.Expr) bool {
	return slices.ContainsFunc(keys, func(key ir.Expr) bool {
		return key.GetType().Type.Collation == sought.GetType().Type.Collation && ir.Equal(ir.StripRelabeling(key), ir.StripRelabeling(sought))
	})
}

// IsIndexKey reports whether an index finds the rows of source by key, given the values of the expressions fixed. It
// follows a column into the subqueries that can be flattened.
func IsIndexKey(source *ir.Source, key ir.Expr, fixed []ir.Expr) bool {
	if reference := ir.AsColumn(key); reference != nil && source.IsTable() && source.Columns[reference.Index].Number == ir.RowIDNumber {
		return true
	}
	for _, index := range source.Indexes {
		for _, indexKey := range index.Keys {
			if ContainsKey([]ir.Expr{key}, indexKey) {
				return true
			}
			if !ContainsKey(fixed, indexKey) {
				break
			}
		}
	}
	return MatchesOrigin(key, func(origin *ir.ColumnRef, s *ir.Select) bool {
		return IsIndexKey(origin.Source, origin, ListFixedKeys(origin.Source, ir.SplitConjunction(s.Where)))
	})
}

// GetInlinedQuery returns the query that SQLite reads in the place of source, or nil.
func GetInlinedQuery(source *ir.Source) *ir.Query {
	if table := source.CommonTable; table != nil && !table.IsRecursive && !table.IsMaterialized && table.ReferenceCount == 1 {
		return table.Query
	}
	return source.Query
}

// MatchesOrigin reports whether key is a column of a subquery that can be flattened, and whether each SELECT of that
// subquery supplies it from a column that matches.
func MatchesOrigin(key ir.Expr, matches func(*ir.ColumnRef, *ir.Select) bool) bool {
	reference := ir.AsColumn(key)
	var matchesQuery func(q *ir.Query) bool
	matchesQuery = func(q *ir.Query) bool {
		if operation := q.SetOperation; operation != nil {
			return operation.Operator == ir.Union && operation.IsAll && matchesQuery(operation.Left) && matchesQuery(operation.Right)
		}
		s := q.Select
		if s == nil || s.IsGrouped || s.IsDistinct || s.DistinctOn != nil || s.HasWindows || q.Limit != nil || q.Offset != nil || q.Locks != nil {
			return false
		}
		origin := ir.AsColumn(s.Targets[reference.Index])
		return origin != nil && matches(origin, s)
	}
	return reference != nil && GetInlinedQuery(reference.Source) != nil && matchesQuery(GetInlinedQuery(reference.Source))
}
