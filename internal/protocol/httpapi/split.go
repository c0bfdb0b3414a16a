package httpapi

import (
	"quorate/internal/query"
	"quorate/internal/sql/syntax"
)

// splitScript implements the split flag: it makes each statement of the request's only string a statement
// of an atomic request, so that each has its own result.
func (e *exchange) splitScript() error {
	if len(e.request.Statements) != 1 || len(e.request.Statements[0].Parameters) > 0 {
		return query.NewError(query.ClassInvalid, "the URL parameter split needs one SQL string without parameter values")
	}
	var statements []query.Statement
	isInsideBegin := false
	for part := range syntax.SQLite.SummarizeAll(e.request.Statements[0].SQL) {
		sql := part.Text
		if !isInsideBegin && part.Verb == query.VerbBegin || isInsideBegin && part.Verb == query.VerbCommit {
			isInsideBegin = !isInsideBegin
			if isInsideBegin { // The engine accepts only a pair, and checks its syntax.
				sql += "; COMMIT"
			} else {
				sql = "BEGIN; " + sql
			}
		} else if part.Verb == query.VerbRollback {
			return query.NewError(query.ClassInvalid,
				"nothing was run: a script cannot ROLLBACK its transaction; for a dry run, write SAVEPOINT s; ...; ROLLBACK TO s")
		}
		statements = append(statements, query.Statement{SQL: sql})
		if len(statements) > maxStatementCount {
			return query.NewError(query.ClassLimit, "the request has more than %d statements", maxStatementCount)
		}
	}
	if isInsideBegin {
		return query.NewError(query.ClassInvalid, "the script has a BEGIN without a COMMIT")
	}
	if len(statements) > 1 {
		e.request.Statements, e.request.Atomic = statements, true
	}
	return e.reserveBytes(len(e.body) + len(statements)*bytesPerElement)
}

// splitResults clears the counts of each statement that changes no rows, for which SQLite repeats those
// of an earlier statement.
type splitResults struct {
	query.ResultWriter
	remaining []query.Statement
}

// EndStatement implements query.ResultWriter.
func (r *splitResults) EndStatement(outcome query.Outcome) error {
	if outcome.IsCommitFailure { // The last statement has not failed.
		failure := *outcome.Error
		failure.Message, outcome.Error = "COMMIT failed: "+failure.Message, &failure
	}
	if !r.remaining[0].Analysis.ChangesRows {
		outcome = query.Outcome{Error: outcome.Error}
	}
	r.remaining = r.remaining[1:]
	return r.ResultWriter.EndStatement(outcome)
}
