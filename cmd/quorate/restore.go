package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"quorate/api"
	"quorate/client"
	"quorate/internal/cli/backupfile"
	"quorate/internal/service/backup"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/changeset"
)

func init() { registerCommand(newRestoreCommand) }

// maxZstandardWindowBytes is the default limit of the zstd program.
const maxZstandardWindowBytes = 128 << 20

type restoreFlags struct {
	overwrite            bool
	checksum, outputPath string
	archive              readArchiveFlags
	previousArchive      archiveFlags
	target               archive.Target
	cacheMiB             uint16
}

func newRestoreCommand() *cobra.Command {
	var flags restoreFlags
	command := newClientCommand("restore [FILE]", "Load a backup, a SQLite database, a .dump script (- for standard input) or an archived state",
		cobra.MatchAll(cobra.MaximumNArgs(1), refuseArchiveFlagsWithFile), flags.runRestore)
	command.Example = "  quorate restore freight.db\n" +
		"  quorate restore --archive-url s3://backups/freight --time 2027-03-09T08:30:00Z --output before.db"
	command.Flags().BoolVar(&flags.overwrite, "overwrite", false, "replace the cluster's database even if it has tables, or the --output file")
	command.Flags().StringVar(&flags.checksum, "checksum", "", "refuse FILE unless it has this `SHA256`, which quorate backup printed")
	flags.archive.register(command.Flags())
	command.Flags().StringVar(&flags.previousArchive.url, "previous-archive-url", "", "`URL` of the archive that the cluster had before --archive-url")
	command.Flags().StringVar(&flags.previousArchive.keyFile, "previous-archive-key-file", "", "`FILE` with the secret of --previous-archive-url")
	command.Flags().Var(timeFlag{&flags.target.Time}, "time", "restore the archived changes before this RFC 3339 `TIME` (default: all)")
	command.Flags().Uint64Var(&flags.target.Index, "index", 0, "restore the archived changes up to this log `INDEX`")
	command.Flags().StringVar(&flags.outputPath, "output", "", "write the archived state to the SQLite `FILE` instead of a cluster")
	command.Flags().Uint16Var(&flags.cacheMiB, "replay-cache-mib", 1024, "memory for the pages that the archived log changes")
	command.MarkFlagsMutuallyExclusive("time", "index")
	return addConfirmationFlag(command)
}

// refuseArchiveFlagsWithFile runs before the environment is applied, so QUORATE_ARCHIVE_URL may stay set.
func refuseArchiveFlagsWithFile(command *cobra.Command, arguments []string) error {
	names := []string{"archive-url", "previous-archive-url", "history", "time", "index", "output"}
	if index := slices.IndexFunc(names, command.Flags().Changed); index >= 0 && len(arguments) > 0 {
		return fmt.Errorf("--%s restores from an archive and cannot be combined with FILE", names[index])
	}
	return nil
}

func (f *restoreFlags) runRestore(command *cobra.Command, cluster *client.Client, arguments []string) error {
	if len(arguments) == 0 {
		return f.restoreArchive(command, cluster)
	}
	path := arguments[0]
	if err := f.confirmReplacement(command, "the content of "+path); err != nil {
		return err
	}
	upload := func(source io.Reader, sizeBytes int64) error {
		return f.uploadDatabase(command, cluster, source, sizeBytes)
	}
	if path == standardStreamPath {
		return printSuccess(command, upload(openStandardInput(command), -1), "Restored standard input.")
	}
	return printSuccess(command, backupfile.Read(command.Context(), path, upload), "Restored %s.", path)
}

func (f *restoreFlags) confirmReplacement(command *cobra.Command, source string) error {
	if !f.overwrite {
		return nil
	}
	return confirmAction(command, "All tables of the cluster will be replaced by "+source+".")
}

func (f *restoreFlags) uploadDatabase(command *cobra.Command, cluster *client.Client, source io.Reader, sizeBytes int64) error {
	progress := newProgressBar(command, "Restore", sizeBytes)
	defer progress.Close()
	source = backup.Decompress(io.TeeReader(source, progress), maxZstandardWindowBytes) // The checksum is that of the content.
	if f.checksum != "" {
		source = backupfile.RequireChecksum(source, f.checksum)
	}
	if status, err := cluster.GetStatus(command.Context()); err == nil && shouldCompressUpload(&status) { // The upload reports a failure.
		compressed := backupfile.Compress(source)
		defer compressed.Close()
		source = compressed
	}
	warnings, err := cluster.RestoreWithWarnings(command.Context(), source, f.overwrite)
	if mismatch, found := errors.AsType[backupfile.ChecksumError](err); found { // The node never received the end of the upload.
		return fmt.Errorf("nothing was restored: %w", mismatch)
	}
	if invalid, found := errors.AsType[backup.DecompressionError](err); found {
		return fmt.Errorf("nothing was restored: %w", invalid)
	}
	for _, warning := range warnings {
		command.PrintErrln("Warning:", warning)
	}
	return err
}

