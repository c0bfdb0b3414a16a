package job

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"quorate/internal/query"
	"quorate/internal/sql/writer"
)

const (
	// A job may occupy the writer for idleTimeShare of the time that other writes leave, but at least for minWriterShare of all.
	idleTimeShare, minWriterShare = 0.75, 0.05
	// maxPauseCredit is the part of a late start that the next pauses make up for. Timers are coarser than steps.
	maxPauseCredit = time.Millisecond
	// maxBusyStepCount replaces maxPipelinedStepCount on a busy writer, where steps are short.
	maxBusyStepCount = 8
	// maxQueuedStepTime keeps a step below writer.Options.LongWriteThreshold.
	maxQueuedStepTime = 10 * time.Millisecond
)

// idleShare spaces the steps of a job by the writer's idle time. Unlike a paced step, such a step does not wait for its
// commit, but only a few are uncommitted, so the job slows down when replication does.
type idleShare struct {
	pending       []*sharedStep
	nextStartTime time.Time
	// maxShare, unless it is 0, replaces idleTimeShare.
	maxShare float64
	// While reserved is positive, the steps overtake the queued writes.
	reserved reservedShare
	// delayTime is the average wait of a step for the writer. With a reserved share it is all the time between two steps
	// except the intended pause. lastEndTime is the end of the previous step, or zero if the job has had no work since.
	delayTime   time.Duration
	lastEndTime time.Time
	// last is the latest committed step. elapsedTime and availableTime are sums that decay with each step. The writer
	// was idle or ran the job for the latter.
	last                       *sharedStep
	elapsedTime, availableTime time.Duration
}

type sharedStep struct {
	pendingStep
	endTime time.Time
	// onCommit, if set, runs on the goroutine of the job once that has observed the commit.
	onCommit func()
}

// runAfterCommit sets sharedStep.onCommit of the step that runSharedStep has just executed.
func (s *idleShare) runAfterCommit(onCommit func()) { s.pending[len(s.pending)-1].onCommit = onCommit }

func (s *idleShare) recordCommit(step *sharedStep) {
	if s.last != nil {
		s.elapsedTime += step.endTime.Sub(s.last.endTime) - s.elapsedTime/smoothingStepCount
		s.availableTime += step.report.IdleTime - s.last.report.IdleTime + step.report.ExecutionTime - s.availableTime/smoothingStepCount
	}
	if s.last = step; step.onCommit != nil {
		step.onCommit()
	}
}

func (s *idleShare) getIdleShare() float64 {
	return cmp.Or(s.maxShare, idleTimeShare) * min(float64(s.availableTime)/float64(max(s.elapsedTime, 1)), 1)
}

func (s *idleShare) getShare() float64 {
	return max(s.getIdleShare(), minWriterShare, float64(s.reserved))
}

// dependsOnReservation reports whether the writer's idle time gives the job less than its reserved share.
func (s *idleShare) dependsOnReservation() bool { return s.getIdleShare() < float64(s.reserved) }

// getMinStepTime returns the length that steps need for their least share, since each is delayed.
func (s *idleShare) getMinStepTime() time.Duration {
	share := max(minWriterShare, float64(s.reserved))
	return min(time.Duration(share/(1-share)*float64(s.delayTime)), maxQueuedStepTime)
}

// waitForSharedSteps returns once at most remainingCount steps of runSharedStep have not committed.
func (j *job) waitForSharedSteps(remainingCount int) error {
	for s := &j.share; len(s.pending) > 0; s.pending = s.pending[1:] {
		step := s.pending[0]
		select {
		case <-step.done:
		default:
			if len(s.pending) <= remainingCount {
				return nil
			}
		}
		if err := step.wait(); err != nil {
			return err
		}
		s.recordCommit(step)
		executionTime := j.pacer.executionTime // It belongs to a later step.
		j.pacer.recordStep(step.report, step.latency)
		j.pacer.executionTime = executionTime
	}
	return nil
}

// runSharedStep returns the result of run as soon as that has executed. A step commits only if all earlier ones do.
// pageCount, if it is known, is the number of pages that it writes, which also occupy the pipeline after the writer.
func (j *job) runSharedStep(pageCount int, run func(*writer.Head) error) error {
	s, maxStepCount := &j.share, maxPipelinedStepCount
	if j.pacer.isBusy() && (pageCount == 0 || s.reserved > 0) {
		maxStepCount = maxBusyStepCount
	}
	if err := j.waitForSharedSteps(maxStepCount - 1); err != nil {
		return err
	}
	if !j.pacer.isBusy() || j.pacer.isUrgent || j.lock != nil {
		s.nextStartTime = time.Now()
	}
	pause := max(time.Until(s.nextStartTime), 0)
	if err := j.sleep(pause); err != nil {
		return err
	}
	step, executed := &sharedStep{pendingStep: pendingStep{done: make(chan struct{})}}, make(chan error, 1)
	var startTime time.Time
	submitTime := time.Now()
	runStep, readyTime := j.epoch.RunStep, submitTime
	if s.reserved > 0 {
		if runStep = j.epoch.RunPriorityStep; !s.lastEndTime.IsZero() {
			readyTime = s.lastEndTime.Add(pause)
		}
	}
	go func() {
		defer close(step.done)
		var commitError error
		step.report, _, commitError = runStep(func(head *writer.Head) error {
			startTime = time.Now()
			err := run(head)
			step.endTime = time.Now()
			executed <- err
			return err
		})
		if step.latency = time.Since(submitTime); commitError != nil {
			step.err = getEpochEnd(commitError)
		}
	}()
	var runError error
	select {
	case runError = <-executed:
	case <-step.done:
		if step.err != nil {
			return step.err
		}
		runError = <-executed
	}
	s.pending, j.pacer.executionTime = append(s.pending, step), step.endTime.Sub(startTime)
	s.delayTime += (startTime.Sub(readyTime) - s.delayTime) / smoothingStepCount
	s.lastEndTime = step.endTime
	if earliest := startTime.Add(-maxPauseCredit); s.nextStartTime.Before(earliest) {
		s.nextStartTime = earliest
	}
	s.nextStartTime = s.nextStartTime.Add(time.Duration(float64(max(j.pacer.executionTime, time.Duration(pageCount)*pageTime)) / s.getShare()))
	return runError
}

// loadBatchPages reads from the disk the pages that the statement will change for keys, so that the writer need not.
func (j *job) loadBatchPages(statement rowStatement, keys [][]query.Value, newCommand func([]query.Statement) *writer.Command) {
	const maxParallelCount, minChunkKeyCount, maxChunkKeyCount = 16, 4, 64
	if !j.manager.database.Store.AreMissesSlow() {
		return
	}
	var loaders errgroup.Group
	loaders.SetLimit(maxParallelCount)
	for chunk := range slices.Chunk(keys, min(max(len(keys)/maxParallelCount, minChunkKeyCount), maxChunkKeyCount)) {
		command := newCommand(restrictToKeys(statement, chunk))
		loaders.Go(func() error {
			j.epoch.LoadPages(j.ctx, command)
			return nil
		})
	}
	_ = loaders.Wait() // None fails.
}
