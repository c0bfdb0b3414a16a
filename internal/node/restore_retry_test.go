package node

import (
	"context"
	"strings"
	"sync"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// restoreOneItem replaces the database by one that has the item 0. Any goroutine may call it.
func (n *testNode) restoreOneItem() {
	const script = "CREATE TABLE items (id INTEGER PRIMARY KEY, content); INSERT INTO items (id) VALUES (0);"
	if _, err := n.Restore(n.t.Context(), strings.NewReader(script), true); err != nil {
		n.t.Errorf("Restore: %v", err)
	}
}

// restoringDatabase loses the response of the first write, and calls restore before the second one.
type restoringDatabase struct {
	lossyDatabase
	restore func()
}

func (d *restoringDatabase) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	if d.firstIndex.Load() > 0 {
		d.restore()
	}
	return d.lossyDatabase.Execute(ctx, request, results)
}

// A client takes a late retry error of its first attempt as proof that the write has not run.
func TestWriteThatMayHaveRunIsNotReportedAsALateRetry(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	followers[0].interceptForwarding(leader, &restoringDatabase{lossyDatabase{Database: leader}, sync.OnceFunc(leader.restoreOneItem)})
	_, err := followers[0].Execute(t.Context(), newRequest("INSERT INTO items DEFAULT VALUES"), &query.Collector{})
	requireClass(t, err, query.ClassOutcomeUnknown)
	if query.IsLateRetry(err) {
		t.Errorf("error = %v, expected that of the first attempt", err)
	}
	leader.expectItemCount(1)
}

// resumptionInterceptor calls beforeResumption before each resumed Begin.
type resumptionInterceptor struct {
	service.Database
	beforeResumption func()
}

func (r resumptionInterceptor) Begin(ctx context.Context, options service.TransactionOptions) (service.Transaction, error) {
	if options.ResumedLog != "" {
		r.beforeResumption()
	}
	return r.Database.Begin(ctx, options)
}

func TestDelayedCommitIsNotRepeatedAfterARestore(t *testing.T) {
	leader, followers := startUpgradedCluster(t)
	origin, delayedCommit := followers[0], make(chan func() error, 1)
	require.WaitUntil(t, testTimeout, "the cluster version has risen", origin.UsesRelease060)
	origin.interceptForwarding(leader, resumptionInterceptor{
		Database: commitInterceptor{leader.router.ForPeer(origin.self), func(commit func() error) { delayedCommit <- commit }},
		beforeResumption: sync.OnceFunc(func() {
			if err := (<-delayedCommit)(); err != nil {
				t.Errorf("delayed commit: %v", err)
			}
			leader.restoreOneItem()
			origin.router.ObserveCommit(leader.machine.Writer.GetCommittedIndex())
		}),
	})
	open := origin.beginTransaction(service.TransactionOptions{})
	open.runSQL("INSERT INTO items (id) VALUES (5)")
	requireClass(t, open.Commit(t.Context(), "invoice-7"), query.ClassOutcomeUnknown)
	leader.expectItemCount(1)
}
