package shell

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

const sampleScript = `-- A comment; with a semicolon.
CREATE TABLE t(id INTEGER PRIMARY KEY, note TEXT);;
CREATE TRIGGER annotate AFTER INSERT ON t BEGIN
  UPDATE t SET note = 'a;
.quit' WHERE id = new.id;
END; /* ; */
.tables
INSERT INTO t(id) VALUES (1); SELECT note, 1 +
.5 AS sum FROM t`

func TestScriptMixesStatementsTriggersAndCommands(t *testing.T) {
	database := newMemoryDatabase(t, "")
	database.expectOutput(t, "\uFEFF"+sampleScript, "t\nnote,sum\n\"a;\n.quit\",1.5\n")
	database.expectOutput(t, "CREATE TABLE u(a); CREATE INDEX i ON u(a);\n.schema u\r\n.quit\nnot SQL",
		"CREATE TABLE u(a);\nCREATE INDEX i ON u(a);\n")
}

func TestScriptStopsAtFirstErrorAndNamesItsLine(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE t(id UNIQUE)")
	for script, expected := range map[string]string{
		"SELECT 1;\n\nSELECT * FROM missing;":                                   "line 3: ",
		"BEGIN;\nINSERT INTO t VALUES (1);\nINSERT INTO t VALUES (1);\nCOMMIT;": "line 3: ",
		"BEGIN;":         "input ended before COMMIT",
		"BEGIN; BEGIN;":  "within a transaction",
		"COMMIT;":        "needs a transaction",
		"SAVEPOINT s;":   "needs a transaction",
		".mode xml":      `unknown format "xml"`,
		".timer":         "expected on or off",
		".shell true":    "unknown command",
		"SELECT '\xff';": "invalid UTF-8",
	} {
		database.expectError(t, script+"\nINSERT INTO t VALUES (9);", expected)
	}
	database.expectError(t, "INSERT INTO t SELECT 1 --\rWHERE false;\r", "CR alone")
	database.expectOutput(t, "SELECT id FROM t", "id\n")
}

func TestTransactionsCommitAndRollBack(t *testing.T) {
	newMemoryDatabase(t, "CREATE TABLE t(id)").expectOutput(t, `
		BEGIN; INSERT INTO t VALUES (1); ROLLBACK;
		begin immediate transaction;
		INSERT INTO t VALUES (2); SAVEPOINT s; INSERT INTO t VALUES (3); ROLLBACK TRANSACTION TO s;
		SELECT count(*) AS inside FROM t;
		END;
		SELECT id FROM t`, "inside\n1\nid\n2\n")
}

func TestInputBeyondTheRequestLimitIsRefused(t *testing.T) {
	session, text := &Shell{maxRequestBytes: 1000}, strings.Repeat("x", 500)
	err := session.RunScript(t.Context(), strings.NewReader("SELECT '"+text+text))
	if err == nil || !strings.Contains(err.Error(), "statement exceeds the limit of 1000 bytes") {
		t.Errorf("error %v, expected a refusal of the long statement", err)
	}
	session.transaction = &queuedTransaction{}
	for index, statement := range []string{text, text, "SELECT 1", "COMMIT"} {
		if err := session.runStatement(t.Context(), inputItem{text: statement}); (err != nil) != (index >= 2) {
			t.Errorf("statement %d: error %v, expected errors from statement 2 on", index, err)
		}
	}
}

