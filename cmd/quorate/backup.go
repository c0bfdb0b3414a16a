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

func init() {
	registerCommand(newBackupCommand)
	registerCommand(newRestoreCommand)
}

// standardStreamPath stands for standard input or output.
const standardStreamPath = "-"

type backupFlags struct {
	overwrite bool
	checksum  string
}

func newBackupCommand() *cobra.Command {
	var flags backupFlags
	command := newClientCommand("backup FILE", "Save a consistent copy of the database as a SQLite file (- for standard output)",
		cobra.ExactArgs(1), flags.runBackup)
	command.Flags().BoolVar(&flags.overwrite, "overwrite", false, "replace FILE once the new backup is complete")
	return command
}

func newRestoreCommand() *cobra.Command {
	var flags backupFlags
	command := newClientCommand("restore FILE", "Load a backup, a SQLite database or a .dump script (- for standard input)",
		cobra.ExactArgs(1), flags.runRestore)
	command.Flags().BoolVar(&flags.overwrite, "overwrite", false, "replace the cluster's database even if it has tables")
	command.Flags().StringVar(&flags.checksum, "checksum", "", "refuse FILE unless it has this `SHA256`, which quorate backup printed")
	return addConfirmationFlag(command)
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

func (f *backupFlags) runRestore(command *cobra.Command, cluster *client.Client, arguments []string) error {
	path := arguments[0]
	if f.overwrite {
		if err := confirmAction(command, "All tables of the cluster will be replaced by the content of "+path+"."); err != nil {
			return err
		}
	}
	upload := func(source io.Reader, sizeBytes int64) error {
		progress := newProgressBar(command, "Restore", sizeBytes)
		defer progress.Close()
		if f.checksum != "" {
			source = backupfile.RequireChecksum(source, f.checksum)
		}
		warnings, err := cluster.RestoreWithWarnings(command.Context(), io.TeeReader(source, progress), f.overwrite)
		for _, warning := range warnings {
			command.PrintErrln("Warning:", warning)
		}
		return err
	}
	if path == standardStreamPath {
		return printSuccess(command, upload(openStandardInput(command), -1), "Restored standard input.")
	}
	return printSuccess(command, backupfile.Read(command.Context(), path, upload), "Restored %s.", path)
}
