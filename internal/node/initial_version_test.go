package node

import (
	"context"
	"testing"

	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/require"
	"quorate/internal/storage/changeset"
)

func TestNewClusterHasTheLatestVersionWithoutMemberReports(t *testing.T) {
	n := newTestNode(t, "n1")
	n.startWith(func(n *Node, ctx context.Context) error {
		var group errgroup.Group
		group.Go(func() error { return n.replicator.Run(ctx) })
		group.Go(func() error { return n.machine.Run(ctx) })
		return group.Wait()
	})
	require.WaitUntil(t, testTimeout, "the node executes writes", func() bool { return n.replicator.State().CanExecute })
	if actual := n.GetStatus().ClusterVersion; actual != changeset.LatestFormat {
		t.Fatalf("cluster version = %d, expected %d", actual, changeset.LatestFormat)
	}
}
