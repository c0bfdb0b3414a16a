package engine

import (
	"fmt"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/platform/codec"
	"quorate/internal/sql/query"
	"quorate/internal/storage/pagestore"
)

// restoreIdleTimeout is the logged time without a restore command after which its pages are freed.
const restoreIdleTimeout = 10 * time.Minute

var (
	errRestoreSuperseded = query.NewError(query.ClassConflict, "the restore was superseded by another restore or timed out")
	errDatabaseNotEmpty  = query.NewError(query.ClassInvalid, "the database is not empty: set overwrite to replace it")
)

func (a *applier) applyRestoreCommand(kind commandKind, body *codec.Reader) (*query.Error, error) {
	command, err := decodeRestoreCommand(body)
	if err != nil {
		return nil, err
	}
	if kind == commandBeginRestore {
		if refusal, err := a.checkOverwrite(command.overwrite); refusal != nil || err != nil {
			return refusal, err
		}
		if err := a.discardStagedPages(); err != nil {
			return nil, err
		}
		a.state.restoreID = command.id
	}
	stagedBytes := uint64(a.pages.PageCount(a.state.getStagingSpace())) * pagestore.PageSize
	switch {
	case command.id != a.state.restoreID:
		return errRestoreSuperseded, nil
	case kind == commandAbortRestore:
		return nil, a.discardStagedPages()
	case command.offset != stagedBytes:
		return query.NewError(query.ClassInvalid, "restore command has offset %d, expected %d", command.offset, stagedBytes), nil
	case kind == commandFinishRestore:
		return a.finishRestore(command.overwrite)
	}
	a.state.restoreDeadline = uint64(command.unixMilliseconds + restoreIdleTimeout.Milliseconds())
	if kind == commandBeginRestore {
		return nil, nil
	}
	return nil, a.stagePages(command.compressedPages)
}

func (a *applier) stagePages(compressed []byte) error {
	if length, _ := s2.DecodedLen(compressed); length > restoreChunkBytes {
		return fmt.Errorf("%w: restore chunk of %d bytes", codec.ErrMalformed, length)
	}
	pages, err := s2.Decode(nil, compressed)
	if err != nil {
		return fmt.Errorf("%w: restore chunk: %w", codec.ErrMalformed, err)
	}
	space := a.state.getStagingSpace()
	return a.writePages(space, a.pages.PageCount(space), pages)
}

// checkOverwrite commits the open group and refuses to replace a schema unless overwrite is set.
func (a *applier) checkOverwrite(overwrite bool) (*query.Error, error) {
	if err := a.writer.commitGroup(); err != nil || overwrite {
		return nil, err
	}
	if err := a.writer.openResident(); err != nil {
		return nil, err
	}
	objectCount, err := a.writer.resident.QueryInteger("SELECT count(*) FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'")
	if objectCount > 0 {
		return errDatabaseNotEmpty, err
	}
	return nil, err
}

func (a *applier) finishRestore(overwrite bool) (*query.Error, error) {
	refusal, err := a.checkOverwrite(overwrite)
	if err != nil {
		return nil, err
	}
	if refusal == nil {
		a.writer.closeResident()
		a.state.liveSpace = uint64(a.state.getStagingSpace())
		a.state.schemaEpoch++
	}
	return refusal, a.discardStagedPages()
}

func (a *applier) discardStagedPages() error {
	a.state.restoreID, a.state.restoreDeadline = 0, 0
	return a.pages.Truncate(a.state.getStagingSpace(), 0)
}

func (a *applier) discardExpiredRestore(unixMilliseconds int64) error {
	if a.state.restoreID == 0 || unixMilliseconds <= int64(a.state.restoreDeadline) {
		return nil
	}
	return a.discardStagedPages()
}
