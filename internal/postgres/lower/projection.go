package lower

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/ir"
)

// projection is the select list of an inner SELECT.
type projection struct {
	renderer *renderer
	// expressions holds the outputs, and duplicates the other references to the columns among them.
	expressions []ir.Expr
	duplicates  map[ir.Expr]int
}

// collectInputs returns the outermost parts of the pending expressions that match.
func (b *selectBuilder) collectInputs(matches func(ir.Expr) bool) *projection {
	return collectOperands(b.renderer, b.pending, matches)
}

func collectOperands(r *renderer, roots []ir.Expr, matches func(ir.Expr) bool) *projection {
	p, indexes := &projection{renderer: r, duplicates: map[ir.Expr]int{}}, map[any]int{}
	walker := ir.Walker{EntersSubqueries: true, VisitExpr: func(expression ir.Expr) bool {
		if !matches(expression) {
			return true
		}
		var key any = expression
		if reference, isReference := expression.(*ir.ColumnRef); isReference {
			key = [2]any{reference.Source, reference.Index}
		}
		if index, isDuplicate := indexes[key]; isDuplicate {
			p.duplicates[expression] = index
		} else {
			indexes[key], p.expressions = len(p.expressions), append(p.expressions, expression)
		}
		return false
	}}
	for _, root := range roots {
		walker.WalkExpr(root)
	}
	return p
}

// substituteColumns makes r read each expression of p from the element of columns with its index.
func (p *projection) substituteColumns(r *renderer, columns []string) {
	for index, expression := range p.expressions {
		r.setSubstitute(expression, columns[index])
	}
	for expression, index := range p.duplicates {
		r.setSubstitute(expression, columns[index])
	}
}

// renderKey names an output by its position, so that SQLite computes it once.
func (p *projection) renderKey(key ir.Expr) string {
	if index := slices.Index(p.expressions, key); index >= 0 {
		return addCollation(strconv.Itoa(index+1), key.GetType().Type)
	}
	sql := renderExpr(p.renderer, key)
	if len(ir.GetUsage(key).FreeSources) == 0 { // SQLite would take an integer for a position.
		sql = "coalesce(" + sql + ", NULL)"
	}
	return addCollation(sql, key.GetType().Type)
}

func (p *projection) renderKeys(keys []ir.Expr) string {
	list := make([]string, len(keys))
	for index, key := range keys {
		list[index] = p.renderKey(key)
	}
	return joinList(list)
}

func (p *projection) renderSortKeys(keys []ir.SortKey) string {
	list := make([]string, len(keys))
	for index, key := range keys {
		list[index] = formatSortKey(p.renderer, p.renderKey(key.Expr), key)
	}
	return joinList(list)
}
