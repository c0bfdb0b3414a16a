// Command quorate-faults injects faults into local clusters under load and checks every client call.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/harness/faults"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	options := faults.Options{Logger: slog.Default()}
	command := &cobra.Command{
		Use:          "quorate-faults [flags] [-- SERVE_FLAGS]",
		Short:        "Inject faults into local clusters under load and check every client call",
		Example:      "  quorate-faults --binary ./quorate --clusters 16 --replacements 1000\n  quorate-faults --binary ./quorate --duration 8h",
		SilenceUsage: true,
		RunE: func(command *cobra.Command, serveArguments []string) error {
			options.ServeArguments = serveArguments
			startTime := time.Now()
			counts, err := faults.Run(command.Context(), options)
			for _, name := range slices.Sorted(maps.Keys(counts)) {
				fmt.Printf("%-42s %12d\n", name, counts[name])
			}
			if err == nil {
				fmt.Printf("PASS after %s\n", time.Since(startTime).Round(time.Second))
			}
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.BinaryPath, "binary", "quorate", "the quorate executable")
	flags.StringVar(&options.OutputDirectory, "output-dir", os.TempDir(),
		"existing parent of the clusters' directories; that of a failed cluster is kept")
	flags.BoolVar(&options.IsProduction, "production", false, "run with TLS, users, an encrypted archive and a memory limit")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first cluster's fault schedule")
	flags.IntVar(&options.ClusterCount, "clusters", 1, "clusters that run in parallel")
	flags.IntVar(&options.NodeCount, "nodes", 5, "voters per cluster, 3 to 7")
	flags.IntVar(&options.ClientCount, "clients", 15, "clients per cluster")
	flags.IntVar(&options.CallsPerSecond, "rate", 1000, "maximum transactions per second per cluster")
	flags.DurationVar(&options.Duration, "duration", 0, "stop after this time")
	flags.IntVar(&options.ReplacementCount, "replacements", 0, "stop after this many replacements in all clusters together")
	flags.IntVar(&options.RoundCount, "rounds", 0, "stop after this many rounds of faults per cluster")
	flags.StringSliceVar(&options.Faults, "faults", nil, "inject only these of: "+strings.Join(faults.ListFaults(), ", "))
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", time.Minute, "time allowed from the end of a fault to full strength")
	flags.DurationVar(&options.MaxStall, "max-stall", 2*time.Second, "longest time without an acknowledged write during a partial fault")
	return command
}
