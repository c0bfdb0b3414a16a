package translate

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"quorate/internal/sql/sqlstate"
	"quorate/internal/sql/syntax"
	"quorate/internal/sql/types"
)

// maxColumnCount is SQLite's limit on the columns of a result.
const maxColumnCount = 2000

// loweredCore is one SELECT or VALUES of a query, whose results can still be converted.
type loweredCore struct {
	tree  *syntax.Core
	scope *scope
	// rows has one element, the result columns, unless the core is VALUES.
	rows    [][]operand
	names   []string
	columns []resultColumn
	// keepsStar is set while SQLite's expansion of a lone * equals rows.
	keepsStar      bool
	from, grouping string
	where          operand
}

// resultColumn is an expression, or one column of a star.
type resultColumn struct {
	expression *syntax.Expression
	reference
}

func (t *translator) lowerCore(tree *syntax.Core, outer *scope) *loweredCore {
	s := &scope{outer: outer, acceptsGuards: true}
	core := &loweredCore{tree: tree, scope: s}
	if tree.Rows != nil {
		for _, expressions := range tree.Rows {
			core.rows = append(core.rows, t.lowerValues(expressions, s))
		}
		core.names = getValuesColumnNames(tree)
		return core
	}
	s.joinAliases = tree.Columns
	core.from = t.lowerSources(tree.From, s)
	columns, names := t.expandColumns(tree.Columns, s)
	core.names, core.columns, s.aliases = names, columns, tree.Columns
	t.inferParameters(func() { t.lowerResults(columns, s) })
	core.where = t.lowerWhere(tree.Where, s)
	t.refuseVolatileCall(s.volatileCount > 0 && len(s.sources) > 1, "the conditions of a join")
	groupBy := formatList(tree.GroupBy, func(e *syntax.Expression) string { return t.lowerGroupKey(e, s, columns, names) })
	s.ungrouped, s.isAggregated = s.ungrouped[:0], len(tree.GroupBy) > 0
	having := t.lowerCondition(tree.Having, s)
	earlier := t.constantTracker
	t.clauseNumber++
	core.rows = [][]operand{t.lowerResults(columns, s)}
	t.addConstantGuards(s, earlier)
	for index := 0; s.isAggregated && tree.GroupBy == nil && index < len(columns); index++ {
		core.rows[0][index].isNotNull = false // An empty table yields one row.
	}
	windows := formatList(tree.Windows, func(window *syntax.Window) string {
		for _, other := range tree.Windows {
			t.addWork(len(other.Name.Text))
			t.checkDistinctNames(window.Name, other.Name)
		}
		return quoteWindowName(window.Name) + " AS " + t.lowerWindow(window, s)
	})
	core.grouping = formatClause("GROUP BY ", groupBy) + formatClause("HAVING ", having.sql) + formatClause("WINDOW ", windows)
	core.keepsStar = len(tree.Columns) == 1 && tree.Columns[0].Expression == nil && len(s.sources) == 1 && !tree.IsDistinct &&
		!slices.ContainsFunc(s.sources[0].fields, func(column field) bool { return column.computeValue != nil })
	return core
}

func getValuesColumnNames(values *syntax.Core) (names []string) {
	for index := range values.Rows[0] {
		names = append(names, "column"+strconv.Itoa(index+1))
	}
	return names
}

// expandColumns replaces stars by columns, and names each column as PostgreSQL does.
func (t *translator) expandColumns(trees []syntax.ResultColumn, s *scope) (columns []resultColumn, names []string) {
	for _, tree := range trees {
		if tree.Expression != nil {
			columns, names = append(columns, resultColumn{expression: tree.Expression}), append(names, t.nameResult(tree, s))
		} else {
			columns = appendStarColumns(columns, s, tree.Table.Unquote())
			names = slices.Grow(names, len(columns)-len(names))
			for _, column := range columns[len(names):] {
				names = append(names, column.field.name)
			}
		}
		if len(columns) > maxColumnCount {
			panic(sqlstate.NewError(sqlstate.StatementTooComplex, "a query exceeds the limit of %d result columns", maxColumnCount))
		}
	}
	return columns, names
}

