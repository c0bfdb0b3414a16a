package sqltest

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/sql/session"
)

func TestNewTableKeepsTheCachedStatementsOfOtherTables(t *testing.T) {
	t.Parallel()
	run, transaction := newShop(t, "CREATE TABLE log (id integer)")
	transaction.Rollback()
	connection := run.node.Database.NewConnection(session.ModeSpeculative, nil, nil)
	connection.ReloadsSchema = true
	t.Cleanup(connection.Close)
	measureSession := func(statementCount int) int {
		require.NoError(t, connection.Attach(run.node.Store.Acquire()))
		defer connection.Detach()
		for index := range 2 * statementCount { // The cache admits a text at its second use.
			_, _, err := connection.Session.Describe(fmt.Sprintf("SELECT %d, '%s' FROM sqlite_schema", index/2, strings.Repeat("x", 60<<10)))
			require.NoError(t, err)
		}
		return connection.Session.EstimateSchemaBytes()
	}
	emptyBytes, filledBytes := measureSession(0), measureSession(5)
	if filledBytes < emptyBytes+64<<10 {
		t.Fatalf("the cached statements raise the estimate from %d to %d bytes, expected 64 KiB more", emptyBytes, filledBytes)
	}
	run.mustRun(nil, "CREATE TABLE added (id integer)")
	var violation error
	if actualBytes := measureSession(0); actualBytes < filledBytes {
		violation = fmt.Errorf("the estimate fell from %d to %d bytes, so the cache was emptied", filledBytes, actualBytes)
	}
	require.KnownBug(t, "schema-change-cache", violation)
}
