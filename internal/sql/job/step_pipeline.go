package job

import (
	"time"

	"quorate/internal/sql/writer"
	"quorate/internal/storage/pagestore"
)

// maxPipelinedStepCount lets one step be encoded and sent while another is synced and a third executes.
const maxPipelinedStepCount = 3

// pendingStep is a step that may not have committed. Its other fields are valid once done is closed.
type pendingStep struct {
	done    chan struct{}
	report  writer.StepReport
	latency time.Duration
	err     error
}

// wait returns the error of the step or of its commit. Any goroutine may call it.
func (s *pendingStep) wait() error {
	if s == nil {
		return nil
	}
	<-s.done
	return s.err
}

// stepPipeline runs the steps of a job that writes many pages. While no client writes, it does not wait for one
// step to commit before it runs the next. A step commits only if all earlier ones do.
type stepPipeline struct {
	job     *job
	pending []*pendingStep
}

// getStepBytes returns the data that the next step should write.
func (p *stepPipeline) getStepBytes() int { return p.job.pacer.getStepPageCount() * pagestore.PageSize }

// runStep charges the disk budget for growthBytes, and returns once run has executed.
func (p *stepPipeline) runStep(growthBytes int, run func(*writer.Head) error) error {
	if refusal := p.job.epoch.Options.GrowthBudget.AdmitGrowth(int64(growthBytes)); refusal != nil {
		return refusal
	}
	if p.job.pacer.isBusy() {
		if err := p.waitForSteps(0); err != nil {
			return err
		}
		return p.job.runPacedStep(run)
	}
	if err := p.waitForSteps(maxPipelinedStepCount - 1); err != nil {
		return err
	}
	if failure := p.job.checkCanceled(); failure != nil {
		return failure
	}
	step, executed := &pendingStep{done: make(chan struct{})}, make(chan error, 1)
	p.pending = append(p.pending, step)
	go func() {
		defer close(step.done)
		startTime := time.Now()
		var commitError error
		step.report, step.err, commitError = p.job.epoch.RunStep(func(head *writer.Head) error {
			err := run(head)
			executed <- err
			return err
		})
		if step.latency = time.Since(startTime); commitError != nil {
			step.err = getEpochEnd(commitError)
		}
	}()
	select {
	case err := <-executed:
		if err == nil {
			return nil
		}
	case <-step.done:
	}
	p.pending = p.pending[:len(p.pending)-1]
	return step.wait()
}

// waitForSteps returns once at most remainingCount steps have not committed.
func (p *stepPipeline) waitForSteps(remainingCount int) error {
	for ; len(p.pending) > remainingCount; p.pending = p.pending[1:] {
		if err := p.pending[0].wait(); err != nil {
			return err
		}
		p.job.pacer.recordStep(p.pending[0].report, p.pending[0].latency)
	}
	return nil
}

// getLastStep returns nil if every step has committed.
func (p *stepPipeline) getLastStep() *pendingStep {
	if len(p.pending) == 0 {
		return nil
	}
	return p.pending[len(p.pending)-1]
}
