package hrana

import (
	"cmp"

	"quorate/api"
	"quorate/internal/query"
	"quorate/internal/security/audit"
	"quorate/internal/service"
	"quorate/internal/sql/syntax"
)

var errMissingResult = query.NewError(query.ClassOutcomeUnknown, "the database returned no result for the statement")

// stepResults is the query.ResultWriter of one call of the database. It gives each result to its step.
type stepResults struct {
	exchange *exchange
	// pending holds the steps without an outcome. The first has begun, unless hasFailed is set.
	pending    []step
	hasFailed  bool
	hasStarted bool // Whether the database has delivered anything.
}

// BeginRows implements query.ResultWriter.
func (r *stepResults) BeginRows(columns []query.Column) error {
	r.hasStarted = true
	r.exchange.output.writeColumns(&r.pending[0], columns)
	return r.exchange.output.checkBufferLimit()
}

// WriteRow implements query.ResultWriter.
func (r *stepResults) WriteRow(row []query.Value) error {
	return r.exchange.output.writeRow(&r.pending[0], row)
}

// EndStatement implements query.ResultWriter.
func (r *stepResults) EndStatement(outcome query.Outcome) error {
	r.exchange.stream.session.RecordOutcome(&r.pending[0].analysis, outcome)
	r.exchange.finishStep(&r.pending[0], outcome)
	r.pending, r.hasFailed, r.hasStarted = r.pending[1:], outcome.Error != nil, true
	if len(r.pending) > 0 && !r.hasFailed {
		r.exchange.output.beginStep(&r.pending[0])
	}
	return nil
}

func (e *exchange) finishStep(current *step, outcome query.Outcome) {
	current.hasSucceeded, current.failure = outcome.Error == nil, truncateMessage(outcome.Error)
	if !current.hasSucceeded || !current.analysis.ChangesRows { // SQLite repeats the counts of an earlier statement.
		outcome = query.Outcome{}
	}
	e.output.endStep(current, outcome)
}

// writeEmptyResult writes the result of a step that has no rows and no counts. failure may be nil.
func (e *exchange) writeEmptyResult(current *step, failure *query.Error) {
	e.output.beginStep(current)
	e.finishStep(current, query.Outcome{Error: failure})
}

func (e *exchange) refuseWrite() *query.Error {
	e.server.auditLog.RecordEvent(audit.EventDenied, service.GetClient(e.ctx), "required_role", api.RoleDML)
	return errNeedsWriteRole
}

func (e *exchange) canWrite() bool { return e.call.User.Role.Includes(api.RoleDML) }

// runStep runs the only element of steps.
func (e *exchange) runStep(steps []step) {
	current := &steps[0]
	parsed := e.classifyStep(current)
	parsed.kind = e.rewritePragma(current, parsed, !e.stream.isAutocommit())
	switch {
	case parsed.kind != kindRead && parsed.kind != kindWrite:
		e.writeEmptyResult(current, e.runControl(current.source.text, parsed))
	case current.source.text == "":
		e.writeEmptyResult(current, nil)
	case !e.stream.isAutocommit():
		e.output.beginStep(current)
		e.finishStep(current, e.runInTransaction(steps, parsed.kind == kindWrite))
	default:
		e.runAutocommit(steps, parsed.kind == kindWrite)
	}
}

// runAutocommit runs steps as one atomic request, and writes the result of each.
func (e *exchange) runAutocommit(steps []step, isWrite bool) {
	e.output.beginStep(&steps[0])
	e.results = stepResults{exchange: e, pending: steps}
	failure := e.sendRequest(steps, isWrite)
	pending := e.results.pending
	if len(pending) > 0 && !e.results.hasFailed {
		e.finishStep(&pending[0], query.Outcome{Error: cmp.Or(failure, errMissingResult)})
		pending = pending[1:]
	}
	for index := range pending {
		e.output.skipStep(&pending[index])
	}
}

func (e *exchange) sendRequest(steps []step, isWrite bool) *query.Error {
	if failure := e.buildRequest(steps); failure != nil {
		return failure
	}
	if !isWrite {
		return query.ConvertError(e.server.database.Query(e.ctx, &e.request, &e.results))
	}
	if !e.canWrite() {
		return e.refuseWrite()
	}
	if failure := e.useIdempotencyKey(); failure != nil {
		return failure
	}
	if script, first := e.stream.pragmas.TakeScript(), &e.request.Statements[0]; script != "" {
		first.SQL = script + first.SQL
		first.Analysis = syntax.Analyze(first.SQL)
	}
	_, err := e.server.database.Execute(e.ctx, &e.request, &e.results)
	if err != nil && e.results.hasStarted { // Whatever stopped the results did not undo the write.
		return query.NewError(query.ClassOutcomeUnknown, "outcome unknown: %v", err)
	}
	if err == nil && !e.results.hasFailed {
		e.commitCount++
	}
	if e.hasReleaseSpecificHash {
		return e.convertKeyError(err)
	}
	return query.ConvertError(err)
}

func (e *exchange) buildRequest(steps []step) *query.Error {
	if failure := cmp.Or(e.beginFailure, e.checkCanceled()); failure != nil {
		return failure
	}
	e.stream.hasFailedCommit = false
	statements := e.request.Statements[:0]
	e.stream.session.StartRequest()
	for index := range steps {
		statements = append(statements, steps[index].buildStatement())
		if err := e.stream.session.AddToRequest(&statements[index]); err != nil {
			return query.ConvertError(err)
		}
	}
	e.request = e.call.Options
	e.request.Statements, e.request.Atomic = statements, len(steps) > 1
	return nil
}

// checkCanceled keeps the rest of a pipeline from running after its client has gone or its timeout has expired.
func (e *exchange) checkCanceled() *query.Error {
	if err := cmp.Or(e.output.sendError, e.ctx.Err()); err != nil {
		return query.NewError(query.ClassCanceled, "not executed: %v", err)
	}
	return nil
}
