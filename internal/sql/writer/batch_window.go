package writer

import (
	"time"

	"quorate/internal/platform/inflight"
	"quorate/internal/platform/timeutil"
)

// batchWindow limits the depth of the replication pipeline. Writes that run while it is closed share one
// entry and one fsync. Only the executor uses it.
type batchWindow struct {
	getWindow    func() inflight.Window // It may be nil.
	lastSealTime time.Duration
	timer        *time.Timer
}

// computeDelay returns the time until another batch may be sealed, or isFull if one must finish first.
func (w *batchWindow) computeDelay(unfinishedCount int32) (delay time.Duration, isFull bool) {
	if unfinishedCount < inflight.MinSize {
		return 0, false
	}
	if w.getWindow == nil {
		return 0, true
	}
	window := w.getWindow()
	if int(unfinishedCount) >= window.Size {
		return 0, true
	}
	return max(w.lastSealTime+window.Spacing-timeutil.ReadMonotonicClock(), 0), false
}

func (e *executor) hasRoom() bool {
	delay, isFull := e.window.computeDelay(e.unfinishedCount.Load())
	return delay == 0 && !isFull
}

// prepareToWaitForRoom reports whether the executor must wait. The end of a batch or of the spacing then wakes it.
func (e *executor) prepareToWaitForRoom() bool {
	delay, isFull := e.window.computeDelay(e.unfinishedCount.Load())
	switch {
	case delay == 0:
		return isFull
	case e.window.timer == nil:
		e.window.timer = time.AfterFunc(delay, e.queue.wake)
	default:
		e.window.timer.Reset(delay)
	}
	return true
}
