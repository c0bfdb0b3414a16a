package pgwire

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

var errUnknownCounter = sqlstate.NewError(sqlstate.ObjectNotInPrerequisiteState,
	"last_insert_rowid() and changes() are not available after the interactive transaction that set them has ended").
	WithHint("Call the function before COMMIT, or use INSERT ... RETURNING.")

// counterSet is a subset of last_insert_rowid() and changes().
type counterSet struct{ hasLastInsertID, hasChangeCount bool }

// addChanged adds the counters that a statement sets.
func (s *counterSet) addChanged(analysis *query.Analysis) {
	s.hasLastInsertID, s.hasChangeCount = s.hasLastInsertID || analysis.InsertsRows, s.hasChangeCount || analysis.ChangesRows
}

// sessionCounters keeps the counters of a connection between its requests and transactions.
type sessionCounters struct {
	query.Counters
	// unknown holds those that an interactive transaction has set. Its commit may generate other rowids
	// than its statements did, unless the client has seen them.
	unknown counterSet
	// current holds those that the current request or transaction sets in the engine.
	current counterSet
}

// addStatement takes the next statement of the current request or transaction, and fails if it reads an unknown
// counter. The statement gets s.Counters while neither has been set, because it would overwrite both. It needs
// them even if it names neither: a view can read them, and an INSERT may leave the rowid unchanged.
func (s *sessionCounters) addStatement(statement *query.Statement, analysis *query.Analysis) error {
	readsLastInsertID := analysis.NeedsLastInsertID && !s.current.hasLastInsertID
	readsChangeCount := analysis.NeedsChangeCount && !s.current.hasChangeCount
	if readsLastInsertID && s.unknown.hasLastInsertID || readsChangeCount && s.unknown.hasChangeCount {
		return errUnknownCounter
	}
	if s.current == (counterSet{}) {
		statement.HasCounters, statement.Counters = true, s.getInitialCounters()
	}
	s.current.addChanged(analysis)
	return nil
}

// getInitialCounters returns s.Counters with query.UnknownCounter for each unknown one.
func (s *sessionCounters) getInitialCounters() query.Counters {
	counters := s.Counters
	if s.unknown.hasLastInsertID {
		counters.LastInsertID = query.UnknownCounter
	}
	if s.unknown.hasChangeCount {
		counters.ChangeCount = query.UnknownCounter
	}
	return counters
}

// addInteractiveStatement is addStatement for an interactive transaction.
func (s *sessionCounters) addInteractiveStatement(statement *query.Statement) error {
	err := s.addStatement(statement, &statement.Analysis)
	if err == nil {
		s.unknown.addChanged(&statement.Analysis)
	}
	if s.unknown.hasLastInsertID { // A later outcome must not repeat the outdated value.
		s.LastInsertID = 0
	}
	return err
}

// recordOutcome takes the outcome of a statement of a request.
func (s *sessionCounters) recordOutcome(analysis *query.Analysis, outcome query.Outcome) {
	if analysis.ChangesRows {
		s.RecordOutcome(outcome, analysis.InsertsRows)
		s.unknown = counterSet{hasLastInsertID: s.unknown.hasLastInsertID && (!analysis.InsertsRows || outcome.LastInsertID == 0)}
	}
}
