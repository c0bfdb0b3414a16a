package translate

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/function"
	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// loweredQuery is a query whose result columns can still be named or left unnamed.
type loweredQuery struct {
	tree         *syntax.Select
	with, suffix string
	cores        []*loweredCore
	fields       []field
	isVolatile   bool
	// storedText is set in an audit, after which SQLite runs this text of tree instead of the lowered query.
	storedText string
}

// lowerSelect lowers a query. table is set if the query is that of a WITH clause.
func (t *translator) lowerSelect(tree *syntax.Select, outer *scope, table *commonTable) *loweredQuery {
	t.refuseNestedLock(tree)
	t.enterLevel()
	defer t.leaveLevel()
	q, volatileCount := &loweredQuery{tree: tree}, t.volatileCount
	if table != nil {
		table.query = q
	}
	if t.audit != nil {
		q.storedText = t.text
	}
	q.with, outer = t.lowerWith(&tree.With, outer)
	for _, core := range tree.Cores {
		lowered := t.lowerCore(core, outer)
		q.cores = append(q.cores, lowered)
	}
	if table != nil && table.isRecursive {
		t.mergeRecursiveCores(q)
	} else {
		t.encloseEarlyComparisons(q, outer)
		t.isolateDistinctCores(q)
		t.mergeCores(q, nil)
	}
	t.prepareResultKeys(q)
	orderBy := formatList(tree.OrderBy, func(term syntax.OrderTerm) string {
		sql, keepsNullOrder := t.lowerResultOrder(term.Expression, q)
		return sql + t.formatDirection(term, keepsNullOrder)
	})
	q.suffix = formatClause("ORDER BY ", orderBy) + t.lowerLimit(&tree.Ordering, outer)
	q.isVolatile = t.volatileCount > volatileCount
	t.restrictToLeadingRows(q, outer)
	for _, core := range q.cores {
		if t.isPostgreSQL {
			core.scope.checkGrouping()
		}
	}
	return q
}

// mergeCores gives each column one type in all rows of q, applies convert if it is set, and sets q.fields.
func (t *translator) mergeCores(q *loweredQuery, convert func(operand) operand) {
	rows := slices.Clip(q.cores[0].rows)
	for _, core := range q.cores[1:] {
		rows = append(rows, core.rows...)
	}
	q.fields = make([]field, len(rows[0]))
	transformColumns(rows, func(index int, column []operand) {
		result := &q.fields[index]
		result.name, result.valueType = q.cores[0].names[index], column[0].valueType
		result.isNotNull = !slices.ContainsFunc(column, func(value operand) bool { return !value.isNotNull })
		result.isIntegral = !slices.ContainsFunc(column, func(value operand) bool { return !value.isIntegral })
		if len(column) > 1 {
			t.checkEarlyComparison(q, index)
			t.resolveLeadingLiterals(q, column)
			result.valueType = t.mergeValues("UNION or VALUES", column)
		}
		for rowIndex := 0; convert != nil && rowIndex < len(column); rowIndex++ {
			column[rowIndex] = convert(column[rowIndex])
		}
		if convert != nil {
			result.valueType = convert(operand{valueType: result.valueType}).valueType
		}
		for _, values := range rows {
			result.typings |= values[index].typings
		}
	})
	assignSQLNames(q.fields)
}

// encloseEarlyComparisons moves the cores before each result of findLateWidening into a subquery.
func (t *translator) encloseEarlyComparisons(q *loweredQuery, outer *scope) {
	for columnIndex := 0; len(q.cores) > 2 && columnIndex < len(q.cores[0].names); {
		index := t.findLateWidening(q, columnIndex)
		if index < 0 || q.tree.Operators[index-1] == "INTERSECT" { // That binds more tightly in PostgreSQL.
			columnIndex++
			continue
		}
		tree, earlier := *q.tree, &syntax.Select{Cores: q.tree.Cores[:index], Operators: q.tree.Operators[:index-1]}
		first := &syntax.Core{Columns: []syntax.ResultColumn{{}}, From: []*syntax.Source{{Select: earlier}}}
		tree.Cores, tree.Operators = append([]*syntax.Core{first}, tree.Cores[index:]...), tree.Operators[index-1:]
		q.tree, q.cores = &tree, append([]*loweredCore{t.lowerCore(first, outer)}, q.cores[index:]...)
	}
}

// checkEarlyComparison refuses a result of findLateWidening, which remains only in a recursive query or after INTERSECT.
func (t *translator) checkEarlyComparison(q *loweredQuery, columnIndex int) {
	if t.findLateWidening(q, columnIndex) >= 0 {
		panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "column %d of a compound query gets another floating-point type after its values are compared", columnIndex+1).
			WithHint("Put the parts before the floating-point one in a subquery."))
	}
}

