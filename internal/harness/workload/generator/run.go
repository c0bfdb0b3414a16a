// Package generator sends the freight workload, checks every answer and measures latency.
//
// It shares a machine with the servers that it measures, so it is built to use little CPU time: a
// few threads each run an event loop over their own connections and histograms. A request costs
// one send and one receive, and allocates nothing.
package generator

import (
	"context"
	"fmt"
	"math"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"quorate/internal/harness/workload"
	"quorate/internal/platform/handshake"
	"quorate/internal/platform/timeutil"
)

// never is a time later than any in a run.
const never = time.Duration(math.MaxInt64)

// The limits of Options.
const (
	minimumRate            = 1
	maximumRate            = 10_000_000
	maximumConnectionCount = 100_000
)

// Options are the parameters of Start.
type Options struct {
	Protocol Protocol
	// Router must have a route.
	Router *Router
	// WriteRouter, if set, routes half of the connections, which then carry all writes and no reads.
	WriteRouter *Router
	Ledger      *workload.Ledger
	Mix         workload.Mix
	Seed        uint64
	// Rate is the number of Poisson arrivals per second. If it is 0, the loop is closed: each
	// connection sends its next request when the previous one ends.
	Rate            float64
	ConnectionCount int
	// ThreadCount has a default that depends on Rate and on the number of processors.
	ThreadCount int
	Pacing      string
	// Timeout limits both the wait of a request for a free connection and all its attempts.
	Timeout time.Duration
	// DriverTimeout, if positive, makes clients act like ordinary drivers, which have no liveness probe: they
	// leave a server only when it closes the connection, or a handshake or round trip has lasted that long.
	DriverTimeout time.Duration
	// Warmup is the time for which requests are sent and checked but not measured.
	Warmup time.Duration
}

// listRouters returns the router of each pool of connections.
func (o Options) listRouters() []*Router {
	if o.WriteRouter == nil {
		return []*Router{o.Router}
	}
	return []*Router{o.Router, o.WriteRouter}
}

// Validate checks the numeric options.
func (o Options) Validate() error {
	switch {
	case o.Rate != 0 && !(o.Rate >= minimumRate && o.Rate <= maximumRate):
		return fmt.Errorf("rate %g is neither 0 nor in the range %d to %d", o.Rate, minimumRate, maximumRate)
	case o.ConnectionCount < 1 || o.ConnectionCount > maximumConnectionCount:
		return fmt.Errorf("connection count %d is outside the range 1 to %d", o.ConnectionCount, maximumConnectionCount)
	case o.ConnectionCount < len(o.listRouters()):
		return fmt.Errorf("connection count is %d, but separate routes for reads and writes need 2", o.ConnectionCount)
	case o.ThreadCount < 0 || o.ThreadCount > workload.MaximumSourceCount:
		return fmt.Errorf("thread count %d is outside the range 1 to %d", o.ThreadCount, workload.MaximumSourceCount)
	case o.Pacing != "" && o.Pacing != PacingPoll && o.Pacing != PacingSleep:
		return fmt.Errorf("pacing %q is neither %q nor %q", o.Pacing, PacingPoll, PacingSleep)
	case o.DriverTimeout < 0 || o.DriverTimeout > 0 && o.DriverTimeout >= o.Timeout:
		return fmt.Errorf("driver timeout %s must be between 0 and the request timeout %s", o.DriverTimeout, o.Timeout)
	case o.Timeout <= 0 || o.Warmup < 0:
		return fmt.Errorf("timeout %s must be positive and warm-up %s must not be negative", o.Timeout, o.Warmup)
	}
	return nil
}

// Run is a running load. All times in a run are relative to the end of its warm-up.
type Run struct {
	options           Options
	ctx               context.Context
	cancel            context.CancelFunc
	moveLimit         *semaphore.Weighted
	handshakes        *handshake.Limiter
	previousGCPercent int
	// origin is zero until all connections are open.
	origin time.Time
	fault  atomic.Pointer[Fault]
	// endTime is the time from which no request is scheduled.
	endTime  atomic.Int64
	workers  []*worker
	threads  errgroup.Group
	timeline timeline
	stalls   stallMeter
}

