package node

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

func TestMisspelledDoubleQuotedNameIsAnError(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL(`INSERT INTO "items" ("content") VALUES ("fiona"); UPDATE items SET content = "justin" WHERE "content" = "fiona"`)
	var results query.Collector
	require.NoError(t, n.Query(t.Context(), newRequest(`SELECT "contnet" FROM items`), &results))
	require.NoError(t, n.Query(t.Context(), newRequest(`SELECT id FROM items ORDER BY "contnet"`), &results))
	_, err := n.Execute(t.Context(), &query.Request{Statements: []query.Statement{
		{SQL: `DELETE FROM items WHERE "contnet" <> 1`},
		{SQL: `UPDATE items SET content = upper("contnet")`},
		{SQL: `CREATE TABLE copy AS SELECT "contnet" FROM items`},
		{SQL: `CREATE VIEW contents AS SELECT "contnet" FROM items; SELECT * FROM contents`},
	}}, &results)
	require.NoError(t, err)
	transaction, err := n.Begin(t.Context(), service.TransactionOptions{})
	require.NoError(t, err)
	require.NoError(t, transaction.Run(t.Context(), &query.Statement{SQL: `DELETE FROM items WHERE "contnet" <> 1`}, &results))
	require.NoError(t, transaction.Commit(t.Context(), ""))
	for index, result := range results.Results {
		if result.Error == nil || !strings.HasPrefix(result.Error.Message, "no such column: contnet (double quotes") {
			t.Errorf("statement %d: error = %v, expected one about the double-quoted name", index, result.Error)
		}
	}
	n.expectInteger(`SELECT count(*) FROM items WHERE content = "justin"`, 1)
}

func TestResultColumnsAndTableDefinitionsKeepTheirDoubleQuotes(t *testing.T) {
	n := startStandalone(t)
	const definition = `CREATE TABLE "t" ("a" REFERENCES "items" ON DELETE SET NULL, "b" CHECK (CASE WHEN "a" THEN "b" END))`
	n.executeSQL(definition)
	n.expectInteger("SELECT count(*) FROM sqlite_schema WHERE sql = '"+definition+"'", 1)
	var results query.Collector
	require.NoError(t, n.Query(t.Context(), newRequest("SELECT \"a\", max(\"a\"), min(`b`) FROM t"), &results))
	for index, expected := range []string{"a", `max("a")`, "min(`b`)"} {
		if actual := results.Results[0].Columns[index].Name; actual != expected {
			t.Errorf("column %d is named %s, expected %s", index, actual, expected)
		}
	}
}

func TestExpressionColumnsKeepTheNamesThatOtherSQLRefersTo(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL(`INSERT INTO items (id) VALUES (7)`)
	n.executeSQL(`CREATE TABLE copy AS SELECT max("id") FROM items; CREATE VIEW maximum AS SELECT max("id") FROM items`)
	for _, source := range []string{"copy", "maximum", `(SELECT max("id") FROM items)`} {
		n.expectInteger(`SELECT count(*) FROM `+source+` WHERE 7 = "max(""id"")"`, 1)
	}
}

func TestViewMayUseDoubleQuotedWindowNames(t *testing.T) {
	n := startStandalone(t)
	n.executeSQL(`INSERT INTO items (id) VALUES (3), (4)`)
	n.executeSQL(`CREATE VIEW sums (total, running_total) AS SELECT sum("id") OVER "v", sum("id") OVER ("w" ORDER BY "id")
		FROM items WINDOW "v" AS (), "w" AS ("v")`)
	n.expectInteger(`SELECT sum(total + running_total) FROM sums`, 7+3+7+7)
}
