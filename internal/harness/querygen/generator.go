// Package querygen draws random queries and writes over three small tables, for a comparison with PostgreSQL. They
// combine joins, subqueries, groups, windows and set operations, use few functions, and cannot fail.
package querygen

import (
	"fmt"
	"math/rand/v2"
	"regexp"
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
	// random draws the shape of a statement, and constants its literals, so that a shape can recur with other values.
	random, constants *rand.Rand
	shapeSeed         uint64
	aliasCount        int
	// commonTables holds the names in scope, with the kinds of their columns.
	commonTables []commonTable
}

type commonTable struct {
	name  string
	kinds []valueKind
}

// New returns a Generator whose statements depend only on seed.
func New(seed uint64) *Generator {
	return &Generator{random: rand.New(rand.NewPCG(seed, 0)), constants: rand.New(rand.NewPCG(seed, 1))}
}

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
	value := "NULL"
	if g.constants.IntN(8) > 0 {
		value = kindLiterals[kind][g.constants.IntN(len(kindLiterals[kind]))]
	}
	return "CAST(" + value + " AS " + kindNames[kind] + ")"
}

var literalPattern = regexp.MustCompile(`CAST\(('[^']*'|[^ ]+) AS `)

// ExtractParameters replaces the drawn literals of sql by parameters, and returns their values.
func ExtractParameters(sql string) (text string, values [][]byte) {
	text = literalPattern.ReplaceAllStringFunc(sql, func(match string) string {
		literal := literalPattern.FindStringSubmatch(match)[1]
		if values = append(values, []byte(strings.Trim(literal, "'"))); literal == "NULL" {
			values[len(values)-1] = nil
		}
		return "CAST($" + strconv.Itoa(len(values)) + " AS "
	})
	return text, values
}

// DrawSchema returns the statements that create and fill the tables.
func (g *Generator) DrawSchema() []string {
	const columns = "i bigint, j bigint NOT NULL, n numeric, t text, b boolean, d date)"
	statements := []string{
		"CREATE TABLE plain (id bigint PRIMARY KEY, " + columns, "CREATE TABLE indexed (id bigint PRIMARY KEY, " + columns, "CREATE TABLE keyless (id bigint, " + columns,
		"CREATE INDEX ON indexed (i, j)", "CREATE INDEX ON indexed (n)", "CREATE INDEX ON indexed (t DESC)", "CREATE INDEX ON indexed (d) WHERE b", "CREATE INDEX ON indexed (lower(t))",
		"CREATE INDEX ON indexed (j) WHERE i IN (1, 2)", "CREATE INDEX ON keyless (j) WHERE t = 'a' OR t > 'b'", "CREATE INDEX ON keyless (i) WHERE i IS NOT NULL AND j <> 1",
		"CREATE VIEW narrow AS SELECT * FROM plain WHERE j < 2",
	}
	if g.random.IntN(3) == 0 { // A trigger makes a write change one row at a time.
		statements = append(statements, "CREATE FUNCTION change_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN IF new.i = 4 THEN RETURN NULL; END IF; new.d := new.d + 1; RETURN coalesce(new, old); END'",
			"CREATE TRIGGER change_row BEFORE INSERT OR UPDATE OR DELETE ON "+pick(g, tableNames...)+" FOR EACH ROW EXECUTE FUNCTION change_row()")
	}
	return append(statements, g.drawRows()...)
}

func (g *Generator) drawRows() (statements []string) {
	for _, table := range tableNames {
		var rows []string
		for id := range 3 + g.constants.IntN(4) {
			rows = append(rows, fmt.Sprintf("(%d, %s, %d, %s, %s, %s, %s)", id, g.drawLiteral(kindInteger), g.constants.IntN(3), g.drawLiteral(kindNumeric),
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

// DrawStatements returns a query, or a write followed by queries for its effects and by new rows. A third of the
// statements have the shape of the previous one.
func (g *Generator) DrawStatements() []string {
	if g.shapeSeed == 0 || g.constants.IntN(3) > 0 {
		g.shapeSeed = g.constants.Uint64()
	}
	g.random, g.aliasCount = rand.New(rand.NewPCG(g.shapeSeed, 0)), 0
	depth := 1 + g.random.IntN(3)
	if g.random.IntN(5) > 0 {
		return []string{g.drawRead(depth)}
	}
	statements := []string{g.drawWrites(min(depth, 2))}
	for _, table := range tableNames {
		statements = append(statements, "SELECT "+formatOutputs(tableColumns)+" FROM "+table)
	}
	return append(statements, g.drawRows()...)
}
