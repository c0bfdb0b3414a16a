package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/client"
	"quorate/internal/harness/require"
	"quorate/internal/query"
)

const plainText = "Content-Type: text/plain"

// newLargeResult returns rowCount rows of about 1 KB.
func newLargeResult(rowCount int) query.Result {
	row := []query.Value{query.NewText(strings.Repeat("x", 1000))}
	return query.Result{Columns: []query.Column{{Name: "note"}}, Rows: slices.Repeat([][]query.Value{row}, rowCount)}
}

// newEndlessNode streams rows until the result writer fails, and then sends that error.
func newEndlessNode() (*fakeNode, chan error) {
	node, ended := newFakeNode(), make(chan error, 1)
	node.run = func(_ context.Context, _ *query.Request, results query.ResultWriter) error {
		result := newLargeResult(1)
		err := results.BeginRows(result.Columns)
		for err == nil {
			err = results.WriteRow(result.Rows[0])
		}
		ended <- err
		return err
	}
	return node, ended
}

func TestRequestReachesTheNodeInEveryForm(t *testing.T) {
	node := newFakeNode()
	node.run = func(ctx context.Context, request *query.Request, _ query.ResultWriter) error {
		_, hasDeadline := ctx.Deadline()
		return query.NewError(query.ClassInvalid, "%s|%v|%s|%v|%v",
			request.Statements[0].SQL, request.Atomic, request.IdempotencyKey, request.StatementTimeout, hasDeadline)
	}
	server := startServer(t, node, Options{})
	server.sendRequest("POST /db/execute?transaction&atomic=false&db_timeout=2s&timeout=1m0s",
		`["A"]`, "idempotency-key: k").expectResponse(400, "A|true|k|2s|true")
	server.sendRequest("GET /db/query?q=SELECT+1%2B1&level=weak&transaction=false", "").expectResponse(400, "SELECT 1+1|false||0s|false")
	server.sendRequest("POST /db/execute", byteOrderMark+"B; C", "Content-Type: Text/Plain; charset=utf-8").expectResponse(400, `"B; C|`)
	server.sendRequest("POST /db/execute", ` ["D"]`, plainText).expectResponse(400, `"D|`)
	server.sendRequest("POST /db/execute", `["E&F"]`, "Content-Type: application/x-www-form-urlencoded").expectResponse(400, `"E&F|`)
	server.sendRequest("POST /db/execute", "2\r\n[\"\r\n3\r\nG\"]\r\n0\r\n\r\n", "Transfer-Encoding: chunked").expectResponse(400, `"G|`)
	server.sendRequest("POST /db/execute", "["+strings.Repeat(" ", 3<<20)+`"H"]`).expectResponse(400, `"H|`)
	server.sendRequest("POST /db/execute", `["begin;", "A", "ROLLBACK"]`).expectResponse(400, "begin;|true|")
	server.sendRequest("POST /db/execute", `["SAVEPOINT s", "A", "ROLLBACK TO s"]`).expectResponse(400, "SAVEPOINT s|true|")
	server.sendRequest("POST /db/execute?transacton", `["A", "B"]`).expectResponse(400, "unknown URL parameter")
	server.sendRequest("POST /db/execute?level=weak&wait", `["A", "B"]`).expectResponse(400, "A|false|")
	server.sendRequest("POST /db/load", "-- Ports\rDELETE FROM ports\r", plainText).expectResponse(400, "CR alone")
	server.sendRequest("POST /db/load", "", plainText).expectResponse(400, "no statements")
	server.sendRequest("POST /db/execute?transaction=maybe", `["A"]`).expectResponse(400, "URL parameter transaction")
	server.sendRequest("POST /db/execute?timeout=5", `["A"]`).expectResponse(400, "a duration such as")
	server.sendRequest("GET /db/execute", "").expectResponse(405, "accepts POST")
	server.sendRequest("GET /db/unknown", "").expectResponse(404, "no endpoint")
}

func TestUnifiedEndpointLogsOnlyRequestsThatWrite(t *testing.T) {
	node := newFakeNode()
	server := startServer(t, node, Options{})
	server.sendRequest("POST /db/request", `["SELECT 1", "SELECT 2"]`)
	server.sendRequest("POST /db/request", `["SELECT 1", "SELECT 2; DELETE FROM t"]`)
	if node.readCount.Load() != 1 || node.writeCount.Load() != 1 {
		t.Fatalf("%d reads and %d writes, expected one of each", node.readCount.Load(), node.writeCount.Load())
	}
}

