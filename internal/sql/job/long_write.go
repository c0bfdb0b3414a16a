package job

import (
	"errors"
	"maps"

	"quorate/internal/sql/rowchange"
	"quorate/internal/sql/session"
	"quorate/internal/sql/writer"
)

// maxAttemptCount limits the private attempts at a write. After them it runs on the writer.
const maxAttemptCount = 6

// longWrite runs a command on a workspace and merges the result, by pages or by rows. After a conflict it starts again,
// and makes the writes wait that could cause another.
type longWrite struct {
	*job
	command *writer.Command
	// usedTables holds the tables that the attempts have used.
	usedTables    map[string]bool
	conflictCount int
	// lockedRows, unless it is nil, is the footprint of the first attempt with a conflict. The second locks only that
	// and changedSources, the tables in which a concurrent write has changed the result of a search.
	lockedRows     *rowchange.Footprint
	changedSources map[string]bool
	usesJournal    bool
	// readsFileLayout says that a statement would see the fictitious size and freelist of a workspace.
	readsFileLayout bool
}

func (j *job) runLongWrite(command *writer.Command) (result writer.Result, err error) {
	l := &longWrite{job: j, command: command, usedTables: map[string]bool{}}
	defer func() { l.lockedRows.Release() }()
	if j.report.isOptional {
		return l.runOptionalAttempt()
	}
	err = errConflict
	for count := 0; count < maxAttemptCount && (errors.Is(err, errConflict) || errors.Is(err, session.ErrNeedsJournal)); count++ {
		if result, err = newWriteAttempt(l).run(); errors.Is(err, errConflict) {
			l.conflictCount++
		}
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

func (l *longWrite) runOptionalAttempt() (writer.Result, error) {
	result, err := newWriteAttempt(l).run()
	if errors.Is(err, errConflict) || errors.Is(err, errUnsupported) || errors.Is(err, session.ErrNeedsJournal) {
		err = errPrefersWriter
	}
	return result, err
}

// lockAfterConflict precedes an attempt.
func (l *longWrite) lockAfterConflict(head *writer.Head) {
	switch {
	case l.conflictCount == 1 && l.lockedRows != nil:
		l.lockTablesAndRows(head, l.changedSources, l.lockedRows, &l.command.Request)
	case l.conflictCount > 0:
		l.lockTables(head, maps.Clone(l.usedTables), &l.command.Request)
	}
}
