package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/internal/harness/require"
	"quorate/internal/harness/workload/generator"
)

func TestInteractiveTransactionsSurviveLeaderReplacement(t *testing.T) {
	options := newTestOptions(t, ProtocolPostgres)
	options.Routing, options.ShipmentCount = RoutingSpreadReads, 10
	options.Cases = []Case{
		{Protocol: ProtocolPostgres, Mix: "interactive-mixed", Rate: 200, ConnectionCount: 8},
		{Protocol: ProtocolPostgres, Mix: "read-modify-write", ConnectionCount: 8},
	}
	result, err := runBenchmark(t.Context(), options, func(ctx context.Context, s *session) error {
		return errors.Join(s.load.WaitForWrite(ctx), newChurn(s).replaceTarget(ctx, fault{}, true), s.load.WaitForWrite(ctx))
	})
	require.NoError(t, errors.Join(err, result.Check()))
	for _, m := range result.Measurements {
		if m.FailureCount != 0 || m.AcknowledgedWriteCount == 0 || m.Resources.TermCount == 0 {
			t.Errorf("%s: %d failures, %d writes and %d elections", m.Case, m.FailureCount, m.AcknowledgedWriteCount, m.Resources.TermCount)
		}
	}
}

func TestMaintenanceOnKeptDataMeasuresEachOperation(t *testing.T) {
	options := newTestOptions(t, ProtocolHTTP)
	options.KeepsData, options.Cluster.Directory, options.Duration = true, t.TempDir(), time.Second
	require.NoError(t, Load(t.Context(), options))
	var progress strings.Builder
	options.Progress, options.Seed = &progress, options.Seed+1
	result, err := MeasureMaintenance(t.Context(), options, ListMaintenanceOperations())
	require.NoError(t, errors.Join(err, result.Check()))
	if !strings.Contains(progress.String(), "of an earlier run") {
		t.Errorf("the second run did not reuse the data:\n%s", &progress)
	}
	phases := result.Measurements[0].Phases
	for _, name := range append(ListMaintenanceOperations(), "baseline") {
		if !slices.ContainsFunc(phases, func(phase Phase) bool { return phase.Name == name }) {
			t.Errorf("phases %+v lack %s", phases, name)
		}
	}
}

func TestNodeAndGeneratorRunOnSeparateProcessors(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("the test needs 2 processors")
	}
	options := newTestOptions(t, ProtocolHTTP).SystemOptions
	options.Cluster.NodeCount, options.CoresPerNode = 1, 1
	require.NoError(t, useSystem(t.Context(), options, func(s *system) error {
		_, node, nodeError := readProcess(s.cluster.Nodes()[0].ProcessID())
		_, own, ownError := readProcess(os.Getpid())
		if len(node.CpusAllowedList) != 1 || slices.Contains(own.CpusAllowedList, node.CpusAllowedList[0]) {
			t.Errorf("the node has processors %v and the generator %v", node.CpusAllowedList, own.CpusAllowedList)
		}
		return errors.Join(nodeError, ownError)
	}))
	if _, _, err := divideProcessors([]uint64{0, 1, 2, 3}, 2, 2); err == nil {
		t.Error("a division that leaves the generator no processor was accepted")
	}
}

func TestTPCBRunsOnBothSystems(t *testing.T) {
	result, err := MeasureTPCB(t.Context(), newPostgresTestOptions(t), TPCBOptions{Scale: 1, ConnectionCounts: []int{2}})
	require.NoError(t, errors.Join(err, result.Check()))
	if len(result.Runs) != 3 || slices.ContainsFunc(result.Runs, func(run TPCBRun) bool { return run.Throughput == 0 }) {
		t.Errorf("runs = %+v, expected 3 with a throughput", result.Runs)
	}
}

func TestProbeTimeoutFollowsRoundTripsWithinItsBounds(t *testing.T) {
	var timer probeTimer
	for _, roundTrip := range []time.Duration{80 * time.Millisecond, 3 * time.Second, time.Millisecond} {
		for range 200 {
			timer.addRoundTrip(roundTrip)
		}
		expected := min(max(3*roundTrip, generator.MinimumSilenceTimeout), maximumSilenceTimeout)
		if actual := timer.getTimeout().Round(time.Millisecond); actual != expected {
			t.Errorf("timeout after round trips of %s = %s, expected %s", roundTrip, actual, expected)
		}
	}
}

func TestPhaseIncludesTheSecondInWhichItsBacklogEnds(t *testing.T) {
	phase := Phase{Intervals: []Interval{{1.5, 2.1}, {5, 5.9}}}
	seconds := slices.DeleteFunc([]int{0, 1, 2, 3, 4, 5, 6, 7}, func(second int) bool { return !phase.containsSecond(second) })
	if actual, expected := fmt.Sprint(seconds), "[1 2 5 6]"; actual != expected {
		t.Errorf("seconds = %s, expected %s", actual, expected)
	}
}

func TestKeptDataServesRunsWithAndWithoutTLS(t *testing.T) {
	options := newTestOptions(t, ProtocolPostgres)
	options.KeepsData, options.Cluster.Directory, options.Cluster.NodeCount = true, t.TempDir(), 1
	for _, options.Cluster.Secure = range []bool{false, true, true, false} {
		result, err := runBenchmark(t.Context(), options, func(ctx context.Context, s *session) error { return s.load.WaitForWrite(ctx) })
		require.NoError(t, errors.Join(err, result.Check()))
	}
}
