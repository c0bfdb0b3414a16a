package node

import (
	"context"
	"errors"
	"os"
	"testing"

	"quorate/internal/harness/require"
	"quorate/internal/node/router"
	"quorate/internal/query"
)

// expectImmediateRefusal uses a context that has ended, which a held request would report.
func (n *testNode) expectImmediateRefusal() {
	n.t.Helper()
	ctx, cancel := context.WithCancel(n.t.Context())
	cancel()
	if err := n.Query(ctx, newRequest("SELECT 1"), &query.Collector{}); !errors.Is(err, router.ErrNotMember) {
		n.t.Errorf("error = %v, expected %v", err, router.ErrNotMember)
	}
}

func TestWipedNodeHoldsNoRequest(t *testing.T) {
	cluster := startCluster(t)
	for _, n := range cluster {
		n.stop()
	}
	wiped := cluster[0]
	require.NoError(t, os.RemoveAll(wiped.settings.DataDirectory))
	wiped.start()
	wiped.expectImmediateRefusal()

	wiped.stop()
	cluster[1].start()
	cluster[2].start()
	defer wiped.restartWithStalledApplier()()
	wiped.expectImmediateRefusal()
}
