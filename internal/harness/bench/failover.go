package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"quorate/internal/harness/workload/generator"
)

const (
	// settleDuration precedes each fault, so that the previous trial does not affect it.
	settleDuration = time.Second
	// observationDuration follows each recovery, so that the stall includes the move of the connections.
	observationDuration = 500 * time.Millisecond
)

// Trial is the outcome of one fault under load.
type Trial struct {
	Scenario     string  `json:"scenario"`
	StartSeconds float64 `json:"start_seconds"`
	Impact
	// SecondsToVoter is set if the scenario ends when a node becomes a ready voter.
	SecondsToVoter float64 `json:"seconds_to_voter,omitempty"`
	SnapshotCount  int     `json:"snapshots"`
}

// MeasureFailover runs trialCount trials of each named scenario under each case's load.
func MeasureFailover(ctx context.Context, options Options, scenarioNames []string, trialCount int) (Result, error) {
	if err := checkNames("scenario", scenarioNames, ListScenarios()); err != nil {
		return Result{}, err
	}
	if trialCount < 1 || options.Cluster.NodeCount < 3 ||
		options.Cluster.NodeCount < 5 && slices.Contains(scenarioNames, promotionScenario) {
		return Result{}, fmt.Errorf("%d trials on %d nodes: expected at least 1 trial and 3 nodes, and 5 nodes for scenario %q",
			trialCount, options.Cluster.NodeCount, promotionScenario)
	}
	if options.KeepsData && slices.Contains(scenarioNames, standbyScenario) {
		return Result{}, fmt.Errorf("scenario %q adds a member, so it cannot run on kept data", standbyScenario)
	}
	if options.RecordsTimelines {
		options.Cluster.ServeArguments = slices.Concat(options.Cluster.ServeArguments, []string{"--log-level=debug", "--log-format=text"})
	}
	random := rand.New(rand.NewPCG(options.Seed, 2))
	return runBenchmark(ctx, options, func(ctx context.Context, s *session) error {
		for _, scenario := range scenarios {
			for number := 1; number <= trialCount && slices.Contains(scenarioNames, scenario.name); number++ {
				if err := s.runTrial(ctx, scenario, random); err != nil {
					return fmt.Errorf("trial %d of scenario %s: %w", number, scenario.name, err)
				}
			}
		}
		return nil
	})
}

func checkNames(subject string, names, validNames []string) error {
	for _, name := range names {
		if !slices.Contains(validNames, name) {
			return fmt.Errorf("%s %q is not one of %q", subject, name, validNames)
		}
	}
	return nil
}

func (s *session) runTrial(ctx context.Context, scenario scenario, random *rand.Rand) (err error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.RecoveryTimeout)
	defer cancel()
	t := &trialRun{session: s, Trial: Trial{Scenario: scenario.name}}
	if err := s.waitFor(ctx, settleDuration); err != nil {
		return err
	}
	if t.leader, t.followers, err = s.cluster.FindVoters(ctx); err != nil {
		return err
	}
	random.Shuffle(len(t.followers), func(i, j int) { t.followers[i], t.followers[j] = t.followers[j], t.followers[i] })
	if scenario.prepare != nil {
		if err := scenario.prepare(t, ctx); err != nil {
			return err
		}
	}
	if err := t.measureStall(ctx, scenario); err != nil {
		return err
	}
	s.measurement.Trials = append(s.measurement.Trials, t.Trial)
	s.printEvent("%s: write stall %.0f ms", scenario.name, t.Stall)
	return s.restoreFullStrength(ctx)
}

func (t *trialRun) measureStall(ctx context.Context, scenario scenario) error {
	t.Impact = t.beginFault(scenario.listTargets(t)...)
	t.StartSeconds = t.load.GetElapsed().Seconds()
	if err := scenario.inject(t, ctx); err != nil {
		return err
	}
	if _, err := t.cluster.FindLeader(ctx); err != nil {
		return err
	}
	if err := t.load.WaitForWrite(ctx); err != nil {
		return fmt.Errorf("wait for an acknowledged write: %w", err)
	}
	err := t.waitFor(ctx, observationDuration)
	t.Stall = generator.ToMilliseconds(t.load.TakeLongestStall())
	return err
}

// writeTrials prints the times to voter.
func writeTrials(output io.Writer, trials []Trial) {
	for _, name := range ListScenarios() {
		var durations []float64
		snapshotCount := 0
		for _, trial := range trials {
			if trial.Scenario == name && trial.SecondsToVoter > 0 {
				durations = append(durations, trial.SecondsToVoter)
				snapshotCount += trial.SnapshotCount
			}
		}
		if len(durations) > 0 {
			fmt.Fprintf(output, "  %s to voter: %.2f/%.2f s, %d snapshots\n", name, getMedian(durations), slices.Max(durations), snapshotCount)
		}
	}
}
