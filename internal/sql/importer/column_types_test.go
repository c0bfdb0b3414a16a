package importer

import (
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestImportNamesColumnsWhoseValuesDoNotFit(t *testing.T) {
	for _, test := range []struct{ typeName, fitting, mismatched string }{
		{"INTEGER", "20", "19.99"},
		{"BIGINT", "1", "'n/a'"},
		{"SMALLINT", "32767", "32768"},
		{"TEXT", "'Köln'", "CAST(x'4bf6' AS TEXT)"},
		{"VARCHAR(3)", "'abc'", "'abcd'"},
		{"NUMERIC(10,2)", "0.5", "0.125"},
		{"DATE", "'2026-03-01'", "'2026-03-01 14:30:00'"},
		{"TIMESTAMP", "'2026-03-01 09:00:00'", "'2026-03-01T09:00:00'"},
		{"BOOLEAN", "1", "2"},
		{"BLOB", "x'00'", "'text'"},
		{"JSON", "'{}'", "'{'"},
	} {
		script := strings.NewReplacer("TYPE", test.typeName, "$1", test.fitting, "$2", test.mismatched).Replace(
			"CREATE TABLE p (valid TYPE, price TYPE, untyped); INSERT INTO p VALUES ($1, $2, $2), (NULL, $2, 1), ($1, $1, 1);")
		database, err := Import(strings.NewReader(script), t.TempDir(), continueImport)
		require.NoError(t, err)
		database.Reset()
		warnings := strings.Join(database.Warnings, "\n")
		if !strings.Contains(warnings, `"p"."price" "`+test.typeName+`": 2,`) || strings.Count(warnings, `"p".`) != 1 {
			t.Errorf("%s: warnings = %q, expected 2 values of p.price and no other column", script, warnings)
		}
	}
}
