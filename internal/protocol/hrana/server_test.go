package hrana

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quorate/api"
	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/service"
)

// fakeNode answers each statement with one row, its parameters. test/orms covers real databases.
type fakeNode struct {
	beginError error
	writeCount int
	// openCount is the number of open transactions.
	openCount atomic.Int64
}

func echoParameters(statement *query.Statement, results query.ResultWriter) error {
	if err := results.BeginRows(make([]query.Column, len(statement.Parameters))); err != nil {
		return err
	}
	if err := results.WriteRow(statement.Parameters); err != nil {
		return err
	}
	return results.EndStatement(query.Outcome{})
}

func (*fakeNode) Query(_ context.Context, request *query.Request, results query.ResultWriter) (err error) {
	for index := 0; index < len(request.Statements) && err == nil; index++ {
		err = echoParameters(&request.Statements[index], results)
	}
	return err
}

func (n *fakeNode) Execute(ctx context.Context, request *query.Request, results query.ResultWriter) (uint64, error) {
	n.writeCount++
	return 1, n.Query(ctx, request, results)
}

func (*fakeNode) Describe(context.Context, *query.Statement) (*query.Description, error) {
	return &query.Description{}, nil
}

func (n *fakeNode) Begin(context.Context, service.TransactionOptions) (service.Transaction, error) {
	if n.beginError != nil {
		return nil, n.beginError
	}
	n.openCount.Add(1)
	return &fakeTransaction{fakeNode: n}, nil
}

func (*fakeNode) Incarnation() string                  { return "local" }
func (*fakeNode) SetRelayHandler(service.RelayHandler) {}

func (*fakeNode) RelayCall(context.Context, string, any, any) error {
	return service.ErrUnknownIncarnation
}

type fakeTransaction struct {
	*fakeNode
	hasEnded bool
}

func (*fakeTransaction) Run(_ context.Context, statement *query.Statement, results query.ResultWriter) error {
	return echoParameters(statement, results)
}

func (t *fakeTransaction) Commit(context.Context, string) error {
	t.Rollback()
	return nil
}

func (t *fakeTransaction) Rollback() {
	if !t.hasEnded {
		t.hasEnded = true
		t.openCount.Add(-1)
	}
}

func newTestServer() (*Server, *fakeNode) {
	node := &fakeNode{}
	return NewServer(node, node, nil), node
}

func newCall(body string) *Call {
	return &Call{Body: []byte(body), User: api.User{Name: "clerk", Role: api.RoleWrite}}
}

func formatPipeline(baton string, requests ...string) string {
	return fmt.Sprintf(`{"baton":%q,"requests":[%s]}`, baton, strings.Join(requests, ","))
}

func formatStatement(sql string) string {
	return fmt.Sprintf(`{"type":"execute","stmt":{"sql":%q}}`, sql)
}

func formatStore(sqlID, length int) string {
	return fmt.Sprintf(`{"type":"store_sql","sql_id":%d,"sql":"SELECT %s"}`, sqlID, strings.Repeat("1", length))
}

func sendPipeline(t *testing.T, server *Server, baton string, requests ...string) (response, nextBaton string) {
	t.Helper()
	body, err := server.Serve(t.Context(), newCall(formatPipeline(baton, requests...)), nil, nil)
	require.NoError(t, err)
	var document struct{ Baton string }
	require.NoError(t, json.Unmarshal(body, &document))
	return string(body), document.Baton
}

func expectNoResources(t *testing.T, server *Server, node *fakeNode) {
	t.Helper()
	if node.openCount.Load() != 0 || len(server.streams.entries) != 0 || !server.storedSQLBudget.TryAcquire(maxNodeStoredSQLBytes) {
		t.Fatalf("%d transactions, %d streams or stored SQL remain", node.openCount.Load(), len(server.streams.entries))
	}
}

func TestOnlyAnIdleStreamWithResourcesExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, node := newTestServer()
		_, portableBaton := sendPipeline(t, server, "", formatStatement("SELECT 1"))
		_, baton := sendPipeline(t, server, "", formatStatement("BEGIN"), formatStore(1, 1))
		for range 3 {
			time.Sleep(streamIdleTimeout - time.Second)
			_, baton = sendPipeline(t, server, baton)
		}
		time.Sleep(streamIdleTimeout)
		synctest.Wait()
		expectNoResources(t, server, node)
		_, err := server.Serve(t.Context(), newCall(formatPipeline(baton)), nil, nil)
		require.ErrorIs(t, err, errStreamExpired)
		sendPipeline(t, server, portableBaton)
	})
}

