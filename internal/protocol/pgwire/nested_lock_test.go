package pgwire

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
)

func TestNestedLockingClauseIsRefusedWhereItCouldHaveAnEffect(t *testing.T) {
	script := "pg: CREATE TABLE t (n INTEGER)\npg: CREATE TABLE u (n INTEGER)"
	for _, format := range []string{
		"WITH locked AS (SELECT n FROM t %s) SELECT * FROM locked",
		"SELECT EXISTS (SELECT 1 FROM t %s)",
		"INSERT INTO u SELECT n FROM t %s",
		"DELETE FROM u WHERE n IN (SELECT n FROM t %s)",
	} {
		script += fmt.Sprintf("\npg: %s => error: 0A000\npg: BEGIN\npg: %s => error: 0A000\npg: ROLLBACK",
			fmt.Sprintf(format, "FOR UPDATE NOWAIT"), fmt.Sprintf(format, "FOR UPDATE"))
	}
	require.NoError(t, runSteps(t, script))
}
