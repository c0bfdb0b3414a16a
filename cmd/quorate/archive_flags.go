package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"quorate/internal/node/archiver"
	"quorate/internal/security"
	"quorate/internal/storage/archive"
	"quorate/internal/storage/objectstore"
)

// archiveFlags locate an archive.
type archiveFlags struct{ url, keyFile string }

func (f *archiveFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.url, "archive-url", "", "`URL` of the continuous backup: file:///DIRECTORY or s3://BUCKET/PREFIX")
	flags.StringVar(&f.keyFile, "archive-key-file", "", "`FILE` with the secret that encrypts the archive")
}

func (f *archiveFlags) openArchive() (*archive.Archive, error) {
	store, err := objectstore.Open(f.url)
	if err != nil {
		return nil, fmt.Errorf("--archive-url: %w", err)
	}
	if f.keyFile == "" {
		return archive.New(store, nil), nil
	}
	key, err := security.ReadPasswordFile(f.keyFile)
	if err != nil {
		return nil, fmt.Errorf("--archive-key-file: %w", err)
	}
	if len(key) < security.MinSecretBytes {
		return nil, fmt.Errorf("--archive-key-file has %d bytes, expected at least %d; create it with `quorate secret generate FILE`",
			len(key), security.MinSecretBytes)
	}
	return archive.New(store, []byte(key)), nil
}

// serveArchiveFlags are the flags with which a node writes an archive.
type serveArchiveFlags struct {
	archiveFlags
	retention, checkpointInterval time.Duration
	mebibytesPerSecond            uint16
}

func (f *serveArchiveFlags) register(flags *pflag.FlagSet) {
	f.archiveFlags.register(flags)
	flags.DurationVar(&f.retention, "archive-retention", archiver.DefaultRetention, "how far back the archive can restore")
	flags.DurationVar(&f.checkpointInterval, "archive-checkpoint-interval", archiver.DefaultCheckpointInterval,
		"longest time between the archive's checkpoints")
	flags.Uint16Var(&f.mebibytesPerSecond, "archive-mib-per-second", archiver.DefaultBytesPerSecond>>20,
		"upload rate of the archive's checkpoints, after compression")
}

func (f *serveFlags) resolveArchive() error {
	flags := &f.archive
	switch {
	case flags.url == "" && flags.keyFile != "":
		return errors.New("--archive-key-file needs --archive-url")
	case flags.url == "":
		return nil
	case min(flags.retention, flags.checkpointInterval) < time.Second:
		return fmt.Errorf("--archive-retention (%s) and --archive-checkpoint-interval (%s) must be at least 1s",
			flags.retention, flags.checkpointInterval)
	case flags.mebibytesPerSecond == 0:
		return errors.New("--archive-mib-per-second is 0, expected at least 1")
	}
	destination, err := flags.openArchive()
	f.config.Node.Archive = archiver.Options{
		Archive: destination, Retention: flags.retention, CheckpointInterval: flags.checkpointInterval,
		LogInterval: archiver.DefaultLogInterval, BytesPerSecond: int64(flags.mebibytesPerSecond) << 20,
	}
	return err
}

// readArchiveFlags are the flags with which a command reads an archive.
type readArchiveFlags struct {
	archiveFlags
	history string
}

func (f *readArchiveFlags) register(flags *pflag.FlagSet) {
	f.archiveFlags.register(flags)
	flags.StringVar(&f.history, "history", "", "use only the histories whose names start with `PREFIX`, such as a cluster ID")
}

func (f *readArchiveFlags) listCoverage(command *cobra.Command) ([]archive.Coverage, error) {
	source, err := f.openArchive()
	if err != nil {
		return nil, err
	}
	return source.ListCoverage(command.Context(), f.history)
}

func (f *readArchiveFlags) selectHistory(command *cobra.Command, target archive.Target) (archive.Coverage, error) {
	coverages, err := f.listCoverage(command)
	if err != nil {
		return archive.Coverage{}, err
	}
	return archive.SelectHistory(command.Context(), coverages, target)
}

// timeFlag is a pflag.Value for an RFC 3339 time.
type timeFlag struct{ instant *time.Time }

func (timeFlag) Type() string { return "time" }

func (timeFlag) String() string { return "" }

func (f timeFlag) Set(text string) error {
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil || instant.Unix() <= 0 {
		return errors.New("expected a time with its UTC offset, such as 2027-03-09T08:30:00Z or 2027-03-09T09:30:00.250+01:00")
	}
	*f.instant = instant
	return nil
}
