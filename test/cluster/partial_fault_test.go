package cluster_test

import (
	"log/slog"
	"testing"

	"quorate/internal/harness/faults"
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
