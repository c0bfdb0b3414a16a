package translate

import (
	"slices"

	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// isolateDistinctCores moves a SELECT DISTINCT of the compound query q into a subquery if the conversion to
// the common type could make two of its values equal. PostgreSQL converts after DISTINCT.
func (t *translator) isolateDistinctCores(q *loweredQuery) {
	for index, core := range q.cores {
		if !t.isPostgreSQL || !core.tree.IsDistinct || !q.hasLossyConversion(core.rows[0]) {
			continue
		}
		inner := &loweredQuery{tree: &syntax.Select{}, cores: []*loweredCore{core}}
		t.mergeCores(inner, nil)
		columns := inner.getColumns()
		for columnIndex, result := range core.rows[0] {
			columns[columnIndex].typings = result.typings
			if result.constant != nil || result.isPlaceholder() {
				columns[columnIndex] = result
			}
		}
		t.prepareResultKeys(inner)
		core.scope.checkGrouping()
		q.cores[index] = &loweredCore{
			tree: &syntax.Core{}, scope: &scope{outer: core.scope.outer}, rows: [][]operand{columns}, names: core.names,
			from: "(" + inner.formatSubquery() + ")",
		}
	}
}

// hasLossyConversion reports whether another part of q turns a text of results into a CHAR, or an exact number into a float.
func (q *loweredQuery) hasLossyConversion(results []operand) bool {
	for index, result := range results {
		changesType := func(row []operand) bool {
			return index < len(row) && (result.Kind == types.Text && !result.isPadded && row[index].isPadded ||
				(result.Kind == types.Integer || result.Kind == types.Numeric) && row[index].Kind == types.Float)
		}
		if result.constant == nil && slices.ContainsFunc(q.cores, func(core *loweredCore) bool { return slices.ContainsFunc(core.rows, changesType) }) {
			return true
		}
	}
	return false
}
