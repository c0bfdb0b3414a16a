package writer

import (
	"context"
	"time"

	"quorate/internal/query"
	"quorate/internal/sql/database"
)

// ErrRestored ends an Epoch whose database a restore has replaced.
var ErrRestored = query.NewError(query.ClassConflict, "the operation ended because a restore replaced the database")

// Epoch gives jobs access to the newest version, from Writer.Start or a restore until Writer.Stop or the
// next restore. Reservations, watches and locks end with it. It is safe for concurrent use.
type Epoch struct {
	// Context ends with the epoch. Its cause is ErrStopped or ErrRestored.
	Context context.Context
	Options Options
	// JobRecords holds the job records at the start of the epoch.
	JobRecords database.Records
	// RestoreID is database.State.FinishedRestoreID, which is constant during the epoch.
	RestoreID uint64
	// Staging is a claim of the staging space if an earlier epoch has left pages there, and otherwise nil.
	Staging *Staging
	// BeforeSeal may be set by the epoch observer. It runs as the last step of each batch, and its error ends the executor.
	BeforeSeal func(*Head) error
	// JobState is the result of the function of SetJobStarter, or nil.
	JobState SealObserver

	writer *Writer
	end    context.CancelCauseFunc
}

// startEpoch ends any current Epoch. The queue must be open.
func (e *executor) startEpoch() *Epoch {
	if e.epoch != nil {
		e.epoch.end(ErrRestored)
	}
	e.live.reserved, e.live.reservedCount, e.live.watches = nil, 0, nil
	e.observer, e.stagingOwner = rowObserver{}, nil
	e.resumeBlockedWrites()
	e.epoch = &Epoch{
		Options: e.options, JobRecords: e.jobRecords, RestoreID: e.state.FinishedRestoreID, writer: e.Writer,
	}
	if e.pages.PageCount(e.state.StagingSpace()) > 0 {
		e.epoch.Staging = (&Head{e}).ClaimStaging()
	}
	e.epoch.Context, e.epoch.end = context.WithCancelCause(context.Background())
	e.database.Sequences.StartEpoch(sequenceWriter{e.epoch})
	if e.observeEpoch != nil {
		e.observeEpoch(e.epoch)
	}
	if e.startJobs != nil {
		e.epoch.JobState = e.startJobs(&Head{e}, e.epoch)
	}
	return e.epoch
}

// SealObserver stores, in each batch, what jobs need to know about its writes.
type SealObserver interface {
	// BeforeSeal follows Epoch.BeforeSeal. Its error ends the executor.
	BeforeSeal(*Head) error
}

// SetJobStarter must precede Start. start precedes the first write of each Epoch. It may read and add captures.
func (w *Writer) SetJobStarter(start func(*Head, *Epoch) SealObserver) { w.startJobs = start }

// SetEpochObserver must precede Start. observe receives each Epoch before its first write, and must not wait for a step.
func (w *Writer) SetEpochObserver(observe func(*Epoch)) { w.observeEpoch = observe }

// StepReport describes a step that has committed.
type StepReport struct {
	Index uint64
	// ExecutionTime is how long the step occupied the executor.
	ExecutionTime time.Duration
	// CommandCount counts the attempts at clients' commands since Writer.Start.
	CommandCount uint64
	// IdleTime is how long the executor has waited for work since Writer.Start.
	IdleTime time.Duration
}

// RunStep calls run on the executor, between two writes, and returns once its changes have committed.
// runError is the result of run, which undoes nothing. commitError, one of the errors of Writer.Execute,
// means that run was not called, or that its changes may not have committed.
func (e *Epoch) RunStep(run func(*Head) error) (report StepReport, runError, commitError error) {
	return e.runStep(false, run)
}

// RunPriorityStep is RunStep for a step that overtakes the queued writes. The caller must pause between such steps.
func (e *Epoch) RunPriorityStep(run func(*Head) error) (report StepReport, runError, commitError error) {
	return e.runStep(true, run)
}

func (e *Epoch) runStep(hasPriority bool, run func(*Head) error) (report StepReport, runError, commitError error) {
	result, err := e.writer.queue.submit(context.Background(), &write{isStep: true, hasPriority: hasPriority, update: func(current *executor) error {
		if current.epoch != e {
			return context.Cause(e.Context)
		}
		startTime := time.Now()
		runError = run(&Head{current})
		report.ExecutionTime, report.CommandCount, report.IdleTime = time.Since(startTime), current.commandCount, current.idleTime
		_, storeFailure := splitError(runError)
		return storeFailure
	}})
	if err != nil {
		return StepReport{}, runError, err
	}
	report.Index = result.Index
	return report, runError, nil
}
