package main

import (
	"errors"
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
	return addConfirmationFlag(command)
}

func (f *backupFlags) runBackup(command *cobra.Command, cluster *client.Client, arguments []string) error {
	var sizeBytes int64
	download := func(destination io.Writer) (err error) {
		progress := newProgressBar(command, "Backup", -1)
		sizeBytes, err = cluster.Backup(command.Context(), io.MultiWriter(destination, progress), progress.ChangeMax64)
		return errors.Join(err, progress.Finish())
	}
	path := arguments[0]
	if path != standardStreamPath {
		err := backupfile.Write(path, f.overwrite, download)
		return printSuccess(command, err, "Saved %s to %s.", formatBytes(sizeBytes), path)
	}
	if isTerminal(command.OutOrStdout()) {
		return errors.New("standard output is a terminal; redirect it or name a FILE")
	}
	return download(command.OutOrStdout())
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
		return cluster.Restore(command.Context(), io.TeeReader(source, progress), f.overwrite)
	}
	if path == standardStreamPath {
		return printSuccess(command, upload(openStandardInput(command), -1), "Restored standard input.")
	}
	return printSuccess(command, backupfile.Read(command.Context(), path, upload), "Restored %s.", path)
}
