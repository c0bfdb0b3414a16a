package shell

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

func TestCopyRefusesValuesThatATypedTableWouldChange(t *testing.T) {
	const schema = `CREATE TABLE t (/* quorate_typed */ id INTEGER PRIMARY KEY, n NUMERIC(9,2), at TIMESTAMP, u UUID);`
	path := filepath.Join(t.TempDir(), "backup.db")
	source, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, source.Exec(schema+`INSERT INTO t (n, at) VALUES (10.5, '2026-03-01 10:00:00'), (10.005, NULL), (1, '2026-03-01T10:00:00+02:00')`))
	require.NoError(t, source.Close())

	database, command := newMemoryDatabase(t, schema), `.copy "`+path+`" t WHERE id = `
	database.expectError(t, command+"2", `"10.01"`)
	database.expectError(t, command+"3", "quorate_untyped")
	database.expectOutput(t, command+"1\nSELECT n FROM t", "n\n10.5\n")
}
