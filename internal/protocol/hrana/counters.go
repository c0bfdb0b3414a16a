package hrana

import "quorate/internal/query"

// buildStatement returns the statement that the database runs for current. With restoresCounters, it
// starts with the stream's last_insert_rowid() and changes(), which no connection of the engine keeps.
func (s *stream) buildStatement(current *step, restoresCounters bool) query.Statement {
	statement := query.Statement{
		SQL: current.source.text, Parameters: current.completeKnexValues(), Names: current.names,
		Analysis: current.getAnalysis(), EnforcesTypes: true,
	}
	if restoresCounters {
		statement.HasCounters, statement.Counters = true, s.counters
	}
	return statement
}

// recordCounters takes the outcome of a statement with the given analysis.
func (s *stream) recordCounters(analysis query.Analysis, outcome query.Outcome) {
	if analysis.ChangesRows && (outcome.Error == nil || outcome.Error.SQLiteCode&0xff == codeConstraint) {
		s.counters.RecordOutcome(outcome, analysis.InsertsRows)
	}
}