func TestOnlyAnUnexecutedWriteGetsAStatusThatClientsRetry(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, _ query.ResultWriter) error {
		return map[string]error{
			"unavailable": query.NewError(query.ClassUnavailable, "no leader"),
			"overloaded":  query.NewError(query.ClassOverloaded, "queue full"),
			"unknown":     query.NewError(query.ClassOutcomeUnknown, "lost"),
			"plain":       errors.New("lost"),
		}[request.Statements[0].SQL]
	}
	server := startServer(t, node, Options{})
	server.sendRequest("POST /db/execute", `["unavailable"]`).expectResponse(503, `"class":"unavailable"`)
	server.sendRequest("POST /db/execute", `["overloaded"]`).expectResponse(429, `"class":"overloaded"`)
	const fields = `"error":"lost","error_v2":{"message":"lost","class":"outcome_unknown"}`
	for _, body := range []string{`["unknown"]`, `["plain"]`} {
		server.sendRequest("POST /db/execute", body).expectResponse(200, `{"results":[{`+fields+`}],`+fields+`}`)
		server.sendRequest("POST /db/query", body).expectResponse(503, `"class":"unavailable"`)
	}
}

func TestWriteThatHasProducedResultsIsNeverReportedAsUnexecuted(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, _ *query.Request, results query.ResultWriter) error {
		return errors.Join(results.EndStatement(query.Outcome{}), query.NewError(query.ClassUnavailable, "leader lost"))
	}
	startServer(t, node, Options{}).sendRequest("POST /db/execute", `["A", "B"]`).expectResponse(200, `"class":"outcome_unknown"`)
}

func TestTruncatedBodyIsNotExecuted(t *testing.T) {
	node := newFakeNode()
	connection := startServer(t, node, Options{}).startRequest("POST /db/execute",
		strings.Repeat(" ", 20_000)+"DELETE FROM t", plainText, "Content-Length: 20030")
	require.NoError(t, connection.CloseWrite())
	connection.readResponse().expectResponse(400, "incomplete")
	if node.writeCount.Load() != 0 {
		t.Fatal("the truncated statement reached the node")
	}
}

func TestPipelinedResponsesOfEverySizeArriveInOrder(t *testing.T) {
	node := newFakeNode()
	node.run = func(ctx context.Context, request *query.Request, results query.ResultWriter) error {
		return replayResults(newLargeResult(int(request.Statements[0].Parameters[0].Integer())))(ctx, request, results)
	}
	rowCounts := []int{1, 1000, 2, 50, 600, 3}
	var requests string
	for index, rowCount := range rowCounts {
		requests += formatRequest(fmt.Sprintf("POST /db/query?timings&pretty=%v", index >= 3), fmt.Sprintf(`[["",%d]]`, rowCount))
	}
	connection := dialAddress(t, startServer(t, node, Options{}).address).writeText(requests)
	for _, expected := range rowCounts {
		var document struct{ Results []struct{ Values [][]string } }
		require.NoError(t, json.Unmarshal([]byte(connection.readResponse().body), &document))
		if actual := len(document.Results[0].Values); actual != expected {
			t.Fatalf("%d rows, expected %d", actual, expected)
		}
	}
}

func TestErrorAfterStreamedRowsIsInTheirEntry(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, results query.ResultWriter) error {
		result := newLargeResult(1000)
		err := results.BeginRows(result.Columns)
		for _, row := range result.Rows {
			err = errors.Join(err, results.WriteRow(row))
		}
		if request.Statements[0].SQL == "statement" {
			return errors.Join(err, results.EndStatement(query.Outcome{Error: sampleError}))
		}
		return errors.Join(err, sampleError)
	}
	server := startServer(t, node, Options{})
	for sql, expectedTopLevel := range map[string]string{"statement": "", "request": "UNIQUE"} {
		var document struct {
			Results []struct {
				Error  string
				Values [][]any
			}
			Error string
		}
		response := server.sendRequest("GET /db/query?q="+sql, "")
		require.NoError(t, json.Unmarshal([]byte(response.body), &document))
		if response.ContentLength != -1 || len(document.Results) != 1 ||
			document.Results[0].Error != "UNIQUE" || document.Error != expectedTopLevel {
			t.Errorf("%s error: content length %d, document %+v", sql, response.ContentLength, document)
		} else if rowCount := len(document.Results[0].Values); rowCount > 0 {
			t.Errorf("%s error: the result keeps %d rows, expected none", sql, rowCount)
		}
	}
}

