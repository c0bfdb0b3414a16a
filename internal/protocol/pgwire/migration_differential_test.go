package pgwire

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/pgwire/datatype"
)

// migrationValues holds the alternatives for each [name] in a template.
var migrationValues = map[string]string{
	"amount": "0.0049 ; 19.99 ; 50 ; 100 ; 2.675 ; -10.005",
	"rate":   "1.19 ; 1.21 ; 1.075",
	"type":   "NUMERIC(12,2) ; NUMERIC(14,4) ; NUMERIC(12,0) ; NUMERIC(15,3)",
	"count":  "1 ; 3 ; 4 ; 15 ; 100",
	"time":   "2026-03-01 ; 2026-03-01 10:00:00 ; 2026-03-31 22:30:00-05 ; 2026-04-01 00:00:00",
	"cmp":    "= ; <> ; < ; <= ; > ; >=",
}

var valueNamePattern = regexp.MustCompile(`\[[a-z]+\]`)

func (g *generator) fillValues(template string, values map[string]string) string {
	return valueNamePattern.ReplaceAllStringFunc(template, func(name string) string {
		return g.fillValues(g.chooseElement(values[strings.Trim(name, "[]")]), values)
	})
}

// fillStatement splits off the parameters, which follow " @@ ".
func (g *generator) fillStatement(templates string) generatedStatement {
	parts := strings.Split(g.fillValues(g.chooseElement(templates), migrationValues), " @@ ")
	statement := generatedStatement{sql: parts[0]}
	for _, text := range parts[1:] {
		statement.parameters = append(statement.parameters, []byte(text))
	}
	return statement
}

const migrationSchema = "DROP VIEW IF EXISTS priced; DROP TABLE IF EXISTS lines; DROP TABLE IF EXISTS ledger; DROP TABLE IF EXISTS rates; " +
	"CREATE TABLE lines (id BIGINT PRIMARY KEY, net NUMERIC(14,4), k BIGINT, due DATE, at TIMESTAMPTZ); CREATE TABLE ledger (id BIGINT, gross [type]); " +
	"CREATE TABLE rates (k BIGINT, factor NUMERIC, weight REAL); INSERT INTO rates VALUES (1, 1.50, 0.1), (3, 2, 2.5)"

const migrationStatements = "SELECT * FROM priced ORDER BY id ; SELECT id FROM priced WHERE coalesce(gross, 0) [cmp] [amount] ORDER BY id ; " +
	"SELECT * FROM lines JOIN rates USING (k) ORDER BY id ; SELECT id FROM lines WHERE k NOT IN ((SELECT k FROM rates WHERE k > [count])) ORDER BY id ; " +
	"SELECT id FROM lines WHERE at [cmp] $1 OR due [cmp] at ORDER BY id @@ [time] ; SELECT avg(k) / 2, sum(net) / [count] FROM lines ; " +
	"SELECT id, net * factor, weight * k FROM lines JOIN rates USING (k) WHERE net [cmp] $1 AND weight < 9 ORDER BY id @@ [amount] ; " +
	"UPDATE lines SET net = net + $1 WHERE net [cmp] $1 @@ [amount] ; DELETE FROM lines WHERE k = [count] AND at [cmp] due"

// reusedParameterStatements run over the PostgreSQL protocol, which also describes their parameters.
const reusedParameterStatements = "SELECT $1 / 2 FROM lines WHERE net [cmp] $1 @@ [count] ; UPDATE lines SET net = net * ($1 / 100) WHERE net [cmp] $1 @@ [count] ; " +
	"UPDATE lines SET at = $1 WHERE due [cmp] $1 @@ [time] ; UPDATE lines SET due = $1 WHERE at [cmp] $1 @@ [time] ; " +
	"SELECT count(*) FILTER (WHERE due >= $1) FROM lines WHERE at [cmp] $1 @@ [time] ; UPDATE lines SET due = date($1), at = $1 WHERE k = 1 @@ [time] ; " +
	"SELECT id, at + $1 * INTERVAL '1 hour' FROM lines ORDER BY id @@ [count] ; SELECT floor(k * $1) FROM lines WHERE net [cmp] $1 ORDER BY id @@ [count]"

// migration is a schema whose view and trigger are created through libSQL or HTTP.
type migration struct {
	*referenceComparison
	*generator
	triggerBody string
}

func (m *migration) replaceView() {
	m.executeOnBoth("DROP VIEW IF EXISTS priced")
	m.compareStatement(m.fillStatement("CREATE VIEW priced AS SELECT id, net * [rate] AS gross FROM lines ; " +
		"CREATE VIEW priced AS SELECT id, net AS gross FROM lines ; CREATE VIEW priced AS SELECT id, net * factor AS gross FROM lines JOIN rates USING (k)"))
}