func appendStarColumns(columns []resultColumn, s *scope, qualifier string) []resultColumn {
	start := len(columns)
	for _, table := range s.sources {
		if !table.matchesQualifier(qualifier) || table.isListedInPlace || len(columns) > maxColumnCount {
			continue
		}
		columns = slices.Grow(columns, len(table.fields))
		for index := range table.fields {
			column := reference{table, &table.fields[index]}
			for qualifier == "" && column.source.mergedColumns[column.field].field != nil {
				column = column.source.mergedColumns[column.field]
			}
			if !column.field.isHidden && (qualifier != "" || !containsName(column.source.joinedNames, column.field.name)) {
				columns = append(columns, resultColumn{reference: column})
			}
		}
	}
	if len(columns) == start {
		panic(sqlstate.NewError(sqlstate.UndefinedTable, "no table matches the * in the select list"))
	}
	return columns
}

// nameResult keeps the spelling with which a table declares a column, because SQLite does not fold it.
func (t *translator) nameResult(tree syntax.ResultColumn, s *scope) string {
	if e := removeParentheses(tree.Expression); tree.Alias.Kind == syntax.KindEnd && e.Kind == syntax.ExpressionColumn {
		if column := t.findReference(s.sources, e.Name, foldName(e.Token)); column.match > matchHidden {
			return column.field.name
		}
	}
	name, _ := deriveName(tree)
	return cmp.Or(name, "?column?")
}

func foldName(name syntax.Token) string {
	if name.Kind != syntax.KindWord {
		return name.Unquote()
	}
	return strings.Map(func(letter rune) rune {
		if 'A' <= letter && letter <= 'Z' {
			return letter | 0x20
		}
		return letter
	}, name.Text)
}

// deriveName returns the name of a result column. A cast or CASE around it keeps only a strong one.
func deriveName(column syntax.ResultColumn) (name string, isStrong bool) {
	e := column.Expression
	deriveFromOperand := func(operand *syntax.Expression, weakName string) (string, bool) {
		if name, isStrong := deriveName(syntax.ResultColumn{Expression: operand}); isStrong || weakName == "" {
			return name, isStrong
		}
		return weakName, false
	}
	switch {
	case column.Alias.Kind != syntax.KindEnd:
		return foldName(column.Alias), true
	case e == nil:
		return "", false
	}
	switch e.Kind {
	case syntax.ExpressionColumn:
		return foldName(e.Token), true
	case syntax.ExpressionLiteral:
		if e.Token.IsAny("CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP") {
			return foldName(e.Token), true
		}
	case syntax.ExpressionCall:
		if e.Name == "trim" {
			return "btrim", true
		}
		return e.Name, true
	case syntax.ExpressionExists:
		return "exists", true
	case syntax.ExpressionSubquery:
		if columns := e.Select.Cores[0].Columns; len(columns) > 0 {
			name, _ = deriveName(columns[0])
			return cmp.Or(name, "?column?"), true
		}
	case syntax.ExpressionCase:
		return deriveFromOperand(e.Operands[len(e.Operands)-1], "case")
	case syntax.ExpressionCast:
		return deriveFromOperand(e.Operands[0], getCatalogName(e.Name))
	case syntax.ExpressionCollate, syntax.ExpressionRow:
		return deriveFromOperand(e.Operands[0], "")
	}
	return "", false
}

var catalogNames = map[string]string{"bigint": "int8", "int": "int4", "boolean": "bool", "real": "float4", "varchar": "varchar"}

// getCatalogName returns the name that a type has in PostgreSQL's catalog.
func getCatalogName(typeName string) string {
	if isPaddedTypeName(typeName) {
		return "bpchar"
	}
	parsed, _ := types.ParseName(typeName)
	name, _, _ := strings.Cut(parsed.String(), "(")
	return cmp.Or(catalogNames[strings.ToLower(typeName)], catalogNames[name], name)
}

