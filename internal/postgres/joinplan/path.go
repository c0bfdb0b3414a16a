package joinplan

import (
	"cmp"
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
)

// lookupKind says how many values of a key a term allows. The order is that of the expected number of rows.
type lookupKind uint8

const (
	lookupValue lookupKind = iota
	lookupList
	// lookupFlag is one value that may be null or is a Boolean. Many rows can have it, also under a unique index.
	lookupFlag
	lookupRange
)

// lookup is a term with which an index on key could find rows.
type lookup struct {
	term ir.Expr
	key  ir.Expr
	kind lookupKind
	// inputs holds the other sources that term reads.
	inputs []*ir.Source
}

// table is a source with its lookups.
type table struct {
	source  *ir.Source
	terms   []ir.Expr
	lookups []lookup
	dialect Dialect
}

func newTables(sources []*ir.Source, terms []ir.Expr, dialect Dialect) (tables []*table) {
	for _, source := range sources {
		tables = append(tables, newTable(source, terms, dialect))
	}
	return tables
}

func newTable(source *ir.Source, terms []ir.Expr, dialect Dialect) *table {
	t := &table{source: source, dialect: dialect}
	for _, term := range terms {
		usage := ir.GetUsage(term)
		if !usage.References(source) {
			continue
		}
		t.terms = append(t.terms, term)
		inputs := slices.DeleteFunc(usage.FreeSources, func(other *ir.Source) bool { return other == source })
		if len(inputs) == 0 {
			inputs = nil
		}
		for _, part := range dialect.SplitCondition(term) {
			if key, kind := classifyTerm(source, part); key != nil {
				t.lookups = append(t.lookups, lookup{term, key, kind, inputs})
			}
		}
	}
	return t
}

// classifyTerm returns the expression over source that term restricts, or nil.
func classifyTerm(source *ir.Source, term ir.Expr) (ir.Expr, lookupKind) {
	isOwn := func(operand ir.Expr) bool {
		return slices.Equal(ir.GetUsage(operand).FreeSources, []*ir.Source{source})
	}
	switch node := term.(type) {
	case *ir.ColumnRef:
		return node, lookupFlag
	case *ir.Test:
		if (node.Predicate == ir.IsNull || node.Predicate == ir.IsTrue || node.Predicate == ir.IsFalse) && isOwn(node.Operand) {
			return node.Operand, lookupFlag
		}
	case *ir.RowComparison:
		key, _ := classifyTerm(source, node.Pairs[0])
		return key, lookupRange
	case *ir.Logical:
		distinct, isDistinct := node.Operands[0].(*ir.Distinct)
		if node.Operator == ir.Not && isDistinct {
			key, _ := classifyTerm(source, distinct.Equality)
			return key, lookupFlag
		} else if node.Operator == ir.Not && ir.AsColumn(node.Operands[0]) != nil {
			return node.Operands[0], lookupFlag
		}
	case *ir.Subquery:
		for _, pair := range ir.SplitConjunction(node.Condition) {
			if key, kind := classifyTerm(source, pair); key != nil && kind == lookupValue && node.Kind == ir.SubqueryAny && optimize.IsIndexKey(source, key, nil) {
				return key, lookupList
			}
		}
	}
	for _, c := range optimize.ListComparisons([]*ir.Source{source}, []ir.Expr{term}) {
		switch {
		case c.IsEquality:
			return c.Key, lookupValue
		case !c.IsList:
			return c.Key, lookupRange
		case c.Value == term.(*ir.Quantified).Array:
			return c.Key, lookupList
		}
	}
	return nil, 0
}

// path is a way to read a table.
type path struct {
	// index is nil for a scan, and for the union of the searches of an OR.
	index *ir.IndexDefinition
	// terms holds the conditions that the search serves, and lookups those of them that restrict keys.
	terms   []ir.Expr
	lookups []lookup
	// isUnique says that each combination of the sought values has at most one row.
	isUnique bool
}

func (p path) hasKind(kind lookupKind) bool {
	return slices.ContainsFunc(p.lookups, func(l lookup) bool { return l.kind == kind })
}

func (p path) findsOneRow() bool { return p.isUnique && !p.hasKind(lookupList) }

