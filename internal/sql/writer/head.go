package writer

import (
	"errors"

	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/fileformat"
	"quorate/internal/sql/session"
	"quorate/internal/storage/pagestore"
)

// Head is the newest version of the database, which may be uncommitted. It is valid during one step.
// A step must return every error of a method, because a failure of the page store ends the executor.
type Head struct{ executor *executor }

// Outcome is the result of the only transaction of a command.
type Outcome struct {
	// Records is the input of query.Replay. It includes Failure.
	Records []byte
	// Failure is set if the transaction was rolled back because of what the database holds.
	Failure *query.Error
}

// AcquireVersion pins the present content.
func (h *Head) AcquireVersion() *pagestore.Version { return h.executor.pages.AcquireSavepoint() }

// SchemaVersion is database.State.SchemaVersion.
func (h *Head) SchemaVersion() uint64 { return h.executor.state.SchemaVersion() }

// ChangeSchemaVersion must follow a change of the schema or of the statistics through WritePage.
func (h *Head) ChangeSchemaVersion() error {
	e := h.executor
	e.closeSession()
	e.state.ChangeSchemaVersion()
	return wrapStoreError(e.state.Write(e.pages))
}

// DiscardSession makes the executor forget all that it has derived from the pages.
func (h *Head) DiscardSession() { h.executor.closeSession() }

// PageCount returns the size of the SQLite file.
func (h *Head) PageCount() uint32 { return h.executor.live.PageCount() }

// ReadPage reads a page of the SQLite file. The freelist in page 0 omits the reserved pages.
func (h *Head) ReadPage(number uint32, destination []byte) error {
	return h.executor.live.ReadPage(number, destination)
}

// WritePage replaces an existing page of the SQLite file. It does not charge Options.GrowthBudget.
func (h *Head) WritePage(number uint32, source *fileformat.Page) error {
	h.discardCachedPage(number)
	return h.executor.live.writeVisiblePage(number, source)
}

func (h *Head) discardCachedPage(number uint32) {
	if connection := h.executor.session; connection != nil {
		connection.DiscardPage(number)
	}
}

// Resize sets the size of the SQLite file. The caller must account for the pages that it adds or removes.
func (h *Head) Resize(pageCount uint32) error {
	h.executor.closeSession() // SQLite never rereads the size of a file that it has locked exclusively.
	file, err := fileformat.Open(h)
	if err != nil {
		return err
	}
	file.Header.SetPageCount(pageCount)
	return errors.Join(h.executor.live.Truncate(pageCount), h.WritePage(0, &file.Header))
}

// JobRecords returns the replicated state of the jobs.
func (h *Head) JobRecords() database.Records { return h.executor.jobRecords }

// SetJobRecords replaces the job records. The caller must keep them within database.MaxJobRecordBytes.
func (h *Head) SetJobRecords(records database.Records) error {
	e := h.executor
	previous := e.jobRecords
	e.jobRecords, e.pendingHashes, e.trackedTables = records, nil, nil
	return wrapStoreError(database.WriteJobRecords(e.pages, previous, records))
}

// RunOptions are the parameters of Head.Run.
type RunOptions struct {
	Substitute session.Substitute
	// IsUnlimited replaces ErrNeedsJob by the blocking timeout.
	IsUnlimited bool
	// CheckCanceled returns the reason to stop, if there is one. It must be safe for concurrent use.
	CheckCanceled func() *query.Error
	// Rows, if set, makes the transaction respect row locks.
	Rows *RowClaim
	// UpdateJobs, if set, commits together with the transaction. The transaction's own moves are applied after it.
	UpdateJobs JobUpdate
}

// Run runs command as one transaction, regardless of its idempotency key. After an error, such as
// ErrNeedsJob or ErrTableLocked, the transaction has been rolled back.
func (h *Head) Run(command *Command, options RunOptions) (Outcome, error) {
	e, unit := h.executor, writeUnit{command: command, end: len(command.Request.Statements)}
	e.running = runningWrite{startTime: timeutil.ReadMonotonicClock(), options: options}
	e.recorder.reset()
	running := &write{command: *command, isStep: true, locks: lockAttempt{owner: options.Rows.getOwner()}}
	failure, _, err := e.runTransaction(running, &unit)
	if failure == errRowLocked {
		options.Rows.blocked.locks.refusal = running.locks.refusal
	}
	e.running = runningWrite{}
	e.clearLongWrite()
	if err != nil {
		return Outcome{}, err
	}
	return e.takeOutcome(&unit, failure)
}

// RunInternalTransaction commits what run does on the executor's session, or changes nothing. It ignores all locks.
// update, unless it is nil, commits together with it.
func (h *Head) RunInternalTransaction(update JobUpdate, run func(*session.Session) error) error {
	e := h.executor
	defer e.closeSession()
	if err := e.prepareSession(&Command{}); err != nil {
		return err
	}
	err := e.beginTransaction(false)
	if err == nil {
		err = run(e.session)
	}
	if err == nil {
		err = e.session.Commit()
	}
	if err != nil {
		e.pages.Rollback()
	} else if update != nil {
		err = h.updateJobsOrRollBack(update)
	}
	return err
}

// UpdateRoots commits sql, which changes only the column rootpage of sqlite_schema, or changes nothing.
func (h *Head) UpdateRoots(sql string) error {
	e := h.executor
	if err := h.RunInternalTransaction(nil, func(connection *session.Session) error { return connection.EditSchema(sql) }); err != nil {
		return err
	}
	e.state.RecordMovedRoots()
	return wrapStoreError(e.state.Write(e.pages))
}
