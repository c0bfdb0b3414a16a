package job

import (
	"errors"
	"slices"
	"strings"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
)

// schemaTraits marks the commands that only a merge by pages can publish.
const schemaTraits = session.TraitStateful | session.TraitChangesSchema

// writeAttempt is one run of a longWrite.
//
// If no other write has changed a page that the command has used, the changed pages replace their originals. Otherwise a
// rowMerge takes over, provided that the command has changed only rows.
type writeAttempt struct {
	*longWrite
	workspace      *workspace
	connection     *session.Session
	statementTimer writer.StatementTimer
	schemaVersion  uint64
	schema         *schemaIndex
	// isAnswered says that the command must not run, and that the writer has its result.
	isAnswered bool
	// pageWatch and keyWatch receive the concurrent writes while isWatching is set.
	isWatching bool
	pageWatch  writer.PageWatch
	keyWatch   rowchange.KeyWatch
	searches   searchWatch
	// cachedTrees may be nil.
	cachedTrees *cachedTrees
	// sequences is nil if sqlite_sequence is validated and merged by pages, like any other table.
	sequences *sequenceMerge
	// isMergingRows is set once pageWatch no longer decides. isReplaying is set while the changes are those of other writes.
	isMergingRows, isReplaying bool

	// The remaining fields describe what the command has done.
	readTables, writtenTables map[string]bool
	footprint                 *rowchange.Footprint
	// captures holds the changed rows for each index build that was running at the start, and keys for other long writes.
	captures map[*rowchange.Capture]*rowchange.Capture
	keys     rowchange.KeyWatch
	// directChangeCount counts the updates and deletions by the statements themselves that have kept their key.
	directChangeCount int64
	// indirectTables holds the tables with any other change.
	indirectTables      map[string]bool
	traits              session.Traits
	droppedSchemaRowids []int64
	changedRows         rowlock.ChangeSet
	recordsValueKeys    bool
	moves               rowchange.Moves
}

func newWriteAttempt(write *longWrite) *writeAttempt {
	return &writeAttempt{longWrite: write, readTables: map[string]bool{}, writtenTables: map[string]bool{}, indirectTables: map[string]bool{}}
}

func (a *writeAttempt) observeAction(action sqlite.Action, name, argument string) {
	// A rename moves the table's row of sqlite_sequence, which may not exist yet, and reads no page of the table.
	if action == sqlite.ActionAlterTable {
		table := strings.Clone(argument)
		a.writtenTables[table], a.usedTables[table] = true, true
	}
	if action == sqlite.ActionPragma && session.ReadsFileLayout(name, argument) {
		a.readsFileLayout, a.workspace.hasFixedSize = true, true
	}
}

// RecordChange implements rowchange.Consumer.
func (a *writeAttempt) RecordChange(change *rowchange.Change) {
	if a.isReplaying {
		return
	}
	a.writtenTables[change.Table.Name] = true
	if change.Operation == sqlite.ActionInsert || change.OldRowid != change.NewRowid && change.HasSide(rowchange.New) || change.GetDepth() > 0 {
		a.indirectTables[change.Table.Name] = true
	} else {
		a.directChangeCount++
	}
	for _, capture := range a.captures {
		capture.RecordChange(change)
	}
	if a.keys.RecordChange(change); a.connection.TransactionTraits()&schemaTraits == 0 {
		a.footprint.RecordChange(change)
	}
}

// canMergeRows may become false until the command ends.
func (a *writeAttempt) canMergeRows() bool {
	return a.footprint != nil && a.footprint.IsComplete() && (a.traits|a.connection.TransactionTraits())&schemaTraits == 0 && !a.schema.needsPageMerge
}

// checkAttempt returns the reason to stop, if there is one. A reason lasts until the attempt ends.
func (a *writeAttempt) checkAttempt() error {
	switch {
	case a.readsFileLayout:
		return errUnsupported
	case !a.isMergingRows && a.footprint != nil && a.pageWatch.HasConflict() && !a.canMergeRows():
		return errConflict
	}
	return a.sleep(0)
}

// pollAttempt interrupts SQLite for the reason of checkAttempt, which run then returns.
func (a *writeAttempt) pollAttempt() *query.Error {
	if err := a.checkAttempt(); err != nil {
		return writer.ClassifyFailure(err)
	}
	return a.statementTimer.CheckDeadline()
}

