package shell

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

func TestCopyKeepsEveryValueAndSkipsGeneratedColumns(t *testing.T) {
	const schema = `CREATE TABLE "old invoices" (id INTEGER PRIMARY KEY, doubled AS (2 * id) STORED, value);`
	path := filepath.Join(t.TempDir(), "before 1.db")
	source, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, source.Exec(schema+`INSERT INTO "old invoices" (value) VALUES
		('a' || char(0, 13, 10) || 'b'), (CAST(x'f6' AS TEXT)), (x''), (''), (NULL), (0.1 + 0.2), (2.0), ('omitted  "row"')`))
	require.NoError(t, source.Close())

	database, command := newMemoryDatabase(t, schema), `.copy "`+path+`" "old invoices"`
	database.expectOutput(t, command+` WHERE "value" IS NOT 'omitted  "row"'`+"\n"+
		`SELECT doubled, typeof(value) AS class, iif(typeof(value) = 'text', hex(value), value) AS value FROM "old invoices"`,
		"doubled,class,value\n2,text,61000D0A62\n4,text,F6\n6,blob,x''\n8,text,\"\"\n10,null,\n12,real,0.30000000000000004\n14,real,2.0\n")
	database.expectError(t, command, "UNIQUE")
	database.expectError(t, command+" id = 8", "expected FILE TABLE")
	database.expectError(t, command+` WHERE "misspelled" <> 1`, "no such column")
	database.expectError(t, `.copy "`+path+`" missing`, "no such table")
	database.expectOutput(t, `SELECT count(*) AS n FROM "old invoices"`, "n\n7\n")
}
