package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
)

// receiveError returns the first error before ReadyForQuery, or "".
func receiveError(t *testing.T, frontend *pgproto3.Frontend) string {
	for {
		message, err := frontend.Receive()
		require.NoError(t, err)
		switch message.(type) {
		case *pgproto3.ErrorResponse:
			return formatResponse(message)
		case *pgproto3.ReadyForQuery:
			return ""
		}
	}
}

func TestInputBeyondLimitsIsRefused(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	repeatLine := func(count int, format string) (lines []string) {
		for index := range count {
			lines = append(lines, fmt.Sprintf(format, index))
		}
		return lines
	}
	for name, test := range map[string]struct {
		input    []byte
		expected string
	}{
		"message size":   {[]byte("Q\x7f\x00\x00\x00"), "FATAL 54000"},
		"message length": {[]byte("Q\x00\x00\x00\x03"), "FATAL 08P01"},
		"message type":   {[]byte("?\x00\x00\x00\x04"), "FATAL 08P01"},
		"statements":     {encodeLines(repeatLine(maxStatementCount+1, "Parse s%d BEGIN")...), "ERROR 54000"},
		"portals":        {encodeLines(append([]string{"Parse - BEGIN"}, repeatLine(maxPortalCount+1, "Bind p%d -")...)...), "ERROR 54000"},
		"settings":       {encodeLines(repeatLine(200, "Run SET app.name%d = 1")...), "ERROR 54000"},
		"savepoint name": {encodeLines("Query BEGIN; SAVEPOINT " + strings.Repeat("s", 257)), "ERROR 54000"},
		"key length":     {encodeLines("Query SET quorate.idempotency_key = " + strings.Repeat("k", 257)), "ERROR 22023"},
		"parameter":      {encodeLines("Parse - SELECT $65536"), "ERROR 42P02"},
		"queue": {append(encodeLines("Parse - SELECT '"+strings.Repeat("x", 1<<20)+"'"),
			strings.Repeat(string(encodeLines("Bind - -", "Execute -")), 200)...), "ERROR 54000"},
		"buffered rows": {encodeLines("Parse - "+endlessRows+"SELECT zeroblob(1 << 20) FROM c", "Bind p -", "Execute p 1",
			"Run SELECT 1", "Execute p"), "ERROR 54000"},
	} {
		t.Run(name, func(t *testing.T) {
			client := connectClient(t, url).PgConn()
			go func() { _, _ = client.Conn().Write(append(test.input, encodeLines("Sync")...)) }()
			if actual := receiveError(t, client.Frontend()); actual != test.expected {
				t.Fatalf("received %q, expected %s", actual, test.expected)
			}
		})
	}
}

func TestConnectionLimitIsEnforcedAndReleased(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{MaxConnections: 1})
	client := connectClient(t, url)
	requireCode(t, getConnectError(t, url), "53300")
	require.NoError(t, client.Close(t.Context()))
	require.WaitUntil(t, testTimeout, "a connection is accepted", func() bool { return getConnectError(t, url) == nil })
}

// A server that collected the result of an endless query would never send these rows.
func TestEndlessResultStreams(t *testing.T) {
	const rowCount = 50000
	_, url := startServer(t, newTestNode(t), Options{})
	for name, lines := range map[string][]string{
		"simple query": {"Query " + endlessRows + "SELECT n FROM c"},
		"transaction":  {"Query BEGIN; " + endlessRows + "SELECT n FROM c"},
		"portal":       {"Parse - " + endlessRows + "SELECT n FROM c", "Bind - -", "Execute - 1", "Execute - 49999", "Flush"},
	} {
		t.Run(name, func(t *testing.T) {
			frontend := connectFrontend(t, url)
			for _, line := range lines {
				sendLine(frontend, line)
			}
			require.NoError(t, frontend.Flush())
			for expected := 1; expected <= rowCount; {
				message, err := frontend.Receive()
				require.NoError(t, err)
				if actual := formatResponse(message); actual == fmt.Sprint("Row ", expected) {
					expected++
				} else if expected > 1 && actual != "PortalSuspended" {
					t.Fatalf("received %s, expected row %d", actual, expected)
				}
			}
		})
	}
}