// findLateWidening returns the index of a core that makes the column at columnIndex float4 or float8 after its
// numbers were compared or rounded to float4, or -1. mergeCores would convert them before that step.
func (t *translator) findLateWidening(q *loweredQuery, columnIndex int) int {
	hasNumber, comparesNumbers, hasFloat4, hasExactNumber := false, false, false, false
	for index, core := range q.cores {
		values := make([]operand, len(core.rows))
		for rowIndex, results := range core.rows {
			if columnIndex >= len(results) { // mergeCores reports that.
				return -1
			}
			values[rowIndex] = results[columnIndex]
		}
		hasFloat8 := slices.ContainsFunc(values, func(value operand) bool { return value.Kind == types.Float && !isFloat4(value) })
		isWidened := hasFloat8 || !hasFloat4 && slices.ContainsFunc(values, isFloat4)
		if isWidened && (comparesNumbers || hasFloat4 && hasExactNumber && !t.isSQLiteClient) && t.isPostgreSQL {
			return index
		}
		if hasFloat8 {
			break
		}
		hasFloat4 = hasFloat4 || isWidened
		hasExactNumber = hasExactNumber || slices.ContainsFunc(values, func(value operand) bool { return value.Kind == types.Integer || value.Kind == types.Numeric })
		hasNumber = hasNumber || slices.ContainsFunc(values, func(value operand) bool { return value.Kind.IsNumber() })
		comparesNumbers = comparesNumbers || hasNumber && index > 0 && q.tree.Operators[index-1] != "UNION ALL"
	}
	return -1
}

// mergeRecursiveCores requires that the recursive part keeps the types with which it read the table.
func (t *translator) mergeRecursiveCores(q *loweredQuery) {
	initial := q.fields
	t.mergeCores(q, canonicalize)
	for index, result := range q.fields {
		if kind := initial[index].Kind; kind != result.Kind && (kind != types.Any || result.Kind == types.Numeric && t.audit == nil) && result.Kind != types.Any && initial[index].form != formUntyped {
			panic(sqlstate.NewError(sqlstate.DatatypeMismatch, "column %d of a recursive query has type %s in the first term but type %s overall",
				index+1, kind, result.Kind).WithHint("Write CAST(value AS " + result.Kind.String() + ") in the first term."))
		}
	}
}

func assignSQLNames(fields []field) {
	isUsed := make(map[string]bool, 8)
	for index := range fields {
		name := fields[index].name
		for isUsed[strings.ToLower(name)] {
			name += ":" + strconv.Itoa(index)
		}
		isUsed[strings.ToLower(name)] = true
		fields[index].sqlName = syntax.QuoteWithBackticks(name)
	}
}

// prepareResultKeys prepares the result columns that DISTINCT or a compound query compares.
func (t *translator) prepareResultKeys(q *loweredQuery) {
	comparesRows := len(q.cores) > 1 && len(q.tree.OrderBy) > 0
	for index, operator := range q.tree.Operators {
		comparesRows = comparesRows || operator != "UNION ALL"
		if index > 0 && operator == "INTERSECT" && q.tree.Operators[index-1] != operator && t.isPostgreSQL {
			panic(sqlstate.NewError(sqlstate.FeatureNotSupported, "INTERSECT after %s has another precedence in SQLite than in PostgreSQL",
				q.tree.Operators[index-1]).WithHint("Put the part that is evaluated first in a subquery."))
		}
	}
	for _, core := range q.cores {
		core.keepsStar = core.keepsStar && len(q.cores) == 1
		for _, results := range core.rows {
			for index := 0; index < len(results) && (comparesRows || core.tree.IsDistinct); index++ {
				results[index] = t.prepareKey(results[index], true)
			}
		}
	}
}

// falseConjunction matches what SQLite's parser folds to 0.
var falseConjunction = regexp.MustCompile(`(^|\()0 AND | AND 0($|\)| AND )`)

// formatKey keeps SQLite from taking a computed constant for the number of a result column.
func formatKey(key operand) string {
	if key.constant != nil {
		return "NULL"
	}
	if key.Kind <= types.Integer && key.binding != bindingAtom && falseConjunction.MatchString(key.sql) {
		return "coalesce(" + key.sql + ", NULL)"
	}
	return key.sql
}

func splitCollation(e *syntax.Expression) (*syntax.Expression, syntax.Token) {
	if e.Kind == syntax.ExpressionCollate {
		return removeParentheses(e.Operands[0]), e.Token
	}
	return removeParentheses(e), syntax.Token{}
}

func removeParentheses(e *syntax.Expression) *syntax.Expression {
	for e.Kind == syntax.ExpressionRow && len(e.Operands) == 1 {
		e = e.Operands[0]
	}
	return e
}

