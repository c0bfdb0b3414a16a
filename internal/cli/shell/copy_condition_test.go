package shell

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

func TestCopyRefusesTypeDependentCondition(t *testing.T) {
	const schema = "CREATE TABLE t(/* quorate_typed */ id BIGINT, at TIMESTAMPTZ, paid BOOLEAN, amount NUMERIC(12,2), code TEXT);"
	path := filepath.Join(t.TempDir(), "before.db")
	source, err := sqlite3.Open(path)
	require.NoError(t, err)
	require.NoError(t, source.Exec(schema+"INSERT INTO t VALUES (7, '2027-03-09 09:00:00', 1, 150, 'a')"))
	require.NoError(t, source.Close())
	database, command := newMemoryDatabase(t, schema), `.copy "`+path+`" t WHERE `
	for _, condition := range []string{"at >= '2027-03-09T08:00:00Z'", "paid = 'true'", "amount / 100 > 1", "amount - 0.1 > 1", "code LIKE 'A'"} {
		database.expectError(t, command+condition, "stored form")
	}
	database.expectOutput(t, command+"at >= '2027-03-09 09:00:00+00' AND id = 7\nDELETE FROM t RETURNING id", "id\n7\n")
	database.expectOutput(t, command+"id IN (-1, 7) AND at >= '2027-03-09 08:00:00' AND (paid = true OR code IS NOT NULL) "+
		"AND amount BETWEEN 1.50 AND 200\nSELECT id FROM t", "id\n7\n")
}
