package querygen

import (
	"slices"
	"strconv"
	"strings"
)

// drawWrites returns a write, alone or in WITH. Two writes of one statement change different tables.
func (g *Generator) drawWrites(depth int) string {
	order := g.random.Perm(len(tableNames))
	sql, kinds := g.drawWrite(tableNames[order[0]], depth)
	choice := g.random.IntN(4)
	if choice < 2 {
		return sql
	}
	g.commonTables = []commonTable{{"written", kinds}}
	defer func() { g.commonTables = nil }()
	if choice == 2 {
		return "WITH written AS (" + sql + ") " + g.drawRead(depth)
	}
	main, _ := g.drawWrite(tableNames[order[1]], depth)
	return "WITH written AS (" + sql + ") " + main
}

// drawWrite returns a write with RETURNING, whose columns are c1, c2 and so on.
func (g *Generator) drawWrite(table string, depth int) (sql string, kinds []valueKind) {
	isView := table == "plain" && g.random.IntN(3) == 0
	hasKey, alias, assigned := table != "keyless", g.newAlias(), pick(g, tableColumns[1], tableColumns[3], tableColumns[4], tableColumns[5])
	if isView {
		table = "narrow"
	}
	visible := listTableColumns(alias)
	switch choice := g.random.IntN(6); {
	case choice < 2:
		sql = "INSERT INTO " + table + " AS " + alias + " (id, j, " + assigned.sql + ") SELECT c1, 1, c2 FROM " + g.drawUniqueRows(assigned.kind, depth) + " s ON CONFLICT"
		if proposed := slices.Concat(visible, listTableColumns("excluded")); choice == 0 && hasKey {
			sql += " (id) DO UPDATE SET " + assigned.sql + " = " + g.drawExpression(proposed, assigned.kind, 0) + pick(g, "", " WHERE "+g.drawRestriction(proposed))
		} else {
			sql += " DO NOTHING"
		}
	case choice == 2:
		sql, visible = g.drawMerge(table, alias, assigned, depth)
	default:
		sql, visible = g.drawSearchedWrite(table, alias, assigned, depth)
	}
	if !isView && g.random.IntN(4) == 0 {
		// PostgreSQL 18.6 can crash if a subquery's test reads them.
		visible, depth = slices.Concat(visible, listTableColumns("old"), listTableColumns("new")), 0
	}
	var outputs []string
	for index, kind := range g.drawKinds() {
		outputs, kinds = append(outputs, formatOutputs([]column{{g.drawExpression(visible, kind, depth), kind}})+" AS c"+strconv.Itoa(index+1)), append(kinds, kind)
	}
	return sql + " RETURNING " + strings.Join(outputs, ", "), kinds
}

// drawUniqueRows returns a subquery with a key in c1, and a value of the given kind in c2.
func (g *Generator) drawUniqueRows(kind valueKind, depth int) string {
	return "(SELECT DISTINCT ON (c1) c1, c2 FROM (" + g.drawQuery(nil, []valueKind{kindInteger, kind}, depth) + ") s WHERE c1 IS NOT NULL ORDER BY c1, c2)"
}

func (g *Generator) drawSearchedWrite(table, alias string, assigned column, depth int) (sql string, visible []column) {
	own, from := listTableColumns(alias), ""
	if visible = own; g.random.IntN(2) == 0 { // A key joins at most one row, so the result does not depend on the plan.
		other := g.newAlias()
		visible, from = slices.Concat(own, listTableColumns(other)), pick(g, tableNames[:2]...)+" "+other+" WHERE "+other+".id = "+g.drawColumn(own, kindInteger)
	}
	filter := g.drawFilter(nil, visible, depth)
	if from != "" {
		filter = strings.Replace(filter, " WHERE ", " AND ", 1)
	}
	if g.random.IntN(3) == 0 {
		return "DELETE FROM " + table + " " + alias + strings.TrimSuffix(" USING "+from, " USING ") + filter, visible
	}
	return "UPDATE " + table + " " + alias + " SET " + assigned.sql + " = " + g.drawExpression(visible, assigned.kind, depth) + strings.TrimSuffix(" FROM "+from, " FROM ") + filter, visible
}

// drawMerge joins each row of the table with at most one, and inserts only new keys.
func (g *Generator) drawMerge(table, alias string, assigned column, depth int) (sql string, visible []column) {
	other := g.newAlias()
	target, source := listTableColumns(alias), listAliasColumns(other, []valueKind{kindInteger, assigned.kind})
	visible = slices.Concat(target, source)
	sql = "MERGE INTO " + table + " " + alias + " USING " + g.drawUniqueRows(assigned.kind, depth) + " " + other + " ON " + other + ".c1 = " + g.drawColumn(target, kindInteger)
	for range 1 + g.random.IntN(4) {
		choice := g.random.IntN(3)
		columns := [][]column{visible, target, source}[choice]
		value := g.drawExpression(columns, assigned.kind, depth)
		action := pick(g, "UPDATE SET "+assigned.sql+" = "+value, "DELETE")
		if choice == 2 {
			action = "INSERT (id, j, " + assigned.sql + ") VALUES (" + other + ".c1 + 1000, 0, " + value + ")"
		}
		sql += " WHEN " + []string{"MATCHED", "NOT MATCHED BY SOURCE", "NOT MATCHED"}[choice] + " AND " + pick(g, "true", g.drawCondition(columns, depth)) +
			" THEN " + pick(g, action, action, action, "DO NOTHING")
	}
	return sql, append(visible, column{`merge_action() COLLATE "C"`, kindText})
}
