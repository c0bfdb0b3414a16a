package sqltest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/database"
)

// rowCallback is a query.ResultWriter that calls onRow instead of keeping a row.
type rowCallback struct {
	query.Collector
	onRow func() error
}

func (r *rowCallback) WriteRow([]query.Value) error { return r.onRow() }

func TestQueryRefusesWrites(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a)")
	for _, sql := range []string{
		"INSERT INTO t VALUES (1)", "SELECT 1; DROP TABLE t", "PRAGMA user_version = 1",
		"PRAGMA defer_foreign_keys = ON", "ANALYZE", "SAVEPOINT s",
	} {
		requireEqual(t, node.querySQL(sql, "SELECT 1"), "error: attempt to write a readonly database | 1")
	}
	requireEqual(t, node.queryRequest(newRequest(true, "SELECT b FROM t", "SELECT 1")), "error: no such column: b")
	requireContains(t, node.querySQL("EXPLAIN QUERY PLAN DELETE FROM t WHERE a"), "SCAN t")
}

func TestConcurrentQueriesSeeWholeVersions(t *testing.T) {
	node := openTestNode(t, Options{ReaderCount: 3})
	node.mustExecute("CREATE TABLE debit (amount); CREATE TABLE credit (amount); INSERT INTO debit VALUES (0); INSERT INTO credit VALUES (0)")
	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			for range 50 {
				var written, debit, credit int
				_, _ = fmt.Sscan(node.executeAtomic("UPDATE debit SET amount = amount + 1 RETURNING amount",
					"UPDATE credit SET amount = amount + 1"), &written)
				result := node.querySQL("SELECT * FROM debit", "SELECT * FROM credit")
				if _, _ = fmt.Sscanf(result, "%d | %d", &debit, &credit); debit != credit || debit < written || written == 0 {
					t.Errorf("read %q after writing %d", result, written)
				}
			}
		})
	}
	group.Wait()
}

func TestCachedStatementsFollowSchemaChanges(t *testing.T) {
	node := newTestNode(t, "CREATE TABLE t (a BIGINT); INSERT INTO t VALUES (1)")
	for range 3 {
		requireEqual(t, node.querySQL("SELECT * FROM t"), "1")
	}
	before, err := node.Describe(t.Context(), &query.Statement{SQL: "DELETE FROM t RETURNING *"})
	require.NoError(t, err)
	requireEqual(t, node.executeAtomic("SELECT * FROM t", "SELECT * FROM t",
		"ALTER TABLE t ADD b TEXT DEFAULT 'x'; SELECT 0", "SELECT * FROM t"), "1 | 1 | 0 | 1,x")
	requireEqual(t, node.querySQL("SELECT * FROM t"), "1,x")
	after, err := node.Describe(t.Context(), &query.Statement{SQL: "SELECT *, 1 AS one FROM t"})
	require.NoError(t, err)
	first := query.Column{Name: "a", DeclaredType: "bigint", Table: "t"}
	requireEqual(t, fmt.Sprint(before.Columns), fmt.Sprint([]query.Column{first}))
	requireEqual(t, fmt.Sprint(after.Columns), fmt.Sprint([]query.Column{first, {Name: "b", DeclaredType: "text", Table: "t"}, {Name: "one"}}))
	requireEqual(t, after.SchemaVersion != before.SchemaVersion, true)
}

func TestEndlessQueryIsInterrupted(t *testing.T) {
	node := newTestNode(t)
	request := newRequest(false, withEndlessSeries("SELECT count(*) FROM series"), "SELECT 1")
	request.StatementTimeout = time.Millisecond
	requireEqual(t, node.queryRequest(request), "error: statement canceled: context deadline exceeded | 1")

	request = newRequest(false, withEndlessSeries("SELECT n FROM series"))
	ctx, cancel := context.WithCancel(t.Context())
	results := rowCallback{onRow: func() error { cancel(); return nil }}
	require.NoError(t, node.Query(ctx, request, &results))
	requireEqual(t, results.Results[0].Error.Class, query.ClassCanceled)

	var closing sync.WaitGroup
	results.onRow = sync.OnceValue(func() error { closing.Go(node.Close); return nil })
	require.NoError(t, node.Query(t.Context(), request, &results))
	closing.Wait()
	requireEqual(t, results.Results[1].Error, database.ErrClosed)
	requireEqual(t, node.querySQL("SELECT 1"), "refused: "+database.ErrClosed.Message)
}

func TestSlowConsumersLeaveReadersForShortQueries(t *testing.T) {
	node := openTestNode(t, Options{ReaderCount: 4})
	const largeSQL = "SELECT zeroblob(100000)"
	var blocked, finished sync.WaitGroup
	resume := make(chan struct{})
	for range 3 {
		blocked.Add(1)
		finished.Go(func() {
			results := rowCallback{onRow: func() error { blocked.Done(); <-resume; return nil }}
			if err := node.Query(t.Context(), newRequest(false, largeSQL), &results); err != nil {
				t.Error(err)
			}
		})
	}
	blocked.Wait()
	large, small := node.querySQL(largeSQL), node.querySQL("SELECT 1")
	close(resume)
	finished.Wait()
	requireContains(t, large, "refused: "+"too many long queries")
	requireEqual(t, small, "1")
}

func TestQueriesShareABoundedMemory(t *testing.T) {
	budget := memory.NewBudget(16 << 20)
	node := openTestNode(t, Options{Database: database.Options{SessionMemory: budget}})
	requireEqual(t, node.querySQL("SELECT length(randomblob(20000000))", "SELECT 1"), "error: statement exceeds the memory limit of 14 MiB | 1")
	budget.TryAcquire(8 << 20)
	requireEqual(t, node.querySQL("SELECT length(randomblob(10000000))", "SELECT 1"), "error: "+memory.ErrExhausted.Error()+" | 1")
	budget.Release(8 << 20)
	// A sort of twice that size uses a temporary file.
	requireEqual(t, node.querySQL("SELECT count(*) FROM (SELECT randomblob(1000) AS key FROM generate_series(1, 32000) GROUP BY key)"),
		"32000")
}
