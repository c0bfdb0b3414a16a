package pgwire

import (
	"fmt"
	"strings"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/platform/memory"
)

// limitMemory leaves availableBytes of memory.Requests until the end of the test.
func limitMemory(t *testing.T, availableBytes int64) {
	takenBytes := memory.Requests.LimitBytes() - memory.Requests.UsedBytes() - availableBytes
	memory.Requests.Acquire(takenBytes)
	t.Cleanup(func() { memory.Requests.Release(takenBytes) })
}

func TestTranslationReservesMemoryForOneStatementAtATime(t *testing.T) {
	_, url := startServer(t, newTestNode(t), Options{})
	client := connectClient(t, url)
	executeSQL(t, client, "CREATE TABLE t (a BIGINT)")
	limitMemory(t, 32<<20)
	for _, sql := range []string{
		"SELECT CASE " + strings.Repeat("WHEN a THEN a ", 20000) + "END FROM t",
		"SELECT " + strings.Repeat("least(a, ", 22) + "a" + strings.Repeat(")", 22) + " FROM t",
	} {
		requireCode(t, getStatementError(t, client, sql), "53000")
	}
	executeSQL(t, client, strings.Repeat("INSERT INTO t VALUES "+strings.Repeat("(1), ", 1000)+"(1);", 80))
}

func TestStatementsAndPortalsHoldMemoryUntilTheConnectionEnds(t *testing.T) {
	server, url := startServer(t, newTestNode(t), Options{})
	limitMemory(t, 32<<20)
	text := strings.Repeat("x", 256<<10)
	for _, format := range []string{"Parse s%[1]d SELECT %[1]d, '%[2]s'", "Bind p%d s %s", "Parse s%[1]d SELECT %[1]d, '%[2]s'"} {
		client := connectClient(t, url)
		frontend := client.PgConn().Frontend()
		sendLine(frontend, "Query BEGIN")
		sendLine(frontend, "Parse s SELECT $1")
		sendLine(frontend, "Sync")
		response, count := exchangeMessages(t, frontend, "Ready | Ready"), 0
		for ; !strings.Contains(response, "ERROR"); count++ {
			sendLine(frontend, fmt.Sprintf(format, count, text))
			sendLine(frontend, "Sync")
			response = exchangeMessages(t, frontend, "Ready")
		}
		if !strings.Contains(response, "ERROR 53") || count < 16 || count > 256 {
			t.Fatalf("%s: %s after %d messages, expected a refusal after 16 to 256", format, response, count)
		}
		require.NoError(t, client.Close(t.Context()))
		require.WaitUntil(t, testTimeout, "the connection has ended", func() bool { return len(server.listConnections()) == 0 })
	}
}
