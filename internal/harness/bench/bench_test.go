package bench

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quorate/api"
	"quorate/internal/harness/bench/wide"
	"quorate/internal/harness/localcluster"
	"quorate/internal/harness/localcluster/clustertest"
	"quorate/internal/harness/require"
	"quorate/internal/harness/workload"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func newTestOptions(t *testing.T, protocol string) Options {
	return Options{
		SystemOptions: SystemOptions{
			Cluster:         localcluster.Options{BinaryPath: clustertest.BuildBinary(t), NodeCount: 3},
			RecoveryTimeout: clustertest.Timeout, OutputDirectory: t.TempDir(), Progress: t.Output(),
		},
		ShipmentCount: 2000, Seed: 1, RequestTimeout: clustertest.Timeout,
		Cases: []Case{{Protocol: protocol, Mix: "mixed", Rate: 300, ConnectionCount: 8}},
	}
}

func TestChurnInjectsEachFaultAndLosesNothing(t *testing.T) {
	options := newTestOptions(t, ProtocolPostgres)
	options.Cluster.Secure, options.Schema = true, workload.SchemaApplication
	options.Routing, options.StopMethods = RoutingSpread, ListStopMethods()
	result, err := runBenchmark(t.Context(), options, func(ctx context.Context, s *session) (err error) {
		c := newChurn(s)
		for index := 0; index < len(churnFaults) && err == nil; index++ {
			err = c.replaceTarget(ctx, churnFaults[index], index == firstLeaderTarget)
		}
		return err
	})
	require.NoError(t, errors.Join(err, result.Check()))
	measurement := result.Measurements[0]
	restoresImage := func(replacement Replacement) bool { return strings.HasPrefix(replacement.Fault, "old image") }
	if !slices.ContainsFunc(measurement.Replacements, restoresImage) || measurement.Resources.TermCount == 0 ||
		measurement.FailureCount != 0 || result.Audit.AcknowledgedWriteCount == 0 {
		t.Errorf("replacements = %+v with %d failures and audit %+v", measurement.Replacements, measurement.FailureCount, result.Audit)
	}
	var text strings.Builder
	result.WriteText(&text)
	_, summary, _ := strings.Cut(text.String(), "Summary")
	for _, label := range []string{"terminate follower", "kill leader", "silence follower"} {
		if !strings.Contains(summary, label) || len(summary) > 2000 {
			t.Errorf("the summary lacks %q or exceeds 2,000 bytes:%s", label, summary)
		}
	}
	var image struct {
		Lines []string `xml:"polyline"`
	}
	content, err := os.ReadFile(filepath.Join(options.OutputDirectory, measurement.Case.String()+".svg"))
	if err = errors.Join(err, xml.Unmarshal(content, &image)); err != nil || len(image.Lines) != 4 {
		t.Errorf("the plot has %d lines, expected 4; error: %v", len(image.Lines), err)
	}
}

func TestRunSurvivesAnOutageAndReportsDeletedWrites(t *testing.T) {
	options := newTestOptions(t, ProtocolHTTP)
	cluster := clustertest.Start(t, options.Cluster)
	options.Client, options.RequestTimeout, options.Cases[0].Mix = cluster.GetClientOptions(), time.Second, "writes"
	result, err := runBenchmark(clustertest.NewContext(t), options, func(ctx context.Context, s *session) error {
		err := s.load.WaitForWrite(ctx)
		cluster.KillNodes()
		return errors.Join(err, s.waitFor(ctx, 2*options.RequestTimeout), cluster.StartNodes(), s.load.WaitForWrite(ctx),
			s.database.Execute(ctx, "DELETE FROM invoices; DELETE FROM shipment_events WHERE id > 4000"), cluster.WaitForFullStrength(ctx))
	})
	require.NoError(t, err)
	if failure := result.Check(); len(result.Errors) > 0 || result.Measurements[0].FailureCount == 0 ||
		!strings.Contains(fmt.Sprint(failure), "lost write") {
		t.Errorf("check = %v; expected failed requests and lost writes only", failure)
	}
	if m := result.Measurements[0]; len(m.Phases) != 2 || len(m.Resources.Nodes) == 0 {
		t.Errorf("phases = %+v and nodes = %+v; expected the outage and the nodes' metrics", m.Phases, m.Resources.Nodes)
	}
}

