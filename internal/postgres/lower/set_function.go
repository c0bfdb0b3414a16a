package lower

import (
	"slices"
	"strconv"

	"quorate/internal/postgres/builtin"
	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/overload"
)

// The numbers of columns of the two modules that read packed rows.
const (
	maxNarrowColumnCount = 64
	maxPackedColumnCount = 1664
)

// formatRows returns the table of the packed rows that sql computes. Its columns are c0, c1 and so on.
func formatRows(sql string, columnCount int) string {
	switch {
	case columnCount > maxPackedColumnCount:
		refuseFeature("an intermediate result of more than %d columns", maxPackedColumnCount)
	case columnCount > maxNarrowColumnCount:
		return builtin.WideRowsModule + "(" + sql + ")"
	}
	return builtin.RowsModule + "(" + sql + ")"
}

// formatPackedQuery returns a scalar subquery that packs values for each row of the given clauses.
func formatPackedQuery(values []string, clauses string) string {
	if len(values) > 2*maxArgumentCount {
		refuseFeature("a LATERAL subquery of more than %d columns", 2*maxArgumentCount)
	}
	return "(SELECT " + builtin.ConcatenateRows.FormatCall([]string{builtin.PackFunction + "(" + joinList(values) + ")"}, nil) + clauses + ")"
}

// hasOutputColumns reports whether function returns the fields of its records as separate columns.
func hasOutputColumns(function ir.Expr) bool {
	return ir.IsSetFunction(function) && len(function.(*ir.Call).Function.Columns) > 1
}

// renderFunctionTable returns a table in which functions run in lockstep, and the columns of each function in it.
func renderFunctionTable(r *renderer, functions []ir.Expr, alias string) (table string, columns [][]string) {
	var zipped []string
	columnCount := 0
	for _, function := range functions {
		width := 1
		if hasOutputColumns(function) {
			width = len(function.GetType().Fields)
		}
		columns, columnCount = append(columns, listColumns(alias, columnCount, width)), columnCount+width
		if call, _ := function.(*ir.Call); ir.IsSetFunction(function) {
			table = call.Function.FormatCall(renderList(r, call.Arguments), listTypes(call.Arguments))
		} else {
			table = formatRows(builtin.PackFunction+"("+renderExpr(r, function)+")", 1)
		}
		if len(functions) > 1 {
			inner := r.newAlias()
			zipped = append(zipped, formatPackedQuery(listColumns(inner, 0, width), " FROM "+table+" AS "+inner), strconv.Itoa(width))
		}
	}
	if zipped != nil {
		table = formatRows(formatHelperCall(builtin.ZipRows, zipped, nil), columnCount)
	}
	return table + " AS " + alias, columns
}

func placeFunctions(r *renderer, source *ir.Source) string {
	place := &placement{alias: r.newAlias()}
	table, columns := renderFunctionTable(r, source.Functions, place.alias)
	for index, function := range source.Functions {
		if resultType := function.GetType(); hasOutputColumns(function) || !overload.IsRecord(resultType.Type) {
			place.columns = append(place.columns, columns[index]...)
		} else {
			for field := range resultType.ListFields() {
				place.columns = append(place.columns, formatField(columns[index][0], field))
			}
		}
	}
	if source.HasOrdinality {
		place.columns = append(place.columns, place.alias+".rowid")
	}
	r.placements[source] = place
	return table
}

// applySetFunctions joins the rows of the set-returning functions in roots. Those that are arguments of others
// come first.
func (b *selectBuilder) applySetFunctions(roots []ir.Expr) {
	r := b.renderer
	isPending := func(expression ir.Expr) bool { return ir.IsSetFunction(expression) && r.substitutes[expression] == "" }
	for {
		var calls []ir.Expr
		walker := ir.Walker{VisitExpr: func(expression ir.Expr) bool {
			if isPending(expression) && !slices.Contains(calls, expression) &&
				!ir.Contains(expression, func(operand ir.Expr) bool { return operand != expression && isPending(operand) }) {
				calls = append(calls, expression)
			}
			return true
		}}
		for _, root := range roots {
			walker.WalkExpr(root)
		}
		if calls == nil {
			return
		}
		table, columns := renderFunctionTable(r, calls, r.newAlias())
		for index, call := range calls {
			if hasOutputColumns(call) {
				r.setSubstitute(call, formatRecord(call.GetType().Fields, columns[index]))
			} else {
				r.setSubstitute(call, columns[index][0])
			}
		}
		b.shareGroupedCalls(calls)
		if b.from != "" {
			table = b.from + " CROSS JOIN " + table
		}
		b.from = table
	}
}

// shareGroupedCalls makes the outputs read those of calls that are in GROUP BY, rather than call them again.
func (b *selectBuilder) shareGroupedCalls(calls []ir.Expr) {
	if !b.hasAggregates {
		return
	}
	walker := ir.Walker{VisitExpr: func(expression ir.Expr) bool {
		if index := slices.IndexFunc(calls, func(call ir.Expr) bool { return ir.Equal(call, expression) }); index >= 0 {
			b.renderer.setSubstitute(expression, b.renderer.substitutes[calls[index]])
		}
		return true
	}}
	for _, output := range b.pending {
		walker.WalkExpr(output)
	}
}
