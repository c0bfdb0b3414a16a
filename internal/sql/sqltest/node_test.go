package sqltest

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/writer"
	"quorate/internal/storage/changeset"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var testTime = time.Date(2025, 3, 9, 8, 30, 0, 250e6, time.UTC)

type testNode struct{ *Leader }

// newTestNode returns a node whose log, when the test ends, must turn an empty store into a copy.
func newTestNode(t testing.TB, setup ...string) *testNode {
	node := openTestNode(t, Options{
		Writer: writer.Options{
			BlockingTimeout: query.NoTimeout, LongWriteThreshold: query.NoTimeout,
			IdempotencyRetention: 8 * time.Millisecond, IdempotencyBlockBytes: 64 << 10,
		},
	})
	node.checkFollowerAtEnd()
	node.mustExecute(setup...)
	return node
}

func (n *testNode) checkFollowerAtEnd() {
	follower := pagestoretest.OpenStore(n.t, pagestore.Options{})
	n.t.Cleanup(sync.OnceFunc(func() { // It releases the stores, as in pagestoretest.OpenStore.
		n.waitForCleanup()
		n.Close() // A background step could otherwise commit during the comparison.
		applyEntries(n.t, changeset.NewApplier(follower), follower, n.Entries)
		requireEqual(n.t, hashPages(n.t, follower), hashPages(n.t, n.Store))
	}))
}

func openTestNode(t testing.TB, options Options) *testNode {
	return openTestNodeWithCache(t, 0, options)
}

func openTestNodeWithCache(t testing.TB, cacheBytes int64, options Options) *testNode {
	return &testNode{OpenLeader(t, pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: cacheBytes}), options)}
}

// restartWriter discards everything that the writer has cached.
func (n *testNode) restartWriter() {
	n.StopWriter()
	require.NoError(n.t, n.Writer.LoadKeys(true))
	n.StartWriter()
}

func applyEntries(t testing.TB, applier *changeset.Applier, store *pagestore.Store, entries [][]byte) {
	for _, entry := range entries {
		_, body, err := changeset.SplitEntry(entry)
		require.NoError(t, errors.Join(err, applier.Add(body)))
	}
	require.NoError(t, errors.Join(applier.Flush(), store.Writer().Commit(1, nil)))
}

// waitDetector calls onWait when its user starts to wait.
type waitDetector struct {
	context.Context
	onWait func()
}

func (d waitDetector) Done() <-chan struct{} {
	d.onWait()
	return d.Context.Done()
}

// submitCommand returns once command is in the writer's queue. getResult waits for its result.
func (n *testNode) submitCommand(ctx context.Context, command writer.Command) (getResult func() string) {
	isQueued, result := make(chan struct{}), make(chan func() string, 1)
	onWait := sync.OnceFunc(func() { close(isQueued) })
	go func() {
		executed, err := n.Jobs.Execute(waitDetector{ctx, onWait}, &command)
		onWait()
		result <- func() string { return formatResult(n.t, executed.Records, err) }
	}()
	<-isQueued
	return func() string { return (<-result)() }
}

// pauseWriter keeps the writer from taking further writes until resume is called.
func (n *testNode) pauseWriter() (resume func()) {
	isPaused, isResumed, finished := make(chan struct{}), make(chan struct{}), make(chan error)
	go func() {
		_, err := n.Writer.UpdateRecords(context.Background(), func(records database.Records) database.Records {
			close(isPaused)
			<-isResumed
			return records
		})
		finished <- err
	}()
	<-isPaused
	return func() {
		close(isResumed)
		require.NoError(n.t, <-finished)
	}
}

// executeBatch hands the writer all commands at once, in order.
func (n *testNode) executeBatch(commands ...writer.Command) (results []string) {
	resume := n.pauseWriter()
	var pending []func() string
	for _, command := range commands {
		pending = append(pending, n.submitCommand(context.Background(), command))
	}
	resume()
	for _, getResult := range pending {
		results = append(results, getResult())
	}
	return results
}

func newCommand(request *query.Request) writer.Command { return writer.NewCommand(request, testTime) }

func (n *testNode) executeRequest(request *query.Request) string {
	return n.submitCommand(context.Background(), newCommand(request))()
}

func (n *testNode) executeAtomic(statements ...string) string {
	return n.executeRequest(newRequest(true, statements...))
}

func (n *testNode) executeWithKey(key, sql string) string {
	request := newRequest(true, sql)
	request.IdempotencyKey = key
	return n.executeRequest(request)
}

func (n *testNode) mustExecute(statements ...string) {
	if result := n.executeAtomic(statements...); strings.Contains(result, "error:") || strings.Contains(result, "refused:") {
		n.t.Helper()
		n.t.Fatalf("%.200q: %s", statements, result)
	}
}

func (n *testNode) putRecord(key string, value []byte) error {
	_, err := n.Writer.UpdateRecords(n.t.Context(), func(records database.Records) database.Records { return records.WithValue(key, value) })
	return err
}

func (n *testNode) queryRequest(request *query.Request) string {
	var collector query.Collector
	if err := n.Query(n.t.Context(), request, &collector); err != nil {
		return "refused: " + err.Error()
	}
	return formatResults(collector.Results)
}

func (n *testNode) querySQL(statements ...string) string {
	return n.queryRequest(newRequest(false, statements...))
}

func (n *testNode) computeDigest() string {
	version := n.Store.Acquire()
	defer version.Release()
	digest, err := n.Database.ComputeDigest(n.t.Context(), version)
	require.NoError(n.t, err)
	return digest
}