func TestEndlessResultStreamsAndStopsWithItsClient(t *testing.T) {
	node, ended := newEndlessNode()
	connection := startServer(t, node, Options{}).startRequest("GET /db/query?q=A", "")
	_, err := connection.reader.Discard(10 * chunkBytes)
	require.NoError(t, errors.Join(err, connection.Close()))
	if err := <-ended; !errors.Is(err, errResponseAborted) {
		t.Fatalf("the read ended with %v, expected errResponseAborted", err)
	}
}

func TestFollowerNamesTheLeaderAndRedirectsOnRequest(t *testing.T) {
	node := newFakeNode()
	node.status.NodeID = "n2"
	server := startServer(t, node, Options{})
	if response := server.sendRequest("GET /db/query?q=A", ""); response.Header.Get("X-Quorate-Leader") != "http://127.0.0.11:4001" {
		t.Errorf("headers %v name no leader", response.Header)
	}
	response := server.sendRequest("POST /db/execute?redirect", `["A"]`)
	if response.StatusCode != 301 || response.Header.Get("Location") != "http://127.0.0.11:4001/db/execute?redirect" ||
		node.writeCount.Load() != 0 {
		t.Errorf("status %d, headers %v, %d writes; expected only a redirect", response.StatusCode, response.Header, node.writeCount.Load())
	}
}

func TestRetryHeaderNeedsALogIndexAndAnIdempotencyKey(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, _ query.ResultWriter) error {
		return query.NewError(query.ClassInvalid, "since %d.", request.RetrySinceIndex)
	}
	server := startServer(t, node, Options{})
	const keyHeader, refusal = "Idempotency-Key: k", "expected a log index and an Idempotency-Key"
	for value, expected := range map[string]string{"1234": "since 1234.", "0": "since 1.", "-1": refusal, "now": refusal} {
		server.sendRequest("POST /db/execute", `["A"]`, keyHeader, "X-Quorate-Retry-Since: "+value).expectResponse(400, expected)
	}
	server.sendRequest("POST /db/execute", `["A"]`, keyHeader).expectResponse(400, "since 0.")
	server.sendRequest("POST /db/execute", `["A"]`, "X-Quorate-Retry-Since: 7").expectResponse(400, refusal)
}

func TestWriteOptionsReachTheNode(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, _ query.ResultWriter) error {
		return query.NewError(query.ClassCanceled, "%v|%v|%v.", request.StatementTimeout, request.BlockingTimeout, request.Batched)
	}
	server := startServer(t, node, Options{})
	server.sendRequest("POST /db/execute?blocking_timeout=0", `["A"]`).expectResponse(503, "0s|-1ns|false.")
	server.sendRequest("POST /db/execute?blocking_timeout=-1s", `["A"]`).expectResponse(400, "a duration such as")

	database, err := client.New(client.Options{URLs: []string{server.address}})
	require.NoError(t, err)
	defer database.Close()
	for expected, request := range map[string]client.Request{
		"0s|0s|false.":   {},
		"0s|-1ns|false.": {BlockingTimeout: client.NoTimeout},
		"1s|1m0s|true.":  {StatementTimeout: time.Second, BlockingTimeout: time.Minute, Batched: true},
	} {
		request.Mode, request.Statements = client.ModeWrite, []client.Statement{{SQL: "A"}}
		if _, err := database.Run(t.Context(), request); client.GetErrorClass(err) != client.ClassCanceled || err.Error() != expected {
			t.Errorf("error = %v, expected %q of class canceled", err, expected)
		}
	}
}

func TestSplitFlagMakesAScriptAnAtomicListOfStatements(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, _ query.ResultWriter) error {
		text := fmt.Sprint(request.Atomic)
		for _, statement := range request.Statements {
			text += "|" + statement.SQL
		}
		return query.NewError(query.ClassInvalid, "%s.", text)
	}
	server := startServer(t, node, Options{})
	for body, expected := range map[string]string{
		`["A ';'; B;"]`:     "true|A ';'|B.",
		`["BEGIN; A; END"]`: "true|BEGIN; COMMIT|A|BEGIN; END.",
		`["BEGIN; A"]`:      "without a COMMIT",
		`[["A ?; B", 1]]`:   "without parameter values",
	} {
		server.sendRequest("POST /db/request?split", body).expectResponse(400, expected)
	}
}
