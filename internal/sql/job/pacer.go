package job

import (
	"time"

	"quorate/internal/sql/writer"
)

const (
	// The writer counts as busy for idleDelay after a client's write.
	idleDelay = 250 * time.Millisecond
	// A step should occupy a busy writer for a quarter of the usual latency of a write, within these bounds.
	// On an idle writer it has the upper one.
	minStepTime = 500 * time.Microsecond
	maxStepTime = 5 * time.Millisecond
	// pageTime is about how long the pipeline needs to store, encode and send one page.
	pageTime = 10 * time.Microsecond
	// smoothingStepCount is the number of steps over which the latency is averaged.
	smoothingStepCount = 16
	// maxGrowthFactor limits the ratio of the rows of a step to those of the step before.
	maxGrowthFactor = 2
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
	latency, executionTime  time.Duration
	stepEndTime, lastBusyAt time.Time
	// usualLatency is the lowest averageLatency on a busy writer, so a step does not grow in an overload.
	averageLatency, usualLatency time.Duration
	busyStepCount                int
}

func (p *pacer) recordStep(report writer.StepReport, latency time.Duration) {
	p.stepEndTime = time.Now()
	if report.CommandCount != p.report.CommandCount {
		p.lastBusyAt = p.stepEndTime
	}
	p.report, p.latency, p.executionTime = report, latency, report.ExecutionTime
	if !p.isBusy() {
		return
	}
	p.busyStepCount++
	p.averageLatency += (latency - p.averageLatency) / time.Duration(min(p.busyStepCount, smoothingStepCount))
	if p.busyStepCount == smoothingStepCount || p.averageLatency < p.usualLatency {
		p.usualLatency = p.averageLatency
	}
}

func (p *pacer) isBusy() bool { return p.stepEndTime.Sub(p.lastBusyAt) < idleDelay }

func (p *pacer) getDelay() time.Duration {
	if p.isUrgent || !p.isBusy() {
		return 0
	}
	return min(p.latency, maxDelay) - time.Since(p.stepEndTime)
}

func (p *pacer) getStepTime() time.Duration { return p.divideLatency(4) }

// divideLatency returns that part of usualLatency, within the bounds of a step.
func (p *pacer) divideLatency(divisor time.Duration) time.Duration {
	if p.isUrgent || !p.isBusy() {
		return maxStepTime
	}
	return min(max(p.usualLatency/divisor, minStepTime), maxStepTime)
}

func (p *pacer) getStepPageCount() int { return int(p.getStepTime() / pageTime) }

// getBuildStepPageCount is getStepPageCount for an index build. That lasts minutes, so its steps set the p99 of other writes
// (journal/decisions/reserved-share.md).
func (p *pacer) getBuildStepPageCount() int { return int(p.divideLatency(16) / pageTime) }

// scaleRowCount returns the size of a step of stepTime, given that of the last one.
func (p *pacer) scaleRowCount(rowCount int, stepTime time.Duration) int {
	ratio := float64(stepTime) / float64(max(p.executionTime, 1))
	return int(float64(rowCount)*min(max(ratio, 0.25), maxGrowthFactor) + 0.5)
}

// scaleBatchSize is scaleRowCount for shared steps. They do not wait for their commits, so on a busy writer they can be half
// as long. It keeps minBatchRowCount rows in a step that takes less than maxStepTime.
func (j *job) scaleBatchSize(rowCount int) int {
	p := &j.pacer
	minRowCount, stepTime := rowCount, p.getStepTime()
	if p.isBusy() {
		stepTime = max(stepTime/2, j.share.getMinStepTime())
	}
	if p.executionTime < maxStepTime {
		minRowCount *= 2
	}
	return max(p.scaleRowCount(rowCount, stepTime), min(minRowCount, minBatchRowCount))
}
