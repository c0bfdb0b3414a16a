package access

import (
	"context"
	"strings"
	"testing"

	"quorate/api"
	"quorate/internal/query"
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
