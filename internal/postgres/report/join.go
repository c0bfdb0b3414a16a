package report

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/optimize"
	"quorate/internal/postgres/vector"
)

const (
	// semiJoinSelectivity is assumed for a condition with a subquery.
	semiJoinSelectivity = 0.5
	// Beyond maxRowsPerKey, the rows with one key cost more than finding them.
	maxRowsPerKey = 16
)

// joinKind says which rows a join of a left and a right side passes.
type joinKind struct {
	name                string
	passesPairs         bool
	leftRows, rightRows vector.SideRows
}

var (
	innerJoin     = joinKind{"JOIN", true, vector.NoRows, vector.NoRows}
	leftOuterJoin = joinKind{"OUTER JOIN", true, vector.UnmatchedRows, vector.NoRows}
	fullJoin      = joinKind{"FULL JOIN", true, vector.UnmatchedRows, vector.UnmatchedRows}
	semiJoin      = joinKind{"SEMI JOIN", false, vector.MatchedRows, vector.NoRows}
	antiJoin      = joinKind{"ANTI JOIN", false, vector.UnmatchedRows, vector.NoRows}
	markJoin      = joinKind{"MARK JOIN", false, vector.MarkedRows, vector.NoRows}
	// membershipJoin is markJoin with the value of IN.
	membershipJoin = joinKind{"MEMBERSHIP JOIN", false, vector.MarkedRows, vector.NoRows}
)

// keyPair is an equality of an expression over the left side and one over the right.
type keyPair struct{ left, right ir.Expr }

// splitKeys returns the terms that a hash table can test, and the others.
func splitKeys(terms []ir.Expr, rightSources []*ir.Source) (keys []keyPair, others []ir.Expr) {
	readsOnlyRight := func(side ir.Expr) bool {
		read := ir.GetUsage(side).FreeSources
		return read != nil && relation{sources: rightSources}.hasSources(read)
	}
	for _, term := range terms {
		call, isCall := term.(*ir.Call)
		if isCall {
			call = optimize.UnifyTimeTypes(call)
		}
		if !isCall || call.Function.Native != "=" || !vector.IsKeyType(call.Arguments[0].GetType().Type) || getCollation(call.Arguments[0]) != getCollation(call.Arguments[1]) {
			others = append(others, term)
			continue
		}
		pair := keyPair{call.Arguments[0], call.Arguments[1]}
		if readsOnlyRight(pair.left) {
			pair.left, pair.right = pair.right, pair.left
		}
		if readsOnlyRight(pair.right) && !ir.GetUsage(pair.left).References(rightSources...) {
			keys = append(keys, pair)
		} else {
			others = append(others, term)
		}
	}
	return keys, others
}

// estimatePairCount returns the number of pairs with equal keys.
func (p *planner) estimatePairCount(left, right relation, keys []keyPair) float64 {
	type tablePair struct{ left, right *tableScan }
	pairCount, divisors := left.rowCount*right.rowCount, map[tablePair]float64{}
	for _, key := range keys {
		leftOrigin, rightOrigin := p.findOrigin(key.left), p.findOrigin(key.right)
		var tables tablePair
		var distinctCount float64
		limit := min(left.rowCount, right.rowCount)
		switch {
		case leftOrigin != nil && rightOrigin != nil:
			tables, limit = tablePair{leftOrigin.scan, rightOrigin.scan}, min(leftOrigin.scan.Table.RowCount, rightOrigin.scan.Table.RowCount)
			if leftOrigin.isUnique() || !rightOrigin.isUnique() {
				distinctCount = p.estimateDistinctCount(leftOrigin)
			}
			if rightOrigin.isUnique() || !leftOrigin.isUnique() {
				distinctCount = max(distinctCount, p.estimateDistinctCount(rightOrigin))
			}
		case leftOrigin != nil:
			distinctCount = p.estimateDistinctCount(leftOrigin)
		case rightOrigin != nil:
			distinctCount = p.estimateDistinctCount(rightOrigin)
		default:
			distinctCount = limit
		}
		// Several keys of two tables are usually one foreign key, which has at most as many values as the smaller has rows.
		former := max(divisors[tables], 1)
		divisors[tables] = max(min(former*distinctCount, limit), former, distinctCount, 1)
		pairCount *= former / divisors[tables]
	}
	return pairCount
}