func (m *migration) replaceTrigger() {
	m.send("DROP TRIGGER IF EXISTS post")
	message, _ := m.compareStatement(generatedStatement{
		sql: "CREATE TRIGGER post AFTER INSERT ON lines BEGIN " + m.triggerBody + "; END",
		referenceSQL: "CREATE OR REPLACE FUNCTION post_line() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + m.triggerBody +
			"; RETURN NULL; END $$; CREATE OR REPLACE TRIGGER post AFTER INSERT ON lines FOR EACH ROW EXECUTE FUNCTION post_line()",
	})
	if message != "" {
		m.Fatalf("seed %d: trigger %s: %s", m.seed, m.triggerBody, message)
	}
}

// insertLine follows the hint of an outdated trigger, after which the statement must succeed.
func (m *migration) insertLine(id int) bool {
	statement := m.fillStatement(fmt.Sprintf("INSERT INTO lines VALUES (%d, $1, [count], date($2), $2) @@ [amount] @@ [time]", id))
	message, isEqual := m.compareStatement(statement)
	if strings.Contains(message, "create it again") {
		m.refusedCount--
		m.replaceTrigger()
		message, isEqual = m.compareStatement(statement)
	}
	if message != "" {
		m.Errorf("seed %d: %s %q: %s", m.seed, statement.sql, statement.parameters, message)
	}
	return isEqual && message == ""
}

// compareParameters runs statement over the PostgreSQL protocol, with inferred or declared parameter types.
func (m *migration) compareParameters(statement generatedStatement) {
	expected, err := m.reference.PgConn().Prepare(m.Context(), "", statement.sql, nil)
	actual, refusal := m.postgres.PgConn().Prepare(m.Context(), "", statement.sql, nil)
	if err != nil || refusal != nil {
		return
	}
	if kind, expectedKind := datatype.OID(actual.ParamOIDs[0]).GetKind(), datatype.OID(expected.ParamOIDs[0]).GetKind(); kind != expectedKind {
		m.Errorf("seed %d: %s has a parameter of type %s, expected %s", m.seed, statement.sql, kind, expectedKind)
	}
	var declaredTypes []uint32
	if m.IntN(2) == 0 {
		declaredTypes = expected.ParamOIDs
	}
	result := m.postgres.PgConn().ExecParams(m.Context(), statement.sql, statement.parameters, declaredTypes, nil, nil).Read()
	if result.Err != nil {
		m.refusedCount++
		return
	}
	reference := m.reference.PgConn().ExecParams(m.Context(), statement.sql, statement.parameters, declaredTypes, nil, nil).Read()
	require.NoError(m, reference.Err)
	if actualText, expectedText := fmt.Sprintf("%s %q", result.CommandTag, result.Rows), fmt.Sprintf("%s %q", reference.CommandTag, reference.Rows); actualText != expectedText {
		m.Errorf("seed %d: %s %q\nresult   %s\nexpected %s", m.seed, statement.sql, statement.parameters, actualText, expectedText)
	}
}

// A view or trigger must follow each change of what it uses, or fail until it is created again.
func TestMigrationsMatchPostgreSQL(t *testing.T) {
	const stepCount = 80
	runProtocolSeeds(t, func(c *referenceComparison, g *generator) {
		c.executeOnBoth(g.fillValues(migrationSchema, migrationValues))
		m := migration{c, g, g.chooseElement("INSERT INTO ledger SELECT id, gross FROM priced WHERE id = new.id ; INSERT INTO ledger VALUES (new.id, new.net) ; " +
			"INSERT INTO ledger (gross, id) SELECT sum(gross), new.id FROM priced")}
		m.replaceView()
		m.replaceTrigger()
		for step, isEqual := 0, true; step < stepCount && isEqual; step++ {
			cause := fmt.Sprint("step ", step, " with the trigger ", m.triggerBody)
			switch g.IntN(12) {
			case 0:
				m.replaceView()
			case 1:
				c.executeOnBoth(g.fillValues("CREATE TABLE rebuilt (id BIGINT, gross [type]); DROP TABLE ledger", migrationValues))
				executeSQL(c, c.postgres, "BEGIN; PRAGMA legacy_alter_table = ON; ALTER TABLE rebuilt RENAME TO ledger; COMMIT")
				executeSQL(c, c.reference, "ALTER TABLE rebuilt RENAME TO ledger")
			case 2, 3, 4:
				isEqual = m.insertLine(step)
			case 5, 6:
				m.compareParameters(g.fillStatement(reusedParameterStatements))
			default:
				_, isEqual = c.compareStatement(g.fillStatement(migrationStatements))
			}
			isEqual = isEqual && c.compareContent(cause, "SELECT * FROM lines ORDER BY id", "SELECT * FROM ledger ORDER BY id")
		}
	})
}
