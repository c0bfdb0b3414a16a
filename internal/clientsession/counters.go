package clientsession

import (
	"quorate/internal/query"
	"quorate/internal/sql/sqlstate"
)

const codeConstraint = 19 // SQLITE_CONSTRAINT

var errUnknownCounter = query.NewSQLError(sqlstate.ObjectNotInPrerequisiteState,
	"last_insert_rowid() and changes() are not available after the interactive transaction that set them has ended").
	WithHint("Call the function before COMMIT, or use INSERT ... RETURNING.")

// counterSet is a subset of last_insert_rowid() and changes().
type counterSet struct{ hasLastInsertID, hasChangeCount bool }

// addChanged adds the counters that a statement sets.
func (s *counterSet) addChanged(analysis *query.Analysis) {
	s.hasLastInsertID, s.hasChangeCount = s.hasLastInsertID || analysis.InsertsRows, s.hasChangeCount || analysis.ChangesRows
}

// Counters keeps last_insert_rowid() and changes() between requests and transactions, which no connection of the
// engine does. Only query.DefaultDatabase has them.
type Counters struct {
	query.Counters
	// unknown holds those that an interactive transaction has set. Its commit may generate other rowids
	// than its statements did, unless the client has seen them.
	unknown counterSet
	// current holds those that the current request or transaction sets in the engine.
	current counterSet
}

// addToRequest takes the next statement of the current request or transaction, and fails if it reads an unknown
// counter. The statement gets c.Counters while neither has been set, because it would overwrite both. It needs
// them even if it names neither: a view can read them, and an INSERT may leave the rowid unchanged.
func (c *Counters) addToRequest(statement *query.Statement) error {
	analysis := &statement.Analysis
	readsLastInsertID := analysis.NeedsLastInsertID && !c.current.hasLastInsertID
	readsChangeCount := analysis.NeedsChangeCount && !c.current.hasChangeCount
	if readsLastInsertID && c.unknown.hasLastInsertID || readsChangeCount && c.unknown.hasChangeCount {
		return errUnknownCounter
	}
	if c.current == (counterSet{}) {
		statement.HasCounters, statement.Counters = true, c.Counters
		if c.unknown.hasLastInsertID {
			statement.Counters.LastInsertID = query.UnknownCounter
		}
		if c.unknown.hasChangeCount {
			statement.Counters.ChangeCount = query.UnknownCounter
		}
	}
	c.current.addChanged(analysis)
	return nil
}

// addToTransaction is addToRequest for an interactive transaction.
func (c *Counters) addToTransaction(statement *query.Statement, areReported bool) error {
	if areReported {
		statement.HasCounters, statement.Counters = true, c.Counters
		return nil
	}
	err := c.addToRequest(statement)
	if err == nil {
		c.unknown.addChanged(&statement.Analysis)
	}
	if c.unknown.hasLastInsertID { // A later outcome must not repeat the outdated value.
		c.LastInsertID = 0
	}
	return err
}

// recordOutcome takes a statement whose counters the session may keep. As in SQLite, a violated constraint sets them too.
func (c *Counters) recordOutcome(analysis *query.Analysis, outcome query.Outcome, err error) {
	if analysis.ChangesRows && (err == nil || query.ConvertError(err).SQLiteCode&0xff == codeConstraint) {
		c.RecordOutcome(outcome, analysis.InsertsRows)
		c.unknown = counterSet{hasLastInsertID: c.unknown.hasLastInsertID && (!analysis.InsertsRows || outcome.LastInsertID == 0)}
	}
}
