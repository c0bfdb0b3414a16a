package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// table has the key "id" as its first column.
type table struct {
	name    string
	columns []column
}

// Generator returns a schema with rows, and then statements on it. They depend only on the seed.
type Generator struct {
	random *rand.Rand
	tables []table
	// shapeSeed is that of the latest statement.
	shapeSeed uint64
}

// NewGenerator returns a Generator for one database.
func NewGenerator(seed uint64) *Generator { return &Generator{random: rand.New(rand.NewPCG(seed, 0))} }

const initialRowCount, keyCount = 10, 16

// GenerateSetup returns the statements that create and fill the tables.
func (g *Generator) GenerateSetup() []string {
	e := &expressionGenerator{shape: g.random, constants: g.random}
	statements := []string{"SET TIME ZONE '" + choose(g.random, []string{"UTC", "America/New_York", "Asia/Kolkata"}) + "'", enumDefinition, "CREATE EXTENSION citext"}
	// The tables share few types, so that they can be joined.
	sharedTypes := []*valueType{findValueType("int4"), findValueType("text")}
	for range 4 {
		sharedTypes = append(sharedTypes, choose(g.random, valueTypes))
	}
	for tableIndex := range 3 {
		t := table{name: fmt.Sprintf("t%d", tableIndex), columns: []column{{"id", findValueType("int4")}}}
		definitions := []string{"id integer " + choose(g.random, []string{"PRIMARY KEY", "PRIMARY KEY", "NOT NULL UNIQUE"})}
		for index := range 5 {
			c := column{fmt.Sprintf("c%d", index), choose(g.random, sharedTypes)}
			definition := c.sql + " " + choose(g.random, c.valueType.declarations)
			if e.isChosen(25) {
				definition += " DEFAULT (" + choose(g.random, c.valueType.literals) + ")"
			}
			t.columns, definitions = append(t.columns, c), append(definitions, definition)
		}
		statements = append(statements, fmt.Sprintf("CREATE TABLE %s (%s)", t.name, strings.Join(definitions, ", ")))
		for range g.random.IntN(4) {
			statements = append(statements, e.generateIndex(t))
		}
		for id := range initialRowCount {
			statements = append(statements, fmt.Sprintf("INSERT INTO %s VALUES (%d%s)", t.name, id, e.generateRow(t, nil)))
		}
		g.tables = append(g.tables, t)
	}
	return statements
}

func (g *expressionGenerator) generateIndex(t table) string {
	keys := choose(g.shape, t.columns[1:]).sql + choose(g.shape, []string{"", "", " DESC"})
	if g.isChosen(40) {
		keys += ", " + choose(g.shape, t.columns).sql
	}
	if c := choose(g.shape, t.columns); g.isChosen(25) {
		return fmt.Sprintf("CREATE INDEX ON %s (%s) WHERE %s > %s", t.name, keys, c.sql, choose(g.constants, c.valueType.literals))
	}
	return fmt.Sprintf("CREATE INDEX ON %s (%s)", t.name, keys)
}

// generateRow returns a comma and a value for each column after the key.
func (g *expressionGenerator) generateRow(t table, scope []column) (values string) {
	for _, c := range t.columns[1:] {
		switch {
		case scope != nil:
			values += ", " + g.generateExpression(c.valueType, scope, g.shape.IntN(2))
		case g.isChosen(15):
			values += ", DEFAULT"
		default:
			values += ", " + g.generateConstant(c.valueType)
		}
	}
	return values
}

// GenerateStatement returns a query, or a write and the name of its table. A third of the statements have the shape of the
// previous one.
func (g *Generator) GenerateStatement() (statement *Statement, changedTable string) {
	defer func() { // PostgreSQL's planner simplifies these constructs, and then reports the modifier of the part that remains.
		statement.IgnoresModifiers = slices.ContainsFunc([]string{"CASE", "coalesce", "UNION ALL", "INTERSECT", "EXCEPT"}, func(word string) bool {
			return strings.Contains(statement.SQL, word)
		})
	}()
	if g.shapeSeed == 0 || g.random.IntN(3) > 0 {
		g.shapeSeed = g.random.Uint64()
	}
	e := &expressionGenerator{shape: rand.New(rand.NewPCG(g.shapeSeed, 0)), constants: g.random, tables: g.tables}
	if e.isChosen(20) {
		t := choose(e.shape, g.tables)
		return &Statement{SQL: e.generateWrite(t)}, t.name
	}
	resultTypes := e.chooseTypes()
	if e.isChosen(15) { // The order is total and visible, and an index can supply it.
		source, scope := e.generateTableSource()
		return &Statement{SQL: fmt.Sprintf("SELECT * FROM %s WHERE %s ORDER BY %s%s, %s LIMIT %d", source, e.generateCondition(scope, 1),
			choose(e.shape, scope).sql, e.generateDirection(), scope[0].sql, 1+g.random.IntN(keyCount))}, ""
	}
	return &Statement{SQL: e.generateQuery(resultTypes, nil, e.shape.IntN(3)), IsUnordered: true}, ""
}

