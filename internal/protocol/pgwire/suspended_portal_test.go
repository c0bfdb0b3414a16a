package pgwire

import (
	"testing"
	"time"

	"quorate/internal/sql/sqltest"
	"quorate/internal/storage/pagestore"
	"quorate/internal/storage/pagestoretest"
)

// fetchAfterIdleTimeout suspends a portal whose statement has ended, and checks the responses to a later fetch and COMMIT.
func fetchAfterIdleTimeout(t *testing.T, keepAliveInterval time.Duration, expected string) {
	const idleTimeout = 2 * time.Second
	store := pagestoretest.OpenStore(t, pagestore.Options{CacheBytes: 32 << 20})
	var options sqltest.Options
	options.Transactions.IdleTimeout = idleTimeout
	node := &testNode{leader: sqltest.OpenLeader(t, store, options)}
	_, url := startServer(t, node, Options{keepAliveInterval: keepAliveInterval})
	executeUntranslated(t, node, "CREATE TABLE t (id INTEGER); INSERT INTO t VALUES (1), (2), (3)")
	frontend := connectFrontend(t, url)
	for _, line := range []string{"Query BEGIN", "Parse - UPDATE t SET id = id RETURNING id", "Bind p -", "Execute p 1", "Sync"} {
		sendLine(frontend, line)
	}
	expectResponses := func(expected string) {
		if actual := exchangeMessages(t, frontend, expected); actual != expected {
			t.Fatalf("responses %q, expected %q", actual, expected)
		}
	}
	expectResponses("BEGIN | Ready T | Parsed | Bound | Row 1 | PortalSuspended | Ready T")
	time.Sleep(idleTimeout * 2)
	for _, line := range []string{"Execute p 1", "Sync", "Query COMMIT"} {
		sendLine(frontend, line)
	}
	expectResponses(expected)
}

func TestSuspendedPortalKeepsItsTransactionAlive(t *testing.T) {
	t.Parallel()
	fetchAfterIdleTimeout(t, 50*time.Millisecond, "Row 2 | PortalSuspended | Ready T | COMMIT | Ready I")
}

func TestSuspendedPortalFailsOnceItsTransactionHasEnded(t *testing.T) {
	t.Parallel()
	fetchAfterIdleTimeout(t, 3*time.Second, "ERROR 40001 | Ready E | ROLLBACK | Ready I")
}
