package router

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"quorate/internal/platform/scheduler"
)

// heldRequests is the one queue, with one timer, in which requests wait for their next attempt. The zero
// value is ready for use.
type heldRequests struct {
	release atomic.Pointer[scheduler.Event] // It is nil until a request needs it.

	mutex       sync.Mutex
	timer       *time.Timer
	releaseTime time.Time // When timer fires.
}

// getRelease returns the event that the next releaseAll sets. It precedes an attempt, which can therefore miss no change.
func (h *heldRequests) getRelease() *scheduler.Event {
	for {
		if release := h.release.Load(); release != nil {
			return release
		}
		h.release.CompareAndSwap(nil, new(scheduler.Event))
	}
}

// waitForRelease returns nil after at most maxDelay, or the error of ctx.
func (h *heldRequests) waitForRelease(ctx context.Context, release *scheduler.Event, maxDelay time.Duration) error {
	h.mutex.Lock()
	switch now := time.Now(); {
	case h.timer == nil:
		h.timer, h.releaseTime = time.AfterFunc(maxDelay, h.releaseAll), now.Add(maxDelay)
	case !h.releaseTime.After(now) || h.releaseTime.Sub(now) > maxDelay:
		h.timer.Reset(maxDelay)
		h.releaseTime = now.Add(maxDelay)
	}
	h.mutex.Unlock()
	_ = release.Wait(ctx) // Its error is that of ctx.
	return ctx.Err()
}

func (h *heldRequests) releaseAll() {
	if release := h.release.Swap(nil); release != nil {
		release.Set()
	}
}
