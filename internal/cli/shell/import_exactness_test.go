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
	_, err := newMemoryDatabase(t, ratesSchema).runScript(buildImport(t, formatLargeRows(9)+"1,duplicate", "rates"))
	if err == nil {
		t.Fatal("the import of a duplicate id succeeded")
	}
	if strings.Contains(err.Error(), "line 11") {
		err = nil
	}
	require.KnownBug(t, "inputs-15", err)
}
