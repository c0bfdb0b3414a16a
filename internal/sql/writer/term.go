package writer

import (
	"context"
	"errors"
	"strings"
	"time"

	"quorate/internal/platform/scheduling"
	"quorate/internal/query"
	"quorate/internal/sql/database"
	"quorate/internal/sql/syntax"
)

// ErrRestored ends a Term whose database a restore has replaced.
var ErrRestored = query.NewError(query.ClassConflict, "the operation ended because a restore replaced the database")

// JobRunner runs the commands that would occupy the executor for too long.
type JobRunner interface {
	// StartTerm announces the Term for later commands. It must not wait for a step.
	StartTerm(term *Term)
	// Execute is like Writer.Execute.
	Execute(ctx context.Context, command *Command) (Result, error)
}

// SetJobRunner must precede Start.
func (w *Writer) SetJobRunner(jobs JobRunner) { w.jobs = jobs }

// dispatch runs submitted on the executor, or as a job.
func (w *Writer) dispatch(ctx context.Context, submitted *write, command *Command) (Result, error) {
	if request := &command.Request; !request.Batched && !IsVacuum(request) {
		if result, err := w.submitWithRowLocks(ctx, submitted, command); !errors.Is(err, ErrNeedsJob) {
			return result, err
		}
	}
	return w.jobs.Execute(scheduling.Detach(ctx), new(*command)) // The copy keeps short commands off the heap.
}

// IsVacuum reports whether request consists of the statement VACUUM.
func IsVacuum(request *query.Request) bool {
	if len(request.Statements) != 1 || len(request.Statements[0].Parameters) > 0 {
		return false
	}
	sql := request.Statements[0].SQL
	scanner := syntax.NewScanner(sql)
	if !scanner.Next().Is("VACUUM") {
		return false
	}
	token := scanner.Next()
	if strings.EqualFold(token.Unquote(), "main") {
		token = scanner.Next()
	}
	for token.Is(";") {
		token = scanner.Next()
	}
	return token.Kind == syntax.KindEnd
}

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
	// OnTablesDropped, which JobRunner.StartTerm must set, receives session.Session.DroppedSchemaRowids after
	// each schema change on the executor. Its changes commit together with that one.
	OnTablesDropped func(head *Head, schemaRowids []int64) error

	writer *Writer
	end    context.CancelCauseFunc
}

// startTerm ends any current Term. The queue must be open.
func (e *executor) startTerm() {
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
	e.jobs.StartTerm(e.term)
}

// StepReport describes a step that has committed.
type StepReport struct {
	Index uint64
	// ExecutionTime is how long the step occupied the executor.
	ExecutionTime time.Duration
	// CommandCount counts the attempts at clients' commands since Writer.Start.
	CommandCount uint64
}

// RunStep calls run on the executor, between two writes, and returns its error once its changes have
// committed. An error of run undoes nothing. Any other error is one that Writer.Execute can return.
func (t *Term) RunStep(run func(*Head) error) (report StepReport, err error) {
	var runError error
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
		return StepReport{}, err
	}
	report.Index = result.Index
	return report, runError
}
