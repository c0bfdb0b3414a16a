package querygen

import (
	"slices"
	"strconv"
	"strings"
)

func listAliasColumns(alias string, kinds []valueKind) (columns []column) {
	for index, kind := range kinds {
		columns = append(columns, column{alias + ".c" + strconv.Itoa(index+1), kind})
	}
	return columns
}

func listTableColumns(alias string) (columns []column) {
	for _, c := range tableColumns {
		columns = append(columns, column{alias + "." + c.sql, c.kind})
	}
	return columns
}

// drawFromItem receives the columns of outer queries, and those that a LATERAL item can also read.
func (g *Generator) drawFromItem(outer, lateral []column, depth int) (sql string, columns []column) {
	alias, kinds := g.newAlias(), g.drawKinds()
	switch choice := g.random.IntN(12); {
	case choice < 2 && len(g.commonTables) > 0:
		table := pick(g, g.commonTables...)
		return table.name + " " + alias, listAliasColumns(alias, table.kinds)
	case depth <= 0 || choice < 4:
		return pick(g, tableNames...) + " " + alias, append(listTableColumns(alias), column{"(" + alias + " IS NULL)", kindBoolean})
	case choice < 6:
		return "(" + g.drawQuery(outer, kinds, depth-1) + ") " + alias, append(listAliasColumns(alias, kinds), column{"(" + alias + " IS NOT DISTINCT FROM NULL)", kindBoolean})
	case choice == 6:
		return "LATERAL (" + g.drawQuery(slices.Concat(outer, lateral), kinds, depth-1) + ") " + alias, listAliasColumns(alias, kinds)
	case choice == 7:
		visible := slices.Concat(outer, lateral)
		return "unnest(ARRAY[" + g.drawColumn(visible, kinds[0]) + ", " + g.drawLiteral(kinds[0]) + "]) WITH ORDINALITY " + alias + " (c1, c2)",
			listAliasColumns(alias, []valueKind{kinds[0], kindInteger})
	}
	keyword := pick(g, " JOIN ", " JOIN ", " LEFT JOIN ", " LEFT JOIN ", " RIGHT JOIN ", " FULL JOIN ")
	if keyword == " FULL JOIN " {
		lateral = nil
	}
	left, leftColumns := g.drawFromItem(outer, lateral, depth-1)
	if keyword == " JOIN " || keyword == " LEFT JOIN " {
		lateral = slices.Concat(lateral, leftColumns)
	}
	right, rightColumns := g.drawFromItem(outer, lateral, depth-1)
	columns = slices.Concat(leftColumns, rightColumns)
	condition := g.drawEquality(leftColumns, rightColumns)
	if g.random.IntN(2) == 0 {
		condition += " AND " + pick(g, g.drawCondition(slices.Concat(outer, columns), 1), g.drawRestriction(columns))
	}
	return "(" + left + keyword + right + " ON " + condition + ")", columns
}

func (g *Generator) drawEquality(left, right []column) string {
	key := pick(g, left...)
	sides := []string{key.sql, g.drawColumn(right, key.kind)}
	if g.random.IntN(3) == 0 {
		index := g.random.IntN(2)
		sides[index] = "coalesce(" + sides[index] + ", " + g.drawLiteral(key.kind) + ")"
	}
	return sides[0] + " = " + sides[1]
}

// drawAggregate reads a column of local, so that the aggregate belongs to their query.
func (g *Generator) drawAggregate(local []column, isWindow bool) column {
	argument, filter := pick(g, local...), ""
	if g.random.IntN(5) == 0 && !isWindow {
		filter = " FILTER (WHERE " + pick(g, local...).sql + " IS NOT NULL)"
	}
	over := ""
	if isWindow {
		over = " OVER (" + pick(g, "", "PARTITION BY "+pick(g, local...).sql) + " ORDER BY " + pick(g, local...).sql + pick(g, "", " DESC", " NULLS FIRST") +
			pick(g, "", "", " GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING", " RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING EXCLUDE GROUP") + ")"
	}
	switch choice := g.random.IntN(4); {
	case choice == 0 && isWindow:
		return column{pick(g, "rank()", "dense_rank()") + over, kindInteger}
	case choice == 0:
		return column{pick(g, "count(*)", "count(DISTINCT "+argument.sql+")", "cardinality(array_agg(DISTINCT "+argument.sql+"))::bigint"), kindInteger}
	case choice == 1 || argument.kind == kindBoolean:
		return column{"count(" + argument.sql + ")" + filter + over, kindInteger}
	case choice == 2 && argument.kind <= kindNumeric:
		return column{"sum(" + argument.sql + ")" + filter + over, kindNumeric}
	}
	return column{pick(g, "min(", "max(") + argument.sql + ")" + filter + over, argument.kind}
}

func (g *Generator) drawFilter(outer, local []column, depth int) string {
	var terms []string
	if len(outer) > 0 && g.random.IntN(3) > 0 {
		terms = append(terms, g.drawEquality(local, outer))
	}
	for range g.random.IntN(6) / 3 {
		terms = append(terms, g.drawCondition(slices.Concat(outer, local, local), depth))
	}
	for range g.random.IntN(5) / 2 {
		terms = append(terms, g.drawRestriction(local))
	}
	if depth > 0 && g.random.IntN(5) == 0 {
		terms = append(terms, g.drawSemiJoin(local, depth))
	}
	if terms == nil {
		return ""
	}
	return " WHERE " + strings.Join(terms, " AND ")
}