// findResultIndex returns the result column that e selects by number or by name, or -1.
func findResultIndex(e *syntax.Expression, names []string) int {
	if e.Kind == syntax.ExpressionColumn && e.Name == "" {
		if index := slices.Index(names, foldName(e.Token)); index >= 0 {
			return index
		}
		return slices.IndexFunc(names, func(name string) bool { return strings.EqualFold(name, e.Token.Unquote()) })
	}
	if e.Kind != syntax.ExpressionLiteral || e.Token.Kind != syntax.KindNumber {
		return -1
	}
	number, err := strconv.Atoi(e.Token.Text)
	if err != nil || number < 1 || number > len(names) {
		panic(sqlstate.NewError(sqlstate.SyntaxOrAccessRuleViolation, "position %.64s is not in the select list", e.Token.Text))
	}
	return number - 1
}

func (t *translator) lowerLimit(ordering *syntax.Ordering, outer *scope) string {
	return formatClause("LIMIT ", t.lowerRowCount(ordering.Limit, "limit_count", outer)) + formatClause("OFFSET ", t.lowerRowCount(ordering.Offset, "offset_count", outer))
}

// lowerRowCount returns "" if e is nil.
func (t *translator) lowerRowCount(e *syntax.Expression, functionName string, outer *scope) string {
	if e == nil {
		return ""
	}
	count := t.convertKind(t.lowerValue(e, &scope{outer: outer}), types.Integer)
	if t.isForeign || t.isSQLiteClient { // Its author meant SQLite's LIMIT -1.
		return count.sql
	}
	return callScalar(functionName, types.Integer, count).sql
}

// formatSQL returns the query. With needsNames, SQLite names its columns as q.fields says.
func (q *loweredQuery) formatSQL(needsNames bool) string {
	var sql strings.Builder
	sql.Grow(q.tree.End - q.tree.Start)
	sql.WriteString(q.with)
	for index, core := range q.cores {
		var fields []field
		if index > 0 {
			sql.WriteString(" " + q.tree.Operators[index-1] + " ")
		} else if needsNames {
			fields = q.fields
		}
		core.writeSQL(&sql, fields)
	}
	sql.WriteString(q.suffix)
	return sql.String()
}

// getColumns returns references to the result columns, for use in formatProjection.
func (q *loweredQuery) getColumns() []operand {
	columns := make([]operand, len(q.fields))
	for index, result := range q.fields {
		columns[index] = operand{valueType: result.valueType, sql: result.sqlName, isIntegral: result.isIntegral}
	}
	return columns
}

func (q *loweredQuery) formatProjection(columns []operand) string {
	return "SELECT " + joinOperands(columns) + " FROM (" + q.formatSubquery() + ")"
}

func (q *loweredQuery) getRow() *row {
	return &row{elements: q.getColumns(), formatSQL: func(columns []operand) string {
		if slices.EqualFunc(columns, q.fields, func(column operand, result field) bool { return column.sql == result.sqlName }) {
			return "(" + q.formatSQL(false) + ")"
		}
		return "(" + q.formatProjection(columns) + ")"
	}}
}

func (q *loweredQuery) hasAtMostOneRow() bool {
	if limit := q.tree.Limit; limit != nil && limit.Kind == syntax.ExpressionLiteral && limit.Token.Text == "1" {
		return true
	}
	core := q.cores[0]
	return len(q.cores) == 1 && len(core.rows) == 1 &&
		(core.tree.From == nil || core.scope.isAggregated && core.tree.GroupBy == nil || core.selectsByPrimaryKey())
}

func (t *translator) lowerScalarSubquery(tree *syntax.Select, s *scope) operand {
	subquery := t.lowerSelect(tree, s, nil)
	result := subquery.getRow()
	if !subquery.hasAtMostOneRow() {
		for index, column := range result.elements {
			result.elements[index] = callBuiltin(function.Prefix+"only_row", column.valueType, column)
			result.elements[index].isIntegral = column.isIntegral
		}
	}
	if core := subquery.cores[0]; t.isDefinition && core.selectsByPrimaryKey() {
		t.recordDependency(core.scope.sources[0].findField(core.tree.Where.Operands[0].Token.Unquote()), propertyPrimaryKey, false)
	}
	if len(result.elements) > 1 {
		return operand{row: result}
	}
	return operand{valueType: result.elements[0].valueType, sql: result.formatSQL(result.elements), isIntegral: result.elements[0].isIntegral}
}

func (t *translator) lowerExists(tree *syntax.Select, s *scope) operand {
	sql := t.lowerSelect(tree, s, nil).formatSQL(false)
	if tree.Offset != nil { // SQLite would ignore DISTINCT.
		sql = "SELECT 1 FROM (" + sql + ")"
	}
	return operand{valueType: newType(types.Boolean), sql: "EXISTS (" + sql + ")"}
}