func TestFailoverRunsEveryScenario(t *testing.T) {
	options := newTestOptions(t, ProtocolHTTP)
	options.Cluster.NodeCount = 5
	result, err := MeasureFailover(t.Context(), options, ListScenarios(), 1)
	require.NoError(t, errors.Join(err, result.Check()))
	if m := result.Measurements[0]; len(m.Trials) != len(scenarios) || m.FailureCount != 0 || m.Resources.TermCount < 5 {
		t.Errorf("trials = %+v with %d failures and %d new terms", m.Trials, m.FailureCount, m.Resources.TermCount)
	}
}

func TestDemoPasses(t *testing.T) {
	require.NoError(t, RunDemo(t.Context(), newTestOptions(t, ProtocolHTTP)))
}

func TestWideCasesPassOnEveryEndpoint(t *testing.T) {
	var result WideResult
	cases := slices.Clone(wide.Cases)
	for index := range cases {
		cases[index].ConnectionCount = min(cases[index].ConnectionCount, 6)
	}
	err := useSystem(t.Context(), newTestOptions(t, ProtocolHTTP).SystemOptions, func(s *system) error {
		return s.measureWideCases(t.Context(), &wide.Suite{
			TicketCount: wide.MinimumTicketCount, Duration: 20 * time.Millisecond,
		}, cases, &result)
	})
	require.NoError(t, errors.Join(err, result.Check()))
	// Two cases need interactive transactions, which two of the four endpoints lack.
	if expected := 4*len(cases) - 4; len(result.Outcomes) != expected {
		t.Errorf("%d outcomes, expected %d", len(result.Outcomes), expected)
	}
}

func newPostgresTestOptions(t *testing.T) Options {
	options := newTestOptions(t, ProtocolPostgres)
	options.Duration, options.Postgres = time.Second, PostgresOptions{
		Prefix: os.Getenv("QUORATE_POSTGRES_PREFIX"), Settings: []string{"shared_buffers=32MB"},
	}
	if options.Postgres.Prefix == "" {
		t.Skip("QUORATE_POSTGRES_PREFIX is not set")
	}
	return options
}

func TestCompareMeasuresBothSystems(t *testing.T) {
	comparison, err := Compare(t.Context(), newPostgresTestOptions(t), CompareOptions{
		CaseNames:        []string{"mixed", "read-modify-write", "read-modify-write-serializable"},
		ConnectionCounts: []int{4}, RoundCount: 1, UsePgbench: true,
	})
	require.NoError(t, errors.Join(err, comparison.Check()))
	for _, result := range []Result{comparison.Rounds[0].Postgres, comparison.Rounds[0].Quorate} {
		if result.Measurements[0].PgbenchThroughput == 0 {
			t.Errorf("%s has no pgbench result", result.System)
		}
	}
}

func TestComparisonUsesEachSystemsBestConnectionCount(t *testing.T) {
	buildResult := func(throughputs ...float64) (result Result) {
		for index, throughput := range throughputs {
			measurement := Measurement{Case: Case{Protocol: ProtocolPostgres, Mix: "reads", ConnectionCount: index + 1}}
			measurement.Throughput, measurement.Reads.Count = throughput, 1
			result.Measurements = append(result.Measurements, measurement)
		}
		return result
	}
	comparison := Comparison{Rounds: []Round{
		{buildResult(100, 50), buildResult(10, 300)}, {buildResult(50, 200), buildResult(300, 10)}, {buildResult(100), buildResult(200)},
	}}
	comparison.Rounds[2].Quorate.Verification = &api.Verification{Consistent: false}
	var text strings.Builder
	comparison.WriteText(&text)
	if expected := "median ratio 2.00, worst round 1.50\nVerdict: FAIL\n"; !strings.HasSuffix(text.String(), expected) {
		t.Errorf("text does not end with %q:\n%s", expected, &text)
	}
}

func TestPostgresDatabaseServesBothSchemasThroughALeaderWipe(t *testing.T) {
	for _, schema := range []workload.Schema{workload.SchemaFreight, workload.SchemaApplication} {
		options := newTestOptions(t, ProtocolPostgres)
		options.Database, options.Schema, options.StopMethods = "postgres", schema, ListStopMethods()
		result, err := runBenchmark(t.Context(), options, func(ctx context.Context, s *session) error {
			return newChurn(s).replaceTarget(ctx, churnFaults[0], true)
		})
		require.NoError(t, errors.Join(err, result.Check()))
		if failureCount := result.Measurements[0].FailureCount; failureCount != 0 || result.Audit.AcknowledgedWriteCount == 0 {
			t.Errorf("schema %s: %d failures and audit %+v, expected only acknowledged writes", schema, failureCount, result.Audit)
		}
	}
}
