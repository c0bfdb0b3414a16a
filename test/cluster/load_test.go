package cluster_test

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/api"
	"quorate/internal/harness/faults"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestRollingRestartUnderLoadFailsNoRetriedRequest(t *testing.T) {
	f := startFixture(t)
	var acknowledgedCount atomic.Int64
	var isFinished atomic.Bool
	group, ctx := errgroup.WithContext(f.ctx)
	for range 4 {
		group.Go(func() error {
			for ; !isFinished.Load(); time.Sleep(5 * time.Millisecond) {
				if _, err := f.client.Execute(ctx, insertRow); err != nil {
					return err
				}
				expected := acknowledgedCount.Add(1)
				if result, err := f.client.Query(ctx, "SELECT max(id) FROM writes"); err != nil {
					return err
				} else if actual := result.Rows[0][0].(int64); actual < expected {
					return fmt.Errorf("read %d rows after %d acknowledged writes", actual, expected)
				}
			}
			return nil
		})
	}
	restartNode := func(node *localcluster.Node) error {
		if err := node.Terminate(ctx); err != nil {
			return err
		}
		expected := acknowledgedCount.Load() + 20
		if err := node.Start(); err != nil {
			return err
		}
		_, err := node.WaitForStatus(ctx, func(status api.Status) bool { return status.Ready && acknowledgedCount.Load() >= expected })
		return err
	}
	group.Go(func() error {
		defer isFinished.Store(true)
		for _, node := range f.Nodes() {
			if err := restartNode(node); err != nil {
				return err
			}
		}
		return nil
	})
	require.NoError(t, group.Wait())
	f.expectRowCount(acknowledgedCount.Load())
}

func TestSeededFaultsBreakNoPromise(t *testing.T) {
	counts, err := faults.Run(t.Context(), faults.Options{
		BinaryPath: clustertest.BuildBinary(t), Seed: 1, ClusterCount: 1, NodeCount: 5, ClientCount: 10, CallsPerSecond: 300,
		ReplacementCount: 10, RecoveryTimeout: clustertest.Timeout, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	t.Log(counts)
	require.NoError(t, err)
}
