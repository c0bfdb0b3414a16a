package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"quorate/client"
	"quorate/internal/cli/backupfile"
)

func init() { registerCommand(newBackupCommand) }

// standardStreamPath stands for standard input or output.
const standardStreamPath = "-"

type backupFlags struct {
	overwrite bool
}

func newBackupCommand() *cobra.Command {
	var flags backupFlags
	command := newClientCommand("backup FILE", "Save a consistent copy of the database as a SQLite file (- for standard output)",
		cobra.ExactArgs(1), flags.runBackup)
	command.Flags().BoolVar(&flags.overwrite, "overwrite", false, "replace FILE once the new backup is complete")
	return command
}

func (f *backupFlags) runBackup(command *cobra.Command, cluster *client.Client, arguments []string) error {
	var report client.BackupReport
	hasher := sha256.New()
	formatSummary := func(destination string) string {
		return fmt.Sprintf("Saved %s to %s. Log index %d, checksum sha256:%x",
			formatBytes(report.SizeBytes), destination, report.LogIndex, hasher.Sum(nil))
	}
	download := func(destination io.Writer) (err error) {
		progress := newProgressBar(command, "Backup", -1)
		report, err = cluster.BackupWithReport(command.Context(), io.MultiWriter(destination, hasher, progress), progress.ChangeMax64)
		return errors.Join(err, progress.Finish())
	}
	path := arguments[0]
	if path != standardStreamPath {
		err := backupfile.Write(path, f.overwrite, download)
		return printSuccess(command, err, "%s", formatSummary(path))
	}
	if isTerminal(command.OutOrStdout()) {
		return errors.New("standard output is a terminal; redirect it or name a FILE")
	}
	if err := download(command.OutOrStdout()); err != nil {
		return err
	}
	command.PrintErrln(formatSummary("standard output"))
	return nil
}
