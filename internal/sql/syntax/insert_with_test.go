package syntax

import (
	"testing"

	"quorate/internal/harness/require"
)

func TestKnownBugWithAfterTheTargetOfAnInsertIsRefused(t *testing.T) {
	_, err := SQLite.Parse("INSERT INTO t (n) WITH s AS (SELECT 1 AS n) SELECT n FROM s")
	require.NoError(t, err)
	_, err = SQLite.Parse("INSERT INTO t WITH s AS (SELECT 1 AS n) SELECT n FROM s")
	require.KnownBug(t, "insert-with", err)
}
