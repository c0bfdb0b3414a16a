package writer

import (
	"errors"
	"slices"

	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/storage/pagestore"
)

// commandUndo can revert the committed transactions of a command that is not atomic, so that it can wait for a
// row lock and start again. Nothing has seen them, because such a command is never sealed before its end.
type commandUndo struct {
	version    *pagestore.Version
	state      database.State
	jobRecords database.Records
	// pageNumbers lists the live pages that were written or truncated, with repetitions.
	pageNumbers []uint32
	// jobPageNumbers lists the written pages of the JobDatabase, with repetitions.
	jobPageNumbers []uint32
}

func (e *executor) startUndo() {
	e.live.undo = &commandUndo{version: e.pages.AcquireSavepoint(), state: e.state, jobRecords: e.jobRecords}
}

func (e *executor) discardUndo() {
	if e.live.undo != nil {
		e.live.undo.version.Release()
		e.live.undo = nil
	}
}

// undoCommand restores the content at startUndo. No transaction may be open.
func (e *executor) undoCommand() error {
	undo := e.live.undo
	e.closeSession()
	e.state = undo.state
	pageCount := undo.version.PageCount(e.state.LiveSpace())
	numbers := slices.Compact(slices.Sorted(slices.Values(undo.pageNumbers)))
	err := errors.Join(e.state.Write(e.pages), (&Head{e}).SetJobRecords(undo.jobRecords), e.undoJobPages(), e.live.Truncate(pageCount))
	var page fileformat.Page
	for index := 0; index < len(numbers) && numbers[index] < pageCount && err == nil; index++ {
		space, storedNumber := e.state.LiveSpace(), numbers[index]
		if stagedNumber, isRedirected := e.live.redirection.FindStagedPage(storedNumber); isRedirected {
			space, storedNumber = e.state.StagingSpace(), stagedNumber
		}
		if err = undo.version.ReadPage(space, storedNumber, page[:]); err == nil {
			err = e.live.writeStoredPage(numbers[index], &page)
		}
	}
	e.pages.SetSavepoint()
	return wrapStoreError(err)
}
