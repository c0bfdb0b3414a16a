package node

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/job"
	"quorate/internal/sql/sqlite"
)

const (
	// restoreWindowSize is the number of steps, each of 1 MiB, that a restore has in flight.
	restoreWindowSize = 16
	// A file of minStreamedFileBytes that needs no conversion is replicated while it arrives. Of such a backup, only the
	// checksum and schema are checked. The full check of a smaller one takes about a second (journal/decisions/restore.md).
	minStreamedFileBytes = 64 << 20
	// The levels of zstd up to 19 need at most maxZstandardWindowBytes.
	maxZstandardWindowBytes = 8 << 20
)

var errNeedsImport = errors.New("the staged pages need a full import")

// restoreRequest is the state of one Restore.
type restoreRequest struct {
	*backupService
	ctx       context.Context
	overwrite bool
	ticket    uint64
	// maxKeyTime and warnings describe the input, once it has been checked.
	maxKeyTime uint64
	warnings   []string
}

// Restore implements service.Backups.
func (b *backupService) Restore(ctx context.Context, source io.Reader, overwrite bool) (warnings []string, err error) {
	if err := b.waitForLeaderState(ctx); err != nil {
		return nil, err
	}
	r := &restoreRequest{backupService: b, ctx: ctx, overwrite: overwrite}
	if r.ticket, err = b.calls.issueRestoreTicket(ctx, none{}); err != nil { // The ticket precedes the upload, which can take any time.
		return nil, err
	}
	reader := bufio.NewReader(backup.Decompress(source, maxZstandardWindowBytes))
	if sizeBytes := importer.FindBackupBytes(reader); sizeBytes >= minStreamedFileBytes {
		err = r.streamBackup(reader, sizeBytes)
	} else if sizeBytes := importer.FindNativeFileBytes(reader); sizeBytes >= minStreamedFileBytes {
		err = r.streamNativeFile(reader, sizeBytes)
	} else if file, importErr := r.importFile(reader); importErr == nil {
		err = r.sendImportedFile(file)
	} else {
		err = importErr
	}
	return r.warnings, err
}

func (r *restoreRequest) checkCanceled() *query.Error { return r.machine.Database.CheckCanceled(r.ctx) }

func (r *restoreRequest) importFile(source io.Reader) (*importer.Database, error) {
	return importer.Import(source, r.machine.Database.TemporaryDirectory, r.checkCanceled)
}

func (r *restoreRequest) sendImportedFile(file *importer.Database) error {
	defer file.Reset()
	r.maxKeyTime, r.warnings = file.MaxKeyTime, file.Warnings
	return r.newSender().SendFile(io.NewSectionReader(file, 0, file.Size()), file.Size())
}

func (r *restoreRequest) newSender() job.RestoreSender {
	return job.RestoreSender{Overwrite: r.overwrite, WindowSize: restoreWindowSize, Send: func(step job.RestoreStep) error {
		if err := r.checkCanceled(); err != nil && step.Action != job.RestoreAbort {
			return err
		}
		step.Ticket, step.MaxKeyTime = r.ticket, r.maxKeyTime
		_, err := r.calls.restoreStep(context.WithoutCancel(r.ctx), step)
		return err
	}}
}

// streamBackup makes the staged pages live only if the trailer vouches for them.
func (r *restoreRequest) streamBackup(source io.Reader, sizeBytes int64) error {
	verifier, hasTrailer := backup.NewVerifier(source), false
	return r.streamFile(verifier, sizeBytes, func() (err error) {
		r.maxKeyTime, hasTrailer, err = verifier.VerifyTrailer()
		return err
	}, func(openStaged func() sqlite.File) (err error) {
		if !hasTrailer {
			return errNeedsImport
		}
		r.warnings, err = importer.CheckSchema(openStaged(), r.machine.Database.TemporaryDirectory, r.checkCanceled)
		return err
	})
}

// streamNativeFile checks every row of the staged pages. Like SQLite, it ignores what follows the declared pages.
func (r *restoreRequest) streamNativeFile(source *bufio.Reader, sizeBytes int64) error {
	return r.streamFile(importer.ConvertJournalMode(source), sizeBytes, func() error {
		_, err := io.Copy(io.Discard, source) // A client refuses its input by withholding the end.
		r.maxKeyTime = uint64(time.Now().UnixMilli())
		return err
	}, func(openStaged func() sqlite.File) (err error) {
		if r.warnings, err = importer.CheckNativeFile(openStaged, r.machine.Database.TemporaryDirectory, r.checkCanceled); err != nil {
			return errNeedsImport
		}
		return nil
	})
}

// streamFile stages sizeBytes of source as they arrive, and then calls finishInput and checkStaged. After errNeedsImport,
// it imports the staged pages like any other file.
func (r *restoreRequest) streamFile(source io.Reader, sizeBytes int64, finishInput func() error, checkStaged func(openStaged func() sqlite.File) error) error {
	sender := r.newSender()
	var imported *importer.Database
	sender.CheckStaged = func(restoreID uint64) error {
		if err := finishInput(); err != nil {
			return importer.ConvertError(err)
		}
		if err := r.waitForLeaderState(r.ctx); err != nil {
			return err
		}
		version := r.machine.Store.Acquire()
		defer version.Release()
		openStaged, err := r.machine.Database.FindStagedFile(version, restoreID)
		switch {
		case err != nil:
			return r.router.ClassifyReadError(err)
		case openStaged == nil:
			return job.ErrRestoreSuperseded
		}
		if err := checkStaged(openStaged); !errors.Is(err, errNeedsImport) {
			return err
		}
		if imported, err = r.importFile(io.NewSectionReader(openStaged(), 0, sizeBytes)); err != nil {
			return err
		}
		return errNeedsImport
	}
	switch err := sender.SendFile(source, sizeBytes); {
	case errors.Is(err, errNeedsImport):
		return r.sendImportedFile(imported)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return query.NewError(query.ClassInvalid, "restore: the file is truncated: %v", err)
	default:
		return err
	}
}
