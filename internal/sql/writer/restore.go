package writer

import (
	"errors"
	"time"

	"quorate/internal/sql/database"
	"quorate/internal/storage/pagestore"
)

// Restore is the use of the staging space for a database that replaces the live one. It is valid during one step.
type Restore struct{ executor *executor }

// IssueRestoreTicket returns a number that is higher than that of every earlier call.
func (h *Head) IssueRestoreTicket() (uint64, error) {
	h.executor.state.IssuedRestoreTicket++
	return h.executor.state.IssuedRestoreTicket, wrapStoreError(h.executor.state.Write(h.executor.pages))
}

// IsRestoreSuperseded reports whether a restore with a higher ticket has begun.
func (h *Head) IsRestoreSuperseded(ticket uint64) bool {
	return ticket < h.executor.state.BegunRestoreTicket
}

// IsRestoreFinished reports whether the restore with id was the last to replace the database.
func (h *Head) IsRestoreFinished(id uint64) bool {
	return id != 0 && id == h.executor.state.FinishedRestoreID
}

// BeginRestore takes the staging space away from any job or other restore, and empties it.
func (h *Head) BeginRestore(id, ticket uint64) error {
	err := h.executor.discardStagedPages()
	h.executor.state.RestoreID, h.executor.state.BegunRestoreTicket = id, ticket
	return wrapStoreError(errors.Join(err, h.executor.state.Write(h.executor.pages)))
}

// FindRestore returns the restore that has the staging space, and its ID, which is 0 if there is none.
func (h *Head) FindRestore() (_ Restore, id uint64) {
	return Restore{h.executor}, h.executor.state.RestoreID
}

// GetSizeBytes returns the size of the pages so far.
func (r Restore) GetSizeBytes() int64 {
	return int64(r.executor.pages.PageCount(r.executor.state.StagingSpace())) * pagestore.PageSize
}

// AppendPages adds content. The first write after deadline aborts the restore.
func (r Restore) AppendPages(content []byte, deadline time.Time) error {
	e := r.executor
	space := e.state.StagingSpace()
	e.state.RestoreDeadline = uint64(deadline.UnixMilli())
	return wrapStoreError(errors.Join(database.WritePages(e.pages, space, e.pages.PageCount(space), content), e.state.Write(e.pages)))
}

// maxTruncatedPageCount bounds the pages that a leader copies back if it discards the last step of a restore.
const maxTruncatedPageCount = 16384

// Abort releases the staging space. It leaves more than maxTruncatedPageCount pages there, for a cleanup to remove.
func (r Restore) Abort() error {
	e := r.executor
	if e.pages.PageCount(e.state.StagingSpace()) <= maxTruncatedPageCount {
		return wrapStoreError(e.discardStagedPages())
	}
	e.state.RestoreID, e.state.RestoreDeadline = 0, 0
	return wrapStoreError(e.state.Write(e.pages))
}

// Finish replaces the database, ends the Epoch, and returns the next one.
func (r Restore) Finish() (*Epoch, error) {
	e := r.executor
	if err := e.sealBatch(); err != nil { // The state before the entry of the restore must hold every earlier write.
		return nil, storeError{err}
	}
	e.closeSession()
	hasPendingKeys := e.listPendingRequests != nil && len(e.listPendingRequests(e.jobRecords)) > 0
	if err := errors.Join(e.revokeStaging(), (&Head{e}).SetJobRecords(nil), e.jobDatabase.Clear()); err != nil {
		return nil, storeError{err}
	}
	e.database.PageChanges.StartRecording(e.sealedSequence + 1)
	e.state.SwapSpaces()
	e.state.FinishedRestoreID = e.state.RestoreID
	if hasPendingKeys || !e.keys.IsEmpty() {
		// The bound precedes the entry of the restore, so a write that is marked with that entry runs.
		unfinishedCount := uint64(e.unfinishedCount.Load())
		e.keys.RecordEviction(e.committedIndex.Load() + unfinishedCount)
	}
	e.keys.RemoveAll() // They vouch for writes that the restored database may lack.
	if err := r.Abort(); err != nil {
		return nil, err
	}
	return e.startEpoch(), nil
}

// CountObjects returns the result of database.CountObjectsSQL.
func (h *Head) CountObjects() (int64, error) {
	e := h.executor
	e.closeSession()
	defer e.closeSession()
	if err := e.openSession(); err != nil {
		return 0, err
	}
	return e.session.QueryInteger(database.CountObjectsSQL)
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