func (g *expressionGenerator) generateAssignments(t table, scope []column) string {
	var assignments []string
	for _, index := range g.shape.Perm(len(t.columns) - 1)[:1+g.shape.IntN(2)] {
		c := t.columns[index+1]
		assignments = append(assignments, c.sql+" = "+g.generateExpression(c.valueType, scope, g.shape.IntN(3)))
	}
	return strings.Join(assignments, ", ")
}

func (g *expressionGenerator) generateWrite(t table) (sql string) {
	scope := qualifyColumns(t.name, t.columns)
	source, columns := g.generateTableSource()
	both := slices.Concat(scope, columns)
	switch choice := g.shape.IntN(12); {
	case choice >= 10: // Keys stay below keyCount. Otherwise two source rows of an INSERT could conflict, in an undefined order.
		sql = fmt.Sprintf("MERGE INTO %s USING %s ON %s = %s + 3 WHEN MATCHED AND %s THEN UPDATE SET %s WHEN MATCHED AND %s %% 3 = 0 THEN DELETE WHEN NOT MATCHED AND %s AND %s + 3 < %d THEN INSERT VALUES (%s + 3%s)",
			t.name, source, scope[0].sql, columns[0].sql, g.generateCondition(both, 1), g.generateAssignments(t, both), scope[0].sql, g.generateCondition(columns, 1),
			columns[0].sql, keyCount, columns[0].sql, g.generateRow(t, columns))
	case choice < 4:
		if sql = fmt.Sprintf("INSERT INTO %s VALUES (%d%s)", t.name, g.constants.IntN(keyCount), g.generateRow(t, nil)); choice < 2 {
			sql = fmt.Sprintf("INSERT INTO %s SELECT (%s + %d) %% %d%s FROM %s WHERE %s",
				t.name, columns[0].sql, g.constants.IntN(keyCount), keyCount, g.generateRow(t, columns), source, g.generateCondition(columns, 1))
		}
		conflictScope := slices.Concat(scope, qualifyColumns("excluded", t.columns))
		sql += choose(g.shape, []string{"", " ON CONFLICT DO NOTHING", " ON CONFLICT (id) DO UPDATE SET " + g.generateAssignments(t, conflictScope),
			" ON CONFLICT (id) DO UPDATE SET " + g.generateAssignments(t, conflictScope) + " WHERE " + g.generateCondition(conflictScope, 1)})
	case choice < 7:
		sql = fmt.Sprintf("UPDATE %s SET %s WHERE %s", t.name, g.generateAssignments(t, scope), g.generateCondition(scope, 2))
	case choice < 8: // Each row has at most one match.
		sql = fmt.Sprintf("UPDATE %s SET %s FROM %s WHERE %s = %s + 1 AND %s", t.name, g.generateAssignments(t, both), source, columns[0].sql, scope[0].sql, g.generateCondition(both, 1))
	case choice < 9:
		sql = fmt.Sprintf("DELETE FROM %s WHERE id %% 4 = %d AND %s", t.name, g.constants.IntN(4), g.generateCondition(scope, 2))
	default:
		sql = fmt.Sprintf("DELETE FROM %s USING %s WHERE %s %% 4 = %d AND %s", t.name, source, scope[0].sql, g.constants.IntN(4), g.generateJoinCondition(scope, columns, 1))
	}
	if g.isChosen(50) {
		sql += " RETURNING " + scope[0].sql + ", " + g.generateExpression(g.chooseType(scope), scope, g.shape.IntN(2))
	}
	return sql
}
