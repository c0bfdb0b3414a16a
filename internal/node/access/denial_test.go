package access

import (
	"context"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
	"quorate/internal/sql/session"
)

// denyingNode answers as SQLite's authorizer does to a statement beyond api.RoleDML.
type denyingNode struct{ fakeNode }

func (*denyingNode) Execute(_ context.Context, _ *query.Request, results query.ResultWriter) (uint64, error) {
	return 1, results.EndStatement(query.Outcome{Error: session.ErrSchemaChangeDenied})
}

func TestEachDeniedStatementHasOneAuditRecord(t *testing.T) {
	for _, sql := range []string{"ANALYZE", "PRAGMA user_version = 3", "DELETE FROM sqlite_stat1", "DROP TABLE t"} {
		f := newFixture(t)
		f.Node.Node = &denyingNode{}
		f.executeStatements(t, api.RoleDML, false, sql)
		if recordCount := strings.Count(f.log.String(), `"event":"denied"`); recordCount != 1 {
			t.Errorf("%s has %d records of its denial, expected 1", sql, recordCount)
		}
	}
}

func TestChangeThatRollbackToUndoesIsRecordedAsRolledBack(t *testing.T) {
	statements := []string{
		"DROP TABLE a", "SAVEPOINT s", "DROP TABLE b", "SAVEPOINT t", "DROP TABLE c", "RELEASE t", `ROLLBACK TO "S"`,
		"DROP TABLE d", "SAVEPOINT s", "DROP TABLE e", "ROLLBACK TO s", "RELEASE s",
	}
	expected := []string{
		"schema ok: DROP TABLE a", "schema rolled_back: DROP TABLE b", "schema rolled_back: DROP TABLE c",
		"schema ok: DROP TABLE d", "schema rolled_back: DROP TABLE e",
	}
	f, ctx := newFixture(t), newClientContext(t, api.RoleWrite)
	f.executeStatements(t, api.RoleWrite, true, statements...)
	f.expectRecords(t, expected...)

	open, err := f.Begin(ctx, service.TransactionOptions{})
	require.NoError(t, err)
	for _, sql := range statements {
		require.NoError(t, open.Run(ctx, &query.Statement{SQL: sql}, &query.Collector{}))
	}
	require.NoError(t, open.Commit(ctx, ""))
	f.expectRecords(t, expected...)
}

// vacuumDenyingNode refuses the whole request, as the manager of jobs does with VACUUM.
type vacuumDenyingNode struct{ fakeNode }

func (*vacuumDenyingNode) Execute(context.Context, *query.Request, query.ResultWriter) (uint64, error) {
	return 0, session.ErrSchemaChangeDenied
}

func TestDeniedVacuumHasAnAuditRecord(t *testing.T) {
	f := newFixture(t)
	f.Node.Node = &vacuumDenyingNode{}
	request := &query.Request{Statements: []query.Statement{{SQL: "VACUUM"}}}
	_, err := f.Execute(newClientContext(t, api.RoleDML), request, &query.Collector{})
	require.ErrorIs(t, err, session.ErrSchemaChangeDenied)
	f.expectRecords(t, "denied sql: VACUUM")
}