func (a *writeAttempt) run() (result writer.Result, err error) {
	if failure := a.checkCanceled(); failure != nil {
		return result, failure
	}
	a.workspace, err = a.openWorkspace(a.startWatching)
	defer a.close()
	if err != nil {
		return result, err
	}
	if a.isAnswered {
		return result, errPrefersWriter
	}
	startTime, commandCount := time.Now(), a.pacer.report.CommandCount
	outcome, err := a.executeCommand()
	a.report.executionTime = time.Since(startTime)
	defer func() { a.report.hasConcurrentWrites = a.isMergingRows || a.pacer.report.CommandCount != commandCount }()
	if reason := a.checkAttempt(); reason != nil {
		return result, reason
	}
	switch {
	case err != nil:
		return result, err
	case outcome.Failure != nil && a.report.isOptional: // The writer first waits for the transactions that are removing the cause.
		return result, errPrefersWriter
	case outcome.Failure != nil: // It has failed on a version that was the newest during the request, and has no effect.
		return a.runFinalStep(a.command, func(*writer.Head) (writer.Outcome, error) { return outcome, nil })
	}
	a.changedRows.Compact()
	if result, err = a.mergePages(outcome); errors.Is(err, errConflict) && a.canMergeRows() {
		return a.mergeRows(outcome)
	}
	return result, err
}

func (a *writeAttempt) close() {
	if a.cachedTrees.release(); a.connection != nil {
		a.connection.Close()
	}
	if a.footprint != a.lockedRows {
		a.footprint.Release()
	}
	if a.isWatching {
		a.undoInStep(a.stopWatching)
	}
	a.workspace.close()
}

func (a *writeAttempt) startWatching(head *writer.Head) {
	if a.report.isPredicted { // The writer has not looked up the idempotency key.
		_, isAnswered, err := writer.NewAnswer(a.command).Find(head)
		a.isAnswered = isAnswered || err != nil
	}
	a.isWatching, a.cachedTrees = true, a.epoch.takeCachedTrees(head)
	head.AddPageWatch(&a.pageWatch)
	head.AddKeyWatch(&a.keyWatch)
	a.lockAfterConflict(head)
	a.schemaVersion, a.captures = head.SchemaVersion(), map[*rowchange.Capture]*rowchange.Capture{}
	a.moves.Tables, a.recordsValueKeys = head.ListTrackedTables(), a.manager.database.RowLocks.TracksValues()
	for _, capture := range head.RowCaptures() {
		a.captures[capture] = capture.NewEmpty()
	}
}

func (a *writeAttempt) stopWatching(head *writer.Head) {
	a.isWatching = false
	head.RemovePageWatch(&a.pageWatch)
	head.RemoveKeyWatch(&a.keyWatch)
}

// observePages follows the accesses to the base of the workspace.
func (a *writeAttempt) observePages() {
	w, accessCount, estimatedCount := a.workspace, 0, 0
	w.onBasePage = func(number uint32) {
		if w.unmerged.Test(uint(number)) {
			return
		}
		tables := a.schema.useTree(number)
		for _, name := range tables {
			a.usedTables[name], a.readTables[name] = true, true
		}
		if a.isMergingRows {
			return
		}
		if a.pageWatch.RecordUse(number); tables != nil {
			size, _ := w.base.EstimateTreeSize(number) // A damaged page fails the statement if it needs that page.
			estimatedCount += 2 * size.LeafCount       // A page can be read and written.
		}
		if accessCount++; accessCount%progressInterval == 0 {
			a.reportProgress(phaseExecuting, accessCount, estimatedCount)
		}
	}
}

func (a *writeAttempt) openSession() (err error) {
	w := a.workspace
	a.schema = &schemaIndex{}
	a.observePages()
	if a.connection, err = w.openSession(session.Config{Poll: a.pollAttempt, RecordsChangedRows: true}, a.usesJournal); err != nil {
		return err
	}
	if err := a.schema.load(a.connection); err != nil {
		return err
	}
	if a.sequences, err = newSequenceMerge(w, a.connection, a.command); err != nil {
		return err
	}
	a.schema.needsPageMerge = a.sequences == nil && a.schema.sequenceRoot != 0 || w.basePageCount > maxRowMergePageCount
	a.footprint = rowchange.NewFootprint(a.schema.referencedTables, a.manager.database.SessionMemory)
	a.connection.Changes.Subscribe(a)
	a.connection.SetActionObserver(a.observeAction)
	a.connection.ObserveExplicitRowids(func(table string, first, last int64) {
		if !a.isReplaying {
			w.rowids.RecordExplicitRowids(table, first, last)
		}
	})
	a.connection.Moves, a.connection.RecordsValueKeys = a.moves, a.recordsValueKeys
	return nil
}

func (a *writeAttempt) executeCommand() (outcome writer.Outcome, err error) {
	a.reportProgress(phaseExecuting, 0, 0)
	if err := a.openSession(); err != nil {
		return outcome, err
	}
	w, connection := a.workspace, a.connection
	if outcome, err = a.runObserved(a.command); err == nil && outcome.Failure == nil {
		a.moves, a.changedRows = connection.Moves, connection.ChangedRows
		a.traits, a.droppedSchemaRowids = connection.TransactionTraits(), connection.DroppedSchemaRowids()
		connection.Moves, connection.ChangedRows = rowchange.Moves{Tables: a.moves.Tables}, rowlock.ChangeSet{}
		err = a.finishSequenceMerge()
	}
	if w.isOutOfSpace {
		return outcome, errUnsupported
	}
	return outcome, err
}

