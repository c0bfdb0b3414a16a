package cluster_test

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/faults"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestWritesContinueDuringPartialFaults(t *testing.T) {
	for _, fault := range []string{"hung-disk", "blocked-appends"} {
		t.Run(fault, func(t *testing.T) {
			counts, err := faults.Run(t.Context(), faults.Options{
				BinaryPath: clustertest.BuildBinary(t), Seed: 1, ClusterCount: 1, NodeCount: 3, ClientCount: 6, CallsPerSecond: 100,
				RoundCount: 1, Faults: []string{fault}, RecoveryTimeout: clustertest.Timeout,
				Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
			})
			require.NoError(t, err)
			if counts["checks/progress-with-faulty-leader"] != 1 {
				t.Fatalf("counts = %v, expected one progress check with a faulty leader", counts)
			}
		})
	}
}

// The log does not use sync_file_range on its commit path, so only the database of the leader hangs.
func TestLeaderResignsWhenDatabaseWritesHang(t *testing.T) {
	const rowCount = 24
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--cache-mib", "8", "--election-timeout", "1s"}})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE writes (value BLOB)")
	require.NoError(t, err)
	leader, _, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	tracer, err := leader.DelaySystemCalls("sync_file_range", clustertest.Timeout)
	require.NoError(t, err)
	defer func() { _ = tracer.Stop(f.ctx, syscall.SIGKILL) }() // The error reports the signal.
	for range rowCount {
		_, err := f.client.Execute(f.ctx, "INSERT INTO writes VALUES (randomblob(1 << 20))")
		require.NoError(t, err)
	}
	_, err = leader.WaitForStatus(f.ctx, func(status api.Status) bool {
		return !status.Ready && status.Leader != leader.ID && strings.Contains(status.Reason, "Check its disk")
	})
	require.NoError(t, err)
	f.expectRowCount(rowCount)
}

// The disk makes progress in each stall timeout, so only the comparison with the other voters reveals the fault.
func TestLeaderWithSlowDiskTransfersLeadership(t *testing.T) {
	const maxRowCount = 100
	f := startEmptyFixture(t, localcluster.Options{NodeCount: 3, ServeArguments: []string{"--cache-mib", "16", "--election-timeout", "2s"}})
	_, err := f.client.Execute(f.ctx, "CREATE TABLE writes (value BLOB)")
	require.NoError(t, err)
	leader, followers, err := f.FindVoters(f.ctx)
	require.NoError(t, err)
	tracer, err := leader.DelaySystemCalls("fsync,fdatasync,sync_file_range", 100*time.Millisecond)
	require.NoError(t, err)
	defer func() { _ = tracer.Stop(f.ctx, syscall.SIGKILL) }() // The error reports the signal.
	var rowCount int64
	for ; f.getStatus(followers[0]).Leader == leader.ID; rowCount++ {
		if rowCount == maxRowCount {
			t.Fatalf("node %s still leads after %d rows", leader.ID, rowCount)
		}
		_, err := f.client.Execute(f.ctx, "INSERT INTO writes VALUES (randomblob(1 << 19))")
		require.NoError(t, err)
	}
	f.waitForLogText(leader, "the disk is slower")
	f.expectRowCount(rowCount)
}
