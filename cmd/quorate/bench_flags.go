package main

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/harness/bench"
	"quorate/internal/harness/workload"
)

const (
	ratedConnectionCount = 2000
	defaultVoterCount    = 5
)

var errBenchmarkInterrupted = errors.New("interrupted; the local nodes were stopped and their temporary files removed")

// newBenchOptions returns the defaults that the bench commands and the demo share.
func newBenchOptions() *bench.Options {
	options := &bench.Options{ShipmentCount: 1_000_000, Warmup: 3 * time.Second, RequestTimeout: 5 * time.Second}
	options.Cluster.NodeCount, options.RecoveryTimeout = defaultVoterCount, 3*time.Minute
	return options
}

// completeBenchOptions sets the options that depend on the running process.
func completeBenchOptions(options *bench.Options, progress io.Writer) (err error) {
	options.Progress, options.ShowProgressBar = progress, isTerminal(progress)
	if options.Seed == 0 {
		options.Seed = uint64(rand.Uint32()) + 1
	}
	if options.Cluster.BinaryPath == "" {
		options.Cluster.BinaryPath, err = os.Executable()
	}
	if options.Postgres.Prefix != "" && err == nil {
		options.Postgres.Prefix, err = filepath.Abs(options.Postgres.Prefix)
	}
	if options.OutputDirectory != "" && err == nil {
		err = os.MkdirAll(options.OutputDirectory, 0o755)
	}
	return err
}

// benchOutcome is the result of any bench command.
type benchOutcome interface {
	WriteText(output io.Writer)
	Check() error
}

// defineBenchCommand gives command the common flags, and makes it call run and print the outcome, if any.
func defineBenchCommand(command *cobra.Command, options *bench.Options, run func(context.Context) (benchOutcome, error)) *cobra.Command {
	flags := command.Flags()
	flags.StringVar(&options.Cluster.Directory, "data-dir", "", "parent of the local servers' temporary directory (default: the system's)")
	flags.StringVar(&options.Cluster.BinaryPath, "server-binary", "", "quorate executable of the local nodes (default: this one)")
	flags.StringArrayVar(&options.Cluster.ServeArguments, "serve-flag", nil, "extra `--name=value` argument of each local node; repeatable")
	flags.StringArrayVar(&options.Cluster.Environment, "serve-env", nil,
		"extra `NAME=value` environment variable of each local node; repeatable")
	flags.BoolVar(&options.Cluster.Secure, "tls", false, "secure the local Quorate cluster with TLS and a password")
	flags.IntVar(&options.CoresPerNode, "node-cores", 0, "number of processors of its own for each local server (default: all are shared)")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", options.RecoveryTimeout, "limit on each wait for a leader or a voter")
	flags.StringVar(&options.OutputDirectory, "output-dir", "", "directory for JSON results, SVG plots, profiles and server logs")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the data, keys and targets (default: random)")
	printsJSON := flags.Bool("json", false, "print the result as JSON")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := completeBenchOptions(options, command.ErrOrStderr()); err != nil {
			return err
		}
		outcome, err := run(command.Context())
		switch {
		case command.Context().Err() != nil:
			return errBenchmarkInterrupted
		case err != nil || outcome == nil:
			return err
		case *printsJSON:
			err = printJSON(command.OutOrStdout(), outcome)
		default:
			outcome.WriteText(command.OutOrStdout())
		}
		return errors.Join(err, outcome.Check())
	}
	return command
}

func addFreightFlags(flags *pflag.FlagSet, options *bench.Options) {
	flags.IntVar(&options.Cluster.NodeCount, "nodes", options.Cluster.NodeCount, "number of local servers")
	flags.Int64Var(&options.ShipmentCount, "shipments", options.ShipmentCount, "number of shipments to load; a million are about 0.4 GB")
	flags.DurationVar(&options.Warmup, "warmup", options.Warmup, "unmeasured time before each case")
	flags.DurationVar(&options.RequestTimeout, "request-timeout", options.RequestTimeout, "time after which a request counts as failed")
	flags.IntVar(&options.ThreadCount, "threads", 0, "number of generator threads (default: by the rate, at most a third of the cores)")
	flags.StringVar(&options.Pacing, "pacing", "", "how generator threads wait: sleep or poll (default: poll at a fixed rate, if processors are spare)")
	flags.DurationVar(&options.DriverTimeout, "driver-timeout", 0,
		"wait this long for a silent node, as an ordinary driver does (default: leave it like the Go client)")
	flags.StringVar(&options.Database, "database", "quorate", "Quorate database: quorate, or a PostgreSQL database such as postgres")
	flags.TextVar(&options.Schema, "schema", options.Schema, "`name` of the schema: freight or application")
	flags.StringVar(&options.Routing, "routing", bench.RoutingLeader,
		"nodes to which clients connect: "+strings.Join(bench.ListRoutings(), ", "))
	flags.BoolFunc("through-followers", "short for --routing followers", func(text string) error {
		isSet, err := strconv.ParseBool(text)
		if isSet {
			options.Routing = bench.RoutingFollowers
		}
		return err
	})
	flags.BoolVar(&options.KeepsData, "keep-data", false, "keep the local servers' data in --data-dir, and reuse data that is kept there")
	flags.BoolVar(&options.EvictsKernelCache, "evict-kernel-cache", false,
		"drop the local nodes' databases from the kernel's cache continually, which forces device reads")
}

// addChurnFlags returns a function that completes options once the flags are parsed.
func addChurnFlags(flags *pflag.FlagSet, options *bench.Options) func() {
	hasChurn := flags.Bool("churn", false, "wipe, restore and move the local nodes during the run")
	churnInterval := flags.Duration("churn-interval", 18*time.Second, "time between the replacements of --churn")
	flags.StringSliceVar(&options.StopMethods, "stops", bench.ListStopMethods(), "methods by which --churn stops nodes, in rotation")
	return func() {
		if *hasChurn {
			options.ChurnInterval = *churnInterval
		}
	}
}

func addLocalPostgresFlags(flags *pflag.FlagSet, options *bench.PostgresOptions) {
	flags.StringVar(&options.Prefix, "postgres-prefix", "", "start replicated PostgreSQL from the `directory` that contains bin/postgres")
	flags.StringArrayVar(&options.Settings, "postgres-setting", nil, "`name=value` setting of the local PostgreSQL; repeatable")
}

// addCaseFlags returns a function that lists every combination of the flags' values.
func addCaseFlags(flags *pflag.FlagSet) func() []bench.Case {
	protocols := flags.StringSlice("protocol", []string{bench.ProtocolPostgres}, "client protocols: postgres, http")
	mixes := flags.StringSlice("mix", []string{"mixed"},
		"request mixes: "+strings.Join(slices.Sorted(maps.Keys(workload.Mixes)), ", "))
	rates := flags.IntSlice("rate", []int{workload.RatedRate}, "requests per second; 0 is a closed loop at the highest throughput")
	connectionCounts := flags.IntSlice("connections", []int{ratedConnectionCount}, "numbers of connections")
	return func() (cases []bench.Case) {
		for _, protocol := range *protocols {
			for _, mix := range *mixes {
				for _, rate := range *rates {
					for _, connectionCount := range *connectionCounts {
						cases = append(cases, bench.Case{Protocol: protocol, Mix: mix, Rate: rate, ConnectionCount: connectionCount})
					}
				}
			}
		}
		return cases
	}
}
