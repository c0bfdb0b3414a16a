package sqltest

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

// jobNode is a node on which every write that polls more than a few times becomes a job. Each write has
// its own log index.
type jobNode struct {
	*testNode

	mutex sync.Mutex
	// phaseCounts counts how often a job has entered each phase, and hooks holds what runs the next time.
	phaseCounts map[string]int
	hooks       map[string]func(api.Job)
}

func newUnopenedJobNode() *jobNode {
	return &jobNode{phaseCounts: map[string]int{}, hooks: map[string]func(api.Job){}}
}

func (n *jobNode) getOptions() Options {
	return Options{
		Writer: writer.Options{
			BlockingTimeout: query.NoTimeout, LongWriteThreshold: time.Nanosecond, IdempotencyRetention: time.Second,
			MaxBatchWrites: 1, ShortPollCount: 2,
		},
		OnJobPhase: n.enterPhase, MaxDirectPageCount: 256,
	}
}

func newJobNode(t testing.TB, setup ...string) *jobNode {
	n := newUnopenedJobNode()
	n.testNode = openTestNodeWithCache(t, 16<<20, n.getOptions())
	n.checkFollowerAtEnd()
	for _, sql := range setup {
		n.mustExecute(sql)
	}
	n.waitForCleanup()
	clear(n.phaseCounts)
	return n
}

func (n *jobNode) enterPhase(job api.Job) {
	n.mutex.Lock()
	hook := n.hooks[job.Phase]
	delete(n.hooks, job.Phase)
	n.phaseCounts[job.Phase]++
	n.mutex.Unlock()
	if hook != nil {
		hook(job)
	}
}

// runAtPhase makes the next job that enters phase wait for hook.
func (n *jobNode) runAtPhase(phase string, hook func(api.Job)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.hooks[phase] = hook
}

func (n *jobNode) removeHooks() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.hooks)
}

// pauseAtPhase starts request and returns once its job has entered phase. finish resumes it and returns its result.
func (n *jobNode) pauseAtPhase(phase string, request *query.Request) (job api.Job, finish func() string) {
	paused, isResumed, result := make(chan api.Job), make(chan struct{}), make(chan string, 1)
	n.runAtPhase(phase, func(job api.Job) {
		paused <- job
		select {
		case <-isResumed:
		case <-n.t.Context().Done():
		}
	})
	go func() { result <- n.executeRequest(request) }()
	select {
	case job = <-paused:
	case <-time.After(time.Minute):
		n.t.Fatalf("%q did not reach the phase %q", request.Statements[0].SQL, phase)
	}
	return job, func() string {
		close(isResumed)
		return <-result
	}
}

func (n *jobNode) countPhase(phase string) int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.phaseCounts[phase]
}

func (n *testNode) waitForCleanup() {
	require.NoError(n.t, n.Jobs.WaitForCleanup(context.Background()))
}

func (n *testNode) listJobs() []api.Job {
	jobs, err := n.Jobs.ListJobs()
	require.NoError(n.t, err)
	return jobs
}

// requireIntegrity also finds a page that is neither used nor free.
func (n *testNode) requireIntegrity() {
	n.t.Helper()
	n.waitForCleanup()
	requireEqual(n.t, n.querySQL("PRAGMA integrity_check"), "ok")
	requireEqual(n.t, n.countStagedPages(), 0)
}

func (n *testNode) queryInteger(sql string) int {
	value, err := strconv.Atoi(n.querySQL(sql))
	require.NoError(n.t, err)
	return value
}

// dumpContent returns the schema and the rows, without anything that depends on page numbers.
func (n *testNode) dumpContent() string {
	queries := []string{"SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY name"}
	for name := range strings.SplitSeq(n.querySQL("SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB 'sqlite_stat*' ORDER BY 1"), "; ") {
		queries = append(queries, fmt.Sprintf("SELECT * FROM %q ORDER BY 1, 2", name))
	}
	return n.querySQL(queries...)
}

func requireSameContent(t testing.TB, actual, expected *testNode) {
	t.Helper()
	actualRows, expectedRows := strings.Split(actual.dumpContent(), "; "), strings.Split(expected.dumpContent(), "; ")
	for index := range min(len(actualRows), len(expectedRows)) {
		requireEqual(t, actualRows[index], expectedRows[index])
		if strings.Contains(actualRows[index], "error:") {
			t.Fatal(actualRows[index])
		}
	}
	requireEqual(t, len(actualRows), len(expectedRows))
}

// newSerialNode returns a node that runs every write on the writer.
func newSerialNode(t testing.TB, setup ...string) *testNode {
	node := openTestNode(t, Options{Writer: writer.Options{LongWriteThreshold: query.NoTimeout, IdempotencyRetention: time.Second}})
	node.mustExecute(setup...)
	return node
}

func newBatchedRequest(sql string) *query.Request {
	request := newRequest(false, sql)
	request.Batched = true
	return request
}
