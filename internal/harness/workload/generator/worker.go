package generator

import (
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"quorate/internal/harness/workload"
	"quorate/internal/platform/scheduler"
	"quorate/internal/platform/timeutil"
)

// sweepInterval is the period of the checks for timeouts and misplaced connections.
const sweepInterval = 10 * time.Millisecond

// worker is the event loop of one thread. Nothing in it is shared, except its channels.
type worker struct {
	run    *Run
	index  int
	poller *poller
	source *workload.Source
	random *rand.Rand

	slots []slot
	pools []*pool
	// lastResponseTimes holds the time of the latest response from each address.
	lastResponseTimes map[string]*time.Duration
	dialResults       chan *dial
	dialCount         int
	// backgroundCalls keeps slow calls off the loop, and new goroutines out of its slot in Go's scheduler.
	backgroundCalls chan func()

	// nextArrival is the scheduled time of the first request that has not been issued.
	nextArrival time.Duration
	nextKind    workload.Kind
	// unblockedAt is the last time at which a connection became free while none was.
	unblockedAt time.Duration
	isBlocked   bool
	// outstandingCount counts the requests in flight and in retries. Invariant: at most len(slots).
	outstandingCount int
	retries          queue[request]
	// pauses is ordered by resumeAt.
	pauses []pause

	buffer     []byte
	response   response
	variant    workload.Variant
	statements [workload.KindCount][]workload.Statement

	// measured holds the requests that ended in the second before periodEnd.
	measured                    period
	periodEnd                   time.Duration
	wrongAnswers, attemptErrors workload.Findings
	utilization                 float64
	// idleTime is the time spent in polls that found nothing.
	idleTime time.Duration
	polling  scheduler.PollingLoop
}

func newWorker(run *Run, index int) (*worker, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, err
	}
	options := run.options
	slotCount := (options.ConnectionCount - index + options.ThreadCount - 1) / options.ThreadCount
	w := &worker{
		run: run, index: index, poller: poller, source: options.Ledger.NewSource(index, options.Mix, options.Seed),
		random: rand.New(rand.NewPCG(uint64(index), options.Seed)), buffer: make([]byte, maximumResponseBytes),
		slots: make([]slot, slotCount), lastResponseTimes: map[string]*time.Duration{}, retries: newQueue[request](slotCount),
		dialResults: make(chan *dial, slotCount), nextArrival: -options.Warmup, variant: options.Protocol.getVariant(),
	}
	for _, router := range options.listRouters() {
		w.pools = append(w.pools, &pool{router: router, idleSlots: newQueue[*slot](slotCount)})
	}
	for slotIndex := range w.slots {
		w.slots[slotIndex] = slot{
			index: slotIndex, number: slotIndex/len(w.pools)*options.ThreadCount + index,
			pool: w.pools[slotIndex%len(w.pools)], nextDial: -options.Warmup,
		}
	}
	for kind := range workload.KindCount {
		w.statements[kind] = w.variant.GetStatements(kind)
	}
	w.scheduleNextArrival()
	w.backgroundCalls = make(chan func(), 2*slotCount)
	go func() {
		for call := range w.backgroundCalls {
			call()
		}
	}()
	return w, nil
}

// runThread runs the loop and measures its utilization.
func (w *worker) runThread() error {
	start := time.Now()
	// A polling loop yields to other goroutines. If it were locked to its thread, that would cost two thread wakeups.
	if w.run.options.Pacing == PacingPoll {
		defer func() { w.utilization = 1 - float64(w.idleTime)/float64(time.Since(start)) }()
		return w.runLoop()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	startCPUTime := timeutil.GetThreadCPUTime()
	defer func() { w.utilization = float64(timeutil.GetThreadCPUTime()-startCPUTime) / float64(time.Since(start)) }()
	return w.runLoop()
}

func (w *worker) runLoop() error {
	for nextSweep := -never; w.outstandingCount > 0 || w.hasUnissuedRequests(); {
		if now := w.readClock(); w.takeRouteChange() || now >= nextSweep {
			if err := w.run.ctx.Err(); err != nil {
				return err
			}
			w.expireRequests(now)
			w.repairSlots(now)
			nextSweep = now + sweepInterval
		}
		for len(w.dialResults) > 0 {
			_ = w.finishDial(<-w.dialResults) // A later sweep repeats a failed dial.
		}
		if err := w.handleEvents(); err != nil {
			return err
		}
	}
	w.flushPeriod()
	return nil
}

// sleepUntil returns at deadline, at the next sweep, or when a socket has input.
func (w *worker) sleepUntil(deadline, now time.Duration) ([]unix.EpollEvent, error) {
	if err := w.poller.setTimer(deadline, now); err != nil {
		return nil, err
	}
	if w.dialCount > 0 {
		return w.poller.waitForEvents(time.Millisecond)
	}
	return w.poller.waitForEvents(sweepInterval)
}

// pollUntil is sleepUntil without giving up the processor.
func (w *worker) pollUntil(deadline, now time.Duration) ([]unix.EpollEvent, error) {
	for deadline = min(deadline, now+sweepInterval); ; {
		if events, err := w.poller.pollEvents(); len(events) > 0 || err != nil {
			return events, err
		}
		pollStart := now
		w.polling.Yield(now)
		now = w.run.GetElapsed()
		if w.idleTime += now - pollStart; now >= deadline || len(w.dialResults) > 0 {
			return nil, nil
		}
	}
}

func (w *worker) handleEvents() error {
	waitUntil := w.sleepUntil
	if w.run.options.Pacing == PacingPoll {
		waitUntil = w.pollUntil
	}
	events, err := waitUntil(w.sendDueRequests())
	for _, event := range events {
		if event.Fd != timerToken {
			w.receiveResponse(&w.slots[event.Fd])
			w.sendDueRequests()
		}
	}
	return err
}

// readClock returns the time in the run, and starts a new period if a second has ended.
func (w *worker) readClock() time.Duration {
	now := w.run.GetElapsed()
	if now >= w.periodEnd {
		w.flushPeriod()
		w.periodEnd = now.Truncate(time.Second) + time.Second
	}
	return now
}

// flushPeriod discards the warm-up, which is the period that ends at time 0.
func (w *worker) flushPeriod() {
	if w.periodEnd > 0 {
		w.run.timeline.addPeriod(int(w.periodEnd/time.Second)-1, &w.measured)
	}
	w.measured = period{}
}
