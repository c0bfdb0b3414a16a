package lower_test

import (
	"errors"
	"testing"

	"quorate/internal/harness/require"
)

func TestKnownBugSortingByAJoinedColumnSortsTheWholeJoin(t *testing.T) {
	connection := openCountingConnection(t, 2*tableRowCount)
	connection.database.MustRun("CREATE TABLE lines (a_id integer, kind integer)")
	connection.database.MustRun("INSERT INTO lines SELECT g, g % 2 FROM generate_series(1, 2000) g")
	connection.database.MustRun("CREATE INDEX ON lines (kind, a_id)")
	connection.database.MustRun("UPDATE lines SET kind = 2 WHERE a_id < 1000")
	const join = "SELECT a.t FROM a JOIN lines ON lines.a_id = a.id WHERE lines.kind = 1 "
	require.NoError(t, connection.runWithinLimit(t, join+"ORDER BY lines.a_id LIMIT 5"))
	require.KnownBug(t, "postgres-1", connection.runWithinLimit(t, join+"ORDER BY a.id LIMIT 5"))
}

func TestKnownBugCompilationOfManyConstantsIgnoresTheTimeout(t *testing.T) {
	connection := openCountingConnection(t, tableRowCount)
	countChecks := func(termCount int) int {
		require.NoError(t, connection.runWithinLimit(t, "EXPLAIN SELECT 1 FROM a WHERE "+joinNumbered("k - %d = j", termCount, " OR ")))
		return connection.counter.checkCount
	}
	var violation error
	if countChecks(2000) <= countChecks(20) {
		violation = errors.New("the timeout is checked no more often for 2,000 constants than for 20")
	}
	require.KnownBug(t, "postgres-2", violation)
}
