package shell

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestImportUsesScriptPragmas(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE t(id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t)")
	const pragma = "PRAGMA defer_foreign_keys=ON;\n"
	command := buildImport(t, "id,parent\n1,2\n2,\n", "t")
	database.expectError(t, command, "FOREIGN KEY")
	database.expectOutput(t, pragma+command+"SELECT id FROM t", "id\n1\n2\n")
	database.expectError(t, pragma+buildImport(t, "id\n3\n1\n", "t"), "line 3: ")
}

func TestImportRefusesFieldThatWouldChange(t *testing.T) {
	for _, test := range []struct{ declaredType, inexact, exact string }{
		{"STRING", "00601", "601"}, {"STRING", "1E5", "1E5x"}, {"MONEY", "12345678901234567.89", "1.5"},
		{"NUMBER", "89014103211118510721", "1e30"}, {"REAL", "12345678901234567891", "0.10000000000000001"},
		{"DOUBLE", "1e-400", "0.00e5"}, {"/* quorate_float4 */ FLOAT4 /* quorate_typed */", "70000.123", "0.1"},
		{"/* quorate_float4 */ FLOAT4 /* quorate_typed */", "16777217", "16777216"},
	} {
		database := newMemoryDatabase(t, "CREATE TABLE t(a "+test.declaredType+")")
		database.expectError(t, buildImport(t, "a\n"+test.inexact, "t"), "--round")
		database.expectOutput(t, buildImport(t, "a\n"+test.inexact, "t --round")+buildImport(t, "a\n"+test.exact, "t"), "")
	}
}

func TestImportRefusesDataRowAsHeader(t *testing.T) {
	newMemoryDatabase(t, "CREATE TABLE t(code TEXT, note TEXT)").expectError(t,
		buildImport(t, "Port code,Remark\nAAA,x\nNote,\nCCC,\n", "t"), "found no header")
}

func TestImportKeepsRowOfEmptyText(t *testing.T) {
	const content = "a,b\n\"\",\"\"\n,\"\"\n\" \",\n"
	newMemoryDatabase(t, "CREATE TABLE t(a TEXT, b TEXT)").expectOutput(t, buildImport(t, content, "t")+"SELECT * FROM t", content)
}

func TestStagedImportNamesViolatingLine(t *testing.T) {
	database := newMemoryDatabase(t, ratesSchema)
	database.expectError(t, buildImport(t, formatLargeRows(9)+"1,duplicate", "rates"), "line 11: ")
	database.expectError(t, buildImport(t, formatLargeRows(9)+strings.Repeat("\n", 5000)+"20,a\n1,duplicate\n21,b", "rates"), "line 5012: ")
	database.expectOutput(t, "SELECT count(*) AS n FROM rates", "n\n0\n")
}

func TestImportRefusesHeaderBelowAnEquallyWideRow(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE t(code TEXT, note TEXT)")
	database.expectError(t, buildImport(t, "Port\nAAA\nNote\nCCC\n", "t"), "found no header")
	database.expectError(t, buildImport(t, "Port,Remark\nAAA,x\nNote,Code\nCCC,y\n", "t"), "found no header")
}

func TestImportDropsNoExportedRowOfNulls(t *testing.T) {
	for content, columns := range map[string]string{"a,b\nx,\n,\ny,\n,\n": "a, b", "a\nx\n\n\"y,\"\n\n": "a"} {
		database := newMemoryDatabase(t, "CREATE TABLE t(a TEXT, b TEXT)")
		database.expectError(t, buildImport(t, content, "t"), "line 3 has no values")
		database.expectOutput(t, buildImport(t, content, "t --empty-rows=null")+"SELECT "+columns+" FROM t", content)
		database.expectOutput(t, "DELETE FROM t;\n"+buildImport(t, content, "t --empty-rows=skip")+"SELECT count(*) AS n FROM t", "n\n2\n")
	}
}

func TestImportDoesNotCountIgnoredRows(t *testing.T) {
	var messages strings.Builder
	session, err := New(newMemoryDatabase(t, "CREATE TABLE t(a INTEGER UNIQUE ON CONFLICT IGNORE)"), Options{Format: "csv", Messages: &messages})
	require.NoError(t, err)
	require.NoError(t, session.RunScript(t.Context(), strings.NewReader(buildImport(t, "a\n1\n1\n2\n", "t"))))
	if !strings.Contains(messages.String(), "Rows imported into t: 2\n") {
		t.Errorf("messages %q, expected 2 imported rows", messages.String())
	}
}

func TestImportKeepsDigitsInAnAnyColumnOnlyOfAStrictTable(t *testing.T) {
	database := newMemoryDatabase(t, "CREATE TABLE exact(zip any) STRICT; CREATE TABLE loose(zip ANY)")
	database.expectOutput(t, buildImport(t, "zip\n00601\n", "EXACT")+"SELECT zip FROM exact", "zip\n00601\n")
	database.expectError(t, buildImport(t, "zip\n00601\n", "loose"), "another spelling")
}
