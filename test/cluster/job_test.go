package cluster_test

import (
	"log/slog"
	"testing"

	"quorate/internal/harness/faults"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestJobsSurviveTheLossOfTheLeaderInEachPhase(t *testing.T) {
	counts, err := faults.Run(t.Context(), faults.Options{
		BinaryPath: clustertest.BuildBinary(t), Seed: 2, ClusterCount: 1, NodeCount: 3, ClientCount: 2, CallsPerSecond: 50,
		RoundCount: faults.CountJobInterruptions(), Faults: []string{"interrupt-job"}, RecoveryTimeout: clustertest.Timeout,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	t.Log(counts)
	// Polling can miss a short phase. The tests in sqltest stop a job at each one.
	if actual, minimum := counts["checks/interrupted-jobs"], faults.CountJobInterruptions()/2; actual < minimum {
		t.Fatalf("%d jobs were interrupted in the chosen phase, expected at least %d", actual, minimum)
	}
}
