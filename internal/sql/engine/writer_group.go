package engine

import (
	"fmt"

	"quorate/internal/platform/codec"
)

const (
	// maxGroupWork bounds the work that one failure can waste.
	maxGroupWork = 1 << 20
	// individualRunsAfterFailure is the number of consecutive commands that must succeed before
	// grouping resumes. It amortizes the repeated work and the loss of the page cache.
	individualRunsAfterFailure = 4096
)

// countUngroupableObjectsSQL finds the objects that act at commit: a virtual table flushes its
// buffers, and a deferred foreign key is checked. A false match only costs speed.
const countUngroupableObjectsSQL = `SELECT count(*) FROM sqlite_schema
	WHERE type = 'table' AND (rootpage = 0 OR sql LIKE '%INITIALLY%DEFERRED%')`

// commandGroup is the state of the first tier of sqlWriter.
type commandGroup struct {
	isPermitted             bool
	remainingIndividualRuns int
	// commands holds the encoded commands of the open transaction. It is empty if none is open.
	commands []codec.Reader
	work     int64
}

func (g *commandGroup) recordIndividualRun(hasFailed bool) {
	if hasFailed {
		g.remainingIndividualRuns = individualRunsAfterFailure
	} else if g.remainingIndividualRuns > 0 {
		g.remainingIndividualRuns--
	}
}

func (g *commandGroup) reset() {
	clear(g.commands)
	g.commands, g.work = g.commands[:0], 0
}

// runGrouped tries to add command to the group. If it does not succeed, command has had no effect
// and no transaction is open.
func (w *sqlWriter) runGrouped(command *sqlCommand, encoded codec.Reader) (succeeded bool, err error) {
	if err := w.openResident(); err != nil || !w.group.isPermitted ||
		w.group.remainingIndividualRuns > 0 || len(command.request.Statements) == 0 {
		return false, err
	}
	if len(w.group.commands) == 0 {
		if err := w.resident.SetJournal(false); err != nil {
			return false, err
		}
		if err := w.resident.Begin(); err != nil {
			return false, err
		}
	}
	w.recorder.reset()
	unit := writeUnit{command: command, end: len(command.request.Statements)}
	if err := w.runStatements(w.resident, &unit, w.residentLimits); err != nil {
		return false, err
	}
	if unit.outcome.Error != nil {
		return false, w.repeatGroup()
	}
	w.recorder.recordOutcome(unit.outcome)
	w.group.commands = append(w.group.commands, encoded)
	if w.group.work += w.resident.Work(); w.group.work > maxGroupWork || w.resident.HasManyDirtyPages() {
		return true, w.commitGroup()
	}
	return true, nil
}

// repeatGroup discards the open transaction and runs its successful commands again. They are
// deterministic, so the results already reported for them stay valid.
func (w *sqlWriter) repeatGroup() error {
	w.group.recordIndividualRun(true)
	if w.resident.WasInterrupted() {
		w.closeResident()
	} else if err := w.resident.Rollback(); err != nil {
		return err
	}
	var command sqlCommand
	for _, encoded := range w.group.commands {
		if err := command.decode(&encoded); err != nil {
			return err
		}
		if failure, err := w.runIndividually(&command); err != nil {
			return err
		} else if failure != nil {
			return fmt.Errorf("a command succeeded in a group but failed alone: %s", failure.Message)
		}
	}
	w.group.reset()
	return nil
}

// commitGroup writes the changes of the open transaction, if any, to the store's writer.
func (w *sqlWriter) commitGroup() error {
	if len(w.group.commands) == 0 {
		return nil
	}
	w.group.reset()
	return w.resident.Commit()
}