// drawQuery returns a query with the columns c1, c2 and so on.
func (g *Generator) drawQuery(outer []column, kinds []valueKind, depth int) string {
	switch choice := g.random.IntN(12); {
	case choice == 0 && depth > 0:
		return "(" + g.drawQuery(outer, kinds, depth-1) + ") " + pick(g, "UNION", "INTERSECT", "EXCEPT") + pick(g, "", " ALL") + " (" + g.drawQuery(outer, kinds, depth-1) + ")"
	case choice == 1 && depth > 0:
		table, alias := commonTable{g.newAlias(), g.drawKinds()}, g.newAlias()
		definition := "WITH " + table.name + " AS " + pick(g, "", "MATERIALIZED ", "NOT MATERIALIZED ") + "(" + g.drawQuery(outer, table.kinds, depth-1) + ") "
		g.commonTables = append(g.commonTables, table)
		defer func() { g.commonTables = g.commonTables[:len(g.commonTables)-1] }()
		return definition + g.drawSelect(outer, table.name+" "+alias, listAliasColumns(alias, table.kinds), kinds, depth)
	case choice == 2 && depth > 1 && g.random.IntN(2) == 0:
		return g.drawRecursion(outer, kinds, depth)
	}
	from, local := g.drawFromItem(outer, nil, depth)
	return g.drawSelect(outer, from, local, kinds, depth)
}

// drawRecursion returns a query over a recursive table, whose column c2 counts the iterations.
func (g *Generator) drawRecursion(outer []column, kinds []valueKind, depth int) string {
	name, previous, joined, alias, kind := g.newAlias(), g.newAlias(), g.newAlias(), g.newAlias(), g.drawKind()
	ownKinds := []valueKind{kind, kindInteger}
	left, right := listAliasColumns(previous, ownKinds), listTableColumns(joined)
	value := g.drawExpression(slices.Concat(left, right), kind, 1)
	if kind == kindInteger && g.random.IntN(3) == 0 {
		value = "rank() OVER (ORDER BY " + pick(g, right...).sql + ")"
	}
	term := "SELECT " + pick(g, "", "", "DISTINCT ") + value + ", " + previous + ".c2 + 1 FROM " + pick(g, name, name, "(TABLE "+name+")") + " " + previous +
		pick(g, " JOIN ", " LEFT JOIN ") + pick(g, tableNames...) + " " + joined + " ON " + g.drawEquality(left, right) + " WHERE " + previous + ".c2 < 2"
	return "WITH RECURSIVE " + name + " (c1, c2) AS (SELECT c1, 0::bigint FROM (" + g.drawQuery(outer, ownKinds[:1], 0) + ") s UNION " + pick(g, "", "ALL ") + term + ") " +
		g.drawSelect(outer, name+" "+alias, listAliasColumns(alias, ownKinds), kinds, depth-1)
}

func (g *Generator) drawSelect(outer []column, from string, local []column, kinds []valueKind, depth int) string {
	if g.random.IntN(5) == 0 {
		item, columns := g.drawFromItem(outer, local, depth-1)
		from, local = from+", "+item, slices.Concat(local, columns)
	}
	clauses := " FROM " + from + g.drawFilter(outer, local, depth)
	if g.random.IntN(4) == 0 {
		columns := slices.DeleteFunc(slices.Clone(local), func(c column) bool { return c.sql[0] == '(' })
		keys := []column{pick(g, columns...), pick(g, columns...)}[:g.random.IntN(3)]
		if len(keys) > 0 {
			clauses += " GROUP BY " + pick(g, "", "", "ROLLUP ") + "(" + keys[0].sql + ", " + keys[len(keys)-1].sql + ")"
		}
		local = append(keys, g.drawAggregate(local, false), g.drawAggregate(local, false))
		if depth = min(depth, 1); slices.ContainsFunc(local, func(c column) bool { return c.sql == "count(*)" }) { // In a subquery it would count the rows of that.
			depth = 0
		}
		clauses += " HAVING " + pick(g, "true", "true", g.drawEquality(local, local), pick(g, local...).sql+" IS NOT NULL")
	}
	if g.random.IntN(6) == 0 {
		local, depth = append(slices.Clone(local[:1]), g.drawAggregate(local, true), g.drawAggregate(local, true)), 0
	}
	var targets, positions []string
	for index, kind := range kinds {
		target := g.drawExpression(slices.Concat(outer, local, local, local), kind, depth)
		if g.random.IntN(25) == 0 {
			target = "unnest(ARRAY[" + target + ", " + g.drawLiteral(kind) + "])"
		}
		targets = append(targets, target+" AS c"+strconv.Itoa(index+1))
		positions = append(positions, strconv.Itoa(index+1)+pick(g, "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
	}
	sql, order := strings.Join(targets, ", ")+clauses, " ORDER BY "+strings.Join(positions, ", ")
	switch g.random.IntN(10) {
	case 0:
		return "SELECT DISTINCT " + sql
	case 1:
		return "SELECT DISTINCT ON (1) " + sql + order
	case 2:
		return "SELECT " + sql + order + pick(g, " LIMIT 2", " LIMIT 1 OFFSET 1", " OFFSET 2", " FETCH FIRST 2 ROWS WITH TIES", " LIMIT abs("+g.drawColumn(outer, kindInteger)+")")
	}
	return "SELECT " + sql
}
