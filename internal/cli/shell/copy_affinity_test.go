package shell

import (
	"path/filepath"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"quorate/internal/harness/require"
)

func TestCopyRefusesValuesThatAnAffinityWouldChange(t *testing.T) {
	for _, test := range []struct {
		literal, targetColumns string
		isRefused              bool
	}{
		{"'00501'", "(C INTEGER)", true}, {"'12345678901234567890'", "(c NUMERIC)", true}, {"'1e3'", "(c ANY)", true},
		{"9007199254740993", "(c REAL)", true}, {"'00501'", "(c ANY) STRICT", false}, {"'00501'", "(c VARCHAR(5))", false},
		{"'501'", "(c INTEGER)", false}, {"501", "(c TEXT)", false}, {"501", "(c REAL)", false}, {"2.0", "(c INTEGER)", false},
		{"NULL", "(c REAL)", false}, {"x''", "(c TEXT)", false}, {"'soon'", "(c REAL)", false}, {"0.5", "(c TEXT)", false},
	} {
		t.Run(test.literal+test.targetColumns, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "source.db")
			source, err := sqlite3.Open(path)
			require.NoError(t, err)
			require.NoError(t, source.Exec("CREATE TABLE t (c); INSERT INTO t VALUES (1), ("+test.literal+")"))
			require.NoError(t, source.Close())
			database, command := newMemoryDatabase(t, "CREATE TABLE t (/* quorate_untyped */ "+test.targetColumns[1:]), `.copy "`+path+`" t`
			if test.isRefused {
				database.expectError(t, command, "would store")
			} else {
				database.expectOutput(t, command+"\nSELECT count(*) AS n FROM t", "n\n2\n")
			}
		})
	}
}
