// Command quorate-simulate runs a range of simulator seeds in parallel.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"quorate/internal/harness/simulator"
)

type options struct {
	firstSeed, seedCount         uint64
	workerCount, maxFailureCount int
	isTracing                    bool
}

func main() {
	// The live heap is a few megabytes, so the default setting would collect almost continuously.
	debug.SetGCPercent(2000)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var settings options
	command := &cobra.Command{
		Use:          "quorate-simulate",
		Short:        "Check the consensus, identity and log code under seeded faults",
		Example:      "  quorate-simulate --seeds 1000000\n  quorate-simulate --first-seed 4711 --trace",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return runSeeds(command.Context(), settings, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&settings.firstSeed, "first-seed", 1, "first seed of the range")
	flags.Uint64Var(&settings.seedCount, "seeds", 1000, "number of seeds")
	flags.IntVar(&settings.workerCount, "workers", runtime.GOMAXPROCS(0), "number of seeds that run at once")
	flags.IntVar(&settings.maxFailureCount, "max-failures", 20, "stop after this many failed seeds")
	flags.BoolVar(&settings.isTracing, "trace", false, "run only the first seed and print each fault and state change")
	return command
}

// summary accumulates the results of the workers.
type summary struct {
	mutex                  sync.Mutex
	statistics             simulator.Statistics
	runCount, failureCount int
}

// addResult records result and returns the number of failures so far.
func (s *summary) addResult(result simulator.Result, output io.Writer) int {
	const progressInterval = 50_000
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runCount++
	s.statistics.Add(result.Statistics)
	if result.Violation != nil {
		s.failureCount++
		fmt.Fprintf(output, "seed %d: %s\n", result.Seed, result.Violation)
	}
	if s.runCount%progressInterval == 0 {
		fmt.Fprintf(output, "progress: %d seeds, %d failed\n", s.runCount, s.failureCount)
	}
	return s.failureCount
}

func runSeeds(ctx context.Context, settings options, output io.Writer) error {
	if settings.workerCount < 1 || settings.seedCount < 1 || settings.maxFailureCount < 1 {
		return fmt.Errorf("--workers %d, --seeds %d and --max-failures %d must be positive",
			settings.workerCount, settings.seedCount, settings.maxFailureCount)
	}
	var trace io.Writer
	if settings.isTracing {
		trace, settings.seedCount = output, 1
	}
	var total summary
	startedAt := time.Now()
	workers, workerContext := errgroup.WithContext(ctx)
	workers.SetLimit(settings.workerCount)
	for offset := uint64(0); offset < settings.seedCount && workerContext.Err() == nil; offset++ {
		workers.Go(func() error {
			if total.addResult(simulator.RunSeed(settings.firstSeed+offset, trace), output) >= settings.maxFailureCount {
				return context.Canceled
			}
			return nil
		})
	}
	_ = workers.Wait() // The only error is the failure limit, which failureCount reports.
	fmt.Fprintf(output, "%+v\n%d seeds from %d in %s: %d failed\n",
		total.statistics, total.runCount, settings.firstSeed, time.Since(startedAt).Round(time.Millisecond), total.failureCount)
	if total.failureCount > 0 {
		return fmt.Errorf("%d seeds failed; reproduce one with --first-seed SEED --trace", total.failureCount)
	}
	return ctx.Err()
}
