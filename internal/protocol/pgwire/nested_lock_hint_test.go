package pgwire

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestNestedLockingClauseOfSQLiteClientIsRefusedWithHint(t *testing.T) {
	require.NoError(t, runSteps(t, `
		pg: CREATE TABLE t (n INTEGER)
		pg: INSERT INTO t VALUES (1)
		libsql: INSERT INTO t SELECT n FROM t LIMIT 1 FOR UPDATE SKIP LOCKED => error: remove the clause
		libsql: WITH due AS (SELECT n FROM t FOR SHARE) INSERT INTO t SELECT n FROM due => error: remove the clause
		libsql: SELECT EXISTS (SELECT 1 FROM t FOR UPDATE) => error: remove the clause
		libsql: SELECT EXISTS (SELECT 1 FROM t WHERE n = ? FOR UPDATE) @@ 1 => error: remove the clause
		libsql: UPDATE t SET n = 2 WHERE n = (SELECT n FROM t LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING n => 2
		libsql: SELECT n FROM t FOR UPDATE => 2`))
}
