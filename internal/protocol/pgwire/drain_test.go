package pgwire

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/drain"
)

func TestDrainingIsReportedAfterEveryRequest(t *testing.T) {
	server, url := startServer(t, newTestNode(t), Options{})
	frontend := connectFrontend(t, url)
	sendLine(frontend, "Query BEGIN")
	exchangeMessages(t, frontend, "Ready")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_ = server.Drain(ctx, drain.Plan{CloseListener: func() {}, EvictionTime: time.Now().Add(testTimeout)})
	}()
	require.WaitUntil(t, testTimeout, "the drain starts", server.drain.IsDraining)
	for range 2 {
		const expected = "SET | quorate.draining=on | Ready T"
		sendLine(frontend, "Query SET lock_timeout = 0")
		if actual := exchangeMessages(t, frontend, expected); actual != expected {
			t.Errorf("responses %q, expected %q", actual, expected)
		}
	}
}
