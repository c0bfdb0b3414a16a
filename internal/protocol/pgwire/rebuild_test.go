package pgwire

import (
	"os"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

// readRebuildBlocks returns each SQL block of the manual's section, with the text that follows it.
func readRebuildBlocks(t *testing.T) []string {
	manual, err := os.ReadFile("../../../docs/schema-changes.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(manual), "## Rebuilding a busy table")
	return strings.Split(strings.Split(section, "\n## ")[0], "```sql\n")[1:]
}

// TestDocumentedRebuildLosesNoAcknowledgedWrite sends the SQL blocks of the manual's section as psql does.
func TestDocumentedRebuildLosesNoAcknowledgedWrite(t *testing.T) {
	blocks := readRebuildBlocks(t)
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	client := connectClient(t, url)
	executeSQL(t, client, `CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT, number TEXT UNIQUE, amount REAL);
		INSERT INTO invoices VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3), (4, 'd', 4), (90, 'deleted', 0); DELETE FROM invoices WHERE id = 90`)
	runBlock := func(block string) {
		block, _, _ = strings.Cut(block, "```")
		for sql := range strings.SplitSeq(strings.ReplaceAll(block, "\\;\n", "; "), ";\n") {
			executeSQL(t, client, sql)
		}
	}
	readRows := func(cents string) (rows string) {
		sql := "SELECT group_concat(line, ' ') FROM (SELECT id || number || " + cents + " AS line FROM invoices ORDER BY id) lines"
		require.NoError(t, client.QueryRow(t.Context(), sql).Scan(&rows))
		return rows
	}
	for _, block := range blocks[:len(blocks)-1] {
		runBlock(block)
	}
	for _, sql := range []string{
		"INSERT OR IGNORE INTO invoices VALUES (5, 'e', NULL)", "UPDATE OR IGNORE invoices SET amount = NULL WHERE id = 1",
		"REPLACE INTO invoices VALUES (6, 'b', 6)", "UPDATE OR REPLACE invoices SET number = 'c', id = 7 WHERE id = 4",
		"INSERT OR IGNORE INTO invoices VALUES (8, 'a', 8)",
	} {
		var results query.Collector
		_, err := node.Execute(t.Context(), &query.Request{Statements: []query.Statement{{SQL: sql}}}, &results)
		require.NoError(t, err)
		if failure := results.Results[0].Error; (failure != nil) != strings.Contains(sql, "NULL") {
			t.Errorf("%s: error = %v, expected one only for a NULL amount", sql, failure)
		}
	}
	expected := readRows("CAST(amount * 100 AS INTEGER)") + " 91new0"
	runBlock(blocks[len(blocks)-1])
	executeSQL(t, client, "INSERT INTO invoices (number, cents) VALUES ('new', 0)")
	if actual := readRows("cents"); actual != expected {
		t.Fatalf("rows after the swap = %s, expected %s", actual, expected)
	}
}

// writeDuringUntranslatedRebuild runs the first block, edited by adapter, as `quorate sql` does.
// It returns the error of a PostgreSQL client's writes.
func writeDuringUntranslatedRebuild(t *testing.T, adapter *strings.Replacer) error {
	node := newTestNode(t)
	_, url := startServer(t, node, Options{})
	executeUntranslated(t, node, "CREATE TABLE invoices (id INTEGER PRIMARY KEY AUTOINCREMENT, number TEXT UNIQUE, amount REAL)")
	block, _, _ := strings.Cut(readRebuildBlocks(t)[0], "COMMIT;")
	executeUntranslated(t, node, adapter.Replace(strings.ReplaceAll(strings.TrimPrefix(block, "BEGIN;"), `\;`, ";")))
	_, err := connectClient(t, url).Exec(t.Context(), "INSERT INTO invoices (number, amount) VALUES ('a', 2.5); UPDATE invoices SET amount = 3")
	return err
}

func TestDocumentedRebuildInTheShellAllowsPostgresWrites(t *testing.T) {
	require.NoError(t, writeDuringUntranslatedRebuild(t, strings.NewReplacer()))
}

func TestTriggerMayStoreAValueThatAViewHasRounded(t *testing.T) {
	require.NoError(t, writeDuringUntranslatedRebuild(t, strings.NewReplacer("CAST(round(amount * 100) AS INTEGER)", "round(amount * 100)")))
}

func TestTriggerMayStoreOnlyIntegralColumnsOfAView(t *testing.T) {
	const refusal = "error: without rounding it"
	for viewQuery, expected := range map[string]string{
		"SELECT round(amount) AS n FROM t":                                                                     "1.25",
		"SELECT * FROM (SELECT round(amount, 0) AS n FROM t)":                                                  "1.25",
		"SELECT (SELECT round(amount) FROM t) AS n":                                                            "1.25",
		"SELECT amount AS n FROM t":                                                                            refusal,
		"SELECT round(amount, 1) AS n FROM t":                                                                  refusal,
		"SELECT round(amount) / 2 AS n FROM t":                                                                 refusal,
		"SELECT coalesce(round(amount), amount) AS n FROM t":                                                   refusal,
		"SELECT CASE WHEN amount > 2 THEN round(amount) ELSE amount END AS n FROM t":                           refusal,
		"SELECT avg(round(amount)) AS n FROM t":                                                                refusal,
		"SELECT round(amount) AS n FROM t UNION ALL SELECT amount FROM t":                                      refusal,
		"SELECT n FROM (SELECT round(amount) AS n FROM t) a FULL JOIN (SELECT amount AS n FROM t) b USING (n)": refusal,
		"WITH RECURSIVE r(m, n) AS (SELECT round(amount), round(amount) FROM t UNION ALL SELECT m / 2, m FROM r WHERE m > 0.1) SELECT n FROM r": refusal,
	} {
		t.Run(viewQuery, func(t *testing.T) {
			require.NoError(t, runSteps(t, `
				raw: CREATE TABLE t (amount REAL)
				raw: CREATE TABLE totals (n INTEGER)
				raw: CREATE VIEW v AS `+viewQuery+`
				raw: CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO totals SELECT n FROM v; END
				pg: INSERT INTO t VALUES (1.25) RETURNING amount => `+expected))
		})
	}
}

func TestValueThatIsWrittenToARoundedViewColumnIsNotIntegral(t *testing.T) {
	require.NoError(t, runSteps(t, `
		raw: CREATE TABLE t (amount REAL, n INTEGER)
		raw: CREATE VIEW v AS SELECT round(amount) AS n FROM t
		raw: CREATE TRIGGER g INSTEAD OF INSERT ON v BEGIN INSERT INTO t (n) VALUES (new.n); END
		pg: INSERT INTO v VALUES (1.25) => error: without rounding it`))
}
