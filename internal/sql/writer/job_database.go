package writer

import (
	"quorate/internal/platform/memory"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
)

// JobDatabase is a second SQLite database, for the replicated state of jobs that is too large for the job records.
// Clients' SQL cannot reach it. Its connection closes together with the executor's session.
type JobDatabase struct {
	executor   *executor
	connection *session.Session
	statements map[string]*sqlite.Statement
}

// JobDatabase returns the database. Only a JobUpdate may write to it.
func (h *Head) JobDatabase() *JobDatabase { return &h.executor.jobDatabase }

// JobUpdate may write to the JobDatabase, and returns the job records that belong to the result, or nil if they are unchanged.
type JobUpdate func() (database.Records, error)

// UpdateJobs stores the result of update, or changes nothing.
func (h *Head) UpdateJobs(update JobUpdate) error {
	h.executor.pages.SetSavepoint()
	return h.updateJobsOrRollBack(update)
}

// updateJobsOrRollBack stores the result of update, or rolls the page store back to its savepoint.
func (h *Head) updateJobsOrRollBack(update JobUpdate) error {
	e := h.executor
	records, err := e.jobDatabase.runUpdate(update)
	if err != nil {
		e.pages.Rollback()
	}
	if err != nil || records == nil {
		return err
	}
	return h.SetJobRecords(records)
}

// runUpdate writes the pages that update has changed. After an error the caller must roll the page store back.
func (d *JobDatabase) runUpdate(update JobUpdate) (database.Records, error) {
	records, err := update()
	if err == nil && d.connection != nil && d.connection.InTransaction() {
		err = d.connection.Commit()
	}
	if err != nil {
		d.close()
	}
	return records, err
}

// Query passes the rows of sql to visit, which must not retain them, until that returns false.
func (d *JobDatabase) Query(sql string, parameters []query.Value, visit func(row []query.Value) bool) error {
	statement, err := d.prepareStatement(sql)
	for index := 0; index < len(parameters) && err == nil; index++ {
		err = statement.Bind(index, &parameters[index])
	}
	for err == nil {
		var row []query.Value
		if row, err = statement.Step(); row == nil || !visit(row) {
			break
		}
	}
	if err != nil {
		d.close()
		return err
	}
	statement.Reset()
	return nil
}

// Execute runs sql, which returns no rows, and returns the number of rows that it has changed.
func (d *JobDatabase) Execute(sql string, parameters []query.Value) (changedRowCount int64, _ error) {
	if err := d.Query(sql, parameters, nil); err != nil {
		return 0, err
	}
	return d.connection.Counters().Changes, nil
}

func (d *JobDatabase) prepareStatement(sql string) (statement *sqlite.Statement, err error) {
	if d.connection == nil {
		if err := d.open(); err != nil {
			return nil, err
		}
	}
	if statement = d.statements[sql]; statement == nil {
		if statement, err = d.connection.Prepare(sql); err != nil {
			return nil, err
		}
		d.statements[sql] = statement
	}
	if !statement.IsReadOnly() && !d.connection.InTransaction() {
		err = d.connection.Begin()
	}
	return statement, err
}

func (d *JobDatabase) open() (err error) {
	directory := d.executor.database.TemporaryDirectory
	d.statements = map[string]*sqlite.Statement{}
	d.connection, err = session.Open(session.Config{
		Mode: session.ModeWrite, Pages: jobPages{&d.executor.live}, Journal: sqlite.NewTemporaryFile(directory),
		TemporaryDirectory: directory, MemoryBudget: memory.Writer,
	})
	if err != nil {
		return err
	}
	return d.connection.SetJournal(false)
}

func (d *JobDatabase) close() {
	if d.connection != nil {
		d.connection.Close()
		d.connection, d.statements = nil, nil
	}
}

// Clear removes all tables and frees their pages. It must not be called in a JobUpdate.
func (d *JobDatabase) Clear() error {
	d.close()
	return jobPages{&d.executor.live}.Truncate(0)
}

// jobPages implements session.Pages for the JobDatabase.
type jobPages struct{ live *livePages }

func countJobPages(systemPageCount uint32) uint32 {
	return max(systemPageCount, database.JobDatabasePage) - database.JobDatabasePage
}

func (p jobPages) PageCount() uint32 {
	return countJobPages(p.live.writer.PageCount(database.SystemSpace))
}

func (p jobPages) ReadPage(number uint32, destination []byte) error {
	return wrapStoreError(p.live.writer.ReadPage(database.SystemSpace, database.JobDatabasePage+number, destination))
}

func (p jobPages) WritePage(number uint32, source []byte) error {
	if refusal := p.live.chargePage(source, int64(number)+1-int64(p.PageCount())); refusal != nil {
		return refusal
	}
	if undo := p.live.undo; undo != nil {
		undo.jobPageNumbers = append(undo.jobPageNumbers, number)
	}
	return wrapStoreError(p.live.writer.WritePage(database.SystemSpace, database.JobDatabasePage+number, source))
}

// Truncate never extends the space.
func (p jobPages) Truncate(pageCount uint32) error {
	if pageCount >= p.PageCount() {
		return nil
	}
	return wrapStoreError(p.live.writer.Truncate(database.SystemSpace, database.JobDatabasePage+pageCount))
}

// undoJobPages is the part of undoCommand for the JobDatabase.
func (e *executor) undoJobPages() error {
	undo, page := e.live.undo, make([]byte, len(zeroPage))
	for _, number := range undo.jobPageNumbers {
		number += database.JobDatabasePage
		if err := undo.version.ReadPage(database.SystemSpace, number, page); err != nil {
			return err
		}
		if err := e.pages.WritePage(database.SystemSpace, number, page); err != nil {
			return err
		}
	}
	return jobPages{&e.live}.Truncate(countJobPages(undo.version.PageCount(database.SystemSpace)))
}
