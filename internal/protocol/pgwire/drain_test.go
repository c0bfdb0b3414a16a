package pgwire

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/drain"
)

// connectToDrainingServer returns a client with an open transaction.
func connectToDrainingServer(t *testing.T) *pgproto3.Frontend {
	server, url := startServer(t, newTestNode(t), Options{})
	frontend := connectFrontend(t, url)
	sendLine(frontend, "Query BEGIN")
	exchangeMessages(t, frontend, "Ready")
	go func() {
		_ = server.Drain(t.Context(), drain.Plan{CloseListener: func() {}, EvictionTime: time.Now().Add(testTimeout)})
	}()
	require.WaitUntil(t, testTimeout, "the drain starts", server.drain.IsDraining)
	return frontend
}

func TestDrainFailsOnlyAnEmptyStatementThatStartsItsRequest(t *testing.T) {
	frontend := connectToDrainingServer(t)
	for _, line := range []string{"Run COMMIT", "Run /* comment */", "Sync", "Query ;"} {
		sendLine(frontend, line)
	}
	const expected = "Parsed | Bound | COMMIT | Parsed | Bound | EmptyQueryResponse | quorate.draining=on | Ready I"
	for _, expected := range []string{expected, "FATAL 57P01"} {
		if actual := exchangeMessages(t, frontend, expected); actual != expected {
			t.Fatalf("responses %q, expected %q", actual, expected)
		}
	}
}

func TestDrainingIsReportedAfterEveryRequest(t *testing.T) {
	frontend := connectToDrainingServer(t)
	for range 2 {
		const expected = "SET | quorate.draining=on | Ready T"
		sendLine(frontend, "Query SET lock_timeout = 0")
		if actual := exchangeMessages(t, frontend, expected); actual != expected {
			t.Errorf("responses %q, expected %q", actual, expected)
		}
	}
}

func TestDrainSparesAConnectionThatTheApplicationHolds(t *testing.T) {
	frontend := connectToDrainingServer(t)
	sendLine(frontend, "Query COMMIT")
	exchangeMessages(t, frontend, "Ready")
	time.Sleep(drain.IdleTimeout + 2*time.Second)
	sendLine(frontend, "Query BEGIN")
	var violation error
	if actual := exchangeMessages(t, frontend, "BEGIN"); actual != "BEGIN" {
		violation = errors.New(actual)
	}
	require.KnownBug(t, "core-19", violation)
}
