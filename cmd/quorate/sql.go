package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/cli/shell"
	"quorate/internal/query"
)

func init() { registerCommand(newSQLCommand) }

type sqlFlags struct {
	options                 shell.Options
	scriptPath, historyPath string
}

func newSQLCommand() *cobra.Command {
	var flags sqlFlags
	command := newClientCommand("sql [SQL]", "Run SQL from an argument, a script or an interactive shell",
		cobra.MaximumNArgs(1), flags.runSQL)
	command.Long = command.Short + ".\n\nA script stops at its first error, with exit status 1. Each statement is one transaction,\n" +
		"except that BEGIN ... COMMIT is sent as one atomic request at COMMIT.\n\n" + shell.CommandHelp
	command.Example = "  quorate sql 'SELECT count(*) FROM shipments'\n  quorate sql < migration.sql\n  quorate sql '.import rates.csv rates'"
	if homeDirectory, err := os.UserHomeDir(); err == nil {
		flags.historyPath = filepath.Join(homeDirectory, ".quorate_history")
	}
	command.Flags().StringVar(&flags.options.Database, "database", query.DefaultDatabase, "`NAME` of the database; any but the default has PostgreSQL's dialect")
	command.Flags().StringVar(&flags.options.Format, "format", "table", "output `FORMAT`: "+shell.FormatNames)
	command.Flags().BoolVar(&flags.options.ShowsTiming, "timer", false, "print the time of each statement on standard error")
	command.Flags().BoolVar(&flags.options.Batched, "batched", false, "run each UPDATE, DELETE, .import and .copy in many small transactions, which is not atomic")
	command.Flags().StringVarP(&flags.scriptPath, "file", "f", "", "run the script in `FILE`")
	command.Flags().StringVar(&flags.historyPath, "history-file", flags.historyPath, "`FILE` for the shell's history; empty for none")
	return command
}

func (f *sqlFlags) runSQL(command *cobra.Command, cluster *client.Client, arguments []string) error {
	f.options.Output, f.options.Messages = command.OutOrStdout(), command.ErrOrStderr()
	f.options.Jobs, f.options.ShowsProgress = cluster, isTerminal(f.options.Messages)
	session, err := shell.New(cluster, f.options)
	switch {
	case err != nil:
		return err
	case len(arguments) > 0 && f.scriptPath != "":
		return errors.New("pass either SQL or --file, not both")
	case len(arguments) > 0:
		return session.RunScript(command.Context(), strings.NewReader(arguments[0]))
	case f.scriptPath != "":
		script, err := os.Open(f.scriptPath)
		if err != nil {
			return err
		}
		defer script.Close()
		return session.RunScript(command.Context(), script)
	case isInteractive(command):
		return session.RunInteractive(f.historyPath)
	default:
		return session.RunScript(command.Context(), openStandardInput(command))
	}
}
