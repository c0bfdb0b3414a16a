package job

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/rowlock"
	"quorate/internal/sql/session"
	"quorate/internal/sql/sqlite"
	"quorate/internal/sql/writer"
)

// maxAttemptCount limits the private attempts at a write. After them it runs on the writer.
const maxAttemptCount = 6

// longWrite runs a command on a workspace, and merges the result if no page that it has used has changed
// meanwhile. The command then has the effect that it would have had at the time of the merge.
type longWrite struct {
	*job
	command *writer.Command
	// usedTables holds the tables that the attempts have used. They are locked after a conflict.
	usedTables             map[string]bool
	isLocking, usesJournal bool
	// readsFileLayout says that a statement would see the fictitious size and freelist of a workspace.
	readsFileLayout bool
}

func (j *job) runLongWrite(command *writer.Command) (result writer.Result, err error) {
	l := &longWrite{job: j, command: command, usedTables: map[string]bool{}}
	err = errConflict
	for count := 0; count < maxAttemptCount && (errors.Is(err, errConflict) || errors.Is(err, session.ErrNeedsJournal)); count++ {
		result, err = (&writeAttempt{longWrite: l, writtenTables: map[string]bool{}}).run()
		l.isLocking = l.isLocking || errors.Is(err, errConflict)
		l.usesJournal = l.usesJournal || errors.Is(err, session.ErrNeedsJournal)
	}
	if j.lock != nil {
		j.undoInStep(j.unlockTables)
	}
	if !errors.Is(err, errConflict) && !errors.Is(err, errUnsupported) && !errors.Is(err, session.ErrNeedsJournal) {
		return result, err
	}
	if l.readsFileLayout { // The writer does not see the pages that the workspace has reserved until they are released.
		if err := j.manager.WaitForCleanup(j.ctx); err != nil {
			return result, err
		}
	}
	j.reportProgress(phase{name: "executing on the writer"}, 0, 0)
	return j.runFinalStepWithRowLocks(command, func(head *writer.Head) (writer.Outcome, error) {
		return head.Run(command, writer.RunOptions{IsUnlimited: true, CheckCanceled: j.checkCanceled, Rows: j.rows})
	})
}

// writeAttempt is one run of a longWrite.
type writeAttempt struct {
	statementTimer writer.StatementTimer
	*longWrite
	workspace     *workspace
	watch         writer.PageWatch
	schemaVersion uint64
	// captures holds, for each index build that was running at the start, the rows that this run has changed.
	captures            map[*rowchange.Capture]*rowchange.Capture
	writtenTables       map[string]bool
	traits              session.Traits
	droppedSchemaRowids []int64
	changedRows         rowlock.ChangeSet
	recordsValueKeys    bool
	moves               rowchange.Moves
	// sequences is nil if sqlite_sequence is validated and merged by pages, like any other table.
	sequences *sequenceMerge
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
	a.writtenTables[change.Table.Name] = true
	for _, capture := range a.captures {
		capture.RecordChange(change)
	}
}

