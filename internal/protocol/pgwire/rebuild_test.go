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
	err := writeDuringUntranslatedRebuild(t, strings.NewReplacer("CAST(round(amount * 100) AS INTEGER)", "round(amount * 100)"))
	if err != nil && !strings.Contains(err.Error(), "without rounding it") {
		t.Fatal(err)
	}
	require.KnownBug(t, "jobs12-2", err)
}
