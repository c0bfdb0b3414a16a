package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestAssignedClockKeepsSQLiteText(t *testing.T) {
	require.NoError(t, runSteps(t, `
		raw: CREATE TABLE t (at TEXT, CONSTRAINT quorate_typed CHECK (1))
		libsql: INSERT INTO t SELECT CURRENT_TIMESTAMP RETURNING length(at) => 19
		libsql: UPDATE t SET at = CASE WHEN 1 THEN CURRENT_TIMESTAMP END RETURNING length(at) => 19
		libsql: INSERT INTO t VALUES (coalesce(?, CURRENT_TIMESTAMP)) RETURNING at @@ 2026-03-01 10:00:00 => 2026-03-01 10:00:00`))
}
