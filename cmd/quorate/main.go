// Command quorate runs and administers a replicated SQL database.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// version is the release number. A package build overrides it with the linker's -X flag.
var version = "0.6.0"

var commandConstructors []func() *cobra.Command

// registerCommand adds a top-level command. Each command's file calls it from init.
func registerCommand(constructor func() *cobra.Command) {
	commandConstructors = append(commandConstructors, constructor)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:               "quorate",
		Short:             "A replicated SQL database that survives wiped, restored and cloned nodes",
		Version:           version,
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error { return applyEnvironment(command.Flags()) },
	}
	for _, constructor := range commandConstructors {
		root.AddCommand(constructor())
	}
	return root
}

// applyEnvironment sets each flag that the command line omits from its QUORATE_ variable.
func applyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "QUORATE_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				failures = append(failures, fmt.Errorf("environment variable %s: %w", variable, err))
			}
		}
	})
	return errors.Join(failures...)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	command, err := newRootCommand().ExecuteContextC(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "quorate:", err)
	}
	standardError.Flush(exitFlushTimeout)
	if err != nil {
		os.Exit(1)
	}
}
