package writer

import (
	"context"
	"errors"
	"time"

	"github.com/klauspost/compress/s2"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
)

// restoreIdleTimeout is the time without a step after which the next write frees a restore's pages.
const restoreIdleTimeout = 10 * time.Minute

// Refusals of a RestoreStep.
var (
	ErrRestoreSuperseded = query.NewError(query.ClassConflict, "the restore was superseded by another restore or timed out")
	ErrDatabaseNotEmpty  = query.NewError(query.ClassInvalid,
		"the database is not empty: pass --overwrite, or overwrite over HTTP, to replace it")
)

// RestoreAction is the kind of a RestoreStep.
type RestoreAction string

// The actions, in their order. Only RestoreFinish changes what clients see.
const (
	RestoreBegin  RestoreAction = "begin"
	RestorePages  RestoreAction = "pages"
	RestoreFinish RestoreAction = "finish"
	RestoreAbort  RestoreAction = "abort"
)

// RestoreStep is one write of a restore, which loads a database into the staging space.
type RestoreStep struct {
	Action    RestoreAction
	RestoreID uint64
	Overwrite bool
	// Offset is the size in bytes of the pages that the earlier steps carried.
	Offset          int64
	CompressedPages []byte
}

// RunRestoreStep returns once step has committed.
func (w *Writer) RunRestoreStep(ctx context.Context, step RestoreStep) (err error) {
	var pages []byte
	if step.Action == RestorePages {
		if length, _ := s2.DecodedLen(step.CompressedPages); length > restoreChunkBytes {
			return query.NewError(query.ClassInvalid, "restore step has %d bytes, the limit is %d", length, restoreChunkBytes)
		}
		if pages, err = s2.Decode(nil, step.CompressedPages); err != nil {
			return query.NewError(query.ClassInvalid, "decode a restore step: %v", err)
		}
	}
	update := func(e *executor) error { return e.applyRestoreStep(step, pages) }
	_, err = w.queue.submit(ctx, &write{update: update, sizeBytes: int64(len(pages))})
	return err
}

func (e *executor) applyRestoreStep(step RestoreStep, pages []byte) error {
	if step.Action == RestoreBegin {
		if err := e.checkOverwrite(step.Overwrite); err != nil {
			return err
		}
		if err := e.discardStagedPages(); err != nil {
			return err
		}
		e.state.RestoreID = step.RestoreID
	}
	space := e.state.StagingSpace()
	stagedCount := e.pages.PageCount(space)
	switch {
	case step.RestoreID != e.state.RestoreID:
		return ErrRestoreSuperseded
	case step.Action == RestoreAbort:
		return e.discardStagedPages()
	case step.Offset != int64(stagedCount)*pagestore.PageSize:
		return query.NewError(query.ClassInvalid, "restore step has offset %d after %d pages", step.Offset, stagedCount)
	case step.Action == RestoreFinish:
		return e.finishRestore(step.Overwrite)
	}
	if refusal := e.options.GrowthBudget.AdmitGrowth(int64(len(pages))); refusal != nil {
		return refusal
	}
	if err := database.WritePages(e.pages, space, stagedCount, pages); err != nil {
		return err
	}
	e.state.RestoreDeadline = uint64(time.Now().Add(restoreIdleTimeout).UnixMilli())
	return e.state.Write(e.pages)
}

// checkOverwrite refuses to replace a schema unless overwrite is set.
func (e *executor) checkOverwrite(overwrite bool) error {
	if overwrite {
		return nil
	}
	e.closeSession()
	defer e.closeSession()
	if err := e.openSession(); err != nil {
		return err
	}
	objectCount, err := e.session.QueryInteger(database.CountObjectsSQL)
	if objectCount > 0 {
		return ErrDatabaseNotEmpty
	}
	return err
}

func (e *executor) finishRestore(overwrite bool) error {
	if err := e.checkOverwrite(overwrite); err != nil {
		return err
	}
	e.closeSession()
	if err := errors.Join(e.revokeStaging(), (&Head{e}).SetJobRecords(nil)); err != nil {
		return err
	}
	defer e.startTerm()
	e.state.SwapSpaces()
	e.keys.RemoveAll() // They vouch for writes that the restored database may lack.
	return e.discardStagedPages()
}

func (e *executor) discardStagedPages() error {
	if err := e.revokeStaging(); err != nil {
		return err
	}
	e.state.RestoreID, e.state.RestoreDeadline = 0, 0
	if err := e.pages.Truncate(e.state.StagingSpace(), 0); err != nil {
		return err
	}
	return e.state.Write(e.pages)
}
