package writer

import (
	"quorate/internal/platform/memory"
	"quorate/internal/platform/timeutil"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/session"
)

const (
	// runsAfterFailure is the number of commands for which a slower way of running them stays in effect.
	// It amortizes the work that the faster way wasted.
	runsAfterFailure = 4096
	// maxIdleSessionBytes is the memory that the session may keep between commands.
	maxIdleSessionBytes = 96 << 20
	// spareMemoryBytes holds a session with a full page cache.
	spareMemoryBytes = 10 << 20

	schemaCookieSQL = "PRAGMA schema_version"
	// countUngroupableObjectsSQL finds the objects that act at commit: a virtual table flushes its buffers.
	countUngroupableObjectsSQL = "SELECT count(*) FROM sqlite_schema WHERE type = 'table' AND rootpage = 0"
)

// transactionPolicy chooses the fastest way in which commands have recently succeeded.
type transactionPolicy struct {
	// The next two fields count the commands that will commit alone, and those that will have a journal.
	ungroupedRunCount, journaledRunCount int

	// The remaining fields describe the open session.
	schemaCookie int64
	// isGroupable says that the session's schema is known to have no object that acts at commit.
	isGroupable bool
	// hasChangedSchema says that the order of indexes and triggers in the session's memory may differ
	// from the order that other connections load.
	hasChangedSchema bool
}

// prepareSession opens a session that is fit for command. No transaction may be open.
func (e *executor) prepareSession(command *Command) error {
	policy := &e.policy
	// Loading the schema after every change would make a series of changes take quadratic time.
	isOutdated := policy.hasChangedSchema && (policy.ungroupedRunCount == 0 || command.isTransaction())
	if e.isSessionOversized() || isOutdated && e.session != nil && (!e.session.TryToUpdateSchema(0) || e.examineSchema() != nil) {
		e.closeSession()
	}
	if e.session == nil {
		if err := e.openSession(); err != nil {
			return err
		}
		// Loading the schema is not the work of the write, which would otherwise become a job for it.
		e.running.startTime, e.running.pollCount = timeutil.ReadMonotonicClock(), 0
	}
	// Without a journal, a failed statement keeps its partial changes.
	return e.session.SetJournal(policy.journaledRunCount > 0 || command.HasFailedStatement())
}

// PrepareMemory takes the page faults of the next session in advance. It must not run concurrently with Close.
func (w *Writer) PrepareMemory() {
	if w.spareMemory.Load() == nil {
		spare, _ := session.ModeWrite.NewSpareMemory(spareMemoryBytes) // After a failure the session maps its own.
		w.spareMemory.Swap(spare).Release()
	}
}

func (e *executor) openSession() (err error) {
	e.session, err = session.Open(session.Config{
		Mode: session.ModeWrite, Pages: &e.live, Poll: e.poll, CheckCanceled: e.checkCanceled, ChooseRowid: e.chooseRowid, RecordsChangedRows: true,
		Journal: e.journal, TemporaryDirectory: e.database.TemporaryDirectory, MemoryBudget: memory.Writer, SpareMemory: e.spareMemory.Swap(nil),
		CheckPageUse: e.checkPageUse, Postgres: session.PostgresConfig{Sequences: e.database.Sequences, IsNewCluster: e.state.IsNewCluster, IsWriter: true}, Definitions: &e.database.Definitions,
	})
	if err != nil {
		return err
	}
	e.Statistics.OpenedSessionCount.Add(1)
	e.session.ObserveExplicitRowids(e.recordExplicitRowids)
	e.session.Changes.Subscribe(&e.observer)
	e.session.SetActionObserver(e.observer.observeAction)
	e.session.RecordSchema(0)
	return e.examineSchema()
}

// examineSchema follows each load of the schema.
func (e *executor) examineSchema() error {
	objectCount, err := e.session.QueryInteger(countUngroupableObjectsSQL)
	if err != nil {
		return err
	}
	e.policy.isGroupable, e.policy.hasChangedSchema = objectCount == 0, false
	e.policy.schemaCookie, err = e.session.QueryInteger(schemaCookieSQL)
	return err
}

// checkPageUse implements session.Config.CheckPageUse. A job waits for the cleanups, and runs the command again
// without substitutes, whose pages are not accounted for before the commit.
func (e *executor) checkPageUse() *query.Error {
	running := &e.running
	if len(e.live.reserved) == 0 && !e.jobRecords.HasDetachedTrees() && running.options.Substitute == nil {
		return nil
	}
	if running.write != nil && running.canBecomeJob() {
		return ErrNeedsJob
	}
	return database.ErrPagesOfJob
}

func (e *executor) isSessionOversized() bool {
	return e.session != nil && e.session.MemoryBytes() > maxIdleSessionBytes
}

func (e *executor) closeSession() {
	if e.session != nil {
		e.session.Close()
		e.session = nil
	}
	e.journal.Reset()
	e.jobDatabase.close()
}

func (e *executor) beginTransaction(isShared bool) error {
	e.pages.SetSavepoint()
	e.RowFeed.beginTransaction(e.database.PageChanges.WriteCount())
	e.session.IsShared = isShared
	e.session.Moves.Tables = (&Head{e}).ListTrackedTables()
	return e.session.Begin()
}

// rollBackTransaction needs no journal: the page store discards the pages that SQLite has written.
func (e *executor) rollBackTransaction() {
	s := e.session
	isReusable := !s.IsBroken() && !s.HasExhaustedMemory() && !e.pages.HasUnsavedChanges() && s.TransactionTraits()&session.TraitStateful == 0
	if isReusable && !s.HasJournal() && !e.policy.isGroupable { // A virtual table may hold pages of the transaction.
		isReusable = false
		e.policy.journaledRunCount = runsAfterFailure
	}
	// SQLite keeps the journal of a rollback whose writes were refused. It would apply that later, over the changes of jobs.
	if !isReusable || s.Rollback() != nil || e.journal.Size() > 0 {
		e.closeSession()
	}
	e.pages.Rollback()
	e.RowFeed.endTransaction(false, e.database.PageChanges.WriteCount())
}

// commitTransaction commits a transaction whose changes have all passed runUnlessRowLocked, or that no client can read.
func (e *executor) commitTransaction() error {
	err := e.session.Commit()
	if err == nil {
		e.RowFeed.endTransaction(true, e.database.PageChanges.WriteCount())
	}
	return err
}
