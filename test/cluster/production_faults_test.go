package cluster_test

import (
	"log/slog"
	"testing"

	"quorate/internal/harness/faults"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
)

func TestFaultsInTheProductionConfigurationBreakNoPromise(t *testing.T) {
	counts, err := faults.Run(t.Context(), faults.Options{
		BinaryPath: clustertest.BuildBinary(t), IsProduction: true, Seed: 1, ClusterCount: 1, NodeCount: 3, ClientCount: 10, CallsPerSecond: 300,
		RoundCount: 2, Faults: []string{"wipe", "power-failure"}, RecoveryTimeout: clustertest.Timeout,
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	t.Log(counts)
	require.NoError(t, err)
	for _, name := range []string{"faults/power-failure", faults.ReplacementCounter, "checks/peak-memory", "checks/archive-restores"} {
		if counts[name] == 0 {
			t.Errorf("count %s is 0, expected at least 1", name)
		}
	}
}