// lowerResults lowers result columns, which cannot name each other.
func (t *translator) lowerResults(columns []resultColumn, s *scope) []operand {
	const referenceWork = 256
	aliases, results := s.aliases, make([]operand, len(columns))
	s.aliases, s.ungrouped = nil, slices.Grow(s.ungrouped, len(columns))
	for index, column := range columns {
		if column.expression != nil {
			results[index] = t.lowerValue(column.expression, s)
		} else {
			t.addWork(referenceWork)
			t.recordDependency(column.field, propertyType, false)
			results[index] = s.useReference(column.reference, len(s.sources) > 1)
		}
	}
	s.aliases = aliases
	return results
}

func (t *translator) lowerGroupKey(e *syntax.Expression, s *scope, columns []resultColumn, names []string) string {
	s.ungrouped = s.ungrouped[:0]
	inner, collation := splitCollation(e)
	var key operand
	match, volatileCount := t.findReference(s.sources, "", foldName(inner.Token)).match, t.volatileCount
	isInputColumn := match == matchExact || match == matchIgnoringCase && (!t.isPostgreSQL || !slices.Contains(names, foldName(inner.Token)))
	if index := findResultIndex(inner, names); index >= 0 && (inner.Kind != syntax.ExpressionColumn || !isInputColumn) {
		key = t.lowerResults(columns[index:index+1], s)[0]
	} else {
		key = t.lowerValue(inner, s)
	}
	t.refuseVolatileCall(t.volatileCount > volatileCount, "GROUP BY")
	if key.owner == s {
		s.groupColumns = append(s.groupColumns, s.ungrouped...)
	} else {
		s.groupExpressions = append(s.groupExpressions, s.normalizeSQL(key.sql))
	}
	if collation.Kind != syntax.KindEnd {
		return t.collateText(key, collation).sql
	}
	return formatKey(t.prepareKey(key, false))
}

// selectsByPrimaryKey recognizes "FROM table WHERE key = value" with a value from outside the table.
func (c *loweredCore) selectsByPrimaryKey() bool {
	where := c.tree.Where
	if len(c.scope.sources) != 1 || where == nil || where.Kind != syntax.ExpressionBinary || where.Name != "=" {
		return false
	}
	table, key, value := c.scope.sources[0], where.Operands[0], where.Operands[1]
	isOuter := func(e *syntax.Expression) bool { return e.Name != "" && !strings.EqualFold(e.Name, table.name) }
	if key.Kind != syntax.ExpressionColumn || isOuter(key) ||
		value.Kind != syntax.ExpressionParameter && (value.Kind != syntax.ExpressionColumn || !isOuter(value)) {
		return false
	}
	keyScope := scope{groupColumns: []reference{{table, table.findField(key.Token.Unquote())}}}
	return keyScope.isGroupedByPrimaryKey(table)
}

// writeSQL names the result columns after fields, if that is set.
func (c *loweredCore) writeSQL(sql *strings.Builder, fields []field) {
	if c.tree.Rows != nil {
		sql.WriteString("VALUES " + formatList(c.rows, formatRow))
		return
	}
	sql.WriteString("SELECT ")
	if c.tree.IsDistinct {
		sql.WriteString("DISTINCT ")
	}
	switch results := c.rows[0]; {
	case fields != nil:
		results = slices.Clone(results)
		for index := range results {
			results[index].sql += " AS " + fields[index].sqlName
		}
		sql.WriteString(joinOperands(results))
	case c.keepsStar:
		sql.WriteString("*")
	default:
		sql.WriteString(joinOperands(results))
	}
	sql.WriteString(formatClause("FROM ", c.from))
	sql.WriteString(c.scope.formatWhere(c.where))
	sql.WriteString(c.grouping)
}