// listKeys returns the keys of index as SQLite stores them, which end with the rowid.
func listKeys(source *ir.Source, index *ir.IndexDefinition) []ir.Expr {
	if number := source.Relation.RowidColumn; number != 0 && index.Relation.Storage != 0 && index.Relation.Index.IncludedColumns == nil {
		return append(slices.Clip(index.Keys), source.NewRef(number-1))
	}
	return index.Keys
}

// listPaths returns a path for each index of t, given the current rows of placed. Some may serve no term.
func (t *table) listPaths(placed []*ir.Source) (paths []path) {
	lookups := slices.DeleteFunc(slices.Clone(t.lookups), func(l lookup) bool { return !containsAll(placed, l.inputs) || !isEvaluable(l.term) })
	slices.SortStableFunc(lookups, func(left, right lookup) int { return cmp.Compare(left.kind, right.kind) })
	for position := range t.source.Indexes {
		index := &t.source.Indexes[position]
		if definition := index.Relation.Index; definition.HasEqualNulls || definition.Operators != nil { // SQLite stores other keys.
			continue
		}
		if p, isUsable := t.newPath(index, lookups); isUsable {
			paths = append(paths, p)
		}
	}
	return paths
}

// newPath takes lookups in the order of their kinds.
func (t *table) newPath(index *ir.IndexDefinition, lookups []lookup) (_ path, isUsable bool) {
	p, keys, fixedCount := path{index: index}, listKeys(t.source, index), 0
	for ; fixedCount < len(keys) && !p.hasKind(lookupRange); fixedCount++ {
		matches := slices.DeleteFunc(slices.Clone(lookups), func(l lookup) bool { return !optimize.ContainsKey([]ir.Expr{l.key}, keys[fixedCount]) })
		if len(matches) == 0 {
			break
		} else if matches[0].kind != lookupRange {
			matches = matches[:1]
		}
		p.lookups = append(p.lookups, matches...)
	}
	definition := index.Relation.Index
	p.isUnique = definition.IsUnique && !definition.IsDeferrable && fixedCount >= len(index.Keys) &&
		!slices.ContainsFunc(p.lookups[:len(index.Keys)], func(l lookup) bool { return l.kind >= lookupFlag })
	for _, l := range p.lookups {
		p.terms = appendNew(p.terms, l.term)
	}
	own := listFilters(t.terms, []*ir.Source{t.source})
	for _, required := range ir.SplitConjunction(index.Predicate) {
		position := slices.IndexFunc(own, func(term ir.Expr) bool { return ir.Equal(term, required) })
		if position < 0 {
			return p, false
		}
		p.terms = appendNew(p.terms, own[position])
	}
	return p, true
}

func appendNew[T comparable](set []T, elements ...T) []T {
	for _, element := range elements {
		if !slices.Contains(set, element) {
			set = append(set, element)
		}
	}
	return set
}

// listUnionPaths returns a path for each OR whose alternatives indexes all serve.
func (t *table) listUnionPaths(placed []*ir.Source) (paths []path) {
	for _, term := range listFilters(t.terms, append(slices.Clip(placed), t.source)) {
		logical, isLogical := term.(*ir.Logical)
		if isLogical && logical.Operator == ir.Or && !slices.ContainsFunc(logical.Operands, func(alternative ir.Expr) bool {
			return !slices.ContainsFunc(newTable(t.source, ir.SplitConjunction(alternative), t.dialect).listPaths(placed), func(p path) bool { return p.terms != nil })
		}) {
			paths = append(paths, path{terms: []ir.Expr{term}})
		}
	}
	return paths
}

// hasUnmeasurableSearch reports whether an index may serve a term that no probe can evaluate, other than the ignored ones.
func (t *table) hasUnmeasurableSearch(ignored []ir.Expr) bool {
	return slices.ContainsFunc(t.lookups, func(l lookup) bool {
		column := ir.AsColumn(l.key)
		return column != nil && t.source.Columns[column.Index].Number == ir.RowIDNumber || !slices.Contains(ignored, l.term) && !isEvaluable(l.term) &&
			slices.ContainsFunc(t.source.Indexes, func(index ir.IndexDefinition) bool { return optimize.ContainsKey(index.Keys, l.key) })
	}) || slices.ContainsFunc(t.terms, func(term ir.Expr) bool {
		logical, isLogical := term.(*ir.Logical)
		return isLogical && logical.Operator == ir.Or && !isEvaluable(term)
	})
}

