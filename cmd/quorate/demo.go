package main

import (
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/harness/bench"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	options := newBenchOptions()
	options.Warmup, options.ReportSeconds = time.Second, 4
	options.Cases = []bench.Case{{Protocol: bench.ProtocolHTTP, Mix: "mixed", ConnectionCount: 100}}
	command := &cobra.Command{
		Use:   "demo",
		Short: "Wipe and restore the nodes of a local cluster under load, and check that nothing is lost",
		Long: `Start five local nodes, load shipment and billing tables, and run checked traffic. Meanwhile, wipe a
follower, restore an old disk image and wipe the leader, each at the same address. Then print the
latencies and a verdict, and remove everything. It takes about a minute on two cores.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := completeBenchOptions(options, command.OutOrStdout()); err != nil {
				return err
			}
			err := bench.RunDemo(command.Context(), *options)
			if command.Context().Err() != nil {
				return errBenchmarkInterrupted
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Int64Var(&options.ShipmentCount, "shipments", 50_000, "number of shipments to load")
	flags.IntVar(&options.Cases[0].Rate, "rate", 1000, "requests per second")
	flags.DurationVar(&options.Duration, "duration", 36*time.Second, "duration of the traffic")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for the JSON result, a latency plot and the nodes' logs")
	return command
}