// estimateJoinCost counts the pairs that a join tests.
func (p *planner) estimateJoinCost(left, right relation, terms []ir.Expr) float64 {
	keys, _ := splitKeys(terms, right.sources)
	return p.estimatePairCount(left, right, keys)
}

// join takes the column for the result of markJoin or membershipJoin as mark.
func (p *planner) join(kind joinKind, left, right relation, terms []ir.Expr, mark *vector.Column) relation {
	keys, others := splitKeys(terms, right.sources)
	pairCount := p.estimatePairCount(left, right, keys)
	var leftKeys, rightKeys []*vector.Column
	for _, key := range keys {
		leftKeys, rightKeys = append(leftKeys, p.project(&left, key.left)), append(rightKeys, p.project(&right, key.right))
		for _, side := range []ir.Expr{key.left, key.right} {
			if ir.AsColumn(side) == nil {
				p.checkForIndexSearch(side)
			}
		}
	}
	pairs := relation{operator: &vector.Join{Build: left.operator, Probe: right.operator, PassesPairs: true}}
	if kind.passesPairs {
		p.cost.operatorCost += pairCount * pairCost
	}
	// An index may spare SQLite the pairs that fail the other terms, and all but the first of a subquery.
	if slices.ContainsFunc(others, readsIndexKey) || !kind.passesPairs && pairCount > maxRowsPerKey*left.rowCount && slices.ContainsFunc(terms, readsIndexKey) {
		p.cost.searchableRowCount += pairCount * pairCost
	}
	var conditions []vector.Expression
	for _, term := range others {
		conditions, pairCount = append(conditions, p.compileFor(pairs, term)), pairCount*semiJoinSelectivity
	}
	return p.joinOnColumns(kind, joinSide{left, leftKeys, kind.leftRows}, joinSide{right, rightKeys, kind.rightRows}, conditions, mark, pairCount)
}

// joinSide is an input of a join.
type joinSide struct {
	relation
	keys []*vector.Column
	rows vector.SideRows
}

// isBetterBuild reports whether side rather than other should be the hash table. Its keys can spare an aggregate most of its input.
func (side joinSide) isBetterBuild(other joinSide) bool {
	const minSavingFactor = 16
	if side.rowCount*minSavingFactor < other.aggregatedCount != (other.rowCount*minSavingFactor < side.aggregatedCount) {
		return side.rowCount*minSavingFactor < other.aggregatedCount
	}
	return side.rowCount < other.rowCount
}

func (p *planner) joinOnColumns(kind joinKind, left, right joinSide, conditions []vector.Expression, mark *vector.Column, pairCount float64) relation {
	for index, key := range left.keys {
		if !vector.HasFormOf(key, right.keys[index].Type) {
			refuse("a join of the types %s and %s", key.Type, right.keys[index].Type)
		}
	}
	build, probe := right, left
	// Each row of a subquery would visit all rows with its key in a table of the outer query.
	if kind != membershipJoin && left.isBetterBuild(right) && (kind.passesPairs || left.rowCount <= maxRowsPerKey*p.estimateGroupCount(left.relation, left.keys)) {
		build, probe = left, right
	}
	r := relation{sources: left.sources, rowCount: left.rowCount, hasMovedRows: true, operator: &vector.Join{
		Build: build.operator, Probe: probe.operator, BuildKeys: build.keys, ProbeKeys: probe.keys, Conditions: conditions,
		PassesPairs: kind.passesPairs, BuildRows: build.rows, ProbeRows: probe.rows, Mark: mark, IsMembership: kind == membershipJoin,
	}}
	switch kind {
	case innerJoin:
		r.rowCount = pairCount
	case leftOuterJoin:
		r.rowCount = max(pairCount, left.rowCount)
	case fullJoin:
		r.rowCount = max(pairCount, left.rowCount, right.rowCount)
	case semiJoin:
		r.rowCount = min(pairCount, left.rowCount)
	case antiJoin:
		r.rowCount *= semiJoinSelectivity
	}
	if kind.passesPairs {
		r.sources = slices.Concat(left.sources, right.sources)
	}
	method := "HASH "
	if left.keys == nil {
		method = "NESTED LOOP "
	}
	r.node, p.cost.hasJoin = newNode(method+kind.name, r.rowCount, probe.node, &Node{"BUILD", []*Node{build.node}}), true
	return r
}