// countOrderedKeys returns how many of the first sort keys have their order in the rows of p.
func (p path) countOrderedKeys(source *ir.Source, sortKeys []ir.SortKey) (count int) {
	if p.index == nil {
		return 0
	}
	keys, definitions := listKeys(source, p.index), p.index.Relation.Index.Keys
	isFixed := func(key ir.Expr) bool {
		return slices.ContainsFunc(p.lookups, func(l lookup) bool {
			return (l.kind == lookupValue || l.kind == lookupFlag) && optimize.ContainsKey([]ir.Expr{l.key}, key)
		})
	}
	var directions []bool
	for position := 0; count < len(sortKeys); position++ {
		switch key := sortKeys[count]; {
		case isFixed(key.Expr):
			count, position = count+1, position-1
		case position == len(keys) && (len(keys) > len(definitions) || p.index.Relation.Index.IsUnique), position == len(definitions) && p.index.Relation.Index.IsPrimary:
			return len(sortKeys) // No rows tie.
		case position == len(keys):
			return count
		case isFixed(keys[position]):
		default:
			directions = appendNew(directions, key.IsDescending != (position < len(definitions) && definitions[position].IsDescending))
			if !optimize.ContainsKey(keys[position:position+1], key.Expr) || len(directions) > 1 {
				return count
			}
			count++
		}
	}
	return count
}

// step joins a table to the earlier ones.
type step struct {
	*table
	path
	// served holds the terms of all paths among which SQLite chooses by its statistics.
	served []ir.Expr
	// residualKeys holds the equalities with the earlier tables that no index serves.
	residualKeys []ir.Expr
}

func listStepSources(steps []step) (sources []*ir.Source) {
	for _, s := range steps {
		sources = append(sources, s.source)
	}
	return sources
}

// findStep returns false unless an index finds the rows of t by a value of placed. fixed holds sources with one row.
func (t *table) findStep(placed, fixed []*ir.Source) (best step, found bool) {
	isJoin := func(l lookup) bool { return !containsAll(fixed, l.inputs) }
	rankPath := func(p path) (rank int) {
		if p.isUnique {
			rank = 2 * maxTermCount
		} else if slices.ContainsFunc(p.lookups, func(l lookup) bool { return isJoin(l) && l.kind != lookupRange }) {
			rank = maxTermCount
		}
		return rank + len(p.terms)
	}
	placed, best.table = slices.Concat(fixed, placed), t
	for _, p := range t.listPaths(placed) {
		if !slices.ContainsFunc(p.lookups, isJoin) {
			continue
		}
		if best.served = appendNew(best.served, p.terms...); !found || rankPath(p) > rankPath(best.path) {
			best.path, found = p, true
		}
	}
	if best.isUnique {
		best.served = best.path.terms
		return best, true
	}
	for _, l := range t.lookups {
		if l.kind == lookupValue && isJoin(l) && containsAll(placed, l.inputs) && isEvaluable(l.term) && !slices.Contains(best.served, l.term) {
			best.residualKeys = append(best.residualKeys, l.term)
		}
	}
	return best, found
}

// orderSteps returns the steps for as many of tables as indexes reach from placed. Those that remove rows come first.
func orderSteps(tables []*table, placed, fixed []*ir.Source) (steps []step) {
	rankStep := func(s step) (rank int) {
		for _, isPreferred := range []bool{!s.hasKind(lookupRange), s.hasFilter(), s.isUnique} {
			if rank *= 2; isPreferred {
				rank++
			}
		}
		return rank
	}
	for placed = slices.Clip(placed); ; placed = append(placed, steps[len(steps)-1].source) {
		var reachable []step
		for _, t := range tables {
			if slices.Contains(placed, t.source) || slices.Contains(fixed, t.source) {
				continue
			}
			if s, found := t.findStep(placed, fixed); found {
				reachable = append(reachable, s)
			}
		}
		if reachable == nil {
			return steps
		}
		steps = append(steps, slices.MaxFunc(reachable, func(left, right step) int { return cmp.Compare(rankStep(left), rankStep(right)) }))
	}
}

// hasFilter reports whether a term restricts t alone.
func (t *table) hasFilter() bool {
	return slices.ContainsFunc(t.terms, func(term ir.Expr) bool { return len(ir.GetUsage(term).FreeSources) == 1 })
}
