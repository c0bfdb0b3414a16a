package session

import (
	"quorate/internal/query"
)

// tableFill concerns a schema change that has one step, as CREATE TABLE ... AS does. A transaction at read committed repeats
// the definition, and applies the logged rows of that step, whose query may by then have another result.
type tableFill struct {
	// stepCount counts the steps of the logged statement. loggedBytes is the part of the change log that the first has written.
	stepCount, loggedBytes int
	// changes replaces the step of the running statement, if its transaction has firstPrivateStorage.
	changes             []byte
	firstPrivateStorage uint32
}

// GetFilledRows follows a logged schema change, and returns the rowchange.Log of its step, if it has exactly one.
func (s *Session) GetFilledRows() (changes []byte, hasStep bool) {
	changes, isComplete := s.changeLog.Bytes()
	if s.locks.fill.stepCount != 1 || !isComplete {
		return nil, false
	}
	return changes[:s.locks.fill.loggedBytes], true
}

// RunWithFilledRows is Run for a statement that has had changes as the result of GetFilledRows, and firstPrivateStorage
// as that of GetFirstPrivateStorage.
func (s *Session) RunWithFilledRows(
	source *query.Statement, environment *Environment, results query.ResultWriter, changes []byte, firstPrivateStorage uint32,
) (query.Outcome, error) {
	s.locks.fill = tableFill{changes: changes, firstPrivateStorage: firstPrivateStorage}
	defer func() { s.locks.fill = tableFill{} }()
	return s.Run(source, environment, results)
}

// runFillStep calls runStep, the step of a schema change, or replaces it.
func (s *Session) runFillStep(source *query.Statement, runStep func() (int64, error)) (rowCount int64, err error) {
	fill := &s.locks.fill
	if fill.firstPrivateStorage != 0 && fill.firstPrivateStorage == s.GetFirstPrivateStorage() {
		s.application.isPostgres = true
		if s.hashLog != nil { // These are the rows of the first run.
			s.hashLog.IsHashing = true
		}
		return s.applyAllChanges(source, fill.changes)
	}
	if fill.stepCount++; !s.isLoggingChanges() || fill.stepCount > 1 {
		return runStep()
	}
	s.changeLog.Restart()
	rowCount, err = runStep()
	if fill.loggedBytes = s.changeLog.Length(); int64(s.changeLog.ChangeCount()) != rowCount {
		s.changeLog.MarkIncomplete()
	}
	return rowCount, err
}
