package activity

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/query"
	"quorate/internal/service"
)

// fakeNode answers each statement with one row, and is the only member of its cluster.
type fakeNode struct {
	service.Node
	handler service.RelayHandler
}

func (*fakeNode) Query(_ context.Context, request *query.Request, results query.ResultWriter) error {
	for range request.Statements {
		_ = results.WriteRow(nil)
		_ = results.EndStatement(query.Outcome{})
	}
	return nil
}

func (*fakeNode) GetStatus() api.Status { return api.Status{Leader: "n1"} }

func (n *fakeNode) SetBroadcastHandler(handler service.RelayHandler) { n.handler = handler }

func (n *fakeNode) Broadcast(ctx context.Context, request json.RawMessage) []service.MemberReply {
	response, err := n.handler(ctx, request)
	body, _ := json.Marshal(response)
	return []service.MemberReply{{NodeID: "n1", Body: body, Err: err}}
}

type discardedResults struct{ query.ResultWriter }

func (discardedResults) WriteRow([]query.Value) error     { return nil }
func (discardedResults) EndStatement(query.Outcome) error { return nil }

func newTestRegistry(options Options) *Registry {
	node := &fakeNode{}
	options.GetLongWrite = func() string { return "" }
	return NewRegistry(node, node, options)
}

// newRunner returns a function that runs SQL as an adapter does, with one context and one reused request.
func newRunner(registry *Registry) func(sql string) {
	ctx := service.WithClient(context.Background(), &service.Client{Cancel: func() {}})
	request, results := &query.Request{Statements: make([]query.Statement, 1)}, &discardedResults{}
	return func(sql string) {
		request.Statements[0].SQL = sql
		_ = registry.Query(ctx, request, results)
	}
}

func TestConcurrentCallsAreEachCountedOnce(t *testing.T) {
	const clientCount, callCount = 8, 2000
	registry := newTestRegistry(Options{})
	var group sync.WaitGroup
	for range clientCount {
		group.Go(func() {
			runSQL := newRunner(registry)
			for number := range callCount {
				runSQL(fmt.Sprint("SELECT ", number))
				if number%50 == 0 {
					for _, running := range registry.listLocalQueries() {
						registry.cancelLocalQuery(running.ID)
					}
				}
			}
		})
	}
	group.Wait()
	report, err := registry.ListQueryStatistics(t.Context())
	require.NoError(t, err)
	if actual := report.Queries; len(actual) != 1 || actual[0].CallCount != clientCount*callCount || actual[0].RowCount != actual[0].CallCount {
		t.Errorf("statistics = %+v, expected one statement with %d calls and rows", actual, clientCount*callCount)
	}
	if actual := registry.listLocalQueries(); len(actual) != 0 {
		t.Errorf("running queries = %+v, expected none", actual)
	}
}

func TestFullTableKeepsTheStatementWithTheMostTime(t *testing.T) {
	var table statisticsTable
	addCall(table.getTotals(&query.Statement{SQL: "SELECT slow"}), 60, 0, false)
	for number := range 10 * maxStatementCount {
		addCall(table.getTotals(&query.Statement{SQL: fmt.Sprint("SELECT column", number)}), 0.001, 0, false)
	}
	if len(table.totals) > maxStatementCount || table.getTotals(&query.Statement{SQL: "SELECT slow"}).TotalSeconds != 60 {
		t.Fatalf("%d statements with %+v, expected at most %d with 60 s", len(table.totals), table.getTotals(&query.Statement{SQL: "SELECT slow"}), maxStatementCount)
	}
}

func TestSlowLogHasLiteralsOnlyOnRequestAndLimitsItsRate(t *testing.T) {
	const callCount = 5000
	for _, logsLiterals := range []bool{false, true} {
		var output bytes.Buffer
		runSQL := newRunner(newTestRegistry(Options{
			SlowThreshold: time.Nanosecond, LogsLiterals: logsLiterals, Logger: slog.New(slog.NewTextHandler(&output, nil)),
		}))
		for range callCount {
			runSQL("SELECT 'secret'")
		}
		lineCount, hasLiteral := strings.Count(output.String(), "\n"), strings.Contains(output.String(), "secret")
		if lineCount == 0 || lineCount == callCount || hasLiteral != logsLiterals {
			t.Errorf("LogsLiterals = %t: %d lines for %d calls, hasLiteral = %t", logsLiterals, lineCount, callCount, hasLiteral)
		}
	}
}

func BenchmarkQuery(b *testing.B) {
	for name, textCount := range map[string]int{"parameters": 1, "literals": 100_000} {
		b.Run(name, func(b *testing.B) {
			registry, texts := newTestRegistry(Options{}), make([]string, textCount)
			for index := range texts {
				texts[index] = fmt.Sprint("SELECT id, account_id, status, details FROM shipments WHERE id = ", index)
			}
			b.ReportAllocs()
			b.ResetTimer()
			b.RunParallel(func(iterations *testing.PB) {
				for runSQL, index := newRunner(registry), 0; iterations.Next(); index++ {
					runSQL(texts[index%textCount])
				}
			})
		})
	}
}

func TestLongWriteIsToldFromTheWritesBehindIt(t *testing.T) {
	queries := []api.Query{
		{SQL: "DELETE FROM a", WaitingFor: api.WaitCommit}, {SQL: "UPDATE b; DELETE FROM c", WaitingFor: api.WaitCommit},
		{SQL: "UPDATE b", WaitingFor: api.WaitCommit}, {SQL: "SELECT ?", WaitingFor: api.WaitClient},
	}
	markBlockedWrites(queries, "UPDATE b")
	for index, expected := range []string{api.WaitWriter, api.WaitExecution, api.WaitWriter, api.WaitClient} {
		if actual := queries[index].WaitingFor; actual != expected {
			t.Errorf("query %d waits for %q, expected %q", index, actual, expected)
		}
	}
}
