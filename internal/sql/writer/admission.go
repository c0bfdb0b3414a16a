package writer

import "time"

const (
	// admissionWindow is how long the backlog may exceed its limit before writes are refused, so that a
	// burst or one long write causes no refusal.
	admissionWindow = time.Second
	// maxStandingDelay is the time that an admitted write waits during a sustained overload.
	maxStandingDelay = 500 * time.Millisecond
	// refusalDelay precedes each refusal. A client with a connection pool reuses a refused connection at
	// once, so immediate refusals would take the processors that admitted writes need.
	refusalDelay = 100 * time.Millisecond
	// minBacklogLimit admits one write from each of the rated 2,000 connections, however slow the writer is.
	minBacklogLimit = 2048
)

// admissionControl limits the backlog during a sustained overload to what the writer finishes in
// maxStandingDelay. A longer queue would add latency and no throughput (journal/decisions/overload.md).
type admissionControl struct {
	// overloadLimit is the limit on the backlog, or 0 unless the last window was overloaded.
	overloadLimit int64

	windowStartTime                           time.Duration
	initialBacklog, minBacklog, admittedCount int64
	hasRefused                                bool
}

// admitWrite reports whether a write that arrives at now may join backlogCount unfinished ones.
func (a *admissionControl) admitWrite(now time.Duration, backlogCount int64) bool {
	a.minBacklog = min(a.minBacklog, backlogCount)
	if now-a.windowStartTime >= admissionWindow {
		a.startWindow(now, backlogCount)
	}
	if backlogCount >= maxBacklogCount || a.overloadLimit > 0 && backlogCount >= a.overloadLimit {
		a.hasRefused = true
		return false
	}
	a.admittedCount++
	return true
}

func (a *admissionControl) startWindow(now time.Duration, backlogCount int64) {
	finishedCount := a.initialBacklog + a.admittedCount - backlogCount
	limit := max(finishedCount*int64(maxStandingDelay)/int64(now-a.windowStartTime), minBacklogLimit)
	isStillOverloaded := a.hasRefused && backlogCount > limit/2
	if a.minBacklog <= limit && !isStillOverloaded {
		limit = 0
	}
	*a = admissionControl{overloadLimit: limit, windowStartTime: now, initialBacklog: backlogCount, minBacklog: backlogCount}
}
