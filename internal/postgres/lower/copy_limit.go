package lower

import (
	"slices"

	"quorate/internal/postgres/ir"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// maxCopyDepth bounds the nesting of subqueries that SQLite copies. Each level doubles its work, which cannot be canceled.
const maxCopyDepth = 8

// copyLimit counts those levels while a step is rendered.
type copyLimit struct {
	depth int
	// isCopied holds the subqueries in keys of sorts and groups.
	isCopied map[*ir.Subquery]bool
}

func (c *copyLimit) addKeys(q *ir.Query) {
	keys := slices.Concat(q.Select.GroupBy, q.Select.DistinctOn)
	for _, key := range q.OrderBy {
		keys = append(keys, key.Expr)
	}
	walker := ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		if subquery, isSubquery := expression.(*ir.Subquery); isSubquery {
			if c.isCopied == nil {
				c.isCopied = map[*ir.Subquery]bool{}
			}
			c.isCopied[subquery] = true
		}
		return true
	}}
	for _, key := range keys {
		walker.WalkExpr(key)
	}
}

// enterLevels returns count, for leaveLevels.
func (c *copyLimit) enterLevels(count int) int {
	if c.depth += count; c.depth > maxCopyDepth {
		panic(failure{query.NewSQLError(sqlstate.StatementTooComplex,
			"statement is too complex: its recursive queries, or its subqueries in sort keys, groups or comparisons of rows, are nested too deeply")})
	}
	return count
}

func (c *copyLimit) leaveLevels(count int) { c.depth -= count }
