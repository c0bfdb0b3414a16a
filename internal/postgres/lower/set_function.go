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

// renderFunction returns the table of function, and the SQL of its value or of the fields of its records. If asValue is
// set, a record is one value.
func renderFunction(r *renderer, function ir.Expr, alias string, asValue bool) (table string, values []string) {
	call, _ := function.(*ir.Call)
	resultType, value := function.GetType(), formatColumn(alias, 0)
	switch {
	case isJSONRecordCall(function):
		table, values = renderJSONObjects(r, call), renderJSONFields(r, call, value)
	case !ir.IsSetFunction(function):
		table = formatRows(builtin.PackFunction+"("+renderExpr(r, function)+")", 1)
	case isRoutineCall(function):
		table = renderRoutineCall(r, call)
	default:
		if table = call.Function.FormatCall(renderList(r, call.Arguments), listTypes(call.Arguments)); len(call.Function.Columns) > 1 {
			values = listColumns(alias, 0, len(resultType.Fields))
		}
	}
	switch {
	case values != nil && asValue:
		values = []string{formatRecord(resultType.ListFields(), values)}
	case values == nil && (asValue || !overload.IsRecord(resultType.Type)):
		values = []string{value}
	case values == nil:
		for index := range resultType.ListFields() {
			values = append(values, formatField(value, index))
		}
	}
	return table + " AS " + alias, values
}

// renderFunctionTable is renderFunction for functions that run in lockstep.
func renderFunctionTable(r *renderer, functions []ir.Expr, alias string, asValues bool) (table string, values []string) {
	if len(functions) == 1 {
		return renderFunction(r, functions[0], alias, asValues)
	}
	var zipped []string
	columnCount := 0
	for _, function := range functions {
		table, values := renderFunction(r, function, r.newAlias(), asValues)
		zipped, columnCount = append(zipped, formatPackedQuery(values, " FROM "+table), strconv.Itoa(len(values))), columnCount+len(values)
	}
	return formatRows(formatHelperCall(builtin.ZipRows, zipped, nil), columnCount) + " AS " + alias, listColumns(alias, 0, columnCount)
}

func placeFunctions(r *renderer, source *ir.Source) (table string) {
	place := &placement{alias: r.newAlias()}
	table, place.columns = renderFunctionTable(r, source.Functions, place.alias, false)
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
		table, values := renderFunctionTable(r, calls, r.newAlias(), true)
		for index, call := range calls {
			r.setSubstitute(call, values[index])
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
