package job

import (
	"time"

	"quorate/internal/sql/writer"
)

const (
	// The writer counts as busy for idleDelay after a client's write.
	idleDelay = 250 * time.Millisecond
	// A step should occupy a busy writer for busyStepTime, or write busyStepPageCount pages. On an idle
	// writer it may be idleStepFactor times as large.
	busyStepTime      = 500 * time.Microsecond
	busyStepPageCount = 48
	idleStepFactor    = 10
	// maxDelay keeps one slow commit from stopping a job for as long again.
	maxDelay = 250 * time.Millisecond
)

// pacer sizes and spaces the steps of a job. A step goes through the same queue and log as a client's
// write, so its latency is theirs. On a busy writer the job pauses for that long between two steps, and
// therefore slows down in proportion when the clients' latency rises.
type pacer struct {
	// isUrgent removes the pauses.
	isUrgent bool

	report                  writer.StepReport // The report of the last step.
	latency                 time.Duration
	stepEndTime, lastBusyAt time.Time
}

func (p *pacer) recordStep(report writer.StepReport, latency time.Duration) {
	p.stepEndTime = time.Now()
	if report.CommandCount != p.report.CommandCount {
		p.lastBusyAt = p.stepEndTime
	}
	p.report, p.latency = report, latency
}

func (p *pacer) isBusy() bool { return p.stepEndTime.Sub(p.lastBusyAt) < idleDelay }

func (p *pacer) getDelay() time.Duration {
	if p.isUrgent || !p.isBusy() {
		return 0
	}
	return min(p.latency, maxDelay) - time.Since(p.stepEndTime)
}

func (p *pacer) getStepFactor() int {
	if p.isBusy() && !p.isUrgent {
		return 1
	}
	return idleStepFactor
}

func (p *pacer) getStepPageCount() int { return busyStepPageCount * p.getStepFactor() }

// scaleRowCount returns the size of the next step, given that of the last one.
func (p *pacer) scaleRowCount(rowCount int) int {
	ratio := float64(busyStepTime) * float64(p.getStepFactor()) / float64(max(p.report.ExecutionTime, 1))
	return int(float64(rowCount)*min(max(ratio, 0.25), 2) + 0.5)
}
