package writer

import (
	"slices"

	"quorate/internal/query"
)

// runCommand makes one attempt at next, which is e.taken[0]. Where it can, it adds the command to a
// group that shares one transaction of SQLite, which saves about 30% of the time. A failure discards
// the whole group, whose commands then run again and get new results.
func (e *executor) runCommand(next *write) error {
	command, policy := &next.command, &e.policy
	if command.HasFailedStatement() {
		policy.journaledRunCount = runsAfterFailure
	}
	unit := writeUnit{command: command}
	isRestoreExpired := e.state.RestoreID != 0 && command.Environment.UnixMilliseconds > int64(e.state.RestoreDeadline)
	isGrouped := policy.ungroupedRunCount == 0 && policy.journaledRunCount == 0 && !next.needsIsolation && len(command.Request.Statements) > 0
	switch {
	case len(e.group) > 0 && isGrouped && !isRestoreExpired:
		return e.runInGroup(next, &unit)
	case len(e.group) > 0:
		return e.commitGroup()
	case isRestoreExpired:
		return e.discardStagedPages()
	}
	err := e.prepareSession(command)
	if err == nil && (!isGrouped || !policy.isGroupable) {
		return e.runAlone(next, &unit)
	}
	if err == nil {
		err = e.beginTransaction(true)
	}
	if err == nil {
		return e.runInGroup(next, &unit)
	}
	e.closeSession()
	failure, err := splitError(err)
	if failure != nil {
		e.queue.reject(e.popWrite(), failure)
	}
	return err
}

func (e *executor) runInGroup(next *write, unit *writeUnit) error {
	e.recorder.reset()
	unit.end = len(next.command.Request.Statements)
	e.running.write = next
	failure, err := splitError(e.runUnlessRowLocked(unit))
	e.running.write = nil
	if err != nil {
		return err
	}
	if failure != nil {
		return e.handleGroupFailure(next, unit, failure)
	}
	e.recorder.recordOutcome(unit.outcome)
	e.setResult(next, nil)
	e.group = append(e.group, e.popWrite())
	if e.running.pollCount > maxShortPollCount || e.session.HasManyDirtyPages() {
		return e.commitGroup()
	}
	return nil
}

func (e *executor) handleGroupFailure(next *write, unit *writeUnit, failure *query.Error) error {
	wasFirst := len(e.group) == 0
	isDeferred := e.deferWrite(failure)
	e.discardGroup()
	switch {
	case isDeferred && wasFirst || failure == ErrNeedsJob:
	case failure == errLongWrite:
		next.isLong = true
	case !wasFirst:
		e.policy.ungroupedRunCount = runsAfterFailure
	case isTransient(failure):
		e.queue.reject(e.popWrite(), failure)
	case isRestartRequest(failure) || !next.command.isAtomic():
		next.needsIsolation = true
	default:
		unit.setFailure(failure)
		e.recorder.recordOutcome(unit.outcome)
		return e.completeWrite(unit, failure)
	}
	return nil
}

// discardGroup rolls back the open transaction and returns its writes to e.taken.
func (e *executor) discardGroup() {
	e.rollBackTransaction()
	if len(e.group) > 0 {
		e.taken, e.group = append(e.group, e.taken...), nil
	}
}

// commitGroup ends the open transaction, if any. If the commit fails, the writes run again alone.
func (e *executor) commitGroup() error {
	if len(e.group) == 0 {
		return nil
	}
	e.prefetchFrameHeaders()
	if failure, err := splitError(e.commitTransaction()); err != nil {
		return err
	} else if failure != nil {
		e.policy.ungroupedRunCount = runsAfterFailure
		e.discardGroup()
		return nil
	}
	for _, committed := range e.group {
		if err := e.storeKey(committed); err != nil {
			return err
		}
	}
	e.executed = append(e.executed, e.group...)
	e.group = slices.Delete(e.group, 0, len(e.group))
	return nil
}
