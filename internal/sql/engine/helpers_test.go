package engine

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/sql/query"
	"quorate/internal/sql/sqlite"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

var (
	testTime   = time.Date(2025, 3, 9, 8, 30, 0, 250e6, time.UTC)
	testLimits = replicatedLimits{
		base:        sqlite.Limits{Work: 1_000_000, BulkWork: 3_000_000, WorkPerPage: 1024, GrowthBytes: 16 << 20},
		idempotency: newIdempotencyLayout(64, 1<<20),
	}
)

// testNode is an Engine with a stand-in for the log. Results are rendered as text: statements are
// separated by " | ", rows by "; " and values by ",".
type testNode struct {
	*Engine
	t         testing.TB
	mutex     sync.Mutex
	lastIndex uint64
}

func newTestNode(t testing.TB, setup ...string) *testNode {
	node := openTestNode(t, pagestoretest.OpenStore(t, pagestore.Options{}), Options{}, testLimits)
	node.mustExecute(setup...)
	return node
}

func openTestNode(t testing.TB, store *pagestore.Store, options Options, limits replicatedLimits) *testNode {
	options.TemporaryDirectory = t.TempDir()
	engine, err := openWithLimits(store, options, limits)
	require.NoError(t, err)
	t.Cleanup(engine.Close)
	return &testNode{Engine: engine, t: t}
}

func requireEqual[T comparable](t testing.TB, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("actual:   %.600v\nexpected: %.600v", fmt.Sprint(actual), fmt.Sprint(expected))
	}
}

func requireContains(t testing.TB, actual any, expected string) {
	if text := fmt.Sprint(actual); !strings.Contains(text, expected) {
		t.Helper()
		t.Fatalf("%.600q does not contain %q", text, expected)
	}
}

func newRequest(atomic bool, statements ...string) *query.Request {
	request := &query.Request{Atomic: atomic}
	for _, sql := range statements {
		request.Statements = append(request.Statements, query.Statement{SQL: sql})
	}
	return request
}

func encodeTestRequest(t testing.TB, request *query.Request) []byte {
	command, err := EncodeRequest(request, testTime)
	require.NoError(t, err)
	return command
}

func (n *testNode) applyBatch(commands ...[]byte) []Result {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entries := make([]Entry, len(commands))
	for index, command := range commands {
		n.lastIndex++
		entries[index] = Entry{Index: n.lastIndex, Command: command}
	}
	results, err := n.Apply(entries, n.lastIndex, nil)
	require.NoError(n.t, err)
	return append([]Result(nil), results...)
}

func (n *testNode) propose(command []byte) error {
	if failure := n.applyBatch(command)[0].Error; failure != nil {
		return failure
	}
	return nil
}

func (n *testNode) executeRequest(request *query.Request) string {
	return formatResult(n.t, n.applyBatch(encodeTestRequest(n.t, request))[0])
}

func (n *testNode) executeAtomic(statements ...string) string {
	return n.executeRequest(newRequest(true, statements...))
}

func (n *testNode) mustExecute(statements ...string) {
	if result := n.executeAtomic(statements...); strings.Contains(result, "error:") {
		n.t.Helper()
		n.t.Fatalf("%.200q: %s", statements, result)
	}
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
	version := n.store.Acquire()
	defer version.Release()
	digest, err := n.ComputeDigest(n.t.Context(), version)
	require.NoError(n.t, err)
	return digest
}

func formatResult(t testing.TB, result Result) string {
	if result.Error != nil {
		return "refused: " + result.Error.Message
	}
	var collector query.Collector
	require.NoError(t, query.Replay(result.Records, &collector))
	return formatResults(collector.Results)
}

func formatResults(results []query.Result) string {
	var statements []string
	for _, result := range results {
		var rows []string
		for _, row := range result.Rows {
			var values []string
			for _, value := range row {
				values = append(values, formatValue(value))
			}
			rows = append(rows, strings.Join(values, ","))
		}
		if result.Error != nil {
			rows = append(rows, "error: "+result.Error.Message)
		} else if result.Columns == nil {
			rows = append(rows, fmt.Sprintf("changed %d, id %d", result.RowsAffected, result.LastInsertID))
		}
		statements = append(statements, strings.Join(rows, "; "))
	}
	return strings.Join(statements, " | ")
}

func formatValue(value query.Value) string {
	switch value.Kind() {
	case query.KindInteger:
		return fmt.Sprint(value.Integer())
	case query.KindReal:
		return fmt.Sprint(value.Real())
	case query.KindText:
		return string(value.Bytes())
	case query.KindBlob:
		return fmt.Sprintf("x'%x'", value.Bytes())
	default:
		return "NULL"
	}
}

// withEndlessSeries prefixes sql with the table series(n), which has no last row.
func withEndlessSeries(sql string) string {
	return "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series) " + sql
}
