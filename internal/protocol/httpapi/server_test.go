package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/query"
)

func (c *testConnection) expectClosure() {
	c.t.Helper()
	if _, err := c.reader.ReadByte(); !errors.Is(err, io.EOF) {
		c.t.Fatalf("read returned %v, expected io.EOF", err)
	}
}

// newBlockingNode holds each request until release is closed or its context ends.
func newBlockingNode() (node *fakeNode, release chan struct{}, canceled chan error) {
	node, release, canceled = newFakeNode(), make(chan struct{}), make(chan error, 1)
	node.run = func(ctx context.Context, _ *query.Request, results query.ResultWriter) error {
		select {
		case <-release:
			return results.EndStatement(query.Outcome{RowsAffected: 1})
		case <-ctx.Done():
			canceled <- ctx.Err()
			return ctx.Err()
		}
	}
	return node, release, canceled
}

func TestOversizedRequestIsRefusedBeforeItsBodyArrives(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{})
	prefix := strings.Repeat(" ", 10_000)
	server.sendRequest("POST /db/execute", prefix, fmt.Sprint("Content-Length: ", maxBodyBytes+1)).expectResponse(413,
		"exceeds 100663296 bytes")
	server.sendRequest("GET /db/query?q="+strings.Repeat("x", maxHeaderBytes), "").expectResponse(431, "POST body")
	server.sendRequest("POST /cluster/members", prefix).expectResponse(413, "exceeds 8192 bytes")
}

func TestExhaustedBufferBudgetRefusesOnlyLargeRequests(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{})
	largeBody := `["` + strings.Repeat("x", 100_000) + `"]`
	occupiedBytes := server.bufferBudget.LimitBytes() - 50_000
	server.bufferBudget.TryAcquire(occupiedBytes)
	server.sendRequest("POST /db/execute", largeBody).expectResponse(429, "in flight")
	server.sendRequest("POST /db/execute", `[[""`+strings.Repeat(",0", 2000)+"]]").expectResponse(429, "in flight")
	server.sendRequest("POST /db/execute", `["A"]`).expectResponse(200, "results")
	server.bufferBudget.Release(occupiedBytes)
	server.sendRequest("POST /db/execute", largeBody).expectResponse(200, "results")
	server.sendRequest("POST /db/execute", largeBody[1:]).expectResponse(400, "JSON array")
	if server.bufferBudget.UsedBytes() > 0 {
		t.Fatal("a finished request still holds part of the budget")
	}
}

func TestConnectionBeyondTheLimitIsRefused(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{MaxConnections: 1})
	first := server.startRequest("GET /livez", "")
	first.readResponse().expectResponse(200, "live")
	server.sendRequest("POST /db/execute", `["A"]`).expectResponse(503, "limit of 1 HTTP connections")
	first.Close()
	require.WaitUntil(t, testTimeout, "a new connection is served", func() bool {
		return server.sendRequest("POST /db/execute", `["A"]`).StatusCode == 200
	})
}

func TestStalledConnectionsAreClosed(t *testing.T) {
	node, ended := newEndlessNode()
	server := startServer(t, node, Options{})
	idle := server.startRequest("GET /livez", "")
	idle.readResponse()
	_, err := server.startRequest("GET /db/query?q=A", "").reader.ReadByte()
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "the unread response is aborted", func() bool {
		server.connections.sweep(readTimeout)
		return len(ended) > 0
	})
	server.connections.sweep(readTimeout)
	idle.expectClosure()
}

func TestRequestIsCanceledWhenItsClientDisconnects(t *testing.T) {
	t.Run("read", func(t *testing.T) { testDisconnect(t, "POST /db/query") })
	t.Run("write", func(t *testing.T) { testDisconnect(t, "POST /db/execute") })
}

func testDisconnect(t *testing.T, requestLine string) {
	node, _, canceled := newBlockingNode()
	server := startServer(t, node, Options{})
	connection := server.startRequest(requestLine, `["A"]`)
	require.WaitUntil(t, testTimeout, "the request runs", func() bool { return node.readCount.Load()+node.writeCount.Load() == 1 })
	for range 3 {
		server.connections.sweep(readTimeout)
	}
	server.sendRequest("GET /livez", "")
	if len(canceled) > 0 {
		t.Fatal("a long request of a connected client was canceled")
	}
	connection.Close()
	require.WaitUntil(t, testTimeout, "the read is canceled", func() bool { return len(canceled) > 0 })
}

func TestShutdownClosesIdleConnectionsAndFinishesRequests(t *testing.T) {
	node, release, _ := newBlockingNode()
	server := startServer(t, node, Options{})
	unused, idle, busy := dialAddress(t, server.address), server.startRequest("GET /livez", ""),
		server.startRequest("POST /db/execute", `["A"]`)
	idle.readResponse()
	require.WaitUntil(t, testTimeout, "the write runs", func() bool { return node.writeCount.Load() == 1 })
	stopped := make(chan error)
	go func() { stopped <- server.Shutdown(t.Context()) }()
	unused.expectClosure()
	idle.expectClosure()
	close(release)
	busy.readResponse().expectResponse(200, `"rows_affected":1`)
	require.NoError(t, <-stopped)
}

func TestLongURLIsServedWithinItsBudget(t *testing.T) {
	node := newFakeNode()
	node.run = func(_ context.Context, request *query.Request, _ query.ResultWriter) error {
		return query.NewError(query.ClassInvalid, "%d bytes of SQL", len(request.Statements[0].SQL))
	}
	server := startServer(t, node, Options{})
	connection := dialAddress(t, server.address)
	for _, length := range []int{unbudgetedBytes - 20, unbudgetedBytes, maxHeaderBytes - 100} {
		text := strings.Repeat("x", length)
		connection.writeText(formatRequest("GET /db/query?q="+text, "") + formatRequest("POST /db/query?level="+text, `["AB"]`))
		connection.readResponse().expectResponse(400, fmt.Sprintf(`"%d bytes of SQL`, length))
		connection.readResponse().expectResponse(400, `"2 bytes of SQL`)
	}
	require.WaitUntil(t, testTimeout, "the budget is free", func() bool { return server.headerBudget.TryAcquire(maxLargeHeadersBytes) })
	server.sendRequest("GET /db/query?q="+strings.Repeat("x", unbudgetedBytes), "").expectResponse(429, "in flight")
	server.sendRequest("GET /db/query?q=A", "").expectResponse(400, "1 bytes of SQL")
}
