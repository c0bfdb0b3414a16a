package node

import (
	"bufio"
	"context"
	"errors"
	"io"

	"quorate/internal/query"
	"quorate/internal/service/backup"
	"quorate/internal/sql/importer"
	"quorate/internal/sql/job"
)

const (
	// restoreWindowSize is the number of steps, each of 1 MiB, that a restore has in flight.
	restoreWindowSize = 16
	// A backup of minStreamedBackupBytes is replicated while it arrives, and only its checksum and schema are checked.
	// The full check of a smaller one takes about a second (journal/decisions/restore.md).
	minStreamedBackupBytes = 64 << 20
)

var errNoChecksum = errors.New("the backup has no checksum")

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
	reader := bufio.NewReader(source)
	if sizeBytes := importer.FindBackupBytes(reader); sizeBytes >= minStreamedBackupBytes {
		err = r.streamBackup(reader, sizeBytes)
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

// streamBackup stages the pages as they arrive, and makes them live only if the trailer vouches for them. Without a
// trailer, it imports the staged pages like any other file.
func (r *restoreRequest) streamBackup(source io.Reader, sizeBytes int64) error {
	verifier, sender := backup.NewVerifier(source), r.newSender()
	var imported *importer.Database
	sender.CheckStaged = func(restoreID uint64) error {
		maxKeyTime, hasTrailer, err := verifier.VerifyTrailer()
		if err != nil {
			return importer.ConvertError(err)
		}
		if err := r.waitForLeaderState(r.ctx); err != nil {
			return err
		}
		version := r.machine.Store.Acquire()
		defer version.Release()
		staged, err := r.machine.Database.OpenStagedFile(version, restoreID)
		switch {
		case err != nil:
			return r.router.ClassifyReadError(err)
		case staged == nil:
			return job.ErrRestoreSuperseded
		case hasTrailer:
			r.maxKeyTime = maxKeyTime
			r.warnings, err = importer.CheckSchema(staged, r.machine.Database.TemporaryDirectory, r.checkCanceled)
			return err
		}
		if imported, err = r.importFile(io.NewSectionReader(staged, 0, sizeBytes)); err != nil {
			return err
		}
		return errNoChecksum
	}
	switch err := sender.SendFile(verifier, sizeBytes); {
	case errors.Is(err, errNoChecksum):
		return r.sendImportedFile(imported)
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return query.NewError(query.ClassInvalid, "restore: the backup is truncated: %v", err)
	default:
		return err
	}
}
