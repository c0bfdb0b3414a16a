//go:build mutation

package faults

import (
	"errors"
	"log/slog"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/faults/history"
	"quorate/internal/platform/mutation"
)

func TestHistoryCheckCatchesMutations(t *testing.T) {
	const maxTrialCount = 8
	binaryPath := filepath.Join(t.TempDir(), "quorate")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-tags", "mutation", "-o", binaryPath, "quorate/cmd/quorate").CombinedOutput(); err != nil {
		t.Fatalf("build the server: %v\n%s", err, output)
	}
	for enabled, expectedText := range map[mutation.Mutation]string{
		mutation.SkipRowLocks:            "read-committed: ",
		mutation.SkipStatementValidation: "stale read",
		mutation.SkipReadValidation:      "workload postgres-serializable: ",
		mutation.ShareAdvisoryLocks:      "workload advisory-locks: ",
	} {
		t.Run(string(enabled), func(t *testing.T) {
			t.Setenv("ENABLED_MUTATION", string(enabled))
			// Whether two transactions overlap is a matter of chance, and another workload's violation ends a trial. The
			// first trial usually suffices.
			for seed := uint64(1); seed <= maxTrialCount; seed++ {
				_, err := Run(t.Context(), Options{
					BinaryPath: binaryPath, OutputDirectory: t.TempDir(), Seed: seed, ClusterCount: 1, NodeCount: 3, ClientCount: 2, CallsPerSecond: 200,
					Duration: time.Duration(seed) * 3 * time.Second, Faults: []string{"transfer"}, RecoveryTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
				})
				if t.Log(err); errors.Is(err, history.ErrViolation) && strings.Contains(err.Error(), expectedText) {
					return
				}
			}
			t.Fatalf("none of %d trials found a violation with %q", maxTrialCount, expectedText)
		})
	}
}