// Start opens all connections, starts the load and returns after the warm-up. The caller must call
// Stop. If ctx ends, the load stops without waiting for answers.
func Start(ctx context.Context, options Options) (*Run, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.chooseThreads(countProcessors())
	run := &Run{options: options, moveLimit: semaphore.NewWeighted(moveConcurrency), handshakes: newHandshakeLimiter(countProcessors())}
	run.ctx, run.cancel = context.WithCancel(ctx)
	run.endTime.Store(int64(never))
	if err := run.connectWorkers(); err != nil {
		run.closeWorkers()
		return nil, err
	}
	prepareReconnections(options.ConnectionCount)
	run.previousGCPercent = postponeCollections()
	run.origin = time.Now().Add(options.Warmup)
	for _, worker := range run.workers {
		run.threads.Go(worker.runThread)
	}
	_ = run.WaitUntil(ctx, 0) // Stop reports that ctx has ended.
	return run, nil
}

func (r *Run) connectWorkers() error {
	for index := range r.options.ThreadCount {
		worker, err := newWorker(r, index)
		if err != nil {
			return err
		}
		r.workers = append(r.workers, worker)
	}
	var group errgroup.Group
	for _, worker := range r.workers {
		group.Go(worker.connectSlots)
	}
	return group.Wait()
}

func (r *Run) closeWorkers() {
	r.cancel()
	for _, worker := range r.workers {
		worker.close()
	}
}

// GetElapsed returns the time since the end of the warm-up.
func (r *Run) GetElapsed() time.Duration { return time.Since(r.origin) }

// WaitUntil waits until the run has lasted for elapsed, or ctx ends.
func (r *Run) WaitUntil(ctx context.Context, elapsed time.Duration) error {
	timeutil.Sleep(ctx, elapsed-r.GetElapsed())
	return ctx.Err()
}

// GetSample describes the seconds from first up to but not including end. The threads report a
// second some milliseconds after it has ended.
func (r *Run) GetSample(first, end int) Sample { return r.timeline.summarizeRange(first, end) }

// SummarizeSeconds describes the seconds for which isSelected returns true, and counts them.
func (r *Run) SummarizeSeconds(isSelected func(second int) bool) (sample Sample, secondCount int) {
	return r.timeline.summarizeSelection(isSelected)
}

// WaitForWrite waits until another write is acknowledged, or ctx ends.
func (r *Run) WaitForWrite(ctx context.Context) (err error) {
	for previous := r.stalls.lastWrite.Load(); err == nil && r.stalls.lastWrite.Load() == previous; {
		err = r.WaitUntil(ctx, r.GetElapsed()+sweepInterval)
	}
	return err
}

// TakeLongestStall returns the longest gap between acknowledged writes that is still open or has
// ended since the previous call.
func (r *Run) TakeLongestStall() time.Duration {
	return max(r.stalls.getOpenGap(r.GetElapsed()), time.Duration(r.stalls.longestGap.Swap(0)))
}

// Stop schedules no more requests, waits until the scheduled ones have ended and closes the
// connections.
func (r *Run) Stop() (Report, error) {
	defer debug.SetGCPercent(r.previousGCPercent)
	defer r.closeWorkers()
	r.endTime.Store(int64(r.GetElapsed()))
	if err := r.threads.Wait(); err != nil {
		return Report{}, err
	}
	report := r.timeline.buildReport(r.GetElapsed())
	report.ThreadCount, report.Pacing = len(r.workers), r.options.Pacing
	for _, worker := range r.workers {
		report.WrongAnswers.AddFindings(worker.wrongAnswers)
		report.AttemptErrors.AddFindings(worker.attemptErrors)
		report.CPUCores += worker.utilization
		report.BusiestThread = max(report.BusiestThread, worker.utilization)
	}
	return report, r.ctx.Err()
}
