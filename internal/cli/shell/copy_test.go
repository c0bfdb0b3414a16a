package shell

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	"github.com/ncruces/go-sqlite3/ext/fts5"

	"quorate/internal/harness/require"
)

func TestCopyOfFullTextAndSelfReferencingTables(t *testing.T) {
	const schema = `CREATE VIRTUAL TABLE notes USING fts5(body); CREATE VIRTUAL TABLE terms USING fts5(body, content='');
		CREATE TABLE legs (id INTEGER PRIMARY KEY, next_id REFERENCES legs);`
	path := filepath.Join(t.TempDir(), "before.db")
	openDatabase := func(path, script string) memoryDatabase {
		pool, err := driver.Open(path, fts5.Register)
		require.NoError(t, err)
		t.Cleanup(func() { pool.Close() })
		_, err = pool.Exec(script)
		require.NoError(t, err)
		return memoryDatabase{pool}
	}
	openDatabase(path, schema+"INSERT INTO notes (rowid, body) VALUES (7, 'late'); INSERT INTO legs VALUES (1, 2), (2, NULL)")
	database, command := openDatabase(path+".target", schema), ".copy "+path
	database.expectOutput(t, command+" notes\nSELECT rowid FROM notes('late')", "rowid\n7\n")
	database.expectError(t, command+" terms", "does not store its text")
	database.expectOutput(t, command+" legs\nSELECT id FROM legs; DELETE FROM legs", "id\n1\n2\n")
	database.expectError(t, command+" legs WHERE id = 1", "FOREIGN KEY")
}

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
		"doubled,class,value\n2,text,61000D0A62\n4,text,F6\n6,blob,\\x\n8,text,\"\"\n10,null,\n12,real,0.30000000000000004\n14,real,2.0\n")
	database.expectError(t, command, "UNIQUE")
	database.expectError(t, command+" id = 8", "expected FILE TABLE")
	database.expectError(t, command+` WHERE "misspelled" <> 1`, "no such column")
	database.expectError(t, `.copy "`+path+`" missing`, "no such table")
	database.expectOutput(t, `SELECT count(*) AS n FROM "old invoices"`, "n\n7\n")
}
