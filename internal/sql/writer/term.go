package writer

import (
	"context"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/database"
)

// ErrRestored ends a Term whose database a restore has replaced.
var ErrRestored = query.NewError(query.ClassConflict, "the operation ended because a restore replaced the database")

// Term gives jobs access to the newest version, from Writer.Start or a restore until Writer.Stop or the
// next restore. Reservations, watches and locks end with it. It is safe for concurrent use.
type Term struct {
	// Context ends with the term. Its cause is ErrStopped or ErrRestored.
	Context context.Context
	Options Options
	// JobRecords holds the job records at the start of the term.
	JobRecords database.Records
	// Staging is a claim of the staging space if an earlier term has left pages there, and otherwise nil.
	Staging *Staging
	// BeforeSeal may be set by the term observer. It runs as the last step of each batch, and its error ends the executor.
	BeforeSeal func(*Head) error

	writer *Writer
	end    context.CancelCauseFunc
}

// startTerm ends any current Term. The queue must be open.
func (e *executor) startTerm() *Term {
	if e.term != nil {
		e.term.end(ErrRestored)
	}
	e.live.reserved, e.live.reservedCount, e.live.watches = nil, 0, nil
	e.observer, e.stagingOwner = rowObserver{}, nil
	e.resumeBlockedWrites()
	e.term = &Term{
		Options: e.options, JobRecords: e.jobRecords, writer: e.Writer,
	}
	if e.pages.PageCount(e.state.StagingSpace()) > 0 {
		e.term.Staging = (&Head{e}).ClaimStaging()
	}
	e.term.Context, e.term.end = context.WithCancelCause(context.Background())
	if e.observeTerm != nil {
		e.observeTerm(e.term)
	}
	return e.term
}

// SetTermObserver must precede Start. observe receives each Term before its first write, and must not wait for a step.
func (w *Writer) SetTermObserver(observe func(*Term)) { w.observeTerm = observe }

// StepReport describes a step that has committed.
type StepReport struct {
	Index uint64
	// ExecutionTime is how long the step occupied the executor.
	ExecutionTime time.Duration
	// CommandCount counts the attempts at clients' commands since Writer.Start.
	CommandCount uint64
}

// RunStep calls run on the executor, between two writes, and returns once its changes have committed.
// runError is the result of run, which undoes nothing. commitError, one of the errors of Writer.Execute,
// means that run was not called, or that its changes may not have committed.
func (t *Term) RunStep(run func(*Head) error) (report StepReport, runError, commitError error) {
	result, err := t.writer.queue.submit(context.Background(), &write{isStep: true, update: func(e *executor) error {
		if e.term != t {
			return context.Cause(t.Context)
		}
		startTime := time.Now()
		runError = run(&Head{e})
		report.ExecutionTime, report.CommandCount = time.Since(startTime), e.commandCount
		_, storeFailure := splitError(runError)
		return storeFailure
	}})
	if err != nil {
		return StepReport{}, runError, err
	}
	report.Index = result.Index
	return report, runError, nil
}
