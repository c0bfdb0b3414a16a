package lower

import (
	"slices"
	"strconv"
	"strings"

	"quorate/internal/postgres/ir"
	"quorate/internal/postgres/types"
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

// barrier keeps SQLite from flattening a subquery and from pushing conditions into it. The rows are still streamed.
const barrier = " LIMIT -1 OFFSET 0"

type queryOptions struct {
	// isOutermost marks the query of a step, which alone can have a locking clause.
	isOutermost bool
	// isTable says that another query may join the result.
	isTable bool
	// isCompared says that a set operation compares the rows.
	isCompared bool
	isBarrier  bool
}

// renderQuery returns a SELECT with the columns c1, c2 and so on.
func renderQuery(r *renderer, q *ir.Query, options queryOptions) string {
	if hasLockedSources(q) && !options.isOutermost && r.bufferedRows[q] == nil { // It runs as a step of its own.
		if q.GetUsage().FreeSources != nil {
			refuseFeature("a locking clause in a subquery that reads an outer query")
		}
		r.setBufferedRows(q, bufferQuery(r.planner, q))
	}
	if rows := r.bufferedRows[q]; rows != nil {
		table, columns := renderBuffer(r, *rows, len(q.Columns))
		return "SELECT " + formatOutputs(columns, q.Columns, options) + " FROM " + table
	}
	defer r.restoreSubstitutes(len(r.undoLog))
	with := renderWith(r, q.With)
	if q.Select != nil {
		return with + renderSelect(r, q, options)
	}
	var sql string
	if q.SetOperation != nil {
		sql = renderSetOperation(r, q, options)
	} else {
		sql = renderValues(r, q, options)
	}
	if options.isBarrier {
		sql += barrier
	}
	return with + sql
}

// formatOutput adapts the SQL of a result column to its use.
func formatOutput(sql string, valueType *types.Type, hasAffinity bool, options queryOptions) string {
	if options.isTable && !hasAffinity {
		sql = addAffinity(sql, valueType)
	}
	if options.isCompared {
		sql = addCollation(sql, valueType)
	}
	return sql
}

// addAffinity gives a computed value the affinity of a stored column. SQLite compares the two in a temporary index,
// and flattens a UNION ALL of them, only if they agree.
func addAffinity(sql string, valueType *types.Type) string {
	switch valueType.Storage {
	case query.KindInteger:
		return "CAST(" + sql + " AS INTEGER)"
	case query.KindText:
		return "CAST(" + sql + " AS TEXT)"
	}
	return sql
}

// formatOutputs returns the select list for computed values of columns.
func formatOutputs(values []string, columns []ir.Column, options queryOptions) string {
	outputs := make([]string, len(columns))
	for index, column := range columns {
		outputs[index] = formatOutput(values[index], column.Type, false, options)
	}
	return formatTargets(outputs)
}

// maxTermCount is the length at which a chain of set operations is nested. SQLite allows 500.
const maxTermCount = 200

func countTerms(q *ir.Query) (count int) {
	for count = 1; q.SetOperation != nil; q = q.SetOperation.Left {
		count++
	}
	return count
}

func renderSetOperation(r *renderer, q *ir.Query, options queryOptions) string {
	operation := q.SetOperation
	sideOptions := queryOptions{isTable: options.isTable, isCompared: options.isCompared || !operation.IsAll || operation.Operator != ir.Union}
	renderSide := func(side *ir.Query, isLeft bool) string {
		sql := renderQuery(r, side, sideOptions)
		if side.With != nil || side.SetOperation != nil && (!isLeft || countTerms(side)%maxTermCount == 0) || side.OrderBy != nil || side.Limit != nil || side.Offset != nil {
			alias := r.newAlias()
			return "SELECT " + formatOutputs(listColumns(alias, 1, len(q.Columns)), q.Columns, sideOptions) + " FROM (" + sql + ") AS " + alias
		}
		return sql
	}
	left, right := renderSide(operation.Left, true), renderSide(operation.Right, false)
	switch {
	case !operation.IsAll:
		return left + " " + string(operation.Operator) + " " + right
	case operation.Operator == ir.Union:
		return left + " UNION ALL " + right
	}
	// INTERSECT ALL and EXCEPT ALL count the copies of a row on each side.
	alias := r.newAlias()
	columns, keys := listColumns(alias, 1, len(q.Columns)), make([]string, len(q.Columns))
	for index, column := range q.Columns {
		keys[index] = addCollation(columns[index], column.Type)
	}
	copyCount := "sum(is_left) - sum(NOT is_left)"
	if operation.Operator == ir.Intersect {
		copyCount = "min(sum(is_left), sum(NOT is_left))"
	}
	counts := "SELECT " + formatTargets(columns) + ", " + copyCount + " AS copy_count FROM (SELECT *, 1 AS is_left FROM (" + left + ") UNION ALL SELECT *, 0 FROM (" +
		right + ")) AS " + alias + formatClause("GROUP BY", joinList(keys)) + " HAVING copy_count > 0"
	copies := findOverload("generate_series", types.Int8, types.Int8).FormatCall([]string{"1", alias + ".copy_count"}, []*types.Type{types.Int8, types.Int8})
	return "SELECT " + formatOutputs(columns, q.Columns, options) + " FROM (" + counts + ") AS " + alias + " CROSS JOIN " + copies
}

// renderValuesList returns VALUES with its rows. renderValue receives the index of the column.
func renderValuesList(rows [][]ir.Expr, renderValue func(int, ir.Expr) string) string {
	texts := make([]string, len(rows))
	for rowIndex, row := range rows {
		values := make([]string, len(row))
		for index, value := range row {
			values[index] = renderValue(index, value)
		}
		texts[rowIndex] = "(" + joinList(values) + ")"
	}
	return "VALUES " + joinList(texts)
}

func renderValues(r *renderer, q *ir.Query, options queryOptions) string {
	values, from := renderPackedValues(r, q.Values)
	switch {
	case from != "":
	case len(q.Values) == 1:
		values = renderList(r, q.Values[0])
	default:
		alias := r.newAlias()
		values, from = listColumns(alias, 1, len(q.Columns)), "(SELECT "+formatTargets(renderList(r, q.Values[0]))+" UNION ALL "+
			renderValuesList(q.Values[1:], func(_ int, value ir.Expr) string { return renderExpr(r, value) })+") AS "+alias
	}
	return "SELECT " + formatOutputs(values, q.Columns, options) + formatClause("FROM", from)
}

// renderPackedValues binds a long VALUES list as packed rows, so that the SQL has a constant size. Each column may have
// a few different computed values, such as its default, which the row then selects by number. from is empty if the
// list is short or has too many computed values.
func renderPackedValues(r *renderer, rows [][]ir.Expr) (values []string, from string) {
	const maxComputedCount = 4
	if len(rows) < 2 || len(rows)*len(rows[0]) <= maxInlineCount {
		return nil, ""
	}
	computed, packedColumns := make([][]ir.Expr, len(rows[0])), make([][]ir.Expr, 0, len(rows[0]))
	alias := r.newAlias()
	addColumn := func(column []ir.Expr) string {
		packedColumns = append(packedColumns, column)
		return formatColumn(alias, len(packedColumns)-1)
	}
	selectors, null := make([]string, len(rows[0])), &ir.Const{}
	for index := range computed {
		bound, numbers := make([]ir.Expr, len(rows)), make([]ir.Expr, len(rows))
		for rowIndex, row := range rows {
			if bound[rowIndex], numbers[rowIndex] = row[index], null; isBindable(row[index]) {
				continue
			}
			number := slices.IndexFunc(computed[index], func(other ir.Expr) bool { return ir.Equal(other, row[index]) })
			if number < 0 {
				if number = len(computed[index]); number == maxComputedCount || ir.Contains(row[index], ir.IsSubquery) {
					return nil, ""
				}
				computed[index] = append(computed[index], row[index])
			}
			bound[rowIndex], numbers[rowIndex] = null, &ir.Const{Value: query.NewInteger(int64(number))}
		}
		if values = append(values, addColumn(bound)); computed[index] != nil {
			selectors[index] = addColumn(numbers)
		}
	}
	if len(packedColumns) > maxPackedColumnCount {
		return nil, ""
	}
	for index, selector := range selectors {
		if selector == "" {
			continue
		}
		parts := []string{"CASE", selector}
		for number, value := range computed[index] {
			parts = append(parts, "WHEN", strconv.Itoa(number), "THEN", renderExpr(r, value))
		}
		values[index] = strings.Join(append(parts, "ELSE", values[index], "END"), " ")
	}
	cells := make([]ir.Expr, 0, len(rows)*len(packedColumns))
	for rowIndex := range rows {
		for _, column := range packedColumns {
			cells = append(cells, column[rowIndex])
		}
	}
	return values, formatRows(r.addBinding(nil, bindRows(r.planner, cells, len(packedColumns))), len(packedColumns)) + " AS " + alias
}

// countKind describes LIMIT or OFFSET.
type countKind struct {
	keyword string
	code    sqlstate.Code
	// unlimited is what NULL stands for.
	unlimited int64
}

var (
	limitKind  = countKind{"LIMIT", sqlstate.InvalidRowCountInLimit, -1}
	offsetKind = countKind{"OFFSET", sqlstate.InvalidRowCountInOffset, 0}
)

// renderCount accepts a nil count.
func renderCount(r *renderer, kind countKind, count ir.Expr) string {
	message, unlimited := kind.keyword+" must not be negative", strconv.FormatInt(kind.unlimited, 10)
	if count == nil {
		return unlimited
	}
	if kind == limitKind { // Limits have few different values, and the planner of SQLite uses them.
		if constant := pinConstant(count); constant != nil && !constant.IsNull() && constant.Value.Integer() >= 0 {
			return FormatValue(constant.Value)
		}
	}
	if !isBindable(count) {
		return "(SELECT CASE WHEN n < 0 THEN " + formatRaise(kind.code, message) + " ELSE coalesce(n, " + unlimited + ") END FROM (SELECT " +
			renderExpr(r, count) + " AS n" + barrier + "))"
	}
	// SQLite compiles a statement again for each value of a parameter that is a limit by itself.
	return "(" + r.addBinding(nil, bindChecked(compileBinding(r.planner, count), func(value query.Value) (query.Value, error) {
		if value.Kind() == query.KindNull {
			return query.NewInteger(kind.unlimited), nil
		}
		if value.Integer() < 0 {
			return value, query.NewSQLError(kind.code, "%s", message)
		}
		return value, nil
	})) + " + 0)"
}