func TestFormatsKeepValuesExactAndTextInert(t *testing.T) {
	const sql = `SELECT -9007199254740993 AS n, 2.0 AS n, NULL AS "@null", '' AS e, x'cafe' AS b, '=1;"2"' AS f, '東' || char(27) AS t, -9e999 AS i`
	database := newMemoryDatabase(t, "")
	for format, expected := range map[string]string{
		"csv-spreadsheet": "n,n,'@null,e,b,f,t,i\n" + `-9007199254740993,2.0,,"",x'cafe',"'=1;""2""",東` + "\x1b,-9e999\n",
		"csv-raw":         "n,n,@null,e,b,f,t,i\n" + `-9007199254740993,2.0,,"",\xcafe,"=1;""2""",東` + "\x1b,-9e999\n",
		"json":            `[{"n":-9007199254740993,"n:2":2.0,"@null":null,"e":"","b":"yv4=","f":"=1;\"2\"","t":"東\u001b","i":-9e999}]` + "\n",
		"table": "" +
			"n                 | n   | @null | e | b       | f      | t      | i\n" +
			"------------------+-----+-------+---+---------+--------+--------+-------\n" +
			`-9007199254740993 | 2.0 | NULL  |   | x'cafe' | =1;"2" | 東\x1b | -9e999` + "\n",
	} {
		database.expectOutput(t, ".mode "+format+"\n"+sql, expected)
	}
}

func TestLongTableIsPrintedInPages(t *testing.T) {
	output, err := newMemoryDatabase(t, "").runScript(`.mode table
		WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2500) SELECT 'row' || hex(zeroblob(500)) AS title FROM n`)
	if rowCount, pageCount := strings.Count(output, "row"),
		strings.Count(output, "title"); err != nil || rowCount != 2500 || pageCount != 3 {
		t.Errorf("%d rows on %d pages with error %v, expected 2500 on 3", rowCount, pageCount, err)
	}
}

func TestCompletionOffersKeywordsNamesAndCommands(t *testing.T) {
	session := &Shell{database: newMemoryDatabase(t, `CREATE TABLE freight("fragile goods", größe)`)}
	for prefix, expected := range map[string][]string{
		"fr": {"FROM", `"fragile goods"`, "freight"}, "grö": {"größe"}, ".t": {".tables", ".timer"},
	} {
		head, actual, tail := session.completeWord(prefix+" tail", len([]rune(prefix)))
		if head != "" || tail != " tail" || !slices.Equal(actual, expected) {
			t.Errorf("prefix %q: completions %q between %q and %q, expected %q", prefix, actual, head, tail, expected)
		}
	}
}

func TestHistoryJoinsLinesOnlyIfTheMeaningStays(t *testing.T) {
	for entry, expected := range map[string]int{
		"DELETE FROM t\nWHERE a;\n": 1, "DELETE FROM t -- one\nWHERE a;\n": 2, "SELECT 'a\nb';\n": 2, "\n": 0,
	} {
		if actual := formatHistoryLines(entry); len(actual) != expected {
			t.Errorf("entry %q: history lines %q, expected %d", entry, actual, expected)
		}
	}
}

func FuzzItemsDoNotDependOnReadBoundaries(f *testing.F) {
	f.Add(sampleScript)
	f.Fuzz(func(t *testing.T, script string) {
		var input inputBuffer
		var actual []inputItem
		for index := range len(script) {
			actual = append(actual, input.addText(script[index:index+1], index == len(script)-1)...)
		}
		if expected := new(inputBuffer).addText(script, true); !slices.Equal(actual, expected) {
			t.Fatalf("items %+v, expected %+v", actual, expected)
		}
	})
}

func TestCSVOutputIsExactOrFails(t *testing.T) {
	database := newMemoryDatabase(t, "")
	database.expectOutput(t, ".mode csv\nSELECT '+49 40 1234' AS phone, '-12.50' AS amount", "phone,amount\n+49 40 1234,-12.50\n")
	database.expectError(t, ".mode csv\nSELECT '-1+SUM(A1)' AS note", "csv-spreadsheet")
}

func TestReadRunsFileWithinTheTransaction(t *testing.T) {
	database, path := newMemoryDatabase(t, "CREATE TABLE t (a)"), filepath.Join(t.TempDir(), "rows.sql")
	require.NoError(t, os.WriteFile(path, []byte("INSERT INTO t VALUES (1)"), 0o600))
	database.expectOutput(t, "BEGIN;\n.read "+path+"\nROLLBACK;\n.read "+path+"\nSELECT a FROM t", "a\n1\n")
	require.NoError(t, os.WriteFile(path, []byte(".read "+path), 0o600))
	database.expectError(t, ".read "+path, "nested")
}
