package function

import (
	"fmt"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func TestStatementThatOnlyReturnsTheChangeCountRequiresARowid(t *testing.T) {
	checkStatement := func(sql string) error {
		statement := query.Statement{SQL: sql}
		if RequireInsertedRowid(&statement); statement.Precondition == "" {
			return fmt.Errorf("%q has no precondition", sql)
		}
		return nil
	}
	require.NoError(t, checkStatement("SELECT last_insert_rowid(), changes()"))
	require.KnownBug(t, "final4-1", checkStatement("SELECT last_insert_rowid(), changes();"))
}