func TestAlteredBatonAndAnotherUsersBatonAreRefused(t *testing.T) {
	server, _ := newTestServer()
	defer server.Close()
	for _, sql := range []string{"BEGIN", "SELECT 1"} {
		_, baton := sendPipeline(t, server, "", formatStatement(sql))
		calls := []*Call{{Body: []byte(formatPipeline(baton)), User: api.User{Name: "other", Role: api.RoleAdmin}}}
		for index := range baton {
			altered := []byte(baton)
			altered[index] ^= 1
			calls = append(calls, newCall(formatPipeline(string(altered))))
		}
		for _, call := range calls {
			_, err := server.Serve(t.Context(), call, nil, nil)
			require.ErrorIs(t, err, errStreamExpired)
		}
		sendPipeline(t, server, baton)
	}
}

func TestStatementsAfterAFailedBeginDoNotCommit(t *testing.T) {
	server, node := newTestServer()
	node.beginError = query.NewError(query.ClassOverloaded, "too many transactions")
	write := formatStatement("DELETE FROM t")
	response, _ := sendPipeline(t, server, "", formatStatement("BEGIN"), write, write, formatStatement("COMMIT"), write)
	if failureCount := strings.Count(response, `"code":"OVERLOADED"`); failureCount != 4 || node.writeCount != 1 {
		t.Fatalf("%d failures and %d writes, expected 4 and 1: %s", failureCount, node.writeCount, response)
	}
}

var largeRead = fmt.Sprintf(`{"type":"execute","stmt":{"sql":"SELECT ?","args":[{"type":"text","value":%q}]}}`,
	strings.Repeat("x", chunkBytes))

func TestLostClientEndsItsPipelineAndItsTransaction(t *testing.T) {
	for _, firstSQL := range []string{"BEGIN", "SELECT 1"} {
		server, node := newTestServer()
		call := newCall(formatPipeline("", formatStatement(firstSQL), largeRead, formatStatement("DELETE FROM t")))
		_, err := server.Serve(t.Context(), call, nil, func([]byte) error { return errors.New("connection reset") })
		if err != nil || node.writeCount != 0 {
			t.Fatalf("error %v and %d writes, expected neither", err, node.writeCount)
		}
		expectNoResources(t, server, node)
	}
}

func TestStoredSQLAndItsExpansionAreLimited(t *testing.T) {
	const textBytes = maxStreamStoredSQLBytes * 5 / 8
	server, _ := newTestServer()
	defer server.Close()
	requests := []string{formatStore(1, textBytes), formatStore(2, textBytes)}
	for range query.MaxRequestBytes/textBytes + 1 {
		requests = append(requests, `{"type":"execute","stmt":{"sql_id":1}}`)
	}
	if response, _ := sendPipeline(t, server, "", requests...); strings.Count(response, `"class":"limit"`) != 2 {
		t.Fatalf("response = %s, expected the second text and the last use to fail", response)
	}
}

func TestBufferedResponseCountsAgainstTheMemoryBudget(t *testing.T) {
	server, _ := newTestServer()
	occupiedBytes := memory.Requests.LimitBytes() - chunkBytes
	memory.Requests.TryAcquire(occupiedBytes)
	refusal, _ := sendPipeline(t, server, "", largeRead)
	memory.Requests.Release(occupiedBytes)
	success, _ := sendPipeline(t, server, "", largeRead)
	if !strings.Contains(refusal, "OVERLOADED") || len(success) < chunkBytes || memory.Requests.UsedBytes() != 0 {
		t.Fatalf("responses %.200s and %.200s leave %d bytes reserved", refusal, success, memory.Requests.UsedBytes())
	}
}

func TestErrorCodes(t *testing.T) {
	for expected, failure := range map[string]query.Error{
		"SQLITE_CONSTRAINT SQLITE_CONSTRAINT_NOTNULL":  {Class: query.ClassSQL, SQLiteCode: 1299},
		"SQLITE_CONSTRAINT SQLITE_CONSTRAINT_DATATYPE": {Class: query.ClassSQL, SQLiteCode: 3091},
		"SQLITE_MISMATCH SQLITE_MISMATCH":              {Class: query.ClassSQL, SQLiteCode: 20},
		"SQLITE_INTERRUPT SQLITE_INTERRUPT":            {Class: query.ClassCanceled},
		"OUTCOME_UNKNOWN OUTCOME_UNKNOWN":              {Class: query.ClassOutcomeUnknown},
	} {
		if code, extendedCode := getCodeNames(&failure); code+" "+extendedCode != expected {
			t.Errorf("%+v has the codes %s %s, expected %s", failure, code, extendedCode, expected)
		}
	}
}