// shouldCompressUpload reports whether every member accepts compressed input, and that may cross a link.
func shouldCompressUpload(status *api.Status) bool {
	return status.ClusterVersion >= changeset.Format060 &&
		slices.ContainsFunc(status.Members, func(member api.MemberStatus) bool { return !isLoopbackAddress(member.HTTPAddress) })
}

func (f *restoreFlags) restoreArchive(command *cobra.Command, cluster *client.Client) error {
	coverage, err := f.selectHistory(command)
	if err != nil {
		return err
	}
	if err := f.checkDestination(command, cluster, coverage); err != nil {
		return err
	}
	progress := archiveProgress{command: command}
	read := backupfile.ArchiveRead{Coverage: coverage, Target: f.target, Progress: progress.beginPhase, CacheBytes: int64(f.cacheMiB) << 20}
	if f.outputPath != "" {
		read.TemporaryDirectory = filepath.Dir(f.outputPath)
	}
	position, err := backupfile.ReadArchive(command.Context(), read, func(image backup.Image) error {
		progress.finishPhase()
		if f.outputPath == "" {
			return f.uploadDatabase(command, cluster, image, image.SizeBytes)
		}
		return backupfile.Write(f.outputPath, f.overwrite, func(destination io.Writer) error {
			progress.beginPhase("SQLite file", image.SizeBytes, true)
			_, err := io.CopyBuffer(io.MultiWriter(destination, progress.bar), image, make([]byte, 1<<20))
			return err
		})
	})
	progress.finishPhase()
	if position.SkippedDamage != nil {
		command.PrintErrln("Warning: an earlier checkpoint and more of the log were used, because", position.SkippedDamage)
	}
	return printSuccess(command, err, "Restored %s.", f.describePosition(coverage, position))
}

func (f *restoreFlags) selectHistory(command *cobra.Command) (archive.Coverage, error) {
	switch {
	case f.archive.url == "":
		return archive.Coverage{}, errors.New("name a FILE or pass --archive-url")
	case f.checksum != "":
		return archive.Coverage{}, errors.New("--checksum needs a FILE")
	case command.Flags().Changed("index") && f.target.Index == 0:
		return archive.Coverage{}, errors.New("--index is 0, expected at least 1")
	case command.Flags().Changed("output") && (f.outputPath == "" || f.outputPath == standardStreamPath):
		return archive.Coverage{}, fmt.Errorf("--output is %q, expected a file name", f.outputPath)
	case f.previousArchive.url != "":
		return f.selectHistoryWithPrevious(command)
	case f.previousArchive.keyFile != "":
		return archive.Coverage{}, errors.New("--previous-archive-key-file needs --previous-archive-url")
	}
	return f.archive.selectHistory(command, f.target)
}

func (f *restoreFlags) selectHistoryWithPrevious(command *cobra.Command) (archive.Coverage, error) {
	current, err := f.archive.openArchive()
	if err != nil {
		return archive.Coverage{}, err
	}
	previous, err := f.previousArchive.openArchive()
	if err != nil {
		return archive.Coverage{}, fmt.Errorf("open --previous-archive-url: %w", err)
	}
	return current.SelectHistoryWithPrevious(command.Context(), previous, f.archive.history, f.target)
}

// checkDestination reports before the download what would make the last step fail.
func (f *restoreFlags) checkDestination(command *cobra.Command, cluster *client.Client, coverage archive.Coverage) error {
	if f.outputPath != "" {
		return backupfile.CheckDestination(f.outputPath, f.overwrite)
	}
	objects, err := cluster.Query(command.Context(), "SELECT 1 FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*' LIMIT 1")
	if err != nil {
		return fmt.Errorf("reach the cluster to restore into (--output FILE needs none): %w", err)
	}
	if len(objects.Rows) > 0 && !f.overwrite {
		return errors.New("the cluster's database is not empty: pass --overwrite to replace it, or --output FILE")
	}
	return f.confirmReplacement(command, fmt.Sprintf("%s of history %s", f.target, coverage.ID))
}

func (f *restoreFlags) describePosition(coverage archive.Coverage, position archive.Position) string {
	description := fmt.Sprintf("history %s at log index %d", coverage.ID, position.Index)
	if f.outputPath != "" {
		description += " to " + f.outputPath
	}
	if !position.LastChangeTime.IsZero() {
		description += ". Its last change is from " + archive.FormatTime(position.LastChangeTime)
	}
	if f.target == (archive.Target{}) {
		description += ". It holds every write acknowledged before " + archive.FormatTime(coverage.Head.EndTime)
	}
	return description
}