// runObserved commits command on the workspace, and records its searches.
func (a *writeAttempt) runObserved(command *writer.Command) (writer.Outcome, error) {
	if !isReadCommitted(a.command) {
		if err := a.connection.SetSearchObserver(&a.searches); err != nil {
			return writer.Outcome{}, err
		}
		defer func() { _ = a.connection.SetSearchObserver(nil) }() // Only the first call can fail.
	}
	return a.epoch.RunPrivately(a.connection, command, a.workspace.limits, &a.statementTimer)
}

func (a *writeAttempt) finishSequenceMerge() error {
	if a.sequences == nil {
		return nil
	}
	w := a.workspace
	if err := a.sequences.readChanges(w, a.connection); err != nil || a.sequences.hasSamePages {
		return err
	}
	w.unmerged.ClearAll()
	for number := range a.sequences.pages.EachSet() {
		w.onBasePage(uint32(number))
	}
	return nil
}

// mergePages returns errConflict if another write has changed a page that the command has used.
func (a *writeAttempt) mergePages(outcome writer.Outcome) (writer.Result, error) {
	if a.pageWatch.HasConflict() {
		return writer.Result{}, errConflict
	}
	changes, err := a.workspace.prepareMerge(a.pageWatch.HasConflict)
	if err != nil {
		return writer.Result{}, err
	}
	return a.runFinalStepWithRowLocks(a.command, func(head *writer.Head) (writer.Outcome, error) {
		if a.pageWatch.HasConflict() {
			return outcome, errConflict
		}
		if err := changes.validate(head); err != nil {
			return outcome, err
		}
		sequences := a.sequences
		if sequences != nil && !sequences.hasSamePages {
			sequences = nil
		}
		return outcome, a.commit(head, sequences, changes.apply)
	})
}

// checkDefinitions returns errConflict if the attempt would now run under another schema, or need other locks.
func (a *writeAttempt) checkDefinitions(head *writer.Head) error {
	if head.SchemaVersion() != a.schemaVersion || a.recordsValueKeys != a.manager.database.RowLocks.TracksValues() {
		return errConflict
	}
	return nil
}

// checkMoves returns the reason why the batched statements cannot follow the moves of the attempt, if there is one.
func (a *writeAttempt) checkMoves(head *writer.Head) error {
	for _, table := range head.ListTrackedTables() {
		if a.writtenTables[table] && !slices.Contains(a.moves.Tables, table) { // Its batched statement started after the attempt.
			return errConflict
		}
	}
	return checkMovesComplete(head.JobRecords(), &a.moves)
}

// commit calls publish, which makes the pages take effect, unless it fails without an effect. sequences may be nil.
func (a *writeAttempt) commit(head *writer.Head, sequences *sequenceMerge, publish func(*writer.Head) error) (err error) {
	if err := a.checkDefinitions(head); err != nil {
		return err
	}
	if err := a.checkMoves(head); err != nil {
		return err
	}
	if err := head.AdmitChanges(a.rows, a.changedRows); err != nil {
		return err
	}
	var update writer.JobUpdate
	if !a.moves.IsEmpty() {
		update = func() (database.Records, error) {
			return moveTracker{a.job.manager}.ApplyMoves(head, head.JobRecords(), &a.moves)
		}
	}
	if sequences != nil { // This is the last part that can fail without an effect.
		err = sequences.apply(head, a.writtenTables, update)
	} else if update != nil {
		err = head.UpdateJobs(update)
	}
	if err != nil {
		return err
	}
	a.stopWatching(head)
	if err := publish(head); err != nil {
		return err
	}
	a.unlockTables(head)
	return a.reportChanges(head)
}

// reportChanges tells the writer and the other jobs what the published pages have changed.
func (a *writeAttempt) reportChanges(head *writer.Head) error {
	changesSchema := a.traits&(session.TraitChangesSchema|session.TraitChangesStatistics|session.TraitConfiguresVirtualTable) != 0
	for _, watch := range head.KeyWatches() {
		watch.AddKeys(&a.keys)
	}
	for _, capture := range head.RowCaptures() {
		own, found := a.captures[capture]
		if found {
			capture.AddKeys(own)
		}
		if changesSchema || !found && a.writtenTables[capture.Table] {
			capture.IsIncomplete = true
		}
	}
	if changesSchema {
		return errors.Join(markDroppedTargets(head, a.droppedSchemaRowids), head.RecordSchemaChange(a.command))
	}
	if !a.isMergingRows {
		head.DiscardSession() // A virtual table can hold the content of its pages.
	}
	return nil
}
