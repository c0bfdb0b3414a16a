package httpapi

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"quorate/internal/harness/require"
)

func TestReadAllocatesNothing(t *testing.T) {
	connection, buffer := dialAddress(t, startShipmentServer(t)), make([]byte, 4096)
	if count := require.CountAllocations(func() { require.NoError(t, readShipment(connection, buffer)) }); count != 0 {
		t.Fatalf("%v allocations per request, expected 0", count)
	}
}

func TestConnectionIsReusedOnlyAfterAFullyReadRequest(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{})
	const chunked, chunkedBody = "Transfer-Encoding: chunked", "5\r\n[\"A\"]\r\n0\r\n\r\n"
	padBody := func(length int) string { return `["A"]` + strings.Repeat(" ", length-5) }
	for name, test := range map[string]struct {
		request        string
		expectedStatus int
		isReused       bool
	}{
		"buffered body":        {formatRequest("POST /db/query", padBody(unbudgetedBytes)), 200, true},
		"streamed body":        {formatRequest("POST /db/query", padBody(unbudgetedBytes+1)), 200, true},
		"chunked body":         {formatRequest("POST /db/query", chunkedBody, chunked), 200, true},
		"unread buffered body": {formatRequest("POST /absent", padBody(unbudgetedBytes)), 404, true},
		"unread streamed body": {formatRequest("GET /livez", padBody(unbudgetedBytes+1)), 200, false},
		"unread chunked body":  {formatRequest("GET /livez", chunkedBody, chunked), 200, false},
		"invalid chunk":        {formatRequest("POST /db/query", "x\r\n", chunked), 400, false},
		"invalid length":       {formatRequest("POST /db/query", "", "Content-Length: x"), 400, false},
		"invalid host":         {formatRequest("GET /livez", "", "Host: [a"), 400, false},
		"missing host":         {"GET /livez HTTP/1.1\r\n\r\n", 400, false},
		"LF line ends":         {"GET /livez HTTP/1.1\nHost: localhost\n\n", 400, false},
		"LF after last header": {"GET /livez HTTP/1.1\r\nHost: localhost\r\n\n", 400, false},
		"leading empty lines":  {"\r\n\r\n" + formatRequest("GET /livez", "", "Cookie: "+padBody(idleBufferBytes)), 200, true},
		"empty lines in body":  {formatRequest("POST /db/query", `["A"]`+strings.Repeat("\n", 2*idleBufferBytes)), 200, true},
		"absolute target":      {formatRequest("GET http://localhost/livez", ""), 200, true},
		"close header":         {formatRequest("GET /livez", "", "Connection: close"), 200, false},
		"HTTP 1.0":             {"GET /livez HTTP/1.0\r\n\r\n", 200, false},
		"HTTP 1.0 keep-alive":  {"GET /livez HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", 200, true},
	} {
		t.Run(name, func(t *testing.T) {
			connection := dialAddress(t, server.address).writeText(test.request)
			response := connection.readResponse()
			if response.expectResponse(test.expectedStatus, ""); response.Close == test.isReused {
				t.Fatalf("response.Close is %t, expected %t", response.Close, !test.isReused)
			}
			if test.isReused {
				connection.writeText(formatRequest("GET /livez", "")).readResponse().expectResponse(200, "live")
			} else {
				connection.expectClosure()
			}
		})
	}
}

func TestExpectHeaderGetsContinueBeforeTheBody(t *testing.T) {
	connection := startServer(t, newFakeNode(), Options{}).startRequest("POST /db/execute", "", "Content-Length: 5", "Expect: 100-continue")
	connection.readResponse().expectResponse(100, "")
	connection.writeText(`["A"]`).readResponse().expectResponse(200, "results")
}

func TestLargeBodyGetsContinueOnlyIfTheRequestIsAccepted(t *testing.T) {
	server := startServer(t, newFakeNode(), Options{})
	sendHeader := func(line string, length int) *testConnection {
		return server.startRequest(line, "", "Content-Length: "+strconv.Itoa(length), "Expect: 100-continue")
	}
	body := `["A"]` + strings.Repeat(" ", unbudgetedBytes)
	sendHeader("POST /db/execute", maxBodyBytes+1).readResponse().expectResponse(413, "exceeds")
	sendHeader("POST /cluster/members", len(body)).readResponse().expectResponse(413, "exceeds")
	sendHeader("POST /absent", len(body)).readResponse().expectResponse(404, "no endpoint")
	connection := sendHeader("POST /db/execute", len(body))
	connection.readResponse().expectResponse(100, "")
	connection.writeText(body).readResponse().expectResponse(200, "results")
}

func TestLargeResultIsNotChunkedForHTTP10(t *testing.T) {
	node := newFakeNode()
	node.run = replayResults(newLargeResult(10_000))
	server := startServer(t, node, Options{})
	expected := server.sendRequest("GET /db/query?q=A", "")
	const request = "GET /db/query?q=A HTTP/1.0\r\nHost: localhost\r\nConnection: keep-alive\r\n\r\n"
	actual := dialAddress(t, server.address).writeText(request).readResponse()
	if len(expected.TransferEncoding) == 0 || len(actual.TransferEncoding) != 0 || actual.body != expected.body {
		t.Fatalf("HTTP/1.0 has encoding %v and %d bytes, HTTP/1.1 has %v and %d; expected equal bodies and chunks only in HTTP/1.1",
			actual.TransferEncoding, len(actual.body), expected.TransferEncoding, len(expected.body))
	}
}

func TestHeadResponseHasNoBody(t *testing.T) {
	node, _ := newEndlessNode()
	connection := dialAddress(t, startServer(t, node, Options{}).address)
	for _, line := range []string{"HEAD /livez", "HEAD /db/query?q=A"} {
		response, err := http.ReadResponse(connection.writeText(formatRequest(line, "")).reader, &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		connection.writeText(formatRequest("GET /livez", "")).readResponse().expectResponse(200, "live")
	}
}
