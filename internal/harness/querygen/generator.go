// Package querygen draws random queries and writes over three small tables, for a comparison with PostgreSQL. They
// combine joins, subqueries, groups, windows and set operations, use few functions, and cannot fail.
package querygen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// valueKind is the type of a generated expression.
type valueKind int

const (
	kindInteger valueKind = iota
	kindNumeric
	kindText
	kindBoolean
	kindDate
	kindCount
)

var (
	kindNames = [kindCount]string{"bigint", "numeric", "text", "boolean", "date"}
	// The numerics differ in scale and the texts in trailing spaces, which only the right collation tells apart.
	kindLiterals = [kindCount][]string{
		{"0", "1", "2", "3", "4", "-1"}, {"1.0", "1.00", "2.5", "2.50", "-0.5", "3.0"}, {"'a'", "'a '", "'ab'", "'b'", "''", "'B'"},
		{"true", "false"}, {"'2024-02-28'", "'2024-02-29'", "'2024-03-01'"},
	}
	tableNames   = []string{"plain", "indexed", "keyless"}
	tableColumns = []column{{"id", kindInteger}, {"i", kindInteger}, {"j", kindInteger}, {"n", kindNumeric}, {"t", kindText}, {"b", kindBoolean}, {"d", kindDate}}
)

type column struct {
	sql  string
	kind valueKind
}

// Generator draws statements whose results PostgreSQL defines up to the order of rows and the scale of numerics.
type Generator struct {
	random     *rand.Rand
	aliasCount int
	// commonTables holds the names in scope, with the kinds of their columns.
	commonTables []commonTable
}

type commonTable struct {
	name  string
	kinds []valueKind
}

// New returns a Generator whose statements depend only on seed.
func New(seed uint64) *Generator { return &Generator{random: rand.New(rand.NewPCG(seed, 0))} }

func pick[T any](g *Generator, choices ...T) T { return choices[g.random.IntN(len(choices))] }

func (g *Generator) drawKind() valueKind {
	return pick(g, kindInteger, kindInteger, kindInteger, kindNumeric, kindText, kindText, kindBoolean, kindDate)
}

func (g *Generator) drawKinds() (kinds []valueKind) {
	for range 1 + g.random.IntN(3) {
		kinds = append(kinds, g.drawKind())
	}
	return kinds
}

func (g *Generator) newAlias() string {
	g.aliasCount++
	return "s" + strconv.Itoa(g.aliasCount)
}

func (g *Generator) drawLiteral(kind valueKind) string {
	if g.random.IntN(8) == 0 {
		return "NULL::" + kindNames[kind]
	}
	return "(" + pick(g, kindLiterals[kind]...) + ")::" + kindNames[kind]
}

// DrawSchema returns the statements that create and fill the tables.
func (g *Generator) DrawSchema() []string {
	const columns = "i bigint, j bigint NOT NULL, n numeric, t text, b boolean, d date)"
	statements := []string{
		"CREATE TABLE plain (id bigint PRIMARY KEY, " + columns, "CREATE TABLE indexed (id bigint PRIMARY KEY, " + columns, "CREATE TABLE keyless (id bigint, " + columns,
		"CREATE INDEX ON indexed (i, j)", "CREATE INDEX ON indexed (n)", "CREATE INDEX ON indexed (t DESC)", "CREATE INDEX ON indexed (d) WHERE b", "CREATE INDEX ON indexed (lower(t))",
	}
	return append(statements, g.drawRows()...)
}

func (g *Generator) drawRows() (statements []string) {
	for _, table := range tableNames {
		var rows []string
		for id := range 3 + g.random.IntN(4) {
			rows = append(rows, fmt.Sprintf("(%d, %s, %d, %s, %s, %s, %s)", id, g.drawLiteral(kindInteger), g.random.IntN(3), g.drawLiteral(kindNumeric),
				g.drawLiteral(kindText), g.drawLiteral(kindBoolean), g.drawLiteral(kindDate)))
		}
		statements = append(statements, "DELETE FROM "+table, "INSERT INTO "+table+" VALUES "+strings.Join(rows, ", "))
	}
	return statements
}

// formatOutputs removes the scale of numerics, which depends on the row that represents a group.
func formatOutputs(columns []column) string {
	outputs := make([]string, len(columns))
	for index, c := range columns {
		if outputs[index] = c.sql; c.kind == kindNumeric {
			outputs[index] = "trim_scale(" + c.sql + ")"
		}
	}
	return strings.Join(outputs, ", ")
}

func (g *Generator) drawRead(depth int) string {
	kinds := g.drawKinds()
	return "SELECT " + formatOutputs(listAliasColumns("r", kinds)) + " FROM (" + g.drawQuery(nil, kinds, depth) + ") r"
}

// drawWrite returns a write with RETURNING, whose columns are c1, c2 and so on.
func (g *Generator) drawWrite(depth int) (sql string, kinds []valueKind) {
	table, alias := pick(g, tableNames...), g.newAlias()
	own := listTableColumns(alias)
	visible, from := own, ""
	if g.random.IntN(2) == 0 { // A key joins at most one row, so the result does not depend on the plan.
		other := g.newAlias()
		visible, from = slices.Concat(own, listTableColumns(other)), pick(g, tableNames[:2]...)+" "+other+" WHERE "+other+".id = "+g.drawColumn(own, kindInteger)
	}
	filter := g.drawFilter(nil, visible, depth)
	if from != "" {
		filter = strings.Replace(filter, " WHERE ", " AND ", 1)
	}
	assigned := pick(g, tableColumns[1], tableColumns[3], tableColumns[4], tableColumns[5])
	switch g.random.IntN(4) {
	case 0:
		sql, visible = "INSERT INTO "+table+" AS "+alias+" (id, j, "+assigned.sql+") SELECT DISTINCT ON (c1) c1, 1, c2 FROM ("+
			g.drawQuery(nil, []valueKind{kindInteger, assigned.kind}, depth)+") s WHERE c1 IS NOT NULL ORDER BY c1, c2 ON CONFLICT DO NOTHING", own
	case 1:
		sql = "DELETE FROM " + table + " " + alias + strings.TrimSuffix(" USING "+from, " USING ") + filter
	default:
		sql = "UPDATE " + table + " " + alias + " SET " + assigned.sql + " = " + g.drawExpression(visible, assigned.kind, depth) + strings.TrimSuffix(" FROM "+from, " FROM ") + filter
	}
	var outputs []string
	for index, kind := range g.drawKinds() {
		outputs, kinds = append(outputs, formatOutputs([]column{{g.drawExpression(visible, kind, depth), kind}})+" AS c"+strconv.Itoa(index+1)), append(kinds, kind)
	}
	return sql + " RETURNING " + strings.Join(outputs, ", "), kinds
}

// DrawStatements returns a query, or a write followed by queries for its effects and by new rows.
func (g *Generator) DrawStatements() []string {
	depth := 1 + g.random.IntN(3)
	if g.aliasCount = 0; g.random.IntN(6) > 0 {
		return []string{g.drawRead(depth)}
	}
	sql, kinds := g.drawWrite(min(depth, 2))
	if g.random.IntN(2) == 0 {
		g.commonTables = []commonTable{{"written", kinds}}
		sql, g.commonTables = "WITH written AS ("+sql+") "+g.drawRead(depth), nil
	}
	statements := []string{sql}
	for _, table := range tableNames {
		statements = append(statements, "SELECT "+formatOutputs(tableColumns)+" FROM "+table)
	}
	return append(statements, g.drawRows()...)
}
