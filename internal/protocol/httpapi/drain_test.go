package httpapi

import (
	"context"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/protocol/drain"
)

func TestDrainOutlastsTheLeaseOfASuccessfulReadinessCheck(t *testing.T) {
	server, startTime := startServer(t, newFakeNode(), Options{}), time.Now()
	server.sendRequest("GET /readyz?lease=soon", "").expectResponse(400, "a duration")
	server.sendRequest("GET /readyz?lease=300ms", "").expectResponse(200, "ready")
	server.sendRequest("GET /readyz", "").expectResponse(200, "ready")
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	plan := drain.Plan{CloseListener: func() {}}
	require.NoError(t, server.Drain(ctx, plan))
	if elapsed := time.Since(startTime); elapsed < 300*time.Millisecond {
		t.Errorf("the drain ended after %s, expected at least the lease of 300ms", elapsed)
	}
	server.sendRequest("GET /readyz?lease=1h", "").expectResponse(503, "shutting down")
	require.NoError(t, server.Drain(ctx, plan))
}
