package differential

import (
	"fmt"
	"slices"
	"strings"
)

// A generated query has one correct result: it limits only total orders, and returns the canonical form of a value that
// stands for a group.

func (g *expressionGenerator) chooseTypes() (resultTypes []*valueType) {
	for range 1 + g.shape.IntN(3) {
		resultTypes = append(resultTypes, g.chooseType(choose(g.shape, g.tables).columns))
	}
	return resultTypes
}

func listResultColumns(resultTypes []*valueType) (columns []column) {
	for index, t := range resultTypes {
		columns = append(columns, column{fmt.Sprintf("r%d", index+1), t})
	}
	return columns
}

func formatSelectList(resultTypes []*valueType, generate func(index int, t *valueType) string) string {
	items := make([]string, len(resultTypes))
	for index, t := range resultTypes {
		items[index] = fmt.Sprintf("%s AS r%d", generate(index, t), index+1)
	}
	return strings.Join(items, ", ")
}

// generateSource returns an item of FROM. earlier holds the columns that it can use through LATERAL.
func (g *expressionGenerator) generateSource(earlier []column, depth int) (string, []column) {
	if depth == 0 || g.isChosen(65) {
		return g.generateTableSource()
	}
	alias, resultTypes, prefix := g.newAlias(), g.chooseTypes(), "LATERAL "
	if len(earlier) == 0 || g.isChosen(50) {
		earlier, prefix = nil, ""
	}
	switch g.shape.IntN(6) {
	case 0:
		array := g.generateExpression(findValueType("int4[]"), earlier, 1)
		return fmt.Sprintf("%sunnest(%s) WITH ORDINALITY %s (r1, r2)", prefix, array, alias),
			qualifyColumns(alias, listResultColumns([]*valueType{findValueType("int4"), findValueType("int8")}))
	case 1:
		var rows, names []string
		for range 1 + g.shape.IntN(3) {
			var values []string
			for _, t := range resultTypes {
				values = append(values, g.generateExpression(t, earlier, 0))
			}
			rows = append(rows, "("+strings.Join(values, ", ")+")")
		}
		for _, c := range listResultColumns(resultTypes) {
			names = append(names, c.sql)
		}
		return fmt.Sprintf("%s(VALUES %s) %s (%s)", prefix, strings.Join(rows, ", "), alias, strings.Join(names, ", ")), qualifyColumns(alias, listResultColumns(resultTypes))
	}
	return fmt.Sprintf("%s(%s) %s", prefix, g.generateQuery(resultTypes, earlier, depth-1), alias), qualifyColumns(alias, listResultColumns(resultTypes))
}

// generateFrom returns the clauses FROM and WHERE.
func (g *expressionGenerator) generateFrom(outer []column, depth int) (string, []column) {
	clauses, scope := g.generateSource(nil, depth)
	for joinCount := 0; joinCount < 2 && g.isChosen(35); joinCount++ {
		kind, earlier := choose(g.shape, []string{"JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"}), scope
		if kind == "RIGHT JOIN" || kind == "FULL JOIN" {
			earlier = nil
		}
		source, columns := g.generateSource(earlier, depth)
		condition := g.generateJoinCondition(scope, columns, 1)
		if kind == "FULL JOIN" { // PostgreSQL needs an equality.
			if condition = g.generateEquality(scope, columns); condition == "" {
				condition = "true"
			}
		}
		clauses, scope = fmt.Sprintf("%s %s %s ON %s", clauses, kind, source, condition), append(scope, columns...)
	}
	if len(outer) > 0 {
		clauses += " WHERE " + g.generateJoinCondition(scope, outer, 1)
	} else if g.isChosen(65) {
		clauses += " WHERE " + g.generateCondition(scope, 1+g.shape.IntN(2))
	}
	return " FROM " + clauses, scope
}