// checkAttempt returns the reason to stop, if there is one. A reason lasts until the attempt ends.
func (a *writeAttempt) checkAttempt() error {
	switch {
	case a.readsFileLayout:
		return errUnsupported
	case a.watch.HasConflict():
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

func (a *writeAttempt) run() (_ writer.Result, err error) {
	if failure := a.checkCanceled(); failure != nil {
		return writer.Result{}, failure
	}
	a.workspace, err = a.openWorkspace(a.startWatching)
	defer a.workspace.close()
	defer a.undoInStep(func(head *writer.Head) { head.RemovePageWatch(&a.watch) })
	if err != nil {
		return writer.Result{}, err
	}
	outcome, err := a.executeCommand()
	if reason := a.checkAttempt(); reason != nil {
		return writer.Result{}, reason
	}
	var changes *merge
	if err == nil && outcome.Failure == nil {
		changes, err = a.workspace.prepareMerge(a.watch.HasConflict)
	}
	if err != nil {
		return writer.Result{}, err
	}
	return a.runFinalStepWithRowLocks(a.command, func(head *writer.Head) (writer.Outcome, error) { return outcome, a.commit(head, changes) })
}

func (a *writeAttempt) startWatching(head *writer.Head) {
	head.AddPageWatch(&a.watch)
	if a.isLocking {
		a.lockTables(head, maps.Clone(a.usedTables), &a.command.Request)
	}
	a.schemaVersion, a.captures = head.SchemaVersion(), map[*rowchange.Capture]*rowchange.Capture{}
	a.moves.Tables, a.recordsValueKeys = head.ListTrackedTables(), a.manager.database.RowLocks.TracksValues()
	for _, capture := range head.RowCaptures() {
		a.captures[capture] = capture.NewEmpty()
	}
}

// listTreesSQL assigns each b-tree to the tables whose writes can change it.
const listTreesSQL = `SELECT rootpage - 1, tbl_name FROM sqlite_schema WHERE rootpage > 0
	UNION ALL SELECT sequence.rootpage - 1, user.name FROM sqlite_schema sequence CROSS JOIN sqlite_schema user
	WHERE sequence.name = 'sqlite_sequence' AND user.type = 'table' AND user.sql LIKE '%AUTOINCREMENT%'`

func (a *writeAttempt) executeCommand() (writer.Outcome, error) {
	w := a.workspace
	tablesByRoot, accessCount, estimatedCount := map[uint32][]string{}, 0, 0
	w.onBasePage = func(number uint32) {
		if w.unmerged.Test(uint(number)) {
			return
		}
		a.watch.RecordUse(number)
		if tables, isRoot := tablesByRoot[number]; isRoot {
			delete(tablesByRoot, number)
			for _, name := range tables {
				a.usedTables[name] = true
			}
			size, _ := w.base.EstimateTreeSize(number) // A damaged page fails the statement if it needs that page.
			estimatedCount += 2 * size.LeafCount       // A page can be read and written.
		}
		accessCount++
		if accessCount%progressInterval == 0 {
			a.reportProgress(phaseExecuting, accessCount, estimatedCount)
		}
	}
	a.reportProgress(phaseExecuting, 0, 0)
	connection, err := w.openSession(session.Config{Poll: a.pollAttempt, RecordsChangedRows: true}, a.usesJournal)
	if err != nil {
		return writer.Outcome{}, err
	}
	defer connection.Close()
	err = connection.ForEachRow(listTreesSQL, func(row []query.Value) error {
		root := uint32(row[0].Integer())
		tablesByRoot[root] = append(tablesByRoot[root], getText(row[1]))
		return nil
	})
	if err == nil {
		err = a.startSequenceMerge(connection)
	}
	if err != nil {
		return writer.Outcome{}, err
	}
	connection.Changes.Subscribe(a)
	connection.SetActionObserver(a.observeAction)
	connection.Moves, connection.RecordsValueKeys = a.moves, a.recordsValueKeys
	outcome, err := a.epoch.RunPrivately(connection, a.command, w.limits, &a.statementTimer)
	a.moves = connection.Moves
	a.traits, a.droppedSchemaRowids, a.changedRows = connection.TransactionTraits(), connection.DroppedSchemaRowids(), connection.ChangedRows
	if err == nil && outcome.Failure == nil {
		err = a.finishSequenceMerge(connection)
	}
	if w.isOutOfSpace {
		return outcome, errUnsupported
	}
	return outcome, err
}

func (a *writeAttempt) startSequenceMerge(connection *session.Session) (err error) {
	if a.sequences, err = newSequenceMerge(a.workspace, connection, a.command); a.sequences == nil {
		return err
	}
	a.workspace.unmerged.InPlaceUnion(&a.sequences.pages)
	a.sequences.baseRows, err = readSequenceRows(connection)
	a.sequences.finalRows = a.sequences.baseRows
	return err
}

func (a *writeAttempt) finishSequenceMerge(connection *session.Session) error {
	if a.sequences == nil {
		return nil
	}
	w := a.workspace
	if isMergeable, err := a.sequences.readChanges(w, connection); isMergeable || err != nil {
		return err
	}
	w.unmerged.ClearAll()
	for number := range a.sequences.pages.EachSet() {
		w.onBasePage(uint32(number))
	}
	a.sequences = nil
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

// commit validates the attempt, and applies changes unless the command has failed.
func (a *writeAttempt) commit(head *writer.Head, changes *merge) (err error) {
	if a.watch.HasConflict() || head.SchemaVersion() != a.schemaVersion || a.recordsValueKeys != a.manager.database.RowLocks.TracksValues() {
		return errConflict
	}
	if changes != nil {
		if err := changes.validate(head); err != nil {
			return err
		}
		if err := a.checkMoves(head); err != nil {
			return err
		}
		if err := head.AdmitChanges(a.rows, a.changedRows); err != nil {
			return err
		}
	}
	var update writer.JobUpdate
	if changes != nil && !a.moves.IsEmpty() {
		update = func() (database.Records, error) {
			return moveTracker{a.job.manager}.ApplyMoves(head, head.JobRecords(), &a.moves)
		}
	}
	if a.sequences != nil { // This is the last part that can fail without an effect.
		err = a.sequences.apply(head, a.writtenTables, update)
	} else if update != nil {
		err = head.UpdateJobs(update)
	}
	if err != nil || changes == nil {
		return err
	}
	if err := changes.apply(head); err != nil {
		return err
	}
	a.unlockTables(head)
	changesSchema := a.traits&(session.TraitChangesSchema|session.TraitChangesStatistics|session.TraitConfiguresVirtualTable) != 0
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
	head.DiscardSession() // A virtual table can hold the content of its pages.
	return nil
}
