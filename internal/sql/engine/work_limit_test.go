package engine

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

// findWorkLimit runs an endless statement and returns the limit that ended it.
func (n *testNode) findWorkLimit(sql string) (limit int64) {
	result := n.executeAtomic(withEndlessSeries(sql))
	if _, err := fmt.Sscanf(result, "error: transaction exceeds the work limit of %d steps", &limit); err != nil {
		n.t.Fatalf("%s: result = %q, expected an exceeded work limit", sql, result)
	}
	return limit
}

func TestWorkLimitGrowsOnlyWithTheDataThatATransactionAccesses(t *testing.T) {
	const pageCount, tolerance = 2000, 30_000
	node := newTestNode(t, "CREATE TABLE output (a)", fmt.Sprintf("CREATE TABLE t AS SELECT 0 AS a, zeroblob(3000) FROM generate_series(1, %d)", pageCount))
	base := testLimits.base
	for sql, expected := range map[string]int64{
		"SELECT count(*) FROM series":                                          base.Work,
		"INSERT INTO output SELECT zeroblob(100) FROM series":                  base.Work + base.BulkWork,
		"SELECT sum(a) FROM series CROSS JOIN t":                               base.Work + base.BulkWork + pageCount*base.WorkPerPage,
		"UPDATE t SET a = iif(rowid < 2000, 1, (SELECT count(*) FROM series))": base.Work + base.BulkWork + 2*pageCount*base.WorkPerPage,
	} {
		if actual := node.findWorkLimit(sql); actual < expected || actual > expected+tolerance {
			t.Errorf("%s: work limit = %d, expected %d to %d", sql, actual, expected, expected+tolerance)
		}
	}
}

func TestLoadAndMigrationNeedNoFixedWorkBudget(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, code, size)")
	node.limits.base = defaultLimits.base
	node.limits.base.Work, node.limits.base.BulkWork = 100_000, 0
	require.NoError(t, node.Reload())
	var rows []string
	for index := range 30_000 {
		rows = append(rows, fmt.Sprintf("(%d, 'code-%d', %[1]d)", index, index*7919%30_000))
	}
	node.mustExecute("INSERT INTO t VALUES " + strings.Join(rows, ","))
	node.mustExecute("CREATE UNIQUE INDEX by_code ON t (code)")
	node.mustExecute("UPDATE t SET code = upper(code), size = size + 1")
	node.mustExecute("ANALYZE")
	node.mustExecute(`CREATE TABLE u (id INTEGER PRIMARY KEY, code NOT NULL, size CHECK (size > 0)); INSERT INTO u SELECT id, code, size FROM t;
		DROP TABLE t; ALTER TABLE u RENAME TO t; CREATE INDEX by_code ON t (code); CREATE INDEX by_size ON t (size)`)
}

func TestEndlessOperatorOnALargeValueReachesTheWorkLimit(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t AS SELECT hex(zeroblob(500000)) AS a")
	for _, expression := range []string{"n + (SELECT a FROM t)", "CAST(iif(n, (SELECT a FROM t), '') AS INTEGER)"} {
		node.findWorkLimit("SELECT count(" + expression + ") FROM series")
	}
}

func TestBulkStatementsOnLargeRowsStayWithinTheWorkLimit(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (id INTEGER PRIMARY KEY, body, version)")
	node.limits.base = defaultLimits.base
	node.limits.base.Work, node.limits.base.BulkWork = defaultLimits.base.Work/10, 0
	require.NoError(t, node.Reload())
	node.mustExecute("INSERT INTO t SELECT value, hex(zeroblob(500000)), 0 FROM generate_series(1, 30)")
	node.mustExecute("UPDATE t SET body = body || id, version = version + 1")
	node.mustExecute("DELETE FROM t WHERE body <> (SELECT body FROM t WHERE id = 1)")
}