// generateQuery returns the columns r1, r2 and so on.
func (g *expressionGenerator) generateQuery(resultTypes []*valueType, outer []column, depth int) string {
	canonicalize := func(query string) string {
		return "SELECT " + formatSelectList(resultTypes, func(index int, t *valueType) string {
			return fmt.Sprintf(t.canonicalForm, fmt.Sprintf("r%d", index+1))
		}) + " FROM (" + query + ") " + g.newAlias()
	}
	switch choice := g.shape.IntN(100); {
	case choice < 22:
		return g.generateGrouping(resultTypes, outer, depth)
	case choice < 32:
		return g.generateWindows(resultTypes)
	case choice < 42 && depth > 0:
		operator := choose(g.shape, []string{"UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"})
		return canonicalize(fmt.Sprintf("(%s) %s (%s)", g.generateQuery(resultTypes, outer, depth-1), operator, g.generateQuery(resultTypes, outer, depth-1)))
	case choice < 48 && depth > 0:
		common := table{name: g.newAlias(), columns: listResultColumns(resultTypes)}
		definition, alias := g.generateQuery(resultTypes, nil, depth-1), g.newAlias()
		left, right := qualifyColumns(common.name, common.columns), qualifyColumns(alias, common.columns)
		list := formatSelectList(resultTypes, func(_ int, t *valueType) string { return g.generateExpression(t, slices.Concat(left, right), 1) })
		return fmt.Sprintf("WITH %s AS (%s) SELECT %s FROM %[1]s LEFT JOIN %[1]s %[4]s ON %s", common.name, definition, list, alias, g.generateJoinCondition(left, right, 1))
	}
	from, scope := g.generateFrom(outer, depth)
	list := formatSelectList(resultTypes, func(_ int, t *valueType) string {
		return g.generateExpression(t, slices.Concat(scope, outer), g.shape.IntN(3))
	})
	switch choice := g.shape.IntN(100); {
	case choice < 10:
		return canonicalize("SELECT DISTINCT " + list + from)
	case choice < 15:
		return canonicalize("SELECT DISTINCT ON (1) " + list + from + g.generateOrder(len(resultTypes)))
	case choice < 30:
		return canonicalize(fmt.Sprintf("SELECT %s%s%s LIMIT %d OFFSET %d", list, from, g.generateOrder(len(resultTypes)), g.constants.IntN(6), g.constants.IntN(2)))
	}
	return "SELECT " + list + from
}

func (g *expressionGenerator) generateDirection() string {
	return choose(g.shape, []string{"", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"})
}

func (g *expressionGenerator) generateOrder(columnCount int) string {
	keys := make([]string, columnCount)
	for index := range keys {
		keys[index] = fmt.Sprint(index+1, g.generateDirection())
	}
	return " ORDER BY " + strings.Join(keys, ", ")
}

func (g *expressionGenerator) generateGrouping(resultTypes []*valueType, outer []column, depth int) string {
	from, scope := g.generateFrom(outer, depth)
	var keys []string
	var results []column
	for range g.shape.IntN(3) {
		key := choose(g.shape, scope)
		keys, results = append(keys, key.sql), append(results, column{"(" + fmt.Sprintf(key.valueType.canonicalForm, key.sql) + ")", key.valueType})
	}
	for _, t := range resultTypes {
		results = append(results, column{g.generateAggregate(t, scope, g.shape.IntN(2)), t})
	}
	// In a subquery, an aggregate without a column would belong to that subquery.
	withoutSubqueries := expressionGenerator{shape: g.shape, constants: g.constants}
	query := "SELECT " + formatSelectList(resultTypes, func(_ int, t *valueType) string {
		return withoutSubqueries.generateExpression(t, results, g.shape.IntN(2))
	}) + from
	if keys != nil {
		query += " GROUP BY " + fmt.Sprintf(choose(g.shape, []string{"%s", "%s", "%s", "%s", "ROLLUP (%s)"}), strings.Join(keys, ", "))
	}
	if g.isChosen(25) {
		query += " HAVING " + withoutSubqueries.generateCondition(results, 1)
	}
	return query
}

func (g *expressionGenerator) generateWindows(resultTypes []*valueType) string {
	source, scope := g.generateTableSource()
	list := formatSelectList(resultTypes, func(_ int, t *valueType) string {
		window := "ORDER BY " + choose(g.shape, scope).sql + g.generateDirection()
		if g.isChosen(50) {
			window = "PARTITION BY " + choose(g.shape, scope).sql + " " + window
		}
		calls := slices.DeleteFunc(slices.Clone(t.aggregates), func(call string) bool {
			return strings.Contains(call, "DISTINCT") || strings.Contains(call, "WITHIN") || !strings.HasSuffix(call, ")")
		})
		frames := []string{"", " GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE TIES"}
		if t.name == "int8" {
			calls = append(calls, "rank()", "dense_rank()")
		}
		if len(calls) == 0 || g.isChosen(50) { // The key makes the order total.
			window, calls = window+", "+scope[0].sql, append(calls, "lag({T})", "lead({T}, 2)", "first_value({T})", "last_value({T})", "nth_value({T}, 2)")
			frames = append(frames, " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING", " ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING")
		}
		return fmt.Sprintf(t.canonicalForm, g.expand(choose(g.shape, calls), t, scope, g.shape.IntN(2))+" OVER ("+window+choose(g.shape, frames)+")")
	})
	return "SELECT " + list + " FROM " + source
}
