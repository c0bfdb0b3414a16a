package job_test

import (
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/sqltest"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

func TestBatchedStatementResumesOnEmptyTableWithCompositeKey(t *testing.T) {
	leader := sqltest.OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 16 << 20}), sqltest.Options{})
	request := query.Request{Statements: []query.Statement{{SQL: "CREATE TABLE t (a, b, PRIMARY KEY (a, b)) WITHOUT ROWID"}}}
	command := writer.NewCommand(&request, time.Now())
	_, err := leader.Writer.Execute(t.Context(), &command)
	require.NoError(t, err)
	if isLast, err := leader.Jobs.PlanResumedBatch(t.Context(), "DELETE FROM t"); err != nil || !isLast {
		t.Errorf("isLast %t with error %v, expected the last batch", isLast, err)
	}
}
