package main

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/harness/bench"
)

func init() { registerCommand(newBenchCommand) }

func newBenchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure the freight workload and check every answer",
		Long: `Measure the freight workload and check every answer.

Without --url or a PostgreSQL flag, it starts a temporary local cluster. Otherwise it creates the
freight tables in the given database and leaves them there. Lists in --protocol, --mix, --rate and
--connections run every combination on the same data. The exit status is 1 if a check fails.`,
		Example: `  quorate bench --shipments 5000000 --churn --duration 30m --output-dir results
  quorate bench --rate 0 --mix reads,writes --connections 64,256
  quorate bench --url http://127.0.0.1:4001 --shipments 50000 --rate 2000 --connections 50`,
	}
	options, flags := newBenchOptions(), command.Flags()
	listCases := addCaseFlags(flags)
	addFreightFlags(flags, options)
	addLocalPostgresFlags(flags, &options.Postgres)
	flags.DurationVar(&options.Duration, "duration", time.Minute, "measured time of each case")
	flags.IntVar(&options.ReportSeconds, "report-seconds", 10, "period of progress lines; 0 turns them off")
	flags.BoolVar(&options.CaptureProfiles, "cpu-profile", false, "save CPU profiles of the leader and the generator in --output-dir")
	applyChurnFlags := addChurnFlags(flags, options)
	flags.IntVar(&options.ExtraReadRate, "extra-reads", 0, "reads per second in addition to --rate")
	flags.TextVar(&options.Partition, "client", options.Partition, "`NUMBER/COUNT` of this client among several that share the load; give all one --seed")
	flags.TimeVar(&options.StartTime, "start-at", time.Time{}, []string{time.RFC3339}, "RFC 3339 time at which the load starts")
	loadsOnly := flags.Bool("load-only", false, "load the data for later runs, and measure nothing")
	flags.StringVar(&options.PostgresURL, "postgres-url", "", "connection string of a running PostgreSQL server to measure")
	connection, urlFlag := addConnectionFlags(flags), flags.Lookup("url")
	urlFlag.Usage, urlFlag.DefValue = "HTTP `URL` of a running cluster to measure, or several separated by commas", "[]"
	command.PersistentPreRunE = func(invoked *cobra.Command, _ []string) error {
		if invoked == command && !urlFlag.Changed && os.Getenv("QUORATE_URL") != "" {
			return errors.New("QUORATE_URL is set, and bench would create and load its tables in that cluster; pass --url to do so, or unset QUORATE_URL")
		}
		return applyEnvironment(invoked.Flags())
	}
	command.AddCommand(newCompareCommand(), newFailoverCommand(), newFloorCommand(), newMaintenanceCommand(), newTPCBCommand(), newWideCommand())
	defineBenchCommand(command, options, func(ctx context.Context) (_ benchOutcome, err error) {
		options.Cases = listCases()
		applyChurnFlags()
		if options.Partition.Count() > 1 && !flags.Changed("seed") {
			return nil, errors.New("--client needs --seed, so that all clients have the same hot keys")
		}
		if urlFlag.Changed {
			if options.Client, err = connection.getClientOptions(); err != nil {
				return nil, err
			}
		}
		if *loadsOnly {
			return nil, bench.Load(ctx, *options)
		}
		return bench.Run(ctx, *options)
	})
	command.MarkFlagsMutuallyExclusive("url", "postgres-url", "postgres-prefix", "tls")
	return command
}

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "compare",
		Short:   "Compare throughput with replicated PostgreSQL in alternating runs",
		Example: "  quorate bench compare --postgres-prefix /usr/lib/postgresql/18 --output-dir results",
	}
	var compare bench.CompareOptions
	options, flags := newBenchOptions(), command.Flags()
	addFreightFlags(flags, options)
	addLocalPostgresFlags(flags, &options.Postgres)
	cobra.CheckErr(command.MarkFlagRequired("postgres-prefix"))
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time at each connection count")
	atomicNames, interactiveNames := bench.ListComparedCases()
	flags.StringSliceVar(&compare.CaseNames, "cases", atomicNames, "cases to compare; also "+strings.Join(interactiveNames, ", "))
	flags.IntSliceVar(&compare.ConnectionCounts, "connections", []int{32, 64, 128, 256, 512, ratedConnectionCount},
		"numbers of connections; each system's best counts")
	flags.IntVar(&compare.RoundCount, "rounds", 3, "number of runs of each system")
	flags.BoolVar(&compare.UsePgbench, "pgbench", true, "repeat the first round's cases with pgbench")
	return defineBenchCommand(command, options, func(ctx context.Context) (benchOutcome, error) {
		return bench.Compare(ctx, *options, compare)
	})
}

func newFailoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failover",
		Short: "Measure write stalls and recovery times under load",
		Long: `Measure write stalls and recovery times under load, on a temporary local cluster.

Scenarios:
  kill, terminate, pause  the leader gets SIGKILL, SIGTERM or SIGSTOP
  transfer                the leader is asked to transfer leadership
  restart, reboot, wipe   a follower loses its process, its continuity token or its disk
  promotion               the leader and a follower are killed as soon as a wiped node is a voter
  standby                 a follower is killed and a standby learner takes its slot`,
	}
	options, flags := newBenchOptions(), command.Flags()
	listCases := addCaseFlags(flags)
	addFreightFlags(flags, options)
	scenarioNames := flags.StringSlice("scenarios", bench.ListScenarios(), "scenarios to run")
	trialCount := flags.Int("trials", 20, "number of trials of each scenario")
	flags.BoolVar(&options.RecordsTimelines, "timeline", false, "print the steps of the nodes and the clients after each fault, in milliseconds")
	return defineBenchCommand(command, options, func(ctx context.Context) (benchOutcome, error) {
		options.Cases = listCases()
		return bench.MeasureFailover(ctx, *options, *scenarioNames, *trialCount)
	})
}

func newMaintenanceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "maintenance",
		Short:   "Measure latency beside a backup, bulk changes, schema changes and VACUUM",
		Example: "  quorate bench maintenance --shipments 5000000 --operations index,backup",
	}
	options, flags := newBenchOptions(), command.Flags()
	listCases := addCaseFlags(flags)
	addFreightFlags(flags, options)
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time before the first operation")
	addLocalPostgresFlags(flags, &options.Postgres)
	applyChurnFlags := addChurnFlags(flags, options)
	operationNames := flags.StringSlice("operations", bench.ListMaintenanceOperations(), "operations to run")
	return defineBenchCommand(command, options, func(ctx context.Context) (benchOutcome, error) {
		options.Cases = listCases()
		applyChurnFlags()
		return bench.MeasureMaintenance(ctx, *options, *operationNames)
	})
}

func newTPCBCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "tpcb",
		Short:   "Compare with replicated PostgreSQL on pgbench's tpcb-like transaction",
		Example: "  quorate bench tpcb --postgres-prefix /usr/lib/postgresql/18",
	}
	var tpcb bench.TPCBOptions
	options, flags := newBenchOptions(), command.Flags()
	addLocalPostgresFlags(flags, &options.Postgres)
	cobra.CheckErr(command.MarkFlagRequired("postgres-prefix"))
	flags.Int64Var(&tpcb.Scale, "scale", 100, "number of branches, each with 100,000 accounts")
	flags.IntSliceVar(&tpcb.ConnectionCounts, "connections", []int{64, 256}, "numbers of connections; each system's best counts")
	flags.DurationVar(&options.Duration, "duration", 10*time.Second, "measured time at each connection count and isolation level")
	return defineBenchCommand(command, options, func(ctx context.Context) (benchOutcome, error) {
		return bench.MeasureTPCB(ctx, *options, tpcb)
	})
}

func newWideCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wide",
		Short: "Time many kinds of SQL work through ordinary drivers",
		Long: `Time many kinds of SQL work on a ticket tracker's schema, through pgx and the Go client, on the
leader and through a follower. With --postgres-prefix, replicated PostgreSQL runs the same cases.`,
	}
	var wide bench.WideOptions
	options, flags := newBenchOptions(), command.Flags()
	addLocalPostgresFlags(flags, &options.Postgres)
	flags.StringSliceVar(&wide.CaseNames, "cases", bench.ListWideCases(), "cases to run")
	flags.IntSliceVar(&wide.NodeCounts, "nodes", []int{defaultVoterCount, 3, 7}, "cluster sizes; those after the first run only mixed-256")
	flags.Int64Var(&wide.TicketCount, "rows", 1_000_000, "number of rows in the largest table")
	flags.DurationVar(&options.Duration, "duration", 2*time.Second, "measured time of each case that has no fixed size")
	return defineBenchCommand(command, options, func(ctx context.Context) (benchOutcome, error) {
		return bench.MeasureWide(ctx, *options, wide)
	})
}
