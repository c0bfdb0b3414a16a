package sqltest

import (
	"strings"
	"testing"

	"quorate/internal/query"
)

const knexSchemaQuery = "SELECT type, sql FROM sqlite_master WHERE (type='table' OR (type='index' AND sql IS NOT NULL)) AND lower(tbl_name)='t'"

func TestORMsRebuildATableWithoutReadingItsMarkerComments(t *testing.T) {
	table, name := query.NewText("table"), query.NewText("t")
	schemaQueries := []query.Statement{
		{SQL: "SELECT sql FROM sqlite_master WHERE type = ? AND tbl_name = ? AND name = ?", Parameters: []query.Value{table, name, name}},
		{
			SQL:        "SELECT sql FROM sqlite_master WHERE type IN (?,?) AND tbl_name = ? AND sql IS NOT NULL order by type = ? desc",
			Parameters: []query.Value{table, query.NewText("index"), name, table},
		},
		{SQL: knexSchemaQuery},
	}
	removeSpaces := strings.NewReplacer(" ", "").Replace
	for _, definition := range []string{
		"CREATE TABLE t (/* quorate_untyped */ id INTEGER PRIMARY KEY, due DATE)",
		"CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY, net NUMERIC(12,2), CHECK (id > 0))",
		"CREATE TABLE t (/* quorate_typed */ single /* quorate_float4 */ FLOAT4, other REAL)",
		"CREATE TABLE t (/* quorate_typed */ code UUID DEFAULT (pg_uuid_v4(randomblob(16))))",
		"CREATE TABLE t (/* quorate_typed */ id INTEGER, CONSTRAINT quorate_untyped CHECK (1)) STRICT",
		"CREATE TABLE t (/* quorate_typed */ at TIMESTAMPTZ CHECK (/* quorate_any_time_zone */ (pg_to_timestamptz(at) > '2026')), day DATE, " +
			"note TEXT DEFAULT 'CHECK (quorate_time_zone', CHECK (/* quorate_time_zone */ pg_to_date(at) <= day))",
	} {
		node := newTestNode(t, definition)
		for _, schemaQuery := range schemaQueries {
			schemaQuery.EnforcesTypes = true
			reported := node.queryRequest(&query.Request{Statements: []query.Statement{schemaQuery}})
			_, reported, _ = strings.Cut(reported, "CREATE")
			if strings.Contains(reported, "/*") {
				t.Fatalf("%s returned a comment: %s", schemaQuery.SQL, reported)
			}
			node.mustExecute("DROP TABLE t")
			node.executeRequest(&query.Request{Statements: []query.Statement{{SQL: "CREATE" + reported + ";", EnforcesTypes: true}}})
			requireEqual(t, removeSpaces(node.querySQL("SELECT sql FROM sqlite_master WHERE name = 't'")), removeSpaces(definition))
		}
	}
}

func TestKnexReadsNoCommentInAnExpression(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ at TIMESTAMPTZ, day DATE, CHECK (/* quorate_time_zone */ pg_to_date(at) <= day))")
	node.mustExecute("CREATE INDEX partial ON t (day) WHERE /* quorate_any_time_zone */ pg_to_timestamptz(at) > '2026-01-01 00:00:00'")
	reported := node.queryRequest(&query.Request{Statements: []query.Statement{{SQL: knexSchemaQuery, EnforcesTypes: true}}})
	if strings.Contains(reported, "/*") {
		t.Fatalf("the definition has a comment, which Knex cannot parse: %s", reported)
	}
}

func TestKyselyReadsNoCommentBeforeTheFirstColumn(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY AUTOINCREMENT)")
	reported := node.queryRequest(&query.Request{Statements: []query.Statement{{
		SQL:        `select "name", "sql", "type" from "sqlite_master" where "type" in (?, ?) and "name" not like ? order by "name"`,
		Parameters: []query.Value{query.NewText("table"), query.NewText("view"), query.NewText("sqlite_%")}, EnforcesTypes: true,
	}}})
	if _, columns, _ := strings.Cut(reported, "("); !strings.HasPrefix(strings.TrimSpace(columns), "id ") {
		t.Fatalf("result = %q, expected the first column to start with its name", reported)
	}
}
